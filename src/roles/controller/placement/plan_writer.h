#pragma once

#include <string>

#include "absl/status/status.h"
#include "io/etcd/etcd.h"
#include "roles/controller/placement/fetch_plan.h"
#include "roles/controller/placement/placement.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// Runs placement and the fetch planner, and writes the plans that changed. Not thread-safe.
class PlanWriter {
 public:
  // Writes only while `guard` holds.
  PlanWriter(Etcd& etcd, Etcd::Entry guard, StoreCap cap, uint32_t row_width);

  // `state` must be of one revision, and have a record. Nothing is written if etcd has other plans by now, or
  // a record that calls for others. `doubted` is as for Placement.
  absl::Status Update(const ClusterState& state, Instant now, const std::set<std::string>& doubted = {});
  // Placement's, as of the last update.
  const pb::PlacementReport& report() const { return report_; }

 private:
  absl::Status Write(const ClusterState& state, const Plans& plans);

  Etcd& etcd_;
  const Etcd::Entry guard_;
  Placement placement_;
  pb::PlacementReport report_;
  FetchPlanner fetch_planner_;
  // Our last write's, and for how long it is worth waiting for a state that has it.
  std::string stamp_;
  Instant awaited_until_ = Instant::min();
};

}  // namespace genpin
