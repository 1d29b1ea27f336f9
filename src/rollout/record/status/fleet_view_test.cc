#include "rollout/record/status/fleet_view.h"

#include <gmock/gmock.h>

#include "absl/strings/str_split.h"
#include "rollout/record/status/status_view.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Lt;
using testing::SizeIs;

struct Fleet : SampleCluster {
  // Replica "rN" is in set N % sets and in zone N % 3.
  Fleet(int replicas, uint32_t sets) : SampleCluster(4 * sets, 3) {
    for (int index = 0; index < replicas; ++index) {
      pb::Member& member =
          *AddReplica(absl::StrCat("r", index), 4 * (index % sets), absl::StrCat("z", index % 3))
               .mutable_member();
      pb::Assignment::Layout& layout = *member.mutable_assignment()->mutable_layouts(0);
      for (const int next : {1, 2, 3}) layout.add_shards(layout.shards(0) + next);
      pb::NodePlan& plan = state.plans[member.name()];
      *plan.mutable_assignment() = member.assignment();
      plan.set_zone(member.zone());
    }
    AddGateway("g").mutable_member()->set_zone("z0");
    Serve(1);
    state.leader = "c";
    state.controllers["c#1"].set_name("c");
  }

  pb::ClusterStatus Shown() {
    state.record = record;
    state.nodes = nodes;
    return BuildStatus(state, ModelName::Default());
  }

  ClusterState state;
};

TEST(FleetView, AThousandReplicasWithALostZoneFitOnAScreen) {
  Fleet fleet(1000, 16);
  std::erase_if(fleet.nodes, [](const auto& node) { return node.second.member().zone() == "z1"; });
  pb::ClusterStatus status = fleet.Shown();
  status.clear_upgrade_next();  // which is there to be pasted whole
  const std::string text = StatusText(status);
  EXPECT_THAT(text, HasSubstr("667 live, in 16 sets of 41 to 42"));
  EXPECT_THAT(text, ContainsRegex("z0 +334 ready +1 ready\nz1 +333 lost +none\n"));
  EXPECT_THAT(text, ContainsRegex("\n0-3 +42 +2 +42 +42 ready, 21 lost\n"));
  EXPECT_THAT(text, HasSubstr(" and 328 more\n"));
  const std::vector<std::string> lines = absl::StrSplit(text, '\n');
  EXPECT_THAT(lines, AllOf(SizeIs(Lt(40)), Each(SizeIs(Lt(120)))));
}

TEST(FleetView, ASetThatIsShortSaysWhatItWaitsFor) {
  Fleet fleet(6, 2);
  EXPECT_EQ(fleet.Shown().sets(0).waiting_for(), "");
  fleet.Set("r0", 1, pb::GenerationStatus::LOADING);
  EXPECT_EQ(fleet.Shown().sets(0).waiting_for(), "r0 to load");
  fleet.nodes["g"].add_unreached(fleet.nodes["r2"].member().incarnation());
  EXPECT_EQ(fleet.Shown().sets(0).waiting_for(), "r0 to load, and r2 to work again");
  EXPECT_EQ(fleet.Shown().sets(0).copies(), 1);
  EXPECT_EQ(fleet.Shown().nodes(3).state(), "failing");
  fleet.state.plans["r2"].set_failed_seconds(15);
  EXPECT_THAT(StatusText(fleet.Shown()), HasSubstr("r2 to work again, or another replica\n"));
  EXPECT_EQ(fleet.Shown().sets(1).waiting_for(), "");
}

TEST(FleetView, AReplacedReplicaIsNotLostAndItsShardsAreStillListed) {
  Fleet fleet(2, 2);
  fleet.nodes.erase("r1");
  fleet.state.plans["r1"].set_replaced(true);
  const pb::ClusterStatus status = fleet.Shown();
  EXPECT_THAT(status.nodes(), SizeIs(2));
  EXPECT_THAT(status.sets(1).shards(), ElementsAre(4, 5, 6, 7));
  EXPECT_EQ(status.sets(1).waiting_for(), "another replica");
}

TEST(FleetView, ALostReplicaOfAnEarlierLayoutFormsNoSet) {
  Fleet fleet(7, 2);
  fleet.nodes.erase("r0");
  fleet.state.plans["r0"].mutable_assignment()->mutable_layouts(0)->mutable_shards()->RemoveLast();
  EXPECT_THAT(fleet.Shown().sets(), SizeIs(2));
}

TEST(FleetView, OnlyTheLeaderSaysWhatPlacementWaitsFor) {
  Fleet fleet(6, 1);
  pb::PlacementReport& report = *fleet.state.controllers["c#1"].mutable_placement();
  report.set_wait(pb::PlacementReport::JOINERS);
  report.set_sets_wanted(2);
  EXPECT_THAT(StatusText(fleet.Shown()),
              HasSubstr("waits for the fleet to stop growing, before it forms 2 sets"));
  fleet.state.leader = "another";
  EXPECT_EQ(fleet.Shown().placement_waits_for(), "");
}

}  // namespace
}  // namespace genpin
