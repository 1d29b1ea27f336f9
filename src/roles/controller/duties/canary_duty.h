#pragma once

#include <map>
#include <string>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "roles/controller/cutover/canary_guard.h"
#include "roles/controller/duties/duty_context.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// The leader watches each model's canary.
class CanaryDuty {
 public:
  CanaryDuty(const DutyContext& context, Prober prober) : context_(context), prober_(std::move(prober)) {}

  void BeginTerm() { guards_.clear(); }
  // `as_of` is the time that `state` is of.
  void Step(const ClusterState& state, Instant as_of);
  // What the model's canary waits for, if anything.
  std::string WaitingFor(const ModelName& model) const;

 private:
  const DutyContext& context_;
  const Prober prober_;
  std::map<ModelName, CanaryGuard> guards_;
  mutable absl::Mutex mutex_;
  std::map<ModelName, std::string> bakes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
