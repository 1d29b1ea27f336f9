#include "roles/controller/items/item_room.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "search/fresh/parts.h"

namespace genpin {
namespace {

constexpr size_t kDim = 128;
constexpr uint64_t kShardBytes = 100 << 20;

pb::ItemChange ChangeOf(int items, uint32_t dim = kDim) {
  pb::ItemChange change;
  change.set_dim(dim);
  change.add_batches()->mutable_ids()->Resize(items, 0);
  if (dim == 0) change.mutable_batches(0)->add_columns();
  return change;
}

TEST(ItemRoom, LeavesRoomForASecondGenerationAndCountsWhatIsNotReportedYet) {
  ClusterState state;
  state.record.emplace().mutable_config()->set_shards(4);
  state.record->mutable_config()->set_cluster_id("ours");
  pb::NodeStatus& replica = state.nodes["replica-0"];
  replica.mutable_member()->set_cluster_id("ours");
  replica.add_generations()->set_load_bytes(kShardBytes);
  // It holds a quarter of the items.
  const uint64_t room = 1000 * AddedItemBytes(kDim, 0);
  replica.set_memory_limit((2 * kShardBytes) + room);

  ItemRoom items;
  const Instant now;
  EXPECT_TRUE(items.Take(state, ChangeOf(3000), now).ok());
  const absl::Status refusal = items.Take(state, ChangeOf(1001), now);
  EXPECT_TRUE(absl::IsResourceExhausted(refusal));
  EXPECT_THAT(refusal.message(), testing::HasSubstr("replica-0"));
  EXPECT_TRUE(items.Take(state, ChangeOf(1000), now).ok());

  const Instant later = now + std::chrono::minutes(1);
  replica.set_reserved_memory(room);
  EXPECT_FALSE(items.Take(state, ChangeOf(1), later).ok());
  EXPECT_FALSE(items.Take(state, ChangeOf(10'000, 0), later).ok());
  EXPECT_TRUE(items.Take(state, ChangeOf(10, 0), later).ok());
  replica.set_reserved_memory(0);
  EXPECT_TRUE(items.Take(state, ChangeOf(4000), later).ok());

  // A second model takes half of the room.
  state.record->mutable_lineup()->add_models("exp");
  pb::GenerationStatus& copy = *replica.add_generations();
  copy.mutable_generation()->set_id(2);
  copy.set_load_bytes(room / 2);
  pb::Record& record = state.others[*ModelName::Parse("exp")].record.emplace();
  *record.add_history()->mutable_claim()->mutable_generation() = copy.generation();
  EXPECT_FALSE(ItemRoom().Take(state, ChangeOf(2001), now).ok());
  EXPECT_TRUE(ItemRoom().Take(state, ChangeOf(2000), now).ok());
}

}  // namespace
}  // namespace genpin
