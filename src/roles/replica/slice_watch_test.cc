#include "roles/replica/slice_watch.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using std::chrono::milliseconds;

class SliceWatchTest : public testing::Test {
 protected:
  std::shared_ptr<TakenSlice> Begin() {
    auto taken = std::make_shared<TakenSlice>();
    watch_.Add(taken, now_);
    return taken;
  }
  std::shared_ptr<TakenSlice> StalledAfter(Duration time) { return watch_.TakeStalled(now_ += time); }

  SliceWatch watch_;
  Instant now_;
};

TEST_F(SliceWatchTest, ALongSliceIsLeftAloneWhileItMovesAndRepeatedOnceWhenItStops) {
  const auto taken = Begin();
  const SliceAttempt attempt(taken->race);
  for (int tile = 0; tile < 100; ++tile) {
    EXPECT_TRUE(SliceAttempt::GoesOn());
    EXPECT_EQ(StalledAfter(milliseconds(5)), nullptr);
  }
  EXPECT_EQ(StalledAfter(watch_.patience() / 2), nullptr);
  EXPECT_EQ(StalledAfter(watch_.patience()), taken);
  EXPECT_EQ(StalledAfter(milliseconds(100)), nullptr);
}

TEST_F(SliceWatchTest, OneThatHasHandedOverHitsIsNotRepeated) {
  const auto taken = Begin();
  const SliceAttempt attempt(taken->race);
  EXPECT_TRUE(SliceAttempt::Wins());
  EXPECT_EQ(StalledAfter(milliseconds(100)), nullptr);
}

TEST_F(SliceWatchTest, FewAreRepeatedWhenAllStandStillAndLongOnesGetMoreTime) {
  int repeated = 0;
  for (int slice = 0; slice < 800; ++slice) {
    const auto taken = Begin();
    repeated += StalledAfter(milliseconds(20)) == nullptr ? 0 : 1;
    watch_.Remove(*taken, milliseconds(20));
  }
  EXPECT_NEAR(repeated, 100, 10);
  EXPECT_EQ(watch_.patience(), milliseconds(10));
}

}  // namespace
}  // namespace genpin
