// A controller's picture of etcd, which is always of one revision, and how old that is.
#pragma once

#include <chrono>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "io/etcd/etcd_mirror.h"
#include "roles/controller/state_snapshots.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// Thread-safe. `etcd` must outlive it.
class EtcdView {
 public:
  explicit EtcdView(Etcd& etcd);

  // Dates the view by a key that we have just written. Call about once a second.
  void Check(const std::string& key);
  void SetAlarms(std::vector<std::string> alarms);

  // However old. A new pointer means that something has changed.
  std::shared_ptr<const ClusterState> Last();
  // Null unless it has all that etcd had at `since`.
  std::shared_ptr<const ClusterState> Since(Instant since);
  // Any view that is taken after this call has all that etcd had then.
  Instant as_of() const { return mirror_.as_of(); }
  // When etcd was last found to have been wiped or restored.
  Instant went_back() const;
  // The nodes that have not written their status since. A dead one's lasts for as long as etcd's elections
  // renew its lease.
  std::set<std::string> Unconfirmed() const;

 private:
  void Apply(const EtcdMirror::News& news);

  Etcd& etcd_;
  mutable absl::Mutex mutex_;
  StateSnapshots state_ ABSL_GUARDED_BY(mutex_);
  Instant went_back_ ABSL_GUARDED_BY(mutex_) = Instant::min();
  std::set<std::string> unconfirmed_ ABSL_GUARDED_BY(mutex_);
  EtcdMirror mirror_;  // last, as it runs a thread
};

}  // namespace genpin
