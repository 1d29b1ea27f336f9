#pragma once

#include "roles/controller/duties/duty_context.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// The leader gives each model a record, and brings together what both etcd and the store hold.
class ModelDuty {
 public:
  explicit ModelDuty(const DutyContext& context) : context_(context) {}

  void BeginTerm() { next_look_ = {}; }
  void Step(const ClusterState& state);

 private:
  const DutyContext& context_;
  const StoreLayout catalog_{context_.store};
  Instant next_look_;
};

}  // namespace genpin
