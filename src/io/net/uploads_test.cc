#include "io/net/uploads.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace genpin::net {
namespace {

using namespace std::chrono_literals;

TEST(Uploads, OnlyAMachinesOwnRecentBodiesKeepItOut) {
  constexpr uint64_t kBytes = 4 << 20;
  const auto budget = Budget::Make({.bytes = 6 * kBytes});
  const OpenAccount one = budget->Open(nullptr, 1);
  const OpenAccount other = budget->Open(nullptr, 2);
  Uploads uploads;
  const Instant now;
  const auto refused = [&](const OpenAccount& account, uint64_t bytes, Duration later = {}) {
    return Uploads::Place(uploads, *account, bytes, now + later).refused();
  };
  const Uploads::Place first(uploads, *one, kBytes, now);
  for (int i = 0; i < 2; ++i) EXPECT_FALSE(refused(one, kBytes));
  const Uploads::Place second(uploads, *one, kBytes, now);
  EXPECT_TRUE(refused(one, kBytes));
  EXPECT_FALSE(refused(one, 64 << 10));
  EXPECT_FALSE(refused(other, kBytes));
  EXPECT_FALSE(refused(one, kBytes, 1s));
}

TEST(Uploads, AMachineHasItsShareWhateverAnotherClaims) {
  constexpr uint64_t kBytes = 1 << 20;
  const auto budget = Budget::Make({.bytes = 24 * kBytes});
  const OpenAccount greedy = budget->Open(nullptr, 1);
  const OpenAccount modest = budget->Open(nullptr, 2);
  Uploads uploads;
  std::list<Uploads::Place> places;
  const auto taken = [&](const OpenAccount& account) {
    int count = 0;
    while (!places.emplace_back(uploads, *account, kBytes, Instant()).refused()) ++count;
    return count;
  };
  EXPECT_EQ(taken(greedy), 8);
  EXPECT_EQ(taken(modest), 4);
  EXPECT_EQ(taken(greedy), 0);
}

// An open fault.
TEST(Uploads, SlowBodiesThatHoldNoMemoryYetStillMakeTheirMachineWait) {
  constexpr uint64_t kBytes = 1 << 20;
  const auto budget = Budget::Make({.bytes = 6 * kBytes});
  const OpenAccount account = budget->Open(nullptr, 1);
  Uploads uploads;
  const Uploads::Place first(uploads, *account, kBytes, Instant());
  const Uploads::Place second(uploads, *account, kBytes, Instant());
  const bool waits = Uploads::Place(uploads, *account, kBytes, Instant()).refused();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(waits), "waits");
}

}  // namespace
}  // namespace genpin::net
