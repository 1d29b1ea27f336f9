#include "search/codes/tiles.h"

#include <gtest/gtest.h>

#include "search/codes/test_targets.h"

namespace genpin {
namespace {

// An error of one level is too small for a test of rates to see.
TEST(Tiles, AnItemsLevelIsNeverAboveTheCosineThatItNeeds) {
  constexpr size_t kDim = 20;
  for (const float size : {1e-25F, 1.F, 1e17F}) {
    Matrix rows = size * Gaussians(3000, kDim, 1);
    rows.array().colwise() *= (0.2F * Gaussians(3000, 1, 2).col(0)).array().exp();
    const std::vector<int64_t> ids(rows.rows());
    const std::vector<uint32_t> runs(rows.rows());
    const std::vector<float> centroid(kDim);
    const Items items{.dim = kDim, .rows = Flat(rows), .ids = ids, .runs = runs, .centroids = centroid};
    const Tiles tiles = Tiles::Build(items, Rotation::Make(kDim, 1, {}).value()).value();
    const Eigen::VectorXd lengths = rows.cast<double>().rowwise().norm();
    const Eigen::VectorXf needs = Eigen::VectorXf::LinSpaced(800, 0.5F * size, 8 * size);
    const std::vector<float> ones(needs.size(), 1);
    const std::vector<int32_t> ends(needs.size(), kLevels);
    OnEveryTarget([&] {
      for (size_t number = 0; number < tiles.all().size(); ++number) {
        const CodedTile tile = tiles.Coded(number, tiles.every_item().HiddenIn(number));
        const auto length = [&](size_t item) { return lengths[tiles.items()[(number * kTileItems) + item]]; };
        std::vector<Key> keys(needs.size() + kPadding);
        keys.resize(KeysOf(Flat(needs), ones.data(), ends.data(), tile.key, keys.data()));
        ASSERT_GE(keys.size(), (needs.cast<double>().array() <= length(0)).count());
        for (const Key key : keys) {
          const double need = needs[QueryOf(key)];
          ASSERT_GT(CosineAt(LevelOf(key, tile.key) + 2), need / length(0));
          for (size_t item = 0; item < std::min(kTileItems, items.size() - (number * kTileItems)); ++item) {
            const int own_class = reinterpret_cast<const uint8_t*>(tile.classes)[item / 8];
            ASSERT_LE(CosineAt(LevelOf(key, tile.key) + own_class), need / length(item));
          }
        }
      }
    });
  }
}

// The bars are for directions of length 1, and a shorter one would not reach the outer edges.
TEST(Tiles, CodesDoNotDependOnAResidualsLength) {
  constexpr size_t kDim = 20;
  const auto low_bits = [](float size) {
    const Matrix row = size * Gaussians(1, kDim, 1);
    const std::vector<int64_t> ids(1);
    const std::vector<uint32_t> runs(1);
    const std::vector<float> centroid(kDim);
    const Items items{.dim = kDim, .rows = Flat(row), .ids = ids, .runs = runs, .centroids = centroid};
    const Tiles tiles = Tiles::Build(items, Rotation::Make(kDim, 1, {}).value()).value();
    std::vector<uint64_t> bits;
    for (const Codes& codes : std::span(tiles.Coded(0, tiles.every_item().HiddenIn(0)).codes, tiles.axes()))
      bits.push_back(codes.low.words[0]);
    return bits;
  };
  for (const float size : {0x1p-110F, 0x1p60F}) EXPECT_EQ(low_bits(size), low_bits(1));
}

}  // namespace
}  // namespace genpin
