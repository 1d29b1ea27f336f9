#pragma once

#include <atomic>
#include <optional>
#include <set>
#include <string>

#include "absl/synchronization/mutex.h"
#include "roles/controller/duties/duty_context.h"
#include "roles/controller/duty_store.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/fleet/roster.h"

namespace genpin {

// The leader stores the replicas' addresses. A joiner is listed within a second, so a permit from before that
// has run out by the time that a copy is dropped in its favour.
class RosterDuty {
 public:
  explicit RosterDuty(const DutyContext& context) : context_(context) {}

  void BeginTerm() { keeper_.emplace(StoreLayout(store_)); }
  void Step(const ClusterState& state);
  // The addresses that were last stored.
  std::set<std::string> Listed() const;

  // A standby that forgot why it gave way would get the lead back from a successor with the same trouble. So
  // it is on probation until it has found the roster in order, or leads again.
  bool on_probation() const { return on_probation_; }
  void set_on_probation(bool on) { on_probation_ = on; }
  // Tries to end the probation, if there is one. `state` must be recent.
  void TryAsStandby(const ClusterState& state);

 private:
  const DutyContext& context_;
  DutyStore store_{context_.store, context_.fitness, Fitness::Duty::kRoster};
  std::optional<RosterKeeper> keeper_;
  std::atomic<bool> on_probation_ = false;
  mutable absl::Mutex mutex_;
  std::set<std::string> listed_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
