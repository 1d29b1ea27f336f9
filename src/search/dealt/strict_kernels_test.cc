#include "search/dealt/strict_kernels.h"

#include <random>

#include "search/codes/test_targets.h"
#include "search/dealt/strict_rules.h"

namespace genpin {
namespace {

// A level too high would lose items too seldom for any search to show it.
TEST(StrictKernels, EachLaneGetsTheLevelOfItsOwnDepth) {
  std::mt19937 random(1);
  const auto tile = std::make_unique<LaneTile>();
  const auto crowd = std::make_unique<Crowd>();
  for (uint8_t& slot : tile->slots) slot = random() % kWindow;
  for (uint8_t& own : tile->classes) own = random() % 100;
  std::vector<Key> visitors;
  for (Key query = 0; std::span<uint8_t> const window : crowd->windows) {
    for (uint8_t& depth : window) depth = random() % 256;
    visitors.push_back(((1 + (query % (kLevels - 1))) << kLevelBits) | query);
    ++query;
  }
  OnEveryTarget([&] {
    std::vector<Bits> classes(kCrowd);
    FindClasses(*tile, *crowd, visitors, classes.data());
    for (const Key visitor : visitors) {
      const auto own = std::bit_cast<std::array<int8_t, kTileLanes>>(classes[QueryOf(visitor)]);
      for (size_t lane = 0; lane < kTileLanes; ++lane) {
        const int depth = DepthOf(*tile, lane, *crowd, QueryOf(visitor));
        ASSERT_EQ(own[lane], depth == kDepths - 1 ? INT8_MIN : kLevels - depth - LevelOf(visitor, 0));
      }
    }
  });
}

TEST(StrictKernels, ALookIsChosenByAllLanes) {
  const StrictRules rules(128, 0.1F);
  const auto tile = std::make_unique<LaneTile>();
  const auto crowd = std::make_unique<Crowd>();
  tile->slots[40] = 1;
  // The depths of that lane and of all others: shallow, with one deep lane, middling, and deep.
  crowd->windows = {{{5, 5}, {5, 120}, {35, 35}, {90, 90}}};
  OnEveryTarget([&] {
    std::array<Choice, 4> choices{};
    ChooseLooks(*tile, *crowd, rules.costs, std::array<uint8_t, 4>{0, 1, 2, 3}, choices.data());
    const auto look_of = [&](size_t query) {
      return rules.plan.For(LevelOf(rules.KeyOf(choices[query]), 0), 0);
    };
    EXPECT_LE(look_of(0), 2);
    EXPECT_EQ(look_of(1), look_of(0));
    EXPECT_GE(look_of(2), 6);
    for (const Choice choice : choices) {
      EXPECT_EQ(look_of(QueryOf(choice)), 2 * LookOf(choice));
      std::vector<Choice> many(kCrowd, choice);
      EXPECT_EQ(rules.MoveSweepersAhead(many), QueryOf(choice) == 3 ? kCrowd : 0);
    }
  });
}

}  // namespace
}  // namespace genpin
