#include "roles/controller/placement/fetch_plan.h"

#include <gtest/gtest.h>

#include "absl/strings/str_join.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using State = pb::GenerationStatus;

// Three shards of three replicas wait for generation 2. Two may read the store at once.
class FetchPlan : public testing::Test, protected SampleCluster {
 protected:
  FetchPlan() : SampleCluster(3, 3) {
    Fill();
    Serve(1);
    *record.mutable_staged() = Generation(2);
    SetAll(2, State::WAITING);
  }

  // "0b<0a" means that 0b copies from 0a.
  std::string Orders() {
    for (const auto& [name, node] : nodes) plans[name];
    planner.Update(Records(record), nodes, now, plans);
    std::vector<std::string> orders;
    for (const auto& [name, plan] : plans) {
      for (const pb::FetchOrder& order : plan.orders()) {
        orders.push_back(
            absl::StrCat(name, "<", order.peer_address().empty() ? "store" : order.peer_address()));
      }
    }
    return absl::StrJoin(orders, " ");
  }

  FetchPlanner planner{{.readers = 2, .bytes_per_second = 100}};
  Plans plans;
};

TEST_F(FetchPlan, OneOfAGroupReadsTheStoreAndItsPeersCopy) {
  EXPECT_EQ(Orders(), "0a<store ga<store");
  EXPECT_EQ(plans["0a"].orders(0).bytes_per_second(), 50);
  Set("0a", 2, State::FETCHED);
  EXPECT_EQ(Orders(), "0b<0a 0c<0a 1a<store ga<store");
  EXPECT_EQ(plans["0b"].orders(0).bytes_per_second(), 160'000'000);
  nodes["1b"].mutable_member()->set_host("0b");
  Orders();
  EXPECT_EQ(plans["0b"].orders(0).bytes_per_second(), 80'000'000) << "nodes share their machine's rate";
}

TEST_F(FetchPlan, OnlyTheFirstReadersTakeTheManifestFromTheStore) {
  Orders();
  EXPECT_EQ(plans["0a"].orders(0).manifest_peer(), "");
  Set("0a", 2, State::FETCHED).set_items(100);
  EXPECT_EQ(Orders(), "0b<0a 0c<0a 1a<store ga<store");
  EXPECT_EQ(plans["1a"].orders(0).manifest_peer(), "0a");
}

TEST_F(FetchPlan, NodesThatTakeTurnsOnAHostShareTheWholeRate) {
  record.mutable_config()->set_shards(8);
  Fill();
  SetAll(2, State::WAITING);
  for (auto& [name, node] : nodes) node.mutable_member()->set_host("one");
  planner = FetchPlanner({.readers = 8, .bytes_per_second = 100});
  EXPECT_EQ(Orders(), "0a<store 1a<store 2a<store ga<store");
  EXPECT_EQ(plans["0a"].orders(0).bytes_per_second(), 25);
}

TEST_F(FetchPlan, ANodeKeepsItsTurnOnTheHostUntilItHasLoadedFailedOrStalled) {
  for (auto& [name, node] : nodes) node.mutable_member()->set_host("one");
  for (const char* name : {"ga", "0a", "1a"}) Set(name, 2, State::LOADING);
  Set("2a", 2, State::FETCHED);
  EXPECT_EQ(Orders(), "");
  Set("ga", 2, State::READY);
  EXPECT_EQ(Orders(), "0b<0a");
  Set("2a", 2, State::FETCHED).set_problem("it needs more memory");
  EXPECT_EQ(Orders(), "0b<0a 0c<0a");
  now += FetchPlanner::kStallTime;
  EXPECT_EQ(Orders(), "0b<0a 0c<0a 1b<1a 1c<1a");
}

TEST_F(FetchPlan, AShardWithNoSpareTakesItsTurnFirst) {
  for (const char* name : {"0d", "0e", "0f", "0g"}) AddReplica(name, 0, "a");
  for (auto& [name, node] : nodes) node.mutable_member()->set_host("one");
  SetAll(2, State::READY);
  for (const char* name : {"0d", "0e", "0f", "0g", "2b", "2c"}) Set(name, 2, State::WAITING);
  EXPECT_TRUE(Orders().ends_with("2b<2a 2c<2a")) << Orders();
}

TEST_F(FetchPlan, ProcessesWithManyShardsReadEachOnceAndQueueOnlySmallOnes) {
  std::erase_if(nodes, [](const auto& node) { return node.first != "0a" && node.first != "0b"; });
  for (auto& [name, node] : nodes) {
    for (const uint32_t shard : {1, 2})
      node.mutable_member()->mutable_assignment()->mutable_layouts(0)->add_shards(shard);
  }
  SetAll(2, State::WAITING);
  EXPECT_EQ(Orders(), "0a<store 0b<store");
  EXPECT_EQ(plans["0b"].orders(0).shard(), 1);
  for (auto& [name, node] : nodes) {
    for (State& held : *node.mutable_generations()) held.set_bytes_total(1000);
  }
  Set("0a", 2, State::FETCHED, 0);
  EXPECT_EQ(Orders(), "0a<store 0b<store 0b<0a");
  Set("0b", 2, State::WAITING, 0).set_bytes_total(1 << 30);
  EXPECT_EQ(Orders(), "0a<store 0b<store 0b<0a") << "an order that is under way stays";
}

TEST_F(FetchPlan, EachSetGetsAShardFromTheStoreBeforeAnyGetsItsSecond) {
  record.mutable_config()->set_shards(4);
  std::erase_if(nodes, [](const auto& node) { return node.first[0] != '0' && node.first[0] != '2'; });
  for (auto& [name, node] : nodes) {
    pb::Assignment::Layout& layout = *node.mutable_member()->mutable_assignment()->mutable_layouts(0);
    layout.set_shard_count(4);
    layout.add_shards(layout.shards(0) + 1);
  }
  SetAll(2, State::WAITING);
  EXPECT_EQ(Orders(), "0a<store 2a<store");
  Set("0a", 2, State::FETCHED, 0);
  EXPECT_EQ(Orders(), "0b<store 0c<0a 2a<store");
}

TEST_F(FetchPlan, ADeadReaderFreesItsSlot) {
  Orders();
  nodes.erase("0a");
  EXPECT_EQ(Orders(), "0b<store ga<store");
}

TEST_F(FetchPlan, AStalledReaderGivesWayButOneThatProgressesStays) {
  Orders();
  now += FetchPlanner::kStallTime;
  Set("ga", 2, State::FETCHING).set_bytes_done(1);
  EXPECT_EQ(Orders(), "0b<store ga<store");
}

TEST_F(FetchPlan, AFileThatKeepsFailingDoesNotStarveOtherShards) {
  for (const char* name : {"0a", "0b", "0c"}) {
    EXPECT_EQ(Orders(), absl::StrCat(name, "<store ga<store"));
    Set(name, 2, State::PENDING);
    Orders();
    Set(name, 2, State::WAITING);
  }
  EXPECT_EQ(Orders(), "1a<store ga<store");
}

TEST_F(FetchPlan, AFailedPeerGivesWayToAnotherAndThenToTheStore) {
  SetAll(2, State::READY);
  State& held = Set("0c", 2, State::WAITING);
  EXPECT_EQ(Orders(), "0c<0a");
  held.add_failed_peers("0a");
  EXPECT_EQ(Orders(), "0c<0b");
  nodes.erase("0b");
  EXPECT_EQ(Orders(), "0c<store");
}

TEST_F(FetchPlan, AZoneThatIsCutOffReadsTheStoreOnceAndCopiesWithinItself) {
  for (const char* name : {"0d", "0e", "0f"}) AddReplica(name, 0, "far");
  SetAll(2, State::READY);
  for (const char* name : {"0d", "0e", "0f"}) Set(name, 2, State::WAITING);
  EXPECT_EQ(Orders(), "0d<0a 0e<0b 0f<0c");
  for (const char* name : {"0d", "0e", "0f"}) {
    State& held = Set(name, 2, State::WAITING);
    held.add_failed_peers("0a");
    held.add_failed_peers("0b");
  }
  EXPECT_EQ(Orders(), "0d<store");
  Set("0e", 2, State::WAITING).clear_failed_peers();
  EXPECT_EQ(Orders(), "0d<store") << "it is remembered for the node's next shard";
  Set("0f", 2, State::WAITING).set_problem("the store is away");
  EXPECT_EQ(Orders(), "0d<store 0f<0c");
  Set("0d", 2, State::FETCHED);
  plans.clear();
  EXPECT_EQ(Orders(), "0e<0d 0f<0d") << "although 0c is less busy";
}

TEST_F(FetchPlan, AShardThatCannotServeGoesBeforeTheRollout) {
  for (const char* name : {"2a", "2b", "2c"}) Set(name, 1, State::WAITING);
  EXPECT_EQ(Orders(), "2a<store ga<store");
  EXPECT_EQ(plans["2a"].orders(0).generation(), 1);
}

TEST_F(FetchPlan, OnePeerServesOnlyAFewCopiesAtOnce) {
  SetAll(2, State::READY);
  for (const char* name : {"gb", "gc", "gd", "ge", "gf"}) {
    AddGateway(name);
    Set(name, 2, State::WAITING);
  }
  EXPECT_EQ(Orders(), "gb<ga gc<ga gd<ga");
  Set("gb", 2, State::FETCHED);
  EXPECT_EQ(Orders(), "gc<ga gd<ga ge<gb gf<gb");
}

TEST_F(FetchPlan, ATurnGoesToAReplicaThatCanBeginAtOnce) {
  for (const char* name : {"0a", "0b", "0c"})
    nodes[name].mutable_member()->mutable_assignment()->mutable_layouts(0)->add_shards(1);
  SetAll(2, State::READY);
  for (const char* name : {"0a", "0b", "0c"}) Set(name, 2, State::WAITING, 0);
  Set("0a", 2, State::LOADING, 1).set_bytes_total(1 << 30);
  EXPECT_EQ(Orders(), "0b<store");
}

// Only seven gateways lack the generation.
class GatewayTree : public FetchPlan {
 protected:
  GatewayTree() {
    SetAll(2, State::READY);
    for (const char* name : {"ga", "gb", "gc", "gd", "ge", "gf", "gg"}) Join(name);
  }
  void Join(const std::string& name, const char* version = "0.8.0") {
    AddGateway(name).mutable_member()->mutable_release()->set_version(version);
    Set(name, 2, State::WAITING);
  }
};

TEST_F(GatewayTree, AllCopyWhileTheFirstReadsTheStore) {
  EXPECT_EQ(Orders(), "ga<store gb<ga gc<ga gd<gb ge<gb gf<gc gg<gc");
  EXPECT_EQ(plans["gg"].orders(0).bytes_per_second(), 160'000'000);
  Join("g0");
  EXPECT_EQ(Orders(), "g0<gd ga<store gb<ga gc<ga gd<gb ge<gb gf<gc gg<gc") << "nobody waits for a latecomer";
}

TEST_F(GatewayTree, NoneIsLeftWaitingForALostOrStalledOne) {
  Orders();
  nodes.erase("gb");
  EXPECT_EQ(Orders(), "ga<store gc<ga gd<ga ge<gf gf<gc gg<gc");
  now += FetchPlanner::kStallTime;
  EXPECT_EQ(Orders(), "ga<ge gc<store gd<gf ge<gf gf<gc gg<gc");
}

TEST_F(GatewayTree, OneOfItsOwnZoneComesFirst) {
  for (const char* name : {"gc", "gd"}) nodes[name].mutable_member()->set_zone("far");
  EXPECT_EQ(Orders(), "ga<store gb<ga gc<ga gd<gc ge<gb gf<gb gg<ge");
}

TEST_F(GatewayTree, AnEarlierReleaseHasNoPartInIt) {
  Join("gb", "0.7.0");
  EXPECT_EQ(Orders(), "ga<store gc<ga gd<ga ge<gc gf<gc gg<gd");
  Join("ga", "0.7.0");
  EXPECT_EQ(Orders(), "ga<store");
}

TEST_F(GatewayTree, AFileThatMayBeDamagedIsNotPassedOnAgain) {
  Set("ga", 2, State::PENDING).set_problem("it does not match its checksum");
  EXPECT_EQ(Orders(), "gb<store");
  Set("gb", 2, State::FETCHED);
  EXPECT_EQ(Orders(), "gc<gb gd<gb ge<gb gf<gc gg<gc");
}

TEST_F(FetchPlan, ANewLeaderKeepsTheOrdersThatItFinds) {
  Orders();
  Set("0a", 2, State::FETCHED);
  const std::string orders = Orders();
  planner = FetchPlanner({.readers = 2, .bytes_per_second = 100});
  EXPECT_EQ(Orders(), orders);
}

}  // namespace
}  // namespace genpin
