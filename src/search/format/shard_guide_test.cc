#include "search/format/shard_guide.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "search/format/homes.h"

namespace genpin {
namespace {

struct DealtIds {
  DealtIds(size_t count, uint32_t shard_count) {
    std::mt19937_64 random(count);
    for (uint64_t i = 0; i < count; ++i) {
      ids.push_back(static_cast<int64_t>(i % 2 == 0 ? random() : -(i << 32)));
      shards.push_back(random() % shard_count);
    }
  }

  std::vector<int64_t> ids;
  std::vector<uint16_t> shards;
};

TEST(ShardGuide, LeavesOutAllShardsButAnItemsOwnAndItsHome) {
  for (const size_t count : {1, 2, 30, 1000, 40'000}) {
    const DealtIds dealt(count, 64);
    const std::string section = ShardGuideSection(dealt.ids, dealt.shards, count);
    EXPECT_LT(section.size(), 100 + (count * 5 / 4));
    const ShardGuide guide = ShardGuide::Of(section).value();
    for (size_t i = 0; i < count; ++i) {
      std::vector<uint32_t> others;
      for (uint32_t shard = 0; shard < 64; ++shard) {
        if (shard != dealt.shards[i] && shard != HomeShard(dealt.ids[i], 64)) others.push_back(shard);
      }
      ASSERT_EQ(guide.ShardsWithout({&dealt.ids[i], 1}, 64), others) << i << " of " << count;
    }
  }
}

TEST(ShardGuide, NeverLeavesOutTheShardOfAnAddedItemOrOneOfOver256) {
  const DealtIds dealt(500, 1000);
  const std::string section = ShardGuideSection(dealt.ids, dealt.shards, 7);
  const ShardGuide guide = ShardGuide::Of(section).value();
  for (size_t i = 0; i < dealt.ids.size(); ++i) {
    const auto added = static_cast<int64_t>(i + 1);
    const std::vector<uint32_t> others = guide.ShardsWithout(std::array{dealt.ids[i], added}, 1000);
    ASSERT_FALSE(std::ranges::binary_search(others, dealt.shards[i]));
    ASSERT_FALSE(std::ranges::binary_search(others, HomeShard(added, 1000)));
    ASSERT_GE(others.size(), 990U);
  }
}

TEST(ShardGuide, LeavesOutNothingWithoutASection) {
  EXPECT_EQ(ShardGuideSection(std::array<int64_t, 2>{5, 5}, std::array<uint16_t, 2>{0, 1}, 0), "");
  EXPECT_THAT(ShardGuide::Of({}).value().ShardsWithout(std::array<int64_t, 1>{5}, 4), testing::IsEmpty());
}

TEST(ShardGuide, RefusesASectionThatIsCutShort) {
  const DealtIds dealt(100, 4);
  const std::string section = ShardGuideSection(dealt.ids, dealt.shards, 0);
  for (size_t size = 1; size < section.size(); ++size)
    EXPECT_FALSE(ShardGuide::Of(std::string_view(section).substr(0, size))) << size;
}

}  // namespace
}  // namespace genpin
