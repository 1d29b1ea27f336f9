#include "roles/node/loading/memory.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/pages.h"

namespace genpin {
namespace {

TEST(ScanMemory, IsWhatTheShardsLeaveUpToAQuarter) {
  constexpr uint64_t kMiB = 1 << 20;
  EXPECT_EQ(ScanMemory(100 * kMiB, 1000 * kMiB), 250 * kMiB);
  EXPECT_EQ(ScanMemory(900 * kMiB, 1000 * kMiB), 100 * kMiB);
  EXPECT_EQ(ScanMemory(900 * kMiB, 800 * kMiB), 32 * kMiB);  // its limit was lowered, and it serves on
}

TEST(RecentMemory, WalksThePagesOnlyOnceASecond) {
  using namespace std::chrono_literals;
  constexpr size_t kBytes = 64 << 20;
  RecentMemory memory;
  const Instant began;
  const uint64_t before = memory.At(began);
  const absl::StatusOr<Pages> pages = Pages::Allocate(kBytes);
  std::ranges::fill(pages->bytes(), std::byte{1});
  EXPECT_EQ(memory.At(began + 999ms), before);
  EXPECT_GT(memory.At(began + 1s), before + (kBytes / 2));
}

TEST(RecentMemory, WalksThemAgainOnlyAfterALargeChange) {
  using namespace std::chrono_literals;
  constexpr size_t kBytes = 256 << 20;
  Pages large = Pages::Allocate(kBytes).value();
  std::ranges::fill(large.bytes(), std::byte{1});
  RecentMemory memory;
  const Instant began;
  const uint64_t before = memory.At(began);
  const Pages small = Pages::Allocate(kBytes / 1024).value();
  std::ranges::fill(small.bytes(), std::byte{1});
  EXPECT_EQ(memory.At(began + 1s), before);
  large = {};
  EXPECT_LT(memory.At(began + 2s), before - (kBytes / 2));
}

}  // namespace
}  // namespace genpin
