#include "roles/controller/placement/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <ranges>
#include <set>

#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::SizeIs;
using testing::UnorderedElementsAre;
using Shards = std::vector<uint32_t>;

struct Placed : SampleCluster {
  Placed(uint32_t shards, uint32_t replicas, uint32_t width = kDefaultRowWidth)
      : SampleCluster(shards, replicas), placement(width) {}

  // The nodes take their shards, and load none.
  void Update() {
    report = placement.Update(Records(record), nodes, now, plans);
    Follow();
  }

  void Follow() {
    for (auto& [name, node] : nodes) {
      if (MayFollow(node, plans[name], record.config().shards()))
        *node.mutable_member()->mutable_assignment() = plans[name].assignment();
    }
  }

  void Await(Duration duration) {
    Update();
    for (const Instant end = now + duration; now < end; Update()) now = std::min<Instant>(end, now + 5s);
  }

  // Processes "first" to "last - 1", each on its own machine, in three zones.
  void Start(int first, int last) {
    for (int node = first; node < last; ++node)
      AddReplica(absl::StrCat(node), std::nullopt, absl::StrCat("z", node % 3));
  }

  void StartAndServe(int processes) {
    Start(0, processes);
    Await(JoinWave::kShortestLull);
    Serve(1);
  }

  Shards Owned(const std::string& name, uint32_t count = 0) const {
    const auto& shards =
        LayoutOf(plans.at(name).assignment(), count ? count : record.config().shards()).shards();
    return {shards.begin(), shards.end()};
  }

  std::map<std::string, Shards> AllOwned() const {
    std::map<std::string, Shards> all;
    for (const auto& [name, node] : nodes) all[name] = Owned(name);
    return all;
  }

  std::vector<size_t> Loads(uint32_t count = 0) const {
    std::vector<size_t> loads;
    for (const auto& [name, node] : nodes) loads.push_back(Owned(name, count).size());
    return loads;
  }

  std::vector<std::string> ZonesOf(uint32_t shard) const {
    std::vector<std::string> zones;
    for (const auto& [name, node] : nodes) {
      if (std::ranges::count(Owned(name), shard) > 0) zones.push_back(node.member().zone());
    }
    return zones;
  }

  void ExpectEveryZoneOnce() const {
    for (uint32_t shard = 0; shard < record.config().shards(); ++shard)
      EXPECT_THAT(ZonesOf(shard), UnorderedElementsAre("z0", "z1", "z2")) << "shard " << shard;
  }

  // How many members each set has.
  std::vector<size_t> SetSizes() const {
    std::map<Shards, size_t> sets;
    for (const auto& [name, shards] : AllOwned()) {
      if (!shards.empty()) ++sets[shards];
    }
    const auto sizes = std::views::values(sets);
    return {sizes.begin(), sizes.end()};
  }

  size_t FewestReady() const {
    const std::vector<Group> groups = GroupsOf(nodes, record.config());
    size_t fewest = SIZE_MAX;
    for (uint32_t shard = 0; shard < record.config().shards(); ++shard)
      fewest = std::min(fewest, CountReady(groups[shard], record.floor(), shard));
    return fewest;
  }

  Placement placement;
  Plans plans;
  pb::PlacementReport report;
};

TEST(Placement, EveryShardGetsEveryZoneWhateverTheOrderOfJoining) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::vector<int> order(seed % 2 == 0 ? 48 : 12);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, std::mt19937(seed));
    Placed cluster(16, 3);
    for (const int node : order) {
      cluster.Start(node, node + 1);
      cluster.Await(seed < 10 ? 0s : 1min);
    }
    cluster.Await(1min);
    EXPECT_THAT(cluster.Loads(), Each(48 / order.size())) << "seed " << seed;
    cluster.ExpectEveryZoneOnce();
  }
}

TEST(Placement, TheFirstMachinesGetNothingWhileOthersAreStillJoining) {
  Placed cluster(64, 3);
  for (int node = 0; node < 24; ++node) {
    cluster.Start(node, node + 1);
    cluster.Await(4s);
    EXPECT_THAT(cluster.Loads(), Each(0));
  }
  cluster.Await(JoinWave::kLongestLull);
  EXPECT_THAT(cluster.Loads(), Each(8));
}

TEST(Placement, MachinesBeyondTheRowWidthBecomeFurtherCopies) {
  for (const uint32_t width : {16, 64}) {
    Placed cluster(64, 3, width);
    cluster.StartAndServe(192);
    EXPECT_THAT(cluster.SetSizes(), AllOf(SizeIs(width), Each(192 / width)));
    for (uint32_t shard = 0; shard < 64; ++shard)
      EXPECT_EQ(std::ranges::count(cluster.ZonesOf(shard), "z1"), 64 / width);
  }
}

TEST(Placement, MachinesThatStartWithinSecondsFormEvenSets) {
  for (int machines = 30; machines <= 250; machines += 11) {
    Placed cluster(64, 3);
    for (int node = 0; node < machines; node += 7) {
      cluster.Start(node, std::min(machines, node + 7));
      cluster.Await(100ms);
    }
    cluster.Await(JoinWave::kShortestLull);
    const int sets = std::min(16, machines / 3);
    EXPECT_THAT(cluster.SetSizes(), SizeIs(sets));
    EXPECT_THAT(cluster.SetSizes(), Each(AllOf(Ge(machines / sets), Le((machines + sets - 1) / sets))))
        << machines;
  }
}

TEST(Placement, AnotherRowWidthRecutsARunningCluster) {
  Placed cluster(16, 2, 16);
  cluster.StartAndServe(32);
  for (const uint32_t width : {4, 5, 16}) {
    const size_t before = cluster.FewestReady();
    cluster.placement = Placement(width);
    cluster.Await(1min);
    EXPECT_GE(cluster.FewestReady(), std::min<size_t>(before, 32 / width));
    cluster.Serve(1);
    cluster.Update();
    EXPECT_THAT(cluster.SetSizes(), SizeIs(width));
    for (const auto& [name, shards] : cluster.AllOwned()) EXPECT_EQ(cluster.ShardsOf(name, 1), shards);
  }
}

TEST(Placement, ScatteredCopiesOfAnEarlierReleaseBecomeRows) {
  Placed cluster(16, 3);
  cluster.Start(0, 12);
  for (uint32_t node = 0; node < 12; ++node) {
    auto& layout = *cluster.nodes[absl::StrCat(node)].mutable_member()->mutable_assignment()->add_layouts();
    layout.set_shard_count(16);
    for (uint32_t shard = 0; shard < 16; ++shard) {
      if ((shard + (shard / 4 * (node % 3))) % 4 == node / 3) layout.add_shards(shard);
    }
  }
  cluster.Serve(1);
  cluster.Await(1min);
  EXPECT_GE(cluster.FewestReady(), 3);
  cluster.Serve(1);
  cluster.Update();
  EXPECT_THAT(cluster.SetSizes(), ElementsAre(3, 3, 3, 3));
  for (const auto& [name, shards] : cluster.AllOwned()) EXPECT_EQ(cluster.ShardsOf(name, 1), shards);
  cluster.ExpectEveryZoneOnce();
}

TEST(Placement, AnEarlierReleasesUnevenSharesAreCutOnlyOnce) {
  Placed cluster(16, 3);
  cluster.Start(0, 9);
  for (uint32_t node = 0; node < 9; ++node) {
    auto& layout = *cluster.nodes[absl::StrCat(node)].mutable_member()->mutable_assignment()->add_layouts();
    layout.set_shard_count(16);
    for (uint32_t shard = node / 3; shard < 16; shard += 3) layout.add_shards(shard);
  }
  cluster.Serve(1);
  cluster.Await(JoinWave::kLongestLull);
  EXPECT_THAT(cluster.SetSizes(), ElementsAre(3, 3, 3));
}

TEST(Placement, SetsOutnumberTheRowWidthIfMemoryDemandsIt) {
  Placed cluster(16, 2, 2);
  cluster.StartAndServe(16);
  for (auto& [name, node] : cluster.nodes) {
    node.mutable_generations(0)->set_load_bytes(100);
    node.set_memory_limit(900);
  }
  cluster.Update();
  EXPECT_THAT(cluster.SetSizes(), ElementsAre(4, 4, 4, 4));
}

TEST(Placement, ASmallSpareIsLeftOutUntilItsShareFits) {
  Placed cluster(16, 2, 2);
  cluster.StartAndServe(16);
  cluster.nodes["0"].mutable_generations(0)->set_load_bytes(100);
  auto expected = cluster.AllOwned();
  expected["small"] = {};
  cluster.AddReplica("small", std::nullopt).set_memory_limit(900);
  cluster.Await(1h);
  EXPECT_EQ(cluster.AllOwned(), expected);
  cluster.nodes["small"].set_memory_limit(2400);
  cluster.Update();
  EXPECT_THAT(cluster.Loads(), Each(8));
}

TEST(Placement, SetsGetEqualCoresAndCopiesShareNoMachine) {
  Placed cluster(24, 2);
  for (int node = 0; node < 6; ++node) cluster.AddReplica(absl::StrCat(node), std::nullopt);
  for (const char* name : {"0", "1", "4"}) cluster.nodes[name].mutable_member()->set_cores(2);
  cluster.nodes["2"].mutable_member()->set_host("0");
  cluster.Await(1min);
  std::map<Shards, uint32_t> cores;
  for (const auto& [name, node] : cluster.nodes) cores[cluster.Owned(name)] += node.member().cores();
  EXPECT_THAT(cores, AllOf(SizeIs(3), Each(testing::Pair(SizeIs(8), 3))));
  EXPECT_NE(cluster.Owned("0"), cluster.Owned("2"));
}

TEST(Placement, UnevenZonesMeanFewerSetsThatEachSpanTwo) {
  Placed cluster(12, 2);
  for (int node = 0; node < 6; ++node)
    cluster.AddReplica(absl::StrCat(node), std::nullopt, node < 4 ? "a" : "b");
  cluster.Await(1min);
  for (uint32_t shard = 0; shard < 12; ++shard)
    EXPECT_THAT(cluster.ZonesOf(shard), UnorderedElementsAre("a", "a", "b"));
}

// An open fault.
TEST(Placement, VeryUnevenZonesStillLeaveShardsInOne) {
  Placed cluster(12, 2);
  for (int node = 0; node < 12; ++node)
    cluster.AddReplica(absl::StrCat(node), std::nullopt, node < 10 ? "a" : "b");
  cluster.Await(1min);
  int exposed = 0;
  for (uint32_t shard = 0; shard < 12; ++shard)
    exposed += std::ranges::count(cluster.ZonesOf(shard), "b") == 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exposed, 0), "Which is: 8");
}

TEST(Placement, ASetOnOneMachineTradesAMember) {
  Placed cluster(2, 3);
  for (int node = 0; const char* host : {"m1", "m1", "m1", "m1", "m2", "m3"}) {
    pb::Member& member = *cluster.AddReplica(absl::StrCat(node), node / 3).mutable_member();
    member.set_host(host);
    member.mutable_assignment()->mutable_layouts(0)->set_sets(2);
    ++node;
  }
  cluster.Serve(1);
  cluster.Await(10min);
  EXPECT_NE(cluster.Owned("4"), cluster.Owned("5"));
}

TEST(Placement, ALostShardOfACanaryWithAnotherShardCountGetsAStandIn) {
  Placed cluster(8, 1);
  cluster.StartAndServe(4);
  cluster.shard_counts[2] = 4;
  *cluster.record.mutable_staged() = *cluster.record.mutable_canary()->mutable_generation() =
      cluster.Generation(2);
  cluster.Await(1min);
  cluster.SetAll(2, pb::GenerationStatus::READY);
  cluster.nodes.erase("0");
  cluster.Await(20s);
  size_t held = 0;
  for (const auto& [name, node] : cluster.nodes) held += cluster.ShardsOf(name, 2).size();
  EXPECT_EQ(held, 4);
}

TEST(Placement, AStrayMachineInAnotherZoneReshapesNothing) {
  Placed cluster(12, 2);
  for (int node = 0; node < 13; ++node)
    cluster.AddReplica(absl::StrCat(node), std::nullopt, node < 12 ? "a" : "b");
  cluster.Await(1min);
  EXPECT_THAT(cluster.SetSizes(), SizeIs(6));
}

TEST(Placement, ARestartMovesNothingAndALongLossIsRepaired) {
  Placed cluster(16, 3);
  cluster.StartAndServe(6);
  const auto before = cluster.AllOwned();
  auto away = cluster.nodes.extract("0");
  cluster.Await(kAwaitedFor - 1s);
  EXPECT_THAT(cluster.Loads(), Each(8));
  away.mapped().mutable_member()->set_incarnation(99);
  cluster.nodes.insert(std::move(away));
  cluster.Await(1h);
  EXPECT_EQ(cluster.AllOwned(), before);

  away = cluster.nodes.extract("0");
  cluster.Await(kAwaitedFor);
  EXPECT_THAT(cluster.Loads(), Each(16));
  cluster.nodes.insert(std::move(away));
  cluster.Update();
  cluster.Serve(1);
  cluster.Await(JoinWave::kShortestLull);
  EXPECT_THAT(cluster.Loads(), Each(8));
  cluster.ExpectEveryZoneOnce();
}

TEST(Placement, WhileTheSetsWaitForALostMachineAnotherHoldsItsShards) {
  Placed cluster(16, 3);
  cluster.StartAndServe(12);
  const auto before = cluster.AllOwned();
  auto away = cluster.nodes.extract("0");
  cluster.Await(kExpectedFor);
  cluster.Serve(1);
  EXPECT_EQ(cluster.FewestReady(), 3);
  std::vector<size_t> held;
  for (const auto& [name, node] : cluster.nodes) held.push_back(cluster.ShardsOf(name, 1).size());
  EXPECT_EQ(std::ranges::count(held, 4), 10);
  cluster.nodes.insert(std::move(away));
  cluster.Await(1min);
  for (const auto& [name, shards] : before) EXPECT_EQ(cluster.ShardsOf(name, 1), shards);
}

TEST(Placement, AStagedGenerationThatIsTooLargeKeepsNoLostShardFromBeingPlaced) {
  Placed cluster(3, 1);
  cluster.StartAndServe(3);
  *cluster.record.mutable_staged() = cluster.Generation(2);
  for (auto& [name, node] : cluster.nodes) {
    node.set_memory_limit(100);
    cluster.Set(name, 1, pb::GenerationStatus::READY).set_load_bytes(10);
    cluster.Set(name, 2, pb::GenerationStatus::FETCHED).set_load_bytes(200);
  }
  cluster.nodes.erase("0");
  cluster.Await(kExpectedFor);
  EXPECT_EQ(cluster.ShardsOf("1", 1).size() + cluster.ShardsOf("2", 1).size(), 3);
}

TEST(Placement, AReplicaThatCannotLoadItsOwnShardsStagesNoneThatItIsHandingOver) {
  Placed cluster(2, 1);
  cluster.StartAndServe(2);
  pb::NodeStatus& node = cluster.nodes["0"];
  const uint32_t own = cluster.Owned("0").at(0);
  cluster.Set("1", 1, pb::GenerationStatus::LOADING);
  cluster.plans["0"].mutable_assignment()->mutable_layouts(0)->add_leaving(1 - own);
  *node.mutable_member()->mutable_assignment() = cluster.plans["0"].assignment();
  *cluster.record.mutable_staged() = cluster.Generation(2);
  cluster.Update();
  EXPECT_THAT(cluster.plans["0"].cramped_for(), IsEmpty());
  cluster.Set("0", 1, pb::GenerationStatus::FETCHED, own).set_problem("out of memory");
  cluster.Update();
  EXPECT_THAT(cluster.plans["0"].cramped_for(), ElementsAre(2));
  cluster.Set("0", 1, pb::GenerationStatus::READY, own).clear_problem();
  cluster.Update();
  EXPECT_THAT(cluster.plans["0"].cramped_for(), ElementsAre(2));
}

TEST(Placement, ALossThatLeavesASetOneMemberIsRepairedSooner) {
  Placed cluster(16, 3);
  cluster.StartAndServe(6);
  for (const char* name : {"0", "1", "2"}) cluster.nodes.erase(name);
  cluster.Await(kExpectedFor);
  EXPECT_THAT(cluster.Loads(), Each(16));
}

TEST(Placement, ThreeQuickRestartsMoveNothing) {
  Placed cluster(12, 2);
  cluster.StartAndServe(7);
  const auto before = cluster.AllOwned();
  for (auto& [name, node] : cluster.nodes) {
    cluster.Await(2min);
    for (int turn = 0; turn < 3; ++turn) {
      node.mutable_member()->set_incarnation(++cluster.starts);
      cluster.now += 1s;
      cluster.Await(21s);
      ASSERT_EQ(cluster.AllOwned(), before) << name;
    }
  }
}

TEST(Placement, AReplicaThatAlwaysStopsWhileLoadingIsGivenUp) {
  Placed cluster(12, 2);
  cluster.StartAndServe(4);
  for (int turn = 0; turn < 8; ++turn) {
    cluster.Start(0, 1);
    cluster.Await(20s);
  }
  EXPECT_THAT(cluster.Owned("1"), SizeIs(12));
}

TEST(Placement, AnEmptyDiskGetsItsOldShardsAtOnce) {
  Placed cluster(16, 3);
  cluster.StartAndServe(6);
  const auto before = cluster.AllOwned();
  cluster.Start(0, 2);
  cluster.Update();
  EXPECT_EQ(cluster.AllOwned(), before);
}

TEST(Placement, ARepairLeavesRoomForTheNextGeneration) {
  Placed cluster(16, 3);
  cluster.StartAndServe(6);
  for (auto& [name, node] : cluster.nodes) {
    node.mutable_generations(0)->set_load_bytes(100);
    node.set_memory_limit(2100);
  }
  for (const char* name : {"0", "1"}) cluster.nodes.erase(name);
  cluster.Await(kAwaitedFor);
  EXPECT_THAT(cluster.Loads(), Each(8));
  EXPECT_THAT(cluster.SetSizes(), ElementsAre(2, 2));
}

TEST(Placement, ADrainSpendsNoMemoryThatAReplicaKeepsForItself) {
  Placed cluster(6, 1);
  cluster.StartAndServe(3);
  for (auto& [name, node] : cluster.nodes) {
    node.mutable_generations(0)->set_load_bytes(10);
    node.set_memory_limit(90);
    node.set_reserved_memory(40);
  }
  cluster.record.add_drained("0");
  cluster.Await(1h);
  EXPECT_THAT(cluster.Loads(), ElementsAre(0, 2, 2));
  EXPECT_THAT(cluster.ShardsOf("0", 1), SizeIs(2));
}

TEST(Placement, TightMemoryKeepsNeitherAReplacementNorAJoinerFromItsShare) {
  Placed cluster(16, 3);
  cluster.StartAndServe(3);
  const auto tighten = [&] {
    for (auto& [name, node] : cluster.nodes) node.set_memory_limit(1000);
  };
  cluster.nodes["0"].mutable_generations(0)->set_load_bytes(100);
  cluster.Start(3, 6);
  tighten();
  cluster.Await(1min);
  EXPECT_THAT(cluster.Loads(), Each(8));
  cluster.Start(5, 6);
  tighten();
  cluster.Update();
  EXPECT_THAT(cluster.Loads(), Each(8));
}

TEST(Placement, JoinersTakeOnlyTheirShareAndNoCopyGoesBeforeItsSuccessorIsReady) {
  Placed cluster(16, 3);
  cluster.StartAndServe(3);
  cluster.Start(3, 6);
  cluster.Await(1min);
  EXPECT_THAT(cluster.Loads(), Each(8));
  EXPECT_EQ(cluster.FewestReady(), 3);
  EXPECT_THAT(cluster.ShardsOf("0", 1), SizeIs(16));
  cluster.Serve(1);
  cluster.Update();
  EXPECT_THAT(cluster.ShardsOf("0", 1), SizeIs(8));
  cluster.ExpectEveryZoneOnce();
}

TEST(Placement, ADrainedMachineServesUntilOthersAreReady) {
  for (const int processes : {4, 12}) {
    Placed cluster(4, 3);
    cluster.StartAndServe(processes);
    cluster.record.add_drained("0");
    cluster.Await(1h);
    EXPECT_THAT(cluster.Owned("0"), IsEmpty());
    EXPECT_EQ(cluster.FewestReady(), 3);
    cluster.Serve(1);
    cluster.Update();
    EXPECT_THAT(cluster.ShardsOf("0", 1), IsEmpty());
    EXPECT_EQ(cluster.FewestReady(), 3);
  }
}

TEST(Placement, ADrainDoesNotWaitForALostMachine) {
  Placed cluster(4, 3);
  cluster.StartAndServe(13);
  cluster.nodes.erase("1");
  cluster.Await(kExpectedFor);
  cluster.Serve(1);
  cluster.Update();
  cluster.record.add_drained("0");
  cluster.Await(5s);
  EXPECT_THAT(cluster.ShardsOf("0", 1), SizeIs(1));
  cluster.Serve(1);
  cluster.Update();
  EXPECT_THAT(cluster.ShardsOf("0", 1), IsEmpty());
  EXPECT_EQ(cluster.FewestReady(), 3);
  EXPECT_THAT(cluster.SetSizes(), SizeIs(4));
}

TEST(Placement, NoCopyGoesInFavourOfADoubtedReplica) {
  Placed cluster(1, 1);
  cluster.StartAndServe(2);
  cluster.Await(1min);
  cluster.record.add_drained("0");
  cluster.placement.Update(Records(cluster.record), cluster.nodes, cluster.now, cluster.plans, {"1"});
  cluster.Follow();
  EXPECT_THAT(cluster.ShardsOf("0", 1), ElementsAre(0));
  cluster.Update();
  EXPECT_THAT(cluster.ShardsOf("0", 1), IsEmpty());
}

TEST(Placement, ACopyStaysOnlyForGatewaysThatReachIt) {
  Placed cluster(1, 1);
  cluster.StartAndServe(2);
  cluster.AddGateway("sound");
  pb::NodeStatus& cut_off = cluster.AddGateway("cut off");
  cut_off.add_unreached(cluster.nodes["1"].member().incarnation());
  cluster.record.add_drained("0");
  cluster.Await(1min);
  EXPECT_THAT(cluster.ShardsOf("0", 1), ElementsAre(0));
  cut_off.add_unreached(cluster.nodes["0"].member().incarnation());
  cluster.Update();
  EXPECT_THAT(cluster.ShardsOf("0", 1), IsEmpty());
}

TEST(Placement, ACopyStaysWhileItsReleaseHasGatewaysAndNoOtherCopy) {
  Placed cluster(1, 1);
  cluster.Start(0, 2);
  cluster.AddGateway("old");
  for (const std::string name : {"0", "old"})
    cluster.nodes[name].mutable_member()->mutable_release()->clear_frames();
  cluster.Await(JoinWave::kShortestLull);
  cluster.Serve(1);
  cluster.record.add_drained("0");
  cluster.Await(1min);
  EXPECT_THAT(cluster.ShardsOf("0", 1), ElementsAre(0));
  cluster.nodes.erase("old");
  cluster.Update();
  EXPECT_THAT(cluster.ShardsOf("0", 1), IsEmpty());
}

TEST(Placement, EachShardCountHasItsOwnLayoutAndTheOldOneIsKeptForARollback) {
  Placed cluster(4, 3);
  cluster.StartAndServe(12);
  const auto before = cluster.AllOwned();
  cluster.shard_counts = {{2, 16}, {3, 16}};
  for (const uint64_t id : {2, 3}) {
    EXPECT_EQ(cluster.AllOwned(), before);
    *cluster.record.mutable_staged() = cluster.Generation(id);
    cluster.Update();
    EXPECT_THAT(cluster.Loads(16), Each(4));
    CommitStaged(cluster.record);
    cluster.Update();
  }
  EXPECT_THAT(cluster.Loads(), Each(0));
}

TEST(Placement, ARestoredEtcdsPlansGiveWayToWhatNodesHave) {
  Placed cluster(16, 3);
  cluster.StartAndServe(3);
  const Plans snapshot = cluster.plans;
  cluster.Start(3, 6);
  cluster.Await(1min);
  const auto before = cluster.AllOwned();
  cluster.plans = snapshot;
  cluster.Update();
  EXPECT_EQ(cluster.AllOwned(), before);
}

TEST(Placement, ARecordFromBeforeAnotherShardCountTakesNothingFromTheServingOne) {
  for (const bool old_statuses : {false, true}) {
    Placed cluster(4, 2);
    cluster.StartAndServe(4);
    const pb::Record old_record = cluster.record;
    const LiveNodes old_nodes = cluster.nodes;
    cluster.shard_counts = {{2, 6}};
    *cluster.record.mutable_staged() = cluster.Generation(2);
    cluster.Update();
    CommitStaged(cluster.record);
    cluster.Serve(2);
    for (auto& [name, node] : cluster.nodes) *node.mutable_floor() = cluster.Generation(2);

    Placement().Update(Records(old_record), old_statuses ? old_nodes : cluster.nodes, cluster.now,
                       cluster.plans);
    cluster.Follow();
    for (const auto& [name, node] : cluster.nodes) EXPECT_THAT(cluster.ShardsOf(name, 2), SizeIs(3));
    cluster.Update();
    EXPECT_THAT(cluster.Loads(6), Each(3));
  }
}

TEST(Placement, ANodeThatStaysAheadOfTheRecordStopsNothingForLong) {
  Placed cluster(2, 1);
  cluster.StartAndServe(2);
  *cluster.AddGateway("astray").mutable_floor() = cluster.Generation(9);
  cluster.record.add_drained("0");
  cluster.Await(1min);
  EXPECT_THAT(cluster.Owned("1"), SizeIs(2));
}

TEST(Placement, OldStatusesTakeNoShardThatAReplicaHasGotSince) {
  Placed cluster(8, 2);
  cluster.StartAndServe(8);
  const pb::Record old_record = cluster.record;
  const LiveNodes old_nodes = cluster.nodes;
  for (int node = 2; node < 8; ++node) cluster.record.add_drained(absl::StrCat(node));
  cluster.Await(1min);
  cluster.Serve(1);
  cluster.Update();
  for (int node = 2; node < 8; ++node) cluster.nodes.erase(absl::StrCat(node));
  cluster.Update();
  ASSERT_EQ(cluster.FewestReady(), 2);

  cluster.placement = Placement();
  for (int second = 0; second < 10; ++second) {
    cluster.placement.Update(Records(old_record), old_nodes, cluster.now += 1s, cluster.plans);
    cluster.Follow();
    ASSERT_EQ(cluster.FewestReady(), 2);
  }
  cluster.Update();
  EXPECT_EQ(cluster.FewestReady(), 2);
}

TEST(Placement, InOneZoneAShardsReplicasGetDifferentHosts) {
  Placed cluster(2, 2);
  cluster.AddReplica("a", 0).mutable_member()->set_host("left");
  cluster.AddReplica("b", 1).mutable_member()->set_host("right");
  cluster.AddReplica("c", std::nullopt).mutable_member()->set_host("left");
  cluster.Update();
  EXPECT_THAT(cluster.Owned("c"), ElementsAre(1));
}

TEST(Placement, AReturningNodeKeepsTheShardOnItsDisk) {
  Placed cluster(2, 1);
  cluster.AddReplica("a", 1);
  cluster.Update();
  cluster.AddReplica("b", 1);
  cluster.Update();
  EXPECT_THAT(cluster.Owned("b"), ElementsAre(1));
}

TEST(Placement, ANewNodeGoesWhereItIsNeededMost) {
  Placed cluster(3, 2);
  cluster.Fill();
  cluster.Update();
  for (const char* name : {"0a", "2a", "2b"}) cluster.nodes.erase(name);
  cluster.AddReplica("new", std::nullopt);
  cluster.Update();
  EXPECT_THAT(cluster.Owned("new"), ElementsAre(2));
  EXPECT_FALSE(cluster.plans["ga"].has_assignment());
}

TEST(Placement, AnEmptyDiskLeavesItsOldShardForOneThatHasNoCopy) {
  Placed cluster(3, 2);
  cluster.Fill();
  cluster.Serve(1);
  cluster.Await(1min);
  for (const char* name : {"2a", "2b"}) cluster.nodes.erase(name);
  cluster.AddReplica("0a", std::nullopt);
  cluster.Await(kPlaceKeptFor);
  EXPECT_THAT(cluster.Owned("0a"), ElementsAre(2));
}

TEST(Placement, FewerMachinesThanCopiesServeOnceNoMoreCome) {
  Placed cluster(64, 3);
  cluster.StartAndServe(2);
  EXPECT_THAT(cluster.Loads(), Each(64));
}

TEST(Placement, ASpareServesUntilAShardHasBeenShortForAWhile) {
  Placed cluster(2, 2);
  cluster.Fill();
  cluster.AddReplica("spare", std::nullopt, "b");
  cluster.Update();
  cluster.Serve(1);
  EXPECT_THAT(cluster.ZonesOf(0), UnorderedElementsAre("a", "b", "b"));
  cluster.nodes.erase("1b");
  cluster.Await(kPlaceKeptFor - 1s);
  EXPECT_THAT(cluster.ZonesOf(1), UnorderedElementsAre("a"));
  cluster.Await(1s);
  EXPECT_THAT(cluster.ZonesOf(0), UnorderedElementsAre("a", "b"));
  EXPECT_THAT(cluster.ZonesOf(1), UnorderedElementsAre("a", "b"));
}

TEST(Placement, AShardNeverGivesUpItsOnlyReadyReplica) {
  Placed cluster(2, 1);
  cluster.AddReplica("a-ready", 0);
  cluster.Serve(1);
  cluster.AddReplica("b-loading", 0);
  cluster.Await(kPlaceKeptFor);
  EXPECT_THAT(cluster.ShardsOf("a-ready", 1), ElementsAre(0));
  EXPECT_THAT(cluster.ShardsOf("b-loading", 1), ElementsAre(1));
}

TEST(Placement, TheLastMachinesTakeEveryShardAndLostNodesAreForgottenInTime) {
  Placed cluster(2, 2);
  cluster.Fill();
  cluster.Update();
  cluster.nodes.erase("1a");
  cluster.nodes.erase("1b");
  cluster.Await(kExpectedFor);
  EXPECT_TRUE(cluster.plans.contains("1a"));
  cluster.Await(RollCall::kLostMemory);
  EXPECT_FALSE(cluster.plans.contains("1a"));
  EXPECT_THAT(cluster.ZonesOf(0), UnorderedElementsAre("a", "b"));
  EXPECT_THAT(cluster.ZonesOf(1), UnorderedElementsAre("a", "b"));
}

TEST(Placement, JoinersServeWhileTheSetsWaitForMoreAndThatWaitEnds) {
  Placed cluster(64, 3, 64);
  cluster.StartAndServe(3);
  cluster.Start(3, 6);
  for (int node = 6; node < 46; ++node) {
    cluster.Start(node, node + 1);
    cluster.Update();
    EXPECT_THAT(cluster.Loads(), Each(64));
    EXPECT_EQ(cluster.report.wait(), pb::PlacementReport::JOINERS);
    cluster.Await(3s);
  }
  EXPECT_THAT(cluster.SetSizes(), SizeIs(15));
}

TEST(Placement, AShardWithNoCopyIsServedByAnotherSetEvenIfThatHasNoneToSpare) {
  Placed cluster(8, 1);
  cluster.StartAndServe(8);
  for (int node = 2; node < 8; ++node) cluster.nodes.erase(absl::StrCat(node));
  cluster.Await(kPlaceKeptFor);
  EXPECT_TRUE(cluster.report.most_fail());
  EXPECT_THAT(cluster.Loads(), Each(1));
  EXPECT_THAT(cluster.ShardsOf("0", 1), SizeIs(4));
  cluster.Serve(1);
  EXPECT_EQ(cluster.FewestReady(), 1);
  cluster.Await(kAwaitedFor);
  EXPECT_THAT(cluster.Loads(), Each(4));
}

TEST(Placement, ReplicasOutOfReachKeepTheirShardsWhenTheOthersTakeOver) {
  Placed cluster(8, 1);
  cluster.StartAndServe(8);
  auto expected = cluster.AllOwned();
  expected["gateway"] = {};
  pb::NodeStatus& gateway = cluster.AddGateway("gateway");
  for (int node = 1; node < 8; ++node)
    gateway.add_unreached(cluster.nodes[absl::StrCat(node)].member().incarnation());
  cluster.Await(kAwaitedFor - 5s);
  EXPECT_EQ(cluster.AllOwned(), expected);
  cluster.Await(1h);
  expected["0"] = {0, 1, 2, 3, 4, 5, 6, 7};
  EXPECT_EQ(cluster.AllOwned(), expected);
}

TEST(Placement, AMinorityStandsInForAMajorityOutOfReach) {
  Placed cluster(8, 1);
  cluster.StartAndServe(8);
  pb::NodeStatus& gateway = cluster.AddGateway("gateway");
  cluster.Update();
  const auto before = cluster.AllOwned();
  for (int node = 1; node < 8; ++node)
    gateway.add_unreached(cluster.nodes[absl::StrCat(node)].member().incarnation());
  cluster.Await(25s);
  EXPECT_THAT(cluster.ShardsOf("0", 1), SizeIs(1)) << "gateways may yet report that one too";
  cluster.Await(35s);
  EXPECT_THAT(cluster.ShardsOf("0", 1), SizeIs(8));
  gateway.clear_unreached();
  cluster.Await(1min);
  EXPECT_THAT(cluster.ShardsOf("0", 1), SizeIs(1));
  EXPECT_EQ(cluster.AllOwned(), before);
}

TEST(Placement, AFleetThatWasWhollyAwayReturnsToItsLayout) {
  Placed cluster(8, 2);
  cluster.StartAndServe(8);
  const auto before = cluster.AllOwned();
  LiveNodes away = std::exchange(cluster.nodes, {});
  cluster.Await(20min);
  while (!away.empty()) {
    cluster.nodes.insert(away.extract(away.begin()));
    cluster.Await(2s);
  }
  for (const auto& [name, shards] : before) EXPECT_EQ(cluster.ShardsOf(name, 1), shards);
}

TEST(Placement, AReplicaThatWasReplacedIsSoonForgotten) {
  Placed cluster(4, 2);
  cluster.StartAndServe(4);
  cluster.nodes.erase("0");
  cluster.Await(1min);
  cluster.nodes.erase("1");
  cluster.Start(4, 5);
  cluster.Await(kExpectedFor);
  EXPECT_TRUE(cluster.plans.contains("0"));
  EXPECT_FALSE(cluster.plans.contains("1"));
}

TEST(Placement, NothingMovesWhileReplicasReportToAnEmptyEtcd) {
  Placed cluster(4, 3);
  cluster.StartAndServe(12);
  const auto before = cluster.AllOwned();
  std::erase_if(cluster.nodes, [&](const auto& node) { return before.at(node.first)[0] >= 2; });
  cluster.plans.clear();
  cluster.placement = Placement();
  cluster.Await(kPlaceKeptFor - 1s);
  for (const auto& [name, node] : cluster.nodes) EXPECT_EQ(cluster.ShardsOf(name, 1), before.at(name));
}

TEST(Placement, AnyFleetComesToRestWithEveryCopyPlaced) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Placed cluster(2 + (random() % 20), 1 + (random() % 3));
    for (int node = 0, count = 3 + static_cast<int>(random() % 30); node < count; ++node) {
      pb::Member& member =
          *cluster.AddReplica(absl::StrCat(node), std::nullopt, absl::StrCat(random() % 3)).mutable_member();
      member.set_host(absl::StrCat(random() % (1 + (seed % 9))));
      member.set_cores(1 << (random() % 5));
      if (random() % 4 == 0) cluster.Await(1min);
    }
    for (int round = 0; round < 10; ++round) cluster.Await(1min);
    const auto before = cluster.AllOwned();
    cluster.Update();
    EXPECT_EQ(cluster.AllOwned(), before) << "seed " << seed;
    EXPECT_THAT(cluster.Loads(), Each(Ge(1))) << "seed " << seed;
    for (uint32_t shard = 0; shard < cluster.record.config().shards(); ++shard)
      EXPECT_GE(cluster.ZonesOf(shard).size(), cluster.record.config().replicas()) << "seed " << seed;
  }
}

TEST(Placement, AThousandMachinesShareAThousandShards) {
  Placed cluster(1024, 3, 1024);
  cluster.StartAndServe(1000);
  for (int node = 0; node < 50; ++node) cluster.nodes.erase(absl::StrCat(node));
  cluster.Await(kAwaitedFor);
  EXPECT_THAT(cluster.Loads(), Each(AllOf(Ge(3), Le(4))));
}

}  // namespace
}  // namespace genpin
