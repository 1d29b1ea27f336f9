#include "roles/replica/scan_turns.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// Of 1,000 slices, while all have work.
std::array<int, kPriorities> Slices(ScanTurns& turns) {
  const ScanTurns::Waiting all = {true, true, true};
  std::array<int, kPriorities> slices{};
  for (int i = 0; i < 1000; ++i) {
    const size_t next = turns.Next(all).value_or(0);
    turns.Charge(next, milliseconds(1), all);
    ++slices[next];
  }
  return slices;
}

TEST(ScanTurns, CostlyFramesGetHalfOfTheTimeUnlessOrdinaryOnesQueue) {
  ScanTurns turns;
  for (const auto& [queued, costly] : {std::pair(1, 485), {10, 108}, {0, 485}}) {
    turns.NoteQueueing(milliseconds(queued));
    const auto slices = Slices(turns);
    EXPECT_NEAR(slices[1], costly, 2);
    EXPECT_NEAR(slices[2], 30, 2);
  }
}

TEST(ScanTurns, YieldsGiveALoaderHalfOfTheTimeAtMostAndLessOnceFramesQueue) {
  ScanTurns turns;
  EXPECT_EQ(turns.ScanAfterYield(milliseconds(3)), milliseconds(3));
  turns.NoteQueueing(milliseconds(1));
  EXPECT_EQ(turns.ScanAfterYield(milliseconds(3)), milliseconds(9));
  turns.NoteQueueing(milliseconds(10));
  EXPECT_EQ(turns.ScanAfterYield(milliseconds(3)), milliseconds(24));
  EXPECT_LT(turns.ScanAfterYield(std::chrono::seconds(8)), std::chrono::seconds(1));
}

TEST(ScanTurns, OnlyShortSlicesGoOnWithoutAYield) {
  EXPECT_FALSE(YieldsAfter(microseconds(300), milliseconds(9)));
  EXPECT_TRUE(YieldsAfter(microseconds(300), {}));
  EXPECT_TRUE(YieldsAfter(milliseconds(2), milliseconds(9)));
}

TEST(LoaderRest, BeginsOnlyWhenFramesQueueAndNeverStopsALoad) {
  constexpr milliseconds kPiece(2);
  EXPECT_EQ(LoaderRest(kPiece, milliseconds(0)), Duration());
  EXPECT_EQ(LoaderRest(kPiece, milliseconds(3)), Duration());
  EXPECT_EQ(LoaderRest(kPiece, milliseconds(6)), 2 * kPiece);
  EXPECT_EQ(LoaderRest(kPiece, milliseconds(900)), 3 * kPiece);
  EXPECT_LT(LoaderRest(std::chrono::seconds(8), milliseconds(900)), milliseconds(200));
}

TEST(ScanTurns, CostlyFramesGetLessAsPassesGrowLongThoughNothingQueues) {
  ScanTurns turns;
  for (const auto& [pass, costly] : {std::pair(9, 485), {15, 242}, {8000, 108}, {3, 485}}) {
    turns.NotePass(milliseconds(pass));
    EXPECT_NEAR(Slices(turns)[1], costly, 2) << pass;
  }
}

TEST(ScanTurns, AThreadThatStoodStillInASliceCostsNoPriorityItsShare) {
  for (size_t priority = 0; priority < kPriorities; ++priority) {
    ScanTurns turns;
    turns.Charge(priority, std::chrono::seconds(8), {true, true, true});
    const auto slices = Slices(turns);
    EXPECT_NEAR(slices[0], 485, 30) << priority;
    EXPECT_NEAR(slices[1], 485, 30) << priority;
  }
}

}  // namespace
}  // namespace genpin
