#include "search/filter/tiled/rough_ranges.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "search/filter/test_attributes.h"
#include "search/filter/tiled/pass_masks.h"

namespace genpin {
namespace {

constexpr size_t kTiles = 400;
constexpr Value kHeavy = 70'000;

// A fifth of the items share one value, and a few have none.
Attributes ManyValues(std::mt19937_64& random) {
  std::vector<std::vector<Value>> by_item(kTiles * kTileItems);
  for (size_t item = 0; item < by_item.size(); ++item) {
    if (item % 100 != 1) by_item[item] = {item % 5 == 0 ? kHeavy : static_cast<Value>(item)};
  }
  std::ranges::shuffle(by_item, random);
  Attributes attributes;
  AddColumn(attributes, "time", pb::Attribute::INT64, by_item);
  return attributes;
}

TEST(RoughRanges, AMaskShowsAllThatPassAndFewOthers) {
  std::mt19937_64 random(1);
  const Attributes attributes = ManyValues(random);
  std::vector<uint32_t> items(kTiles * kTileItems);
  std::iota(items.begin(), items.end(), 0);
  const Eligibility every_item{std::vector<Bits>(kTiles)};
  const AttributeIndex index(attributes, items, every_item);
  ASSERT_TRUE(MayBeRough(index.attributes().columns[0]));

  const auto all = static_cast<Value>(items.size());
  const std::vector<Value> edges{INT64_MIN, -5,         2,       3,       kHeavy - 1,
                                 kHeavy,    kHeavy + 1, all - 1, all + 5, INT64_MAX};
  const auto draw = [&] {
    return random() % 2 == 0 ? edges[random() % edges.size()] : static_cast<Value>(random() % all);
  };
  size_t rough = 0;
  PassMasks masks;
  for (int trial = 0; trial < 150; ++trial) {
    const Filter filter{
        {.allow_missing = trial % 2 == 0, .min = draw(), .max = trial % 3 == 0 ? INT64_MAX : draw()}};
    const Filter in_a_branch{{.either = {filter}}};
    masks.Start(every_item, index, 0, kTiles);
    masks.Add(nullptr, filter);
    masks.Add(nullptr, in_a_branch);
    size_t passing = 0;
    size_t shown = 0;
    for (size_t tile = 0; tile < kTiles; ++tile) {
      masks.MoveTo(tile);
      shown += masks.ShownByQuery(tile)[0];
      passing += masks.ShownByQuery(tile)[1];
      for (size_t word = 0; word < kTileItems / 64; ++word)
        ASSERT_EQ(masks.Hidden(0, tile).words[word] & ~masks.Hidden(1, tile).words[word], 0) << trial;
      const size_t lane = random() % kTileItems;
      ASSERT_EQ(masks.Admits(1, tile, lane), Admits(filter, attributes, (tile * kTileItems) + lane));
    }
    EXPECT_LE(shown, passing + (passing / 20)) << trial;
    rough += shown > passing ? 1 : 0;
  }
  EXPECT_GT(rough, 30);
}

}  // namespace
}  // namespace genpin
