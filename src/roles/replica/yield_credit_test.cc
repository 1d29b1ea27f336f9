#include "roles/replica/yield_credit.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr Duration kSlice = microseconds(300);

// Beside a neighbour that takes a `turn` at each yield, or unasked once the scan has run for `patience`.
struct Turns {
  Turns(Duration turn, Duration patience) {
    YieldCredit credit;
    for (Duration ran{}; scanned < std::chrono::seconds(10); scanned += kSlice) {
      const bool preempted = (ran += kSlice) > patience;
      credit.Scanned(kSlice + (preempted ? turn : Duration()), kSlice);
      if (preempted) taken += turn, ran = {};
      if (!credit.Allows()) continue;
      credit.Yielded(turn);
      given += turn, ran = {};
    }
  }

  Duration scanned{};
  Duration given{};
  Duration taken{};
};

TEST(YieldCredit, ABatchJobGetsAFewPercent) {
  const Turns turns(milliseconds(3), /*patience=*/milliseconds(200));
  EXPECT_LT(turns.given + turns.taken, turns.scanned / 20);
}

TEST(YieldCredit, ShortTurnsAreGivenAfterEverySlice) {
  const Turns turns(kSlice, /*patience=*/milliseconds(200));
  EXPECT_EQ(turns.given, turns.scanned);
}

TEST(YieldCredit, AnEqualGetsMostOfItsTurnsBetweenSlices) {
  const Turns turns(milliseconds(3), /*patience=*/milliseconds(3));
  EXPECT_GT(turns.given, 3 * turns.taken);
}

TEST(YieldCredit, APauseIsSoonForgotten) {
  YieldCredit credit;
  credit.Yielded(std::chrono::seconds(8));
  credit.Scanned(std::chrono::seconds(1), std::chrono::seconds(1));
  EXPECT_TRUE(credit.Allows());
}

}  // namespace
}  // namespace genpin
