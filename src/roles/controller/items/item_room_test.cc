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
}

}  // namespace
}  // namespace genpin
