// Placement on replicas that have little memory to spare.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "roles/controller/placement/placement.h"
#include "rollout/record/fleet/readiness.h"
#include "rollout/record/keys.h"
#include "rollout/record/objections.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Replicas that load what they are given, as far as it fits. Generation 1 is the floor of `default`.
struct Tight : SampleCluster {
  // Each has memory for `fitting` copies.
  Tight(uint32_t shards, uint32_t replicas, int machines, int fitting, uint32_t width = kDefaultRowWidth)
      : SampleCluster(shards, replicas), placement(width), fitting(fitting) {
    record = NewRecord(record.config());
    for (int node = 0; node < machines; ++node) Join();
    Run(5s);
    Serve(1);
    Run(1min);
  }

  void Join() {
    pb::NodeStatus& node = AddReplica(absl::StrCat(starts), std::nullopt, absl::StrCat("z", starts % 3));
    node.set_memory_limit(112 * fitting);  // A tenth is reserved.
  }

  void ServeModel(uint32_t shards) {
    const uint64_t id = 2 + others.size();
    record.mutable_lineup()->add_models(absl::StrCat("model", id));
    shard_counts[id] = shards;
    pb::Record& other = others.emplace_back(NewRecord(record.config()));
    *other.mutable_floor() = *other.add_history()->mutable_claim()->mutable_generation() = Generation(id);
    other.set_acknowledged(id);
  }

  void StageModel(uint32_t shards) {
    ServeModel(shards);
    others.back().set_allocated_staged(others.back().release_floor());
    others.back().clear_acknowledged();
  }

  // Returns the fewest copies that any shard of a floor has had meanwhile.
  size_t Run(Duration duration) {
    size_t fewest = SIZE_MAX;
    for (const Instant end = now + duration; now <= end; now += 1s) {
      ClusterState state;
      state.Apply({keys::kRecord, record.SerializeAsString()});
      for (int index = 0; const pb::Record& other : others)
        state.Apply(
            {keys::Record(*ModelName::Parse(record.lineup().models(index++))), other.SerializeAsString()});
      const Records records(state);
      placement.Update(records, nodes, now, plans);
      for (auto& [name, node] : nodes) Follow(records, node);
      for (const pb::Record* one : records) {
        if (one->has_floor()) fewest = std::min(fewest, Fewest(one->floor().id()));
      }
    }
    return fewest;
  }

  void Follow(const Records& records, pb::NodeStatus& node) {
    const std::string& name = node.member().name();
    if (MayFollow(node, plans[name], record.config().shards()))
      *node.mutable_member()->mutable_assignment() = plans[name].assignment();
    const pb::NodeStatus before = node;
    node.clear_generations();
    std::vector<std::pair<uint64_t, uint32_t>> lacking;
    for (const pb::GenerationRef& one : records.Wanted()) {
      const bool cramped = std::ranges::count(plans[name].cramped_for(), one.id()) > 0;
      for (const uint32_t shard :
           HeldCopies(node.member().assignment(), one.id(), ShardCount(one, record.config()), cramped)) {
        // What is only staged gives way to an earlier rank.
        if (IsReady(before, one, shard) && records.RankOf(one.id()).serves()) {
          Set(name, one.id(), pb::GenerationStatus::READY, shard).set_load_bytes(100);
        } else {
          lacking.emplace_back(one.id(), shard);
        }
      }
    }
    for (int used = node.generations_size(); const auto& [id, shard] : lacking) {
      const bool broken = cannot_load(name, id);
      const bool loads = !broken && used++ < fitting;
      pb::GenerationStatus& copy =
          Set(name, id, loads ? pb::GenerationStatus::READY : pb::GenerationStatus::FETCHED, shard);
      copy.set_load_bytes(100);
      copy.set_problem(loads ? "" : "failed");
      copy.set_short_of_memory(!loads && !broken);
    }
  }

  size_t Fewest(uint64_t id) const {
    const std::vector<Group> groups = GroupsOf(nodes, record.config(), Generation(id));
    size_t fewest = SIZE_MAX;
    for (uint32_t shard = 0; shard < ShardGroups(groups).size(); ++shard)
      fewest = std::min(fewest, CountReady(groups[shard], Generation(id), shard));
    return fewest;
  }

  int Copies(uint64_t id) const {
    int copies = 0;
    for (const auto& [name, node] : nodes) {
      for (const pb::GenerationStatus& copy : node.generations())
        copies += copy.generation().id() == id && copy.state() == pb::GenerationStatus::READY ? 1 : 0;
    }
    return copies;
  }

  uint32_t FirstShardOf(const std::string& name) const {
    return LayoutOf(plans.at(name).assignment(), record.config().shards()).shards(0);
  }
  void LoseSet(uint32_t first_shard) {
    std::erase_if(nodes, [&](const auto& node) { return FirstShardOf(node.first) == first_shard; });
  }

  Placement placement;
  Plans plans;
  int fitting;
  std::vector<pb::Record> others;
  std::function<bool(std::string_view, uint64_t)> cannot_load = [](auto, auto) { return false; };
};

TEST(TightMemory, AfterTheRepairOfALostSetThirdCopiesMakeWayForARolloutOnceThatIsAccepted) {
  Tight cluster(12, 3, /*machines=*/9, /*fitting=*/9);
  cluster.LoseSet(0);
  cluster.Run(10min);
  *cluster.record.mutable_staged() = cluster.Generation(2);
  const int before = cluster.Copies(1);
  EXPECT_EQ(cluster.Run(5min), 2);
  EXPECT_EQ(cluster.Copies(1), before);
  cluster.record.set_fewer_copies_accepted(true);
  EXPECT_EQ(cluster.Run(1min), 2);
  EXPECT_EQ(cluster.Fewest(2), 2);
}

TEST(TightMemory, NoCopyMakesWayForARolloutThatWouldNotFitEvenSo) {
  Tight cluster(12, 3, /*machines=*/9, /*fitting=*/7);
  cluster.LoseSet(0);
  cluster.Run(10min);
  const Plans before = cluster.plans;
  *cluster.record.mutable_staged() = cluster.Generation(2);
  cluster.Run(5min);
  for (const auto& [name, plan] : before)
    EXPECT_EQ(cluster.plans[name].assignment().version(), plan.assignment().version());
  EXPECT_EQ(cluster.Fewest(1), 2);
}

TEST(TightMemory, StandInsForSparesMakeWayForALostShard) {
  for (const uint32_t first_shard : {0, 4, 8}) {
    Tight cluster(12, 3, /*machines=*/9, /*fitting=*/10);
    std::erase_if(cluster.nodes, [](const auto& node) { return node.second.member().zone() == "z0"; });
    cluster.Run(90s);
    cluster.LoseSet(first_shard);
    cluster.Run(15s);
    EXPECT_GT(cluster.Fewest(1), 0);
  }
}

TEST(TightMemory, ASecondCopyMakesWayForARolloutOnlyOnceThatIsAccepted) {
  Tight cluster(12, 2, /*machines=*/6, /*fitting=*/9);
  cluster.LoseSet(0);
  cluster.Run(10min);
  *cluster.record.mutable_staged() = cluster.Generation(2);
  cluster.Run(5min);
  EXPECT_EQ(cluster.Fewest(2), 0);
  cluster.record.set_fewer_copies_accepted(true);
  EXPECT_EQ(cluster.Run(1min), 1);
  EXPECT_GT(cluster.Fewest(2), 0);
}

TEST(TightMemory, StandInsLeaveRoomForARolloutAndItsScratch) {
  // Each replica has 4 shards, and 8 copies in a rollout. Beside the scratch, a stand-in's 2 more need 12.
  for (const auto& [fitting, copies] : {std::pair{10, 1U}, {12, 2U}}) {
    SCOPED_TRACE(fitting);
    Tight cluster(12, 2, /*machines=*/6, fitting);
    cluster.fitting = fitting - 1;
    for (auto& [name, node] : cluster.nodes) node.set_scratch_memory(200);
    cluster.nodes.erase("0");
    cluster.Run(90s);
    ASSERT_EQ(cluster.Fewest(1), copies);
    EXPECT_EQ(cluster.Copies(1), 16 + (4 * copies));
    *cluster.record.mutable_staged() = cluster.Generation(2);
    EXPECT_EQ(cluster.Run(2min), copies);
    EXPECT_EQ(cluster.Fewest(2), copies);
    const LiveNodes usable = Dependable(cluster.nodes, cluster.record);
    const std::vector<Group> groups = GroupsOf(usable, cluster.record.config());
    const Quorum quorum = WithoutStragglers(usable, cluster.record);
    int thin = 0;
    for (uint32_t shard = 0; shard < 12; ++shard)
      thin += CountReady(groups[shard], cluster.record.staged(), shard) < quorum[shard];
    EXPECT_EQ(thin, 0);
  }
}

TEST(TightMemory, AStandInForOneModelStagesNothingForAnother) {
  Tight cluster(2, 1, /*machines=*/2, /*fitting=*/100);
  cluster.cannot_load = [](std::string_view name, uint64_t id) { return name == "0" && id == 2; };
  cluster.ServeModel(2);
  cluster.Run(1min);
  *cluster.record.mutable_staged() = cluster.Generation(3);
  cluster.Run(1min);
  EXPECT_EQ(cluster.nodes["1"].generations_size(), 4);
}

TEST(TightMemory, ASecondModelsFirstGenerationGetsAStandIn) {
  Tight cluster(2, 1, /*machines=*/2, /*fitting=*/100);
  cluster.cannot_load = [](std::string_view name, uint64_t id) { return name == "0" && id == 2; };
  cluster.StageModel(2);
  EXPECT_EQ(cluster.Run(15s), 1);
  EXPECT_EQ(cluster.Fewest(2), 1);
  const uint64_t version = cluster.plans["1"].assignment().version();
  cluster.Run(10min);
  CommitStaged(cluster.others[0]);
  EXPECT_EQ(cluster.Run(1min), 1);
  EXPECT_EQ(cluster.plans["1"].assignment().version(), version);
  EXPECT_EQ(cluster.nodes["1"].generations_size(), 3);
}

TEST(TightMemory, AFirstGenerationsStandInEndsWithItOrWhenItsOwnerLoads) {
  for (const bool aborted : {false, true}) {
    Tight cluster(2, 1, /*machines=*/2, /*fitting=*/100);
    cluster.cannot_load = [](std::string_view name, uint64_t id) { return name == "0" && id == 2; };
    cluster.StageModel(2);
    cluster.Run(1min);
    ASSERT_EQ(cluster.Fewest(2), 1);
    cluster.cannot_load = [](auto, auto) { return false; };
    if (aborted) cluster.others[0].clear_staged();
    EXPECT_EQ(cluster.Run(1min), 1);
    EXPECT_THAT(LayoutOf(cluster.plans["1"].assignment(), 2).leaving(), testing::IsEmpty());
  }
}

TEST(TightMemory, AFirstGenerationGetsNoStandInIfNobodyLoadsItOrRolloutsNeedTheRoom) {
  for (const bool broken : {false, true}) {
    Tight cluster(2, 1, /*machines=*/2, /*fitting=*/broken ? 100 : 3);
    cluster.cannot_load = [&](std::string_view name, uint64_t id) {
      return (broken || name == "0") && id == 2;
    };
    const Plans before = cluster.plans;
    cluster.StageModel(2);
    EXPECT_EQ(cluster.Run(10min), 1);
    for (const auto& [name, plan] : before)
      EXPECT_EQ(cluster.plans[name].assignment().version(), plan.assignment().version());
  }
}

TEST(TightMemory, ADrainDoesNotWaitForAFirstGenerationThatNobodyLoads) {
  Tight cluster(2, 1, /*machines=*/2, /*fitting=*/100);
  cluster.cannot_load = [](auto, uint64_t id) { return id == 2; };
  cluster.StageModel(2);
  cluster.Run(1min);
  cluster.record.add_drained("1");
  EXPECT_EQ(cluster.Run(15s), 1);
  EXPECT_THAT(HeldShards(cluster.plans["1"].assignment(), 2), testing::IsEmpty());
}

TEST(TightMemory, AHeldGenerationRanksBehindOtherRolloutsUntilItIsAccepted) {
  Tight cluster(1, 1, /*machines=*/2, /*fitting=*/3);
  cluster.ServeModel(1);
  pb::Record& other = cluster.others[0];
  *other.mutable_staged() = cluster.Generation(3);
  cluster.Run(1min);
  other.add_objections("older");
  other.mutable_held_at();
  *cluster.record.mutable_staged() = cluster.Generation(4);
  EXPECT_EQ(cluster.Run(1min), 2);
  EXPECT_EQ(cluster.Fewest(4), 2);
  ASSERT_TRUE(AcceptStaged(other, {}).ok());
  EXPECT_EQ(cluster.Run(1min), 2);
  EXPECT_EQ(cluster.Fewest(3), 2);
}

// An open fault: B2342.
TEST(TightMemory, AnotherModelsCanaryStillBlocksARollout) {
  Tight cluster(1, 1, /*machines=*/2, /*fitting=*/3);
  cluster.ServeModel(1);
  pb::Record& other = cluster.others[0];
  *other.mutable_canary()->mutable_generation() = *other.mutable_staged() = cluster.Generation(3);
  cluster.Run(1min);
  *cluster.record.mutable_staged() = cluster.Generation(4);
  cluster.Run(10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(cluster.Fewest(4), 0), "Fewest");
}

TEST(TightMemory, ReplicasTradeSetsOneCopyAtATime) {
  for (const uint32_t share : {1, 4}) {
    Tight cluster(2 * share, 2, /*machines=*/4, /*fitting=*/5 * share);
    for (int model = 0; model < 3; ++model) cluster.ServeModel(2 * share);
    cluster.Run(1min);
    for (auto& [name, node] : cluster.nodes)
      node.mutable_member()->set_zone(absl::StrCat(cluster.FirstShardOf(name)));
    EXPECT_EQ(cluster.Run(2min), 2);
    std::set<std::pair<std::string, uint32_t>> places;
    for (const auto& [name, node] : cluster.nodes) {
      EXPECT_EQ(node.generations_size(), 4 * share);
      places.emplace(node.member().zone(), cluster.FirstShardOf(name));
    }
    EXPECT_EQ(places.size(), 4);
  }
}

TEST(TightMemory, ModelsWithDifferentShardCountsLeaveRoomForARollout) {
  Tight cluster(4, 1, /*machines=*/4, /*fitting=*/13, /*width=*/1);
  cluster.ServeModel(6);
  cluster.Run(10min);
  *cluster.record.mutable_staged() = cluster.Generation(3);
  cluster.Run(1min);
  EXPECT_GT(cluster.Fewest(3), 0);
  cluster.record.clear_staged();
  cluster.shard_counts[4] = 6;
  *cluster.others[0].mutable_staged() = cluster.Generation(4);
  cluster.Run(1min);
  EXPECT_GT(cluster.Fewest(4), 0);
}

TEST(TightMemory, ACopyThatOneModelCannotLoadGetsAStandIn) {
  Tight cluster(2, 1, /*machines=*/2, /*fitting=*/3);
  cluster.cannot_load = [](std::string_view name, uint64_t id) { return name == "0" && id == 2; };
  cluster.ServeModel(2);
  cluster.Run(15s);
  EXPECT_EQ(cluster.Run(10min), 1);
  cluster.cannot_load = [](auto, auto) { return false; };
  EXPECT_EQ(cluster.Run(1min), 1);
  EXPECT_EQ(cluster.nodes["1"].generations_size(), 2);
}

TEST(TightMemory, AModelThatNobodyCanLoadMovesNoCopyOfAnother) {
  Tight cluster(8, 2, /*machines=*/8, /*fitting=*/100);
  const LiveNodes before = cluster.nodes;
  cluster.cannot_load = [](auto, uint64_t id) { return id == 2; };
  cluster.ServeModel(8);
  cluster.Run(10min);
  int copies = 0;
  for (const auto& [name, node] : cluster.nodes) {
    copies += node.generations_size();
    for (uint32_t shard = 0; shard < 8; ++shard)
      EXPECT_EQ(IsReady(node, cluster.Generation(1), shard),
                IsReady(before.at(name), cluster.Generation(1), shard));
  }
  EXPECT_EQ(copies, 8 * (2 + 2 + 2)) << "two stand-ins try each shard";
}

}  // namespace
}  // namespace genpin
