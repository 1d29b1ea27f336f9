#pragma once

#include <functional>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "roles/controller/duties/duty_context.h"
#include "roles/controller/upkeep/identity_keeper.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Checks that this controller's store is the cluster's. Standbys too, so that the lead goes to one that can
// use it.
class StoreDuty {
 public:
  // `check_items` is as ItemDuties::CheckStore.
  StoreDuty(const DutyContext& context, const IdentityKeeper& identity,
            std::function<absl::Status()> check_items)
      : context_(context), identity_(identity), check_items_(std::move(check_items)) {}

  // `state` may be of any age, and lack a record. Fails only if the controller must not go on.
  absl::Status Step(const ClusterState& state, bool leads);

  // Fails until the first step, and while the store holds no cluster.
  absl::Status Found() const;

 private:
  absl::Status CheckAsStandby(pb::StoreFacts facts);

  const DutyContext& context_;
  const StoreLayout catalog_{context_.store};
  const IdentityKeeper& identity_;
  const std::function<absl::Status()> check_items_;
  Instant next_ask_;
  mutable absl::Mutex mutex_;
  absl::Status found_ ABSL_GUARDED_BY(mutex_) = absl::UnavailableError("the store is yet to be checked");
};

}  // namespace genpin
