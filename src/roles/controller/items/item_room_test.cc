#include "roles/controller/items/item_room.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "rollout/items/batch_columns.h"
#include "rollout/items/item_client.h"
#include "search/fresh/prices.h"

namespace genpin {
namespace {

constexpr size_t kDim = 128;
constexpr uint64_t kLimit = 1000 << 20;
constexpr uint64_t kHalfOfRoom = 425 << 20;
// A replica holds a quarter of the items, and has room for a thousand more.
const uint64_t kItemBytes = AddedBytes(kDim, 1, {});
const uint64_t kShardBytes = kHalfOfRoom - (1000 * kItemBytes);

class ItemRoomTest : public testing::Test {
 protected:
  ItemRoomTest() {
    state.record.emplace().mutable_config()->set_shards(4);
    state.record->mutable_config()->set_cluster_id("ours");
    replica.mutable_member()->set_cluster_id("ours");
    replica.set_memory_limit(kLimit);
    *state.record->mutable_floor() = Load(*state.record, 1, "serving", kShardBytes);
  }

  pb::GenerationRef Load(pb::Record& record, uint64_t id, const std::string& run, uint64_t bytes) {
    pb::GenerationStatus& copy = *replica.add_generations();
    copy.mutable_generation()->set_id(id);
    copy.set_state(pb::GenerationStatus::READY);
    copy.set_load_bytes(bytes);
    copy.set_item_position(head.position());
    pb::Claim& claim = *record.add_history()->mutable_claim();
    claim.set_training_run(run);
    return *claim.mutable_generation() = copy.generation();
  }

  pb::ItemChange ChangeOf(const std::string& run, const std::vector<int>& batches, size_t members = 0) {
    pb::ItemChange change;
    change.set_token(++tokens);
    change.set_training_run(run);
    change.set_dim(run.empty() ? 0 : kDim);
    for (const int items : batches) {
      change.add_seen(0);
      pb::ItemBatch& batch = *change.add_batches();
      batch.mutable_ids()->Resize(items, 0);
      if (members == 0) continue;
      ColumnBuilder column;
      for (int item = 0; item < items; ++item) column.Add(std::vector<Value>(members));
      Attributes lists{.columns = {std::move(column).Build()}};
      lists.schema.Add()->set_name("regions");
      lists.schema[0].set_list(true);
      SetColumns(lists, 0, batch);
    }
    return change;
  }
  bool Takes(const std::string& run, int items, size_t members = 0) {
    const bool taken = room.Take(state, head, ChangeOf(run, {items}, members)).ok();
    head.set_position(head.position() + 1);
    for (KeptSize& one : stored.all) one.bytes += taken && one.run == run ? items * kItemBytes : 0;
    return taken;
  }

  ClusterState state;
  pb::NodeStatus& replica = state.nodes["replica-0"];
  pb::ItemLogHead head;
  uint64_t tokens = 0;
  KeptSizes stored{{{.id = 9, .floor = 1, .run = "retired", .bytes = 4 * kShardBytes}}};
  ItemRoom room{[this](const auto&...) { return stored; }};
};

TEST_F(ItemRoomTest, LeavesJustRoomForTheSameItemsAgainWheneverReplicasReport) {
  std::mt19937 random(1);
  int taken = 0;
  for (int step = 0; step < 2000; ++step) {
    const int items = 4 * static_cast<int>(1 + (random() % 3));
    const bool fits = taken + items <= 4000;
    ASSERT_EQ(Takes("serving", items), fits) << taken;
    taken += fits ? items : 0;
    if (random() % 50 > 0) continue;
    replica.mutable_generations(0)->set_load_bytes(kShardBytes + (taken / 4 * kItemBytes));
    replica.mutable_generations(0)->set_item_position(head.position());
  }
  *state.record->mutable_staged() = Load(*state.record, 2, "next", kShardBytes);
  EXPECT_TRUE(Takes("next", 4000));
  EXPECT_FALSE(Takes("next", 4));
}

TEST_F(ItemRoomTest, ARunThatIsNotLoadedHasTheSameBound) {
  for (int step = 0; step < 2000; ++step) {
    ASSERT_TRUE(Takes("retired", 4)) << step;
    replica.mutable_generations(0)->set_item_position(head.position());
  }
  EXPECT_FALSE(Takes("retired", 4));
}

TEST_F(ItemRoomTest, KeepsRoomForARollbackUntilItsTargetIsForgotten) {
  stored.all = {{9, 1, "serving", true, (4 * kShardBytes) + (4000 * kItemBytes)}};
  EXPECT_TRUE(Takes("serving", 2000));
  EXPECT_THAT(room.Take(state, head, ChangeOf("serving", {4})).message(), testing::HasSubstr("forget 9"));
  stored.all.clear();
  EXPECT_TRUE(Takes("serving", 2000));
}

TEST_F(ItemRoomTest, ChangesCountAgainstTheTargetsOfAllRunsUnlessTheyRepeat) {
  replica.mutable_generations(0)->set_load_bytes(0);
  stored.all = {{9, 1, "retired", true, 0, (2 * kHalfOfRoom) - (50'000 * ChangedBytes(1))}};
  for (int turn = 0; turn < 5; ++turn) {
    EXPECT_TRUE(Takes("", 20'000, 1));
    replica.mutable_generations(0)->set_item_position(head.position());
  }
  stored.all[0].changed_bytes += 20'000 * ChangedBytes(1);
  EXPECT_FALSE(Takes("", 20'000, 1));
}

TEST_F(ItemRoomTest, ARollbackThatIsOutOfReachStopsNoWrite) {
  stored.all = {{9, 1, "serving", true, 4 * kLimit}};
  EXPECT_TRUE(Takes("serving", 4000));
}

TEST_F(ItemRoomTest, ChangesCountForEachShardThatCameAloneAndOnceForTheRollout) {
  constexpr int kFitting = 50'000;
  pb::GenerationStatus& copy = *replica.mutable_generations(0);
  copy.set_load_bytes(0);
  copy.set_shards_together(1);
  copy.set_changed_bytes((2 * kHalfOfRoom / 5) - (kFitting * ChangedBytes(1)));
  for (int shard = 1; shard < 4; ++shard) (*replica.add_generations() = copy).set_shard(shard);
  EXPECT_TRUE(Takes("serving", 1));
  EXPECT_FALSE(Takes("", kFitting + 100, 1));
  EXPECT_TRUE(Takes("", kFitting - 100, 1));
}

TEST_F(ItemRoomTest, RemembersReplicasWhileAllAreAway) {
  EXPECT_TRUE(Takes("serving", 2000));
  state.nodes.clear();
  EXPECT_FALSE(Takes("serving", 2004));
  EXPECT_TRUE(Takes("serving", 2000));
}

TEST_F(ItemRoomTest, TakesLittleUntilItHasSeenAReplica) {
  replica.mutable_generations(0)->set_state(pb::GenerationStatus::LOADING);
  replica.mutable_generations(0)->set_load_bytes(0);
  EXPECT_TRUE(Takes("serving", 15'000));
  EXPECT_FALSE(Takes("serving", 15'000));
  replica.mutable_generations(0)->set_state(pb::GenerationStatus::READY);
  EXPECT_TRUE(Takes("serving", 15'000));
}

TEST_F(ItemRoomTest, AChangeWhoseEntryFailedCountsOnce) {
  const pb::ItemChange change = ChangeOf("serving", {4000});
  for (int attempt = 0; attempt < 3; ++attempt) EXPECT_TRUE(room.Take(state, head, change).ok());
}

TEST_F(ItemRoomTest, CountsTheMembersOfLists) {
  EXPECT_FALSE(Takes("serving", 1000, 200));
  EXPECT_FALSE(Takes("", 1000, 200));
  EXPECT_TRUE(Takes("serving", 1000, 2));
}

TEST_F(ItemRoomTest, ARefusalSparesTheSmallCallsAndUrgentChanges) {
  const auto refused = [&](const pb::ItemChange& change) {
    return RefusalIn(room.Take(state, head, change).message(), change.batches_size());
  };
  EXPECT_THAT(refused(ChangeOf("serving", {1, 5000, 3000, 2000})).batches(), testing::ElementsAre(1, 2));
  ASSERT_TRUE(Takes("serving", 4000));
  const pb::ItemRefusal refusal = refused(ChangeOf("", {1, 100'000, 1000}, 1));
  EXPECT_THAT(refusal.batches(), testing::ElementsAre(1));
  EXPECT_THAT(refusal.reason(), testing::HasSubstr("replica-0"));
  replica.mutable_generations(0)->set_load_bytes(kLimit);
  EXPECT_TRUE(Takes("", 10, 1));
  replica.set_memory_bytes(kLimit);
  EXPECT_FALSE(Takes("", 10, 1));
}

TEST_F(ItemRoomTest, AStreamOfUrgentChangesLeavesTheRolloutItsRoom) {
  ASSERT_TRUE(Takes("serving", 4000));
  uint64_t bytes = 0;
  for (; bytes < kLimit && Takes("", 100, 1); bytes += 100 * ChangedBytes(1)) ASSERT_LT(bytes, 3 << 20);
  EXPECT_TRUE(Takes("", 1, 1));
}

TEST_F(ItemRoomTest, ASecondModelTakesItsRoom) {
  state.record->mutable_lineup()->add_models("exp");
  pb::Record& record = state.others[*ModelName::Parse("exp")].record.emplace();
  *record.mutable_floor() = Load(record, 2, "other", 1000 * kItemBytes);
  EXPECT_FALSE(Takes("serving", 2004));
  EXPECT_TRUE(Takes("serving", 2000));
}

}  // namespace
}  // namespace genpin
