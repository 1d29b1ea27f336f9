#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "genpin/internal/control.pb.h"
#include "io/etcd/etcd.h"

namespace genpin {

// Picks one controller to do the work. The fence does not rest on it: it keeps controllers from undoing each
// other's progress. `Renew` and `Resign` are for one thread; the rest is thread-safe.
class Leadership {
 public:
  // A time of leading without a break.
  struct Term {
    Etcd::Entry guard;
    Instant began;
  };

  Leadership(Etcd& etcd, std::string name);
  ~Leadership() { Resign(); }

  // Call about once a second. Keeps the lead, or takes it if it is free and we are `willing`.
  void Renew(bool willing);
  // Frees the lead at once.
  void Resign();
  // Writes the report under report_key(), where it stays until our lease ends.
  absl::Status Report(const pb::ControllerReport& report);
  const std::string& report_key() const { return report_key_; }

  // Null unless we lead.
  std::shared_ptr<const Term> term() const;
  // For a transaction that only the leader may make.
  Etcd::Entry Guard() const;

 private:
  bool Campaign(bool willing);
  void SetLeading(bool leading);

  Etcd& etcd_;
  const std::string name_;
  const std::string report_key_;
  std::string identity_;  // new with each lease, so that a write from before a pause finds no lead
  std::atomic<int64_t> lease_ = 0;

  mutable absl::Mutex mutex_;
  std::shared_ptr<const Term> term_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
