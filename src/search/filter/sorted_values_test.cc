#include "search/filter/sorted_values.h"

#include <gtest/gtest.h>

#include <set>

#include "base/mix.h"

namespace genpin {
namespace {

TEST(SortedValues, RanksAsABinarySearchDoes) {
  for (const size_t size : {0, 1, 2, 7, 8, 9, 1000}) {
    // Evenly spread, dense, and clustered between the two extremes.
    for (const int shift : {0, 54, 55}) {
      std::set<Value> set;
      for (size_t i = 0; i < size; ++i) set.insert(static_cast<Value>(Mix(i)) >> shift);
      if (shift == 55) set.insert({INT64_MIN, INT64_MAX});
      const std::vector<Value> all(set.begin(), set.end());
      const SortedValues sorted(all);
      std::vector<Value> sought{INT64_MIN, INT64_MAX, 0};
      for (const Value value : all) sought.insert(sought.end(), {value, value ^ 1, value / 2});
      std::vector<uint32_t> ranks(sought.size());
      sorted.Find(sought, ranks.data());
      for (size_t i = 0; const Value value : sought) {
        ASSERT_EQ(ranks[i++], std::ranges::find(all, value) - all.begin());
        ASSERT_EQ(sorted.RankOf(value), std::ranges::lower_bound(all, value) - all.begin());
        ASSERT_EQ(sorted.contains(value), set.contains(value));
      }
    }
  }
}

}  // namespace
}  // namespace genpin
