// Tells whether a replica's store is the one that the item log is written to. A copy may have gone its own
// way, under the same positions, so its log counts only as far as etcd names it.
#pragma once

#include "absl/synchronization/mutex.h"
#include "base/file.h"
#include "io/etcd/etcd.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Thread-safe.
class LeadersStore {
 public:
  // It keeps what it hears in `data_dir`, if there is one, for a start without etcd.
  explicit LeadersStore(const Path& data_dir);

  // Asks etcd which store that is.
  void Ask(Etcd& etcd, Duration timeout);
  // FAILED_PRECONDITION if `own` is known to be another store.
  absl::Status Check(const StoreLayout& own) const;

 private:
  const Path file_;
  mutable absl::Mutex mutex_;
  pb::Record heard_ ABSL_GUARDED_BY(mutex_);  // only its store and its public id
};

}  // namespace genpin
