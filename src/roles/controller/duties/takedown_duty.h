#pragma once

#include <string>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "roles/controller/duties/duty_context.h"
#include "roles/controller/upkeep/takedown_keeper.h"
#include "roles/controller/upkeep/takedown_writer.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// The leader writes takedowns. Standbys keep the list too, so that they have it when they are needed.
class TakedownDuty {
 public:
  // `name` is the controller's.
  TakedownDuty(const DutyContext& context, std::string name) : context_(context), name_(std::move(name)) {}

  // `leads` says whether `state` is one that a leader may act on.
  void Step(const ClusterState& state, bool leads);
  // For `status`. Empty if there is none.
  std::string Problem() const;

 private:
  const DutyContext& context_;
  const std::string name_;
  TakedownKeeper keeper_{StoreLayout(context_.store)};
  TakedownWriter writer_{context_.etcd, StoreLayout(context_.store), context_.environment, keeper_};
  Instant last_written_ = context_.Now();
  mutable absl::Mutex mutex_;
  std::string problem_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
