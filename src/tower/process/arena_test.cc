#include "tower/process/arena.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

namespace genpin {
namespace {

std::span<char> Take(size_t bytes) {
  return {static_cast<char*>(Arena::Allocator()->Alloc(Arena::Allocator(), bytes)), bytes};
}

void Free(std::span<char> block) { Arena::Allocator()->Free(Arena::Allocator(), block.data()); }

absl::StatusCode TryToTake(Arena& arena, size_t bytes) try {
  Take(bytes);
  return absl::StatusCode::kOk;
} catch (const std::bad_alloc&) {
  return arena.denial().code();
}

TEST(Arena, ARunFindsNothingOfTheLastOne) {
  Arena arena(memfd_create("pool", 0));
  for (const size_t bytes : {size_t{1000}, 2 * Arena::kOwnBytes}) {
    const std::span first = Take(bytes);
    std::ranges::fill(first, 7);
    Free(first);
    ASSERT_TRUE(arena.Wipe());
    const std::span second = Take(bytes);
    EXPECT_EQ(second.data(), first.data());
    EXPECT_EQ(std::ranges::count(second, 0), bytes);
    EXPECT_FALSE(arena.Wipe());
    Free(second);
  }
}

TEST(Arena, ReusesAGapThatFitsAndNoOther) {
  const Arena arena(memfd_create("pool", 0));
  const std::span small = Take(100);
  const std::span kept = Take(100);
  Free(small);
  EXPECT_GT(Take(1000).data(), kept.data());
  EXPECT_EQ(Take(100).data(), small.data());
}

// As a loop does that keeps a value of each turn.
TEST(Arena, ReusesGapsAmongManyBlocks) {
  const Arena arena(memfd_create("pool", 0));
  const char* const first = Take(100).data();
  for (int turn = 0; turn < 10'000; ++turn) {
    const std::span passing = Take(200'000 + (64 * (turn % 7)));
    ASSERT_LT(Take(100).data() - first, 4 << 20) << turn;
    Free(passing);
  }
}

TEST(Arena, LargeRunsShareOnePoolAndSmallOnesNeedNone) {
  constexpr size_t kAll = Arena::kOwnBytes + Arena::kPoolBytes;
  const int pool = memfd_create("pool", 0);
  Arena arena(pool);
  // The child takes an arena of its own, and dies with its loan.
  const auto in_another_process = [&](size_t bytes, absl::StatusCode expected) {
    EXPECT_EXIT(
        {
          Arena own(pool);
          _exit(static_cast<int>(TryToTake(own, bytes)));
        },
        testing::ExitedWithCode(static_cast<int>(expected)), "");
  };
  in_another_process(kAll + 1, absl::StatusCode::kInvalidArgument);
  in_another_process(kAll - 1000, absl::StatusCode::kOk);
  const std::span all = Take(kAll - 1000);
  in_another_process(Arena::kOwnBytes - 1000, absl::StatusCode::kOk);
  in_another_process(Arena::kOwnBytes + 1, absl::StatusCode::kResourceExhausted);
  Free(all);
  ASSERT_TRUE(arena.Wipe());
  in_another_process(kAll - 1000, absl::StatusCode::kOk);
}

}  // namespace
}  // namespace genpin
