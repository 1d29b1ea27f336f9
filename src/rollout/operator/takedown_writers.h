// Which versions of the takedown list still have a command that waits to put them in force. Each holds a key
// in etcd under a lease. It is only a hint: a command that is wrongly taken for dead fails, and says so.
#pragma once

#include <atomic>
#include <cstdint>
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
  // The versions above `after`, up to `last`, that have none. Ascending.
  absl::StatusOr<std::vector<uint64_t>> FindSilent(uint64_t after, uint64_t last) const;

 private:
  void SignIfDue();

  Etcd& etcd_;
  Environment& environment_;
  std::atomic<uint64_t> own_ = 0;
  absl::Mutex mutex_;
  uint64_t signed_ ABSL_GUARDED_BY(mutex_) = 0;
  Instant next_sign_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace genpin
