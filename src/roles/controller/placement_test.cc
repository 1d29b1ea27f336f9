#include "roles/controller/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using testing::UnorderedElementsAre;

struct Placed : SampleCluster {
  using SampleCluster::SampleCluster;

  // The nodes do as they are told.
  void Update() {
    placement.Update(record, nodes, now, plans);
    for (auto& [name, node] : nodes) {
      if (plans.contains(name) && plans[name].has_shard())
        node.mutable_member()->set_shard(plans[name].shard());
    }
  }

  void Await(Duration duration) {
    Update();
    now += duration;
    Update();
  }

  std::vector<std::string> ZonesOf(uint32_t shard) const {
    std::vector<std::string> zones;
    const std::vector<Group> groups = GroupsOf(nodes, record.config());
    for (const pb::NodeStatus* node : groups[shard]) zones.push_back(node->member().zone());
    return zones;
  }

  Placement placement;
  Plans plans;
};

TEST(Placement, EveryShardGetsEveryZoneWhateverTheOrderOfJoining) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::vector<int> order(48);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, std::mt19937(seed));
    Placed cluster(16, 3);
    for (const int node : order) {
      cluster.AddReplica(absl::StrCat(node), std::nullopt, absl::StrCat("z", node % 3));
      cluster.Update();
    }
    for (uint32_t shard = 0; shard < 16; ++shard) {
      EXPECT_THAT(cluster.ZonesOf(shard), UnorderedElementsAre("z0", "z1", "z2")) << "seed " << seed;
    }
  }
}

TEST(Placement, InOneZoneAShardsReplicasGetDifferentHosts) {
  Placed cluster(2, 2);
  cluster.AddReplica("a", 0).mutable_member()->set_host("left");
  cluster.AddReplica("b", 1).mutable_member()->set_host("right");
  cluster.AddReplica("c", std::nullopt).mutable_member()->set_host("left");
  cluster.Update();
  EXPECT_EQ(cluster.plans["c"].shard(), 1);
}

TEST(Placement, AReturningNodeKeepsTheShardOnItsDisk) {
  Placed cluster(2, 1);
  cluster.AddReplica("a", 1);
  cluster.Update();
  cluster.AddReplica("b", 1);
  cluster.Update();
  EXPECT_EQ(cluster.plans["b"].shard(), 1);
}

TEST(Placement, ANodeWithAnEmptyDiskGoesWhereItIsNeededMost) {
  Placed cluster(3, 2);
  cluster.Fill();
  cluster.Update();
  for (const char* name : {"0a", "2a", "2b"}) cluster.nodes.erase(name);
  cluster.AddReplica("0a", std::nullopt);
  cluster.Update();
  EXPECT_EQ(cluster.plans["0a"].shard(), 2);
  EXPECT_FALSE(cluster.plans["ga"].has_shard());
}

TEST(Placement, ASpareServesUntilAShardHasBeenShortForAWhile) {
  Placed cluster(2, 2);
  cluster.Fill();
  cluster.AddReplica("spare", std::nullopt, "b");
  cluster.Serve(1);
  cluster.Update();
  EXPECT_THAT(cluster.ZonesOf(0), UnorderedElementsAre("a", "b", "b"));
  cluster.nodes.erase("1b");
  cluster.Await(Placement::kSpareDelay - std::chrono::seconds(1));
  EXPECT_THAT(cluster.ZonesOf(1), UnorderedElementsAre("a"));
  cluster.Await(std::chrono::seconds(1));
  EXPECT_THAT(cluster.ZonesOf(0), UnorderedElementsAre("a", "b"));
  EXPECT_THAT(cluster.ZonesOf(1), UnorderedElementsAre("a", "b"));
}

TEST(Placement, AShardNeverGivesUpItsOnlyReadyReplica) {
  Placed cluster(2, 1);
  cluster.AddReplica("a-ready", 0);
  cluster.Serve(1);
  cluster.AddReplica("b-loading", 0);
  cluster.Await(Placement::kSpareDelay);
  EXPECT_EQ(cluster.plans["a-ready"].shard(), 0);
  EXPECT_EQ(cluster.plans["b-loading"].shard(), 1);
}

TEST(Placement, OnlySparesMoveAndLostNodesAreForgottenInTime) {
  Placed cluster(2, 2);
  cluster.Fill();
  cluster.Update();
  cluster.nodes.erase("1a");
  cluster.nodes.erase("1b");
  cluster.Await(Placement::kSpareDelay);
  EXPECT_TRUE(cluster.plans.contains("1a"));
  cluster.Await(Placement::kLostMemory);
  EXPECT_FALSE(cluster.plans.contains("1a"));
  EXPECT_THAT(cluster.ZonesOf(0), UnorderedElementsAre("a", "b"));
}

}  // namespace
}  // namespace genpin
