#include "base/chained_ids.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

TEST(ChainedIds, HoldsExactlyItsIdsHoweverOftenTheyRepeat) {
  for (const int64_t size : {0, 1, 100, 10'000}) {
    for (const int64_t step : {int64_t{1}, int64_t{-1} << 40}) {
      std::vector<int64_t> ids;
      for (int64_t i = 0; i < size; ++i) ids.insert(ids.end(), {2 * i * step, i / 7 * 2 * step});
      const ChainedIds list(ids);
      EXPECT_EQ(list.empty(), size == 0);
      for (int64_t i = -500; i < (2 * size) + 500; ++i)
        ASSERT_EQ(list.contains(i * step), i >= 0 && i < 2 * size && i % 2 == 0) << i << " of " << size;
    }
  }
}

}  // namespace
}  // namespace genpin
