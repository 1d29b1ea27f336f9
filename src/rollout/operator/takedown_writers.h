// Which versions of the takedown list still have a command that waits to put them in force. Each holds a key
// in etcd under a lease, and keeps changing it. Only a change shows life, since etcd renews every lease when
// it starts or elects a leader. A command that is wrongly taken for dead fails, and says so.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "base/environment.h"
#include "io/etcd/etcd.h"

namespace genpin {

class TakedownWriters {
 public:
  // A command that runs shows itself within this time, also after etcd has lost its key.
  static constexpr std::chrono::seconds kGrace{3};

  TakedownWriters(Etcd& etcd, Environment& environment) : etcd_(etcd), environment_(environment) {}

  // Call often, for as long as this command waits.
  void ShowAlive(uint64_t version);
  // Does that from a thread, from now on, since one call to the store may outlast the lease. `version` may be
  // one that is only about to be stored.
  void KeepShowingAlive(uint64_t version);
  // Reads the keys. What changes after one look shows life at the next.
  absl::Status Look();
  // The versions above `after`, up to `last`, whose commands have not lately been seen alive. Ascending.
  absl::StatusOr<std::vector<uint64_t>> FindSilent(uint64_t after, uint64_t last);
  // As of the last look. The command may then be silent only because its next sign is not yet due.
  bool HasKey(uint64_t version) const;

 private:
  struct Sign {
    std::string value;
    Instant written_after;
  };

  void SignIfDue();

  Etcd& etcd_;
  Environment& environment_;
  std::atomic<uint64_t> own_ = 0;
  std::map<std::string, Sign> signs_;  // by key
  Instant looked_ = Instant::min();
  absl::Mutex mutex_;
  uint64_t signed_ ABSL_GUARDED_BY(mutex_) = 0;
  Instant next_sign_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace genpin
