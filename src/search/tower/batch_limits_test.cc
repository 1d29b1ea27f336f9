#include "search/tower/batch_limits.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

TEST(BatchLimits, PadsAsMuchAsAnotherRunWouldCost) {
  EXPECT_EQ(BatchLimits::For(20, 0.125).padding, 160);
  EXPECT_EQ(BatchLimits::For(20, 0.125).slots, 1024);
  EXPECT_EQ(BatchLimits::For(500, 0.125).slots, 8000);
}

TEST(BatchLimits, StaysBoundedWhateverWasMeasured) {
  for (const double slot_seconds : {-1.0, 0.0, 1e-30})
    EXPECT_EQ(BatchLimits::For(1, slot_seconds).padding, 8192);
  EXPECT_EQ(BatchLimits::For(0, 1).padding, 16);
}

}  // namespace
}  // namespace genpin
