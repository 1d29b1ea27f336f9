#include "base/id_set.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace genpin {
namespace {

using testing::ElementsAreArray;

std::vector<int64_t> Without(const std::set<int64_t>& ids, const std::set<int64_t>& others) {
  std::vector<int64_t> rest;
  std::ranges::set_difference(ids, others, std::back_inserter(rest));
  return rest;
}

TEST(IdSet, FollowsAnOrdinarySetAndLeavesEarlierOnesAlone) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto draw = [&](size_t count) {
    std::vector<int64_t> ids(count);
    for (int64_t& id : ids) id = static_cast<int64_t>(random() % 4000) - 2000;
    return ids;
  };
  std::vector<std::pair<IdSet, std::set<int64_t>>> versions(1);
  for (int step = 0; step < 300; ++step) {
    const IdChanges changes{draw(step % 100 == 0 ? 2000 : random() % 8), draw(random() % 8)};
    std::set<int64_t> expected = versions.back().second;
    expected.insert(changes.added.begin(), changes.added.end());
    for (const int64_t id : changes.removed) expected.erase(id);
    const IdSet ids = versions.back().first.With(changes);
    ASSERT_THAT(ids.Sorted(), ElementsAreArray(expected));
    ASSERT_EQ(ids.size(), expected.size());
    for (int64_t id = -2000; id < 2000; ++id) ASSERT_EQ(ids.contains(id), expected.contains(id));

    const auto& [earlier, then] =
        versions[versions.size() - 1 - random() % std::min<size_t>(versions.size(), 9)];
    IdChanges since = ids.Since(earlier);
    std::ranges::sort(since.added);
    std::ranges::sort(since.removed);
    ASSERT_EQ(since.added, Without(expected, then));
    ASSERT_EQ(since.removed, Without(then, expected));
    versions.emplace_back(ids, expected);
  }
}

}  // namespace
}  // namespace genpin
