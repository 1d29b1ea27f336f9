#include "search/dealt/probe_kernels.h"

#include <numeric>
#include <set>

#include "search/codes/test_targets.h"

namespace genpin {
namespace {

constexpr size_t kItems = 2999;
constexpr size_t kLists = 4;  // of which the last is empty

// The centroids are 0. Items of the first third have a product of 0.5 with `query`, at any length, and the
// others lie anywhere.
Items Planted(const Matrix& query) {
  Matrix rows = Gaussians(kItems, query.cols(), 2);
  std::vector<uint32_t> lists;
  for (auto row : rows.rowwise()) {
    const float length = 0.7F + (static_cast<float>(lists.size() % 7) / 10);
    const float along = lists.size() < kItems / 3 ? 0.5F : length * row.normalized().dot(query.row(0));
    row = (along * query) + (std::sqrt((length * length) - (along * along)) *
                             (row - (row.dot(query.row(0)) * query)).normalized());
    lists.push_back(lists.size() % (kLists - 1));
  }
  Items items{.dim = static_cast<size_t>(query.cols())};
  items.rows = items.Keep(std::vector(rows.data(), rows.data() + rows.size()));
  items.ids = items.Keep(std::vector<int64_t>(kItems));
  items.runs = items.Keep(std::move(lists));
  items.centroids = items.Keep(std::vector<float>(kLists * items.dim));
  items.groups = items.Keep(std::vector<uint8_t>(kItems));
  return items;
}

TEST(Probes, PassMostItemsThatReachAndFewOthersOnAnyProcessor) {
  for (const size_t dim : {100, 160, 288}) {
    const Matrix query = Gaussians(1, dim, 1).normalized();
    const Items items = Planted(query);
    const Rotation rotation = Rotation::Make(dim, 3, {}).value();
    const LaneTiles tiles = LaneTiles::Build(items, {&rotation, 1}, 1).value();
    const Strips strips = Strips::Build(tiles, items).value();
    hwy::AlignedVector<uint8_t> tables(rotation.axes() * kTableBytesForAnAxis);
    ProbeTerms terms = PrepareProbes(Flat(rotation.Rotate(ViewOf(Flat(query), dim)).coordinates),
                                     RotatedDim(dim), 1.5, tables.data());
    const auto passing = [&](int16_t reach, int16_t least_depth) {
      const std::vector reaches(kLists + kWindow, reach);
      terms.reaches = reaches.data();
      terms.least_depth = least_depth;
      ProbeBlock block;
      ListProbes(strips, 0, kLists, {&terms, 1}, 0, block);
      EXPECT_TRUE(std::ranges::equal(block.probes, block.strips, {}, &Probe::strip));
      std::vector<ProbedItem> passed;
      RunProbes(strips, tiles, &terms, block.probes, block.strips, passed);
      std::set<uint32_t> found;
      for (const ProbedItem item : passed)
        EXPECT_TRUE(found.insert(tiles.ResidualAt(item.place).item).second);
      return found;
    };
    const auto reach = static_cast<int16_t>(std::ceil(-kLevelsPerE * std::log(0.5)));
    const std::set<uint32_t> found = passing(reach, 1);
    const auto planted = std::distance(found.begin(), found.lower_bound(kItems / 3));
    EXPECT_GT(planted, 0.93 * kItems / 3) << dim;
    EXPECT_LT(planted, kItems / 3) << dim;
    EXPECT_LT(std::ssize(found) - planted, 5) << dim;
    OnEveryTarget([&] {
      EXPECT_EQ(passing(reach, 1), found);
      EXPECT_EQ(passing(1000, 1).size(), kItems) << "where the centroid reaches the threshold";
      EXPECT_NEAR(passing(reach, reach).size(), 0.55 * planted, 0.3 * planted);
    });
  }
}

}  // namespace
}  // namespace genpin
