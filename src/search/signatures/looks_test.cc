#include "search/signatures/looks.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

// An error of one level is too small for a test of rates to see.
TEST(Looks, NoneIsStricterThanTheBarForItsCosineLessTheSlack) {
  const Bars& bars = Bars::For(kGuaranteedMissChance);
  for (const auto& [dim, spread, row_cost] :
       {std::tuple(2UL, 0.7F, 2.F), {128, 0.1F, 12}, {kMaxDim, 0.02F, 100}}) {
    const Looks looks(bars, dim, spread, row_cost);
    const double slack = Hyperplanes::CosineSlack(dim);
    EXPECT_GE(looks.most_possible(), 1 + (0.9 * slack));
    EXPECT_GT(looks.For(1).steps, 0);
    for (int step = -1000; step <= 1000; ++step) {
      const float needed = static_cast<float>(step) / 1000;
      const Look look = looks.For(needed);
      if (look.steps == 0) continue;
      const size_t length = std::ranges::find(kLookSteps, look.steps) - kLookSteps.begin();
      ASSERT_LT(length, kLookSteps.size()) << "the union does not cover this length";
      EXPECT_LE(look.bar, Look::kHighestBar);
      EXPECT_GE(look.bar, bars.at(length, std::max(0., needed - slack) * kLevels)) << dim << " " << needed;
    }
  }
}

}  // namespace
}  // namespace genpin
