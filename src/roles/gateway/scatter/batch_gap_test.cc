#include "roles/gateway/scatter/batch_gap.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using namespace std::chrono_literals;

TEST(BatchGap, ASmallGatewaySendsNoMoreFramesToAWiderRow) {
  for (const size_t frames : {8, 16, 24})
    EXPECT_LE(frames * 1s / GapBetweenBatches({.frames = frames, .cores = 4, .patience = 10ms}), 5000);
}

TEST(BatchGap, QuickRoundsLargeGatewaysAndNarrowRowsWaitLittle) {
  EXPECT_LE(GapBetweenBatches({.frames = 16, .cores = 4, .patience = 2ms}), 1ms);
  EXPECT_LE(GapBetweenBatches({.frames = 16, .lanes = 4, .cores = 32, .patience = 8ms}), 1ms);
  EXPECT_LE(GapBetweenBatches({.frames = 2, .cores = 4, .patience = 8ms}), 1ms);
}

TEST(BatchGap, IsLongerWhereTheScanGetsTheCpuThatItSaves) {
  BatchCosts costs{.frames = 4, .lanes = 4, .cores = 32, .patience = 6ms};
  EXPECT_LT(GapBetweenBatches(costs), 1ms);
  costs.pooled_cores = 32;
  EXPECT_GT(GapBetweenBatches(costs), 2ms);
  EXPECT_LT(GapBetweenBatches(costs), costs.patience / 2);
}

TEST(BatchGap, AWideRowOnSharedCoresGetsFewFramesForEachCore) {
  const BatchCosts costs{.frames = 64, .lanes = 4, .cores = 32, .pooled_cores = 32, .patience = 8ms};
  EXPECT_LE(costs.frames * 1s / GapBetweenBatches(costs), 250 * costs.pooled_cores);
}

TEST(BatchGap, LeavesMostOfADeadline) {
  EXPECT_LE(GapBetweenBatches({.frames = 1000, .pooled_cores = 2, .patience = 1s}), 10ms);
}

}  // namespace
}  // namespace genpin
