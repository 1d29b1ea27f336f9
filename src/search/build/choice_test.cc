#include "search/build/choice.h"

#include <gtest/gtest.h>

#include <random>

namespace genpin {
namespace {

constexpr size_t kDim = 128;

// A catalog of topics. Residuals have about that length, and their logarithms spread so far.
DealingCosts CostsOf(size_t items, float length, float spread, uint32_t shards = 64) {
  const Matrix centroids = Gaussians(items / 8192, kDim, 1) / std::sqrt(kDim);
  std::mt19937 random(1);
  std::lognormal_distribution<float> lengths(std::log(length), spread);
  std::vector<Nearest> all(items);
  for (Nearest& item : all) item = {static_cast<uint32_t>(random() % centroids.rows()), lengths(random)};
  Matrix sample = Gaussians(items / 256, kDim, 2) / std::sqrt(kDim);
  for (Eigen::Index i = 0; i < sample.rows(); ++i)
    sample.row(i) = centroids.row(all[i].centroid) + (all[i].distance * sample.row(i));
  return CostsOfDealing(all, centroids, ViewOf(Flat(sample), kDim), shards);
}

TEST(CostsOfDealing, FavourRandomWhereLooksDoMostOfTheWork) {
  EXPECT_TRUE(CostsOf(4'000'000, 1.7F, 0.05F).FavourRandom());
}

TEST(CostsOfDealing, ButNotWhereRunsLetAQuerySkipMostTiles) {
  EXPECT_FALSE(CostsOf(2'000'000, 1.7F, 0.8F).FavourRandom());
}

TEST(CostsOfDealing, ANearTieGoesToRandomIfRequestsCanFilter) {
  const DealingCosts near_tie{.by_runs = 90, .at_random = 100};
  EXPECT_FALSE(near_tie.FavourRandom());
  EXPECT_TRUE(near_tie.FavourRandom(/*has_attributes=*/true));
  EXPECT_FALSE((DealingCosts{.by_runs = 40, .at_random = 100}).FavourRandom(/*has_attributes=*/true));
}

TEST(CostsOfDealing, NorWhereEachGroupWouldGetFewItems) {
  EXPECT_FALSE(CostsOf(2'000'000, 1.7F, 0.05F, 1000).FavourRandom());
}

}  // namespace
}  // namespace genpin
