#pragma once

#include <functional>
#include <string>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "roles/controller/duties/duty_context.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Checks that this controller's store is the cluster's. Standbys too, so that the lead goes to one that can
// use it.
class StoreDuty {
 public:
  // `check_items` is as ItemDuties::CheckStore.
  StoreDuty(const DutyContext& context, std::string url, std::function<absl::Status()> check_items)
      : context_(context), url_(std::move(url)), check_items_(std::move(check_items)) {}

  // `state` may be of any age, and lack a record. Fails only if the controller must not go on.
  absl::Status Step(const ClusterState& state, bool leads);

  // Fails until the first step, and while the store holds no cluster.
  absl::Status Found() const;
  // A marker in a copy of the store would not reach the nodes that go by the store alone. This goes by the
  // last stamp that was read, so that an outage holds up no acknowledgement.
  absl::Status CheckStoreInUse(const ClusterState& state) const;

 private:
  // For commands, which cannot else tell a copy of the store that is level.
  absl::Status ShowStoreStamp() const;

  const DutyContext& context_;
  const StoreLayout catalog_{context_.store};
  const std::string url_;
  const std::function<absl::Status()> check_items_;
  mutable absl::Mutex mutex_;
  std::string stamp_ ABSL_GUARDED_BY(mutex_);
  absl::Status found_ ABSL_GUARDED_BY(mutex_) = absl::UnavailableError("the store is yet to be checked");
};

}  // namespace genpin
