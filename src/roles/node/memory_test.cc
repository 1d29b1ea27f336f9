#include "roles/node/memory.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

TEST(ScanMemory, IsWhatTheShardsLeaveUpToAQuarter) {
  constexpr uint64_t kMiB = 1 << 20;
  EXPECT_EQ(ScanMemory(100 * kMiB, 1000 * kMiB), 250 * kMiB);
  EXPECT_EQ(ScanMemory(900 * kMiB, 1000 * kMiB), 100 * kMiB);
  EXPECT_EQ(ScanMemory(900 * kMiB, 800 * kMiB), 32 * kMiB);  // its limit was lowered, and it serves on
}

}  // namespace
}  // namespace genpin
