#pragma once

#include <optional>

#include "absl/status/status.h"
#include "io/etcd/etcd.h"
#include "roles/controller/fetch_plan.h"
#include "roles/controller/placement.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// Runs placement and the fetch planner, and writes the plans that changed. Not thread-safe.
class PlanWriter {
 public:
  // Writes only while `guard` holds.
  PlanWriter(Etcd& etcd, Etcd::Entry guard, StoreCap cap, uint32_t row_width);

  absl::Status Update(const pb::Record& record, const LiveNodes& nodes);

 private:
  absl::Status Reread();
  absl::Status Write(const Plans& plans);

  Etcd& etcd_;
  const Etcd::Entry guard_;
  Placement placement_;
  FetchPlanner fetch_planner_;
  // What etcd holds. A mirror would lag behind our own writes, and a slot could then be given twice.
  Plans written_;
  Instant trusted_until_ = Instant::min();
};

}  // namespace genpin
