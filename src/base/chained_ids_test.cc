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
      std::vector<int64_t> asked;
      std::vector<uint8_t> held;
      for (int64_t i = -500; i < (2 * size) + 500; ++i) {
        asked.push_back(i * step);
        held.push_back(i >= 0 && i < 2 * size && i % 2 == 0 ? 1 : 0);
        ASSERT_EQ(list.contains(asked.back()), held.back()) << i << " of " << size;
      }
      std::vector<uint8_t> found(asked.size());
      list.FindEach(asked, std::identity(), found);
      EXPECT_EQ(found, held);
    }
  }
}

}  // namespace
}  // namespace genpin
