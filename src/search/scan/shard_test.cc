#include "search/scan/shard.h"

#include <gtest/gtest.h>

#include <set>

namespace genpin {
namespace {

std::set<uint32_t> ItemsOf(const Shard& shard, size_t stretch) {
  std::set<uint32_t> members;
  for (uint32_t item = 0; item < shard.items().size(); ++item) {
    const size_t run = shard.items().runs[item];
    if (run >= shard.FirstRunOf(stretch) && run < shard.FirstRunOf(stretch + 1)) members.insert(item);
  }
  return members;
}

// Lists of another size stand in for another processor's rounding.
TEST(Shard, CopiesThatMadeOtherRunsStillAgreeOnTheirStretches) {
  constexpr size_t kDim = 8;
  const Matrix rows = Gaussians(3000, kDim, 1);
  const std::vector<int64_t> ids(rows.rows());
  const Hyperplanes planes = Hyperplanes::Make(kDim, 1, {}).value();
  const auto load = [&](size_t list_items) {
    const Items items = Items{.dim = kDim, .rows = Flat(rows), .ids = ids}.Regrouped(list_items);
    return Shard(items, Tiles::Build(items, planes).value(),
                 Looks(Bars::For(kGuaranteedMissChance), kDim, 0.3F, 8));
  };
  const Shard one = load(500);
  const Shard other = load(700);
  ASSERT_NE(one.runs(), other.runs());
  ASSERT_EQ(one.stretches(), other.stretches());
  size_t covered = 0;
  for (size_t stretch = 0; stretch < one.stretches(); ++stretch) {
    EXPECT_EQ(ItemsOf(one, stretch), ItemsOf(other, stretch));
    covered += ItemsOf(one, stretch).size();
  }
  EXPECT_EQ(covered, ids.size());
}

}  // namespace
}  // namespace genpin
