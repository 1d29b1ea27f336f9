#include "search/plan/by_value.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace genpin {
namespace {

TEST(ByValue, CountsAsAMapDoesAfterEachReset) {
  std::mt19937_64 random(1);
  ByValue<int> counts;
  for (const size_t distinct : {1, 3000, 7, 64}) {
    counts.Reset(distinct);
    std::map<Value, int> expected;
    for (size_t i = 0; i < 20 * distinct; ++i) {
      const auto value = static_cast<Value>((random() % distinct) << 50U);
      ASSERT_EQ(++counts[value], ++expected[value]);
    }
  }
}

}  // namespace
}  // namespace genpin
