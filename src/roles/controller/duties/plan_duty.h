#pragma once

#include <optional>
#include <set>
#include <string>

#include "absl/synchronization/mutex.h"
#include "roles/controller/duties/duty_context.h"
#include "roles/controller/placement/plan_writer.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// The leader tells each node what to hold, and where to fetch it.
class PlanDuty {
 public:
  PlanDuty(const DutyContext& context, StoreCap cap, uint32_t row_width)
      : context_(context), cap_(cap), row_width_(row_width) {}

  void BeginTerm(const Etcd::Entry& guard) { writer_.emplace(context_.etcd, guard, cap_, row_width_); }
  // `unconfirmed` is as EtcdView::Unconfirmed, and `in_roster` as RosterDuty::Listed.
  void Step(const ClusterState& state, std::set<std::string> unconfirmed,
            const std::set<std::string>& in_roster);
  pb::PlacementReport Report() const;

 private:
  const DutyContext& context_;
  const StoreCap cap_;
  const uint32_t row_width_;
  std::optional<PlanWriter> writer_;
  mutable absl::Mutex mutex_;
  pb::PlacementReport report_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
