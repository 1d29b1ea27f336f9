#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "roles/controller/duties/duty_context.h"
#include "roles/controller/upkeep/sweep.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// The leader cleans the store up: after each cutover, when a command calls for it, and now and then.
class SweepDuty {
 public:
  explicit SweepDuty(const DutyContext& context) : context_(context) {}

  void Step(const ClusterState& state);
  // In place of Step, while this controller has no view that a leader may act on.
  void StandBy();
  // For `status`. Empty if there is none.
  std::string Problem() const;

 private:
  // For `status`, which needs etcd alone.
  absl::Status ListRollbackTargets(const StoreLayout& catalog) const;
  void SetProblem(std::string problem);

  const DutyContext& context_;
  const StoreLayout catalog_{context_.store};
  std::vector<uint64_t> swept_after_;
  SweepMemory memory_;
  Instant next_mending_;
  Instant due_;
  mutable absl::Mutex mutex_;
  std::string problem_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
