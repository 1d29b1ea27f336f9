// What each part of a controller's turn costs on a large fleet. See journal/controller-turns.md.
#include <algorithm>
#include <cstdio>

#include "base/threads.h"
#include "roles/controller/cutover/rollout.h"
#include "roles/controller/placement/plan_writer.h"
#include "roles/controller/state_snapshots.h"
#include "rollout/record/status/status_view.h"
#include "testing/memory_etcd.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

void Time(const char* what, auto work) {
  double best = 1e9;
  for (int run = 0; run < 3; ++run) {
    const double before = ThreadCpuSeconds();
    work();
    best = std::min(best, ThreadCpuSeconds() - before);
  }
  std::printf("  %-32s %.2f ms\n", what, best * 1e3);
}

void Measure(int size) {
  std::printf("%d nodes\n", size);
  SampleCluster cluster(64, 3);
  pb::Record& record = cluster.record;
  LiveNodes& nodes = cluster.nodes;
  for (int index = 0; index < size; ++index) {
    pb::NodeStatus& node =
        cluster.AddReplica(absl::StrCat(index), std::nullopt, absl::StrCat("z", index % 3));
    if (index % 7 == 0) node.mutable_member()->set_role(pb::GATEWAY);
  }
  Plans plans;
  Time("the first seating", [&] { Placement().Update(record, nodes, {}, plans = {}); });
  for (auto& [name, node] : nodes) *node.mutable_member()->mutable_assignment() = plans[name].assignment();
  cluster.Serve(1);
  const ClusterState state{.record = record, .nodes = nodes, .plans = plans};

  StateSnapshots snapshots;
  const auto report = [&](const std::string& name) {
    snapshots.Apply({keys::Status(name), nodes[name].SerializeAsString()});
  };
  for (const auto& [name, plan] : plans) {
    report(name);
    snapshots.Apply({keys::Plan(name), plan.SerializeAsString()});
  }
  Time("a copy of the state", [&] { return ClusterState(state); });
  Time("20 changes and a snapshot", [&] {
    for (int index = 0; index < 20; ++index) report(absl::StrCat(index));
    snapshots.Take();
  });
  Placement placement;
  Time("placement", [&] { placement.Update(record, nodes, {}, plans); });
  MemoryEtcd etcd;
  PlanWriter writer(etcd, {keys::kLeader}, {}, kDefaultRowWidth);
  Time("a whole idle turn of planning", [&] { writer.Update(state, {}).IgnoreError(); });
  Time("the status, in an upgrade", [&] { StatusJson(BuildStatus(state)); });

  // A quarter of the nodes have the staged generation.
  *record.mutable_staged() = cluster.Generation(2);
  cluster.SetAll(2, pb::GenerationStatus::WAITING);
  for (auto& [name, node] : nodes) {
    if (std::hash<std::string>()(name) % 4 != 0) continue;
    for (pb::GenerationStatus& held : *node.mutable_generations())
      held.set_state(pb::GenerationStatus::READY);
  }
  FetchPlanner fetches({});
  Time("the fetch plan", [&] { fetches.Update(record, nodes, {}, plans); });
  RolloutMemory memory;
  memory.Wrote(record, record);
  Time("the rollout's next step", [&] {
    memory.Observe(record, nodes, {});
    NextStep(record, nodes, {}, memory, {});
  });
}

}  // namespace
}  // namespace genpin

int main() {
  for (const int size : {1000, 5000}) genpin::Measure(size);
}
