#include "search/plan/sample_filtering.h"

#include <gtest/gtest.h>

#include <random>

#include "search/filter/test_attributes.h"

namespace genpin {
namespace {

constexpr Value kItems = 20'000;

// Item i has the time i, and lies in a run with those of about its time.
Sample SampleByTime() {
  Items items{.dim = 8};
  const Matrix rows = Gaussians(kItems, items.dim, 1);
  std::vector<int64_t> ids;
  std::vector<uint32_t> runs;
  std::vector<std::vector<Value>> times;
  std::vector<std::vector<Value>> kinds;
  std::vector<std::vector<Value>> likes;
  for (Value item = 0; item < kItems; ++item) {
    ids.push_back(item);
    runs.push_back(item / 1000);
    times.push_back({item});
    kinds.push_back({item / 7000});
    likes.push_back({item % 10 == 0 ? item : 1});
  }
  items.rows = Flat(rows);
  items.ids = ids;
  items.runs = runs;
  items.centroids = items.Keep(std::vector<float>(kItems / 1000 * items.dim));
  AddColumn(items.attributes, "time", pb::Attribute::INT64, times);
  AddColumn(items.attributes, "kind", pb::Attribute::INT64, kinds);
  AddColumn(items.attributes, "likes", pb::Attribute::INT64, likes);
  return Sample::Build(items, {}, kItems).value();
}

TEST(SampleFiltering, ShowsOnlyWhatPassesAndNearlyAllOfThat) {
  const Sample sample = SampleByTime();
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const auto width = static_cast<Value>(1 + (random() % (kItems >> (trial % 10))));
    const Value least = trial % 3 == 0 ? kItems - width : static_cast<Value>(random() % kItems);
    const Condition range{.min = trial % 7 == 0 ? INT64_MIN : least, .max = least + width - 1};
    const Filter filter{{.attribute = 1, .none_of = {trial % 4}}, range};
    SampleFiltering filtering(sample, sample.tiles().every_item(), filter);
    size_t left = 0;
    for (const Condition& condition : filter) {
      filtering.Add(condition);
      left = filtering.Run();
    }
    const Eligibility result = std::move(filtering).Result();
    size_t shown = 0;
    for (size_t place = 0; const uint32_t item : sample.tiles().items()) {
      if (result.Admits(place / kTileItems, place % kTileItems)) {
        ASSERT_TRUE(Admits(filter, sample.attributes().attributes(), item));
        ++shown;
      }
      ++place;
    }
    size_t passing = 0;
    size_t in_range = 0;
    for (Value item = 0; item < kItems; ++item) {
      passing += Admits(filter, sample.attributes().attributes(), item) ? 1 : 0;
      in_range += item >= range.min && item <= range.max ? 1 : 0;
    }
    EXPECT_EQ(left, shown);
    EXPECT_GE(shown + (in_range / 32), passing);
  }
}

TEST(LazyMask, HidesTheSameInScatteredTiles) {
  const Sample sample = SampleByTime();
  const Eligibility eligible = sample.Hide([](int64_t id) { return id % 5 == 0; });
  std::mt19937_64 random(1);
  for (Value trial = 0; trial < 60; ++trial) {
    const Condition either{
        .either = {{{.attribute = 1, .any_of = {trial % 3}}}, {{.attribute = 2, .max = 1}}}};
    const Filter filter{
        {.attribute = 1, .none_of = {trial % 4}},
        {.min = 100 * trial, .max = kItems - (trial % 2 * 50 * trial)},
        trial % 5 < 2 ? either : Condition{.attribute = 2, .none_of = {10, 20, 1000 * trial}}};
    SampleFiltering filtering(sample, eligible);
    LazyMask lazy(sample.attributes(), eligible);
    for (const Condition& condition : filter) {
      filtering.Add(condition);
      lazy.Add(condition);
      EXPECT_NEAR(lazy.Run(), filtering.Run(), 0.1 * kItems);
    }
    const Eligibility whole = std::move(filtering).Result();
    std::vector<uint32_t> tiles(trial % (LazyMask::kAtOnce + 1));
    std::vector<Bits> hidden(tiles.size());
    for (size_t i = 0; i < tiles.size(); ++i) {
      tiles[i] = random() % sample.attributes().tiles();
      hidden[i] = eligible.HiddenIn(tiles[i]);
    }
    lazy.Hide(tiles, hidden);
    for (size_t i = 0; i < tiles.size(); ++i)
      ASSERT_EQ(hidden[i].words, whole.HiddenIn(tiles[i]).words) << trial;
  }
}

TEST(SampleFiltering, KeepsAValueAtARangesEndThatMostItemsHave) {
  const Sample sample = SampleByTime();
  SampleFiltering filtering(sample, sample.tiles().every_item());
  filtering.Add({.attribute = 2, .min = 1});
  EXPECT_EQ(filtering.Run(), kItems - 1);
}

}  // namespace
}  // namespace genpin
