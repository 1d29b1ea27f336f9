#include "search/build/dealing.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "search/build/list_order.h"
#include "search/format/groups.h"

namespace genpin {
namespace {

// Item i is in list i % lists, and the later it is, the nearer.
std::vector<Nearest> InLists(size_t items, uint32_t lists) {
  std::vector<Nearest> all(items);
  for (uint32_t i = 0; i < items; ++i) all[i] = {i % lists, 1 / static_cast<float>(i + 1)};
  return all;
}

TEST(DealAtRandom, GivesEveryGroupAnEqualShareOfEveryList) {
  const std::vector<Nearest> items = InLists(5003, 5);
  for (const uint32_t shards : {1, 3, 64, 100}) {
    const Deal deal = DealAtRandom(items, 5, shards, 7);
    std::map<std::tuple<int, int, int>, size_t> shares;
    for (size_t i = 0; i < items.size(); ++i) {
      ASSERT_EQ(deal.lists[deal.shards[i]][deal.runs[i]], items[i].centroid);
      ++shares[{deal.shards[i], deal.groups[i], deal.runs[i]}];
    }
    const size_t groups = GroupsFor(items.size(), shards);
    EXPECT_GE(groups, kLeastGroups);
    EXPECT_EQ(shares.size(), 5 * groups);
    for (const auto& [where, size] : shares) EXPECT_NEAR(size, 1000.5 / static_cast<double>(groups), 1);
  }
}

// The proof needs that, also for the last stretch of a list, which is not full.
TEST(DealAtRandom, AnyItemMayGoToAnyGroup) {
  const std::vector<Nearest> items = InLists(kLeastGroups + 1, 1);
  constexpr int kEach = 100;
  std::map<std::tuple<size_t, int, int>, int> times;
  for (uint64_t seed = 0; seed < kEach * kLeastGroups; ++seed) {
    const Deal deal = DealAtRandom(items, 1, 4, seed);
    for (const size_t item : {size_t{0}, items.size() - 1})
      ++times[{item, deal.shards[item], deal.groups[item]}];
  }
  EXPECT_EQ(times.size(), 2 * kLeastGroups);
  for (const auto& [where, count] : times) EXPECT_NEAR(count, kEach, 45);
}

TEST(OrderLists, PutsLikeListsIntoOneBlock) {
  constexpr uint32_t kKinds = 9;
  const Matrix kinds = Gaussians(kKinds, 16, 1);
  Matrix centroids = 0.01F * Gaussians(kKinds * kBlockLists, 16, 2);
  for (Eigen::Index i = 0; i < centroids.rows(); ++i) centroids.row(i) += kinds.row(i % kKinds);
  const std::vector<uint32_t> order = OrderLists(centroids);
  EXPECT_EQ(std::set(order.begin(), order.end()).size(), centroids.rows());
  for (size_t i = 0; i < order.size(); ++i)
    EXPECT_EQ(order[i] % kKinds, order[i / kBlockLists * kBlockLists] % kKinds);
}

}  // namespace
}  // namespace genpin
