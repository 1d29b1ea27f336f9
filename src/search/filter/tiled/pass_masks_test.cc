#include "search/filter/tiled/pass_masks.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "search/codes/test_targets.h"
#include "search/filter/test_attributes.h"

namespace genpin {
namespace {

TEST(TileSet, TellsWhichBlocksOfAnyStretchHaveATile) {
  constexpr size_t kTiles = 700;
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const size_t first = random() % kTiles;
    const size_t tiles = 1 + (random() % (kTiles - first));
    TileSet set(kTiles);
    Blocks expected = BlockOf(SIZE_MAX);
    for (int i = 0; i < 5; ++i) {
      const size_t tile = random() % (first + tiles);
      set.Add(tile);
      if (tile >= first) expected |= BlockOf(tile - first);
    }
    ASSERT_EQ(set.BlocksOf(first, tiles), expected) << first << " " << tiles;
  }
}

// Items lie by language, as under --partition-by. Each creator has two.
class MasksByLanguage : public testing::Test {
 protected:
  static constexpr size_t kTilesEach = 12;
  static constexpr size_t kLanguages = 5;
  static constexpr size_t kTiles = kLanguages * kTilesEach;
  static constexpr size_t kItems = kTiles * kTileItems;
  enum : uint8_t { kLanguage, kRating, kCreator };

  MasksByLanguage() {
    std::iota(items_.begin(), items_.end(), 0);
    const auto add = [&](const char* name, auto value_of) {
      std::vector<std::vector<Value>> by_item(kItems);
      for (const uint32_t item : items_) by_item[item] = {static_cast<Value>(value_of(item))};
      AddColumn(attributes_, name, pb::Attribute::INT64, by_item);
    };
    add("language", [](size_t item) { return item / kTileItems / kTilesEach; });
    add("rating", [&](size_t) { return random_() % 20; });
    add("creator", [](size_t item) { return item / 2; });
  }

  // The tiles that a pass of these filters stops at. It checks their masks, and that no other has an item.
  std::vector<size_t> Stops(const AttributeIndex& index, std::span<const Filter> filters, size_t first = 0) {
    masks_.Start(every_item_, index, first, kTiles - first);
    for (const Filter& filter : filters) masks_.Add(nullptr, filter);
    std::vector<size_t> stops;
    for (size_t tile = first; tile < kTiles; ++tile) {
      const bool stops_here = masks_.NextWanted(tile) == tile;
      if (stops_here) masks_.MoveTo(stops.emplace_back(tile));
      for (size_t query = 0; query < filters.size(); ++query) {
        size_t wrong = 0;
        for (size_t item = 0; item < kTileItems; ++item) {
          const bool passes = Admits(filters[query], index.attributes(), (tile * kTileItems) + item);
          wrong += passes == (stops_here && masks_.Admits(query, tile, item)) ? 0 : 1;
        }
        EXPECT_EQ(wrong, 0) << "query " << query << ", tile " << tile;
      }
    }
    return stops;
  }

  std::mt19937_64 random_{1};
  std::vector<uint32_t> items_ = std::vector<uint32_t>(kItems);
  const Eligibility every_item_{std::vector<Bits>(kTiles)};
  Attributes attributes_;
  PassMasks masks_;
};

TEST_F(MasksByLanguage, APassStopsOnlyInTheBlocksThatHaveAListedValue) {
  const AttributeIndex index(attributes_, items_, every_item_);
  const Filter second{{.attribute = kLanguage, .any_of = {1}}};
  std::vector<size_t> expected(2 * kBlockTiles);
  std::iota(expected.begin(), expected.end(), 11);
  EXPECT_EQ(Stops(index, {&second, 1}, 3), expected);
  EXPECT_TRUE(Stops(index, {&second, 1}, 2 * kTilesEach).empty());
  const Filter either{{.either = {second, {{.attribute = kCreator, .any_of = {3}}}}}};
  EXPECT_EQ(Stops(index, {&either, 1}).size(), 3 * kBlockTiles);
}

TEST_F(MasksByLanguage, AnItemIsFoundByAValueThatItWasGivenLater) {
  AttributeIndex index(attributes_, items_, every_item_);
  const std::vector<Filter> filters{{{.attribute = kLanguage, .any_of = {1}}},
                                    {{.attribute = kLanguage, .allow_missing = true, .any_of = {0, 77}}}};
  // A common value, none, and one that no item had.
  for (uint32_t item = kItems - 1; const std::vector<Value>& values : {std::vector<Value>{1}, {}, {77}}) {
    Attributes changes;
    AddColumn(changes, "language", pb::Attribute::INT64, {values});
    index = index.With({&item, 1}, changes);
    for (const Filter& filter : filters) Stops(index, {&filter, 1});
    item -= kBlockTiles * kTileItems;
  }
}

TEST_F(MasksByLanguage, QueriesThatShareSomeConditionsKeepTheirOwnMasks) {
  const AttributeIndex index(attributes_, items_, every_item_);
  std::vector<Filter> filters(12);
  const auto below = [&](size_t end) { return static_cast<Value>(random_() % end); };
  for (Filter& filter : filters) {
    filter = {{.attribute = kLanguage, .any_of = {below(2), 2 + below(3)}},
              {.attribute = kRating, .min = below(2), .max = 10 + below(2)},
              {.attribute = kRating, .none_of = {below(3)}}};
  }
  // More clauses than a program may share.
  for (Value step = 0; step < 20; ++step) filters[0].push_back({.attribute = kCreator, .min = 100 * step});
  OnEveryTarget([&] { Stops(index, filters); });
}

}  // namespace
}  // namespace genpin
