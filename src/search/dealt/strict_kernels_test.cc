#include "search/dealt/strict_kernels.h"

#include <random>

#include "search/codes/test_targets.h"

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

}  // namespace
}  // namespace genpin
