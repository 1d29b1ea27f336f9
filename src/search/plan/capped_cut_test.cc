#include "search/plan/capped_cut.h"

#include <gmock/gmock.h>

#include "search/filter/test_attributes.h"

namespace genpin {
namespace {

// The sample holds every item, and the best 1,000 have one value.
TEST(CappedCut, AFloorLiesWellBelowTheFirstHitsOfTheAnswer) {
  constexpr uint32_t kItems = 3000;
  constexpr uint32_t kAlike = 1000;
  std::vector<Sample::Find> finds(kItems);
  std::vector<std::vector<Value>> topics(kItems);
  for (uint32_t item = 0; item < kItems; ++item) {
    finds[item] = {.item = item, .score = -static_cast<float>(item), .weight = 1};
    topics[item] = {item < kAlike ? 0 : item};
  }
  Attributes attributes;
  AddColumn(attributes, "topic", pb::Attribute::INT64, topics);
  const auto cut_at = [&](Sample::Goal goal, std::span<const Value> full) {
    const std::span best =
        std::span(finds).subspan(full.empty() ? 0 : kAlike, static_cast<size_t>(goal.items));
    return Sample::Cut{.threshold = best.back().score, .best = best};
  };
  const CappedCut found =
      FindCappedCut({.cap = {0, 3}, .goal = {{200}}, .margin = 1, .tier_items = 400}, attributes, cut_at);
  ASSERT_EQ(found.tiers.size(), 1);
  EXPECT_THAT(found.tiers[0].values, testing::ElementsAre(0));
  EXPECT_THAT(-found.tiers[0].floor, testing::AllOf(testing::Gt(50), testing::Lt(200)));
}

}  // namespace
}  // namespace genpin
