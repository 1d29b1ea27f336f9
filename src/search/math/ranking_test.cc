#include "search/math/ranking.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <random>

namespace genpin {
namespace {

TEST(Ranking, IsAStableSortHoweverCloseOrFarApartTheScoresAre) {
  using Thing = std::pair<float, int>;
  std::mt19937 random(1);
  Ranking ranking;
  for (const size_t size : {0, 1, 2, 255, 256, 70'000, 3}) {
    for (const float far : {1.F, 0.F, 1e30F, INFINITY}) {
      std::vector<Thing> things(size);
      for (auto& [score, tie] : things) {
        score = random() % 9 > 0    ? 1 + (0x1p-23F * static_cast<float>(random() % 999))
                : random() % 2 == 0 ? far
                                    : -far;
        tie = static_cast<int>(random() % 3);
      }
      std::vector<uint32_t> expected(size);
      std::iota(expected.begin(), expected.end(), 0);
      std::ranges::stable_sort(expected, {},
                               [&](uint32_t i) { return Thing(-things[i].first, things[i].second); });
      EXPECT_THAT(ranking.Of(things, &Thing::first, &Thing::second), testing::ElementsAreArray(expected));
    }
  }
}

}  // namespace
}  // namespace genpin
