#include "search/index/clustering.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace genpin {
namespace {

constexpr size_t kDim = 128;

// One list that holds clouds of these sizes, each around a centre of its own.
struct Mixture {
  Mixture(const std::vector<size_t>& sizes, float width) {
    for (size_t cloud = 0; cloud < sizes.size(); ++cloud)
      cloud_of.insert(cloud_of.end(), sizes[cloud], cloud);
    points = Points(cloud_of.size(), kDim);
    std::mt19937 random(1);
    std::normal_distribution<float> normal;
    std::vector<float> centre(kDim);
    std::vector<float> vector(kDim);
    for (uint32_t point = 0; point < points.size(); ++point) {
      if (point == 0 || cloud_of[point] != cloud_of[point - 1])
        std::ranges::generate(centre, [&] { return normal(random); });
      std::ranges::transform(centre, vector.begin(), [&](float at) { return at + width * normal(random); });
      points.Set(point, vector);
      lists[0].push_back(point);
    }
  }

  std::vector<size_t> cloud_of;
  Points points{0, kDim};
  Lists lists{1};
};

TEST(SplitMixtures, GivesEachSmallTopicAList) {
  Mixture mixture({400, 60, 40, 30, 25, 20, 20, 15}, 0.8F);
  SplitMixtures(mixture.points, kDim, 100, mixture.lists);
  Reassign(mixture.points, mixture.lists);
  EXPECT_EQ(mixture.lists.size(), 8);
  for (const auto& list : mixture.lists)
    EXPECT_EQ(mixture.cloud_of[list.front()], mixture.cloud_of[list.back()]);
}

TEST(SplitMixtures, LeavesARoundCloudAndCopiesWhole) {
  for (const float width : {1.F, 0.F}) {
    Mixture mixture({500}, width);
    SplitMixtures(mixture.points, kDim, 100, mixture.lists);
    EXPECT_EQ(mixture.lists.size(), 1);
  }
}

TEST(SplitMixtures, KeepsToItsBudget) {
  Mixture mixture(std::vector<size_t>(20, 30), 0.5F);
  SplitMixtures(mixture.points, kDim, 6, mixture.lists);
  EXPECT_EQ(mixture.lists.size(), 6);
}

}  // namespace
}  // namespace genpin
