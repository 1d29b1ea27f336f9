#include "roles/gateway/api/standstills.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart(1h);

TEST(Standstills, StampsAreTrustedWhileTheProcessRunsOrWaitsForACore) {
  Standstills standstills(kStart);
  for (Instant now = kStart + 90ms; now < kStart + 5s; now += 90ms)
    EXPECT_EQ(standstills.Doubt(now - 1ms, kStart, now), 0ms);
}

TEST(Standstills, WhatWaitedMayBeAsOldAsTheStandstill) {
  Standstills standstills(kStart);
  EXPECT_EQ(standstills.Doubt(kStart + 1s, kStart, kStart + 3s), 1s);
  EXPECT_EQ(standstills.Doubt(kStart + 2s, kStart + 3s, kStart + 3001ms), 2s);
  EXPECT_EQ(standstills.Doubt(kStart - 1ms, kStart - 2ms, kStart + 3002ms), 0ms);
}

// An open fault: B229.
TEST(Standstills, AShortOneStillHidesARequestsAge) {
  Standstills standstills(kStart);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(standstills.Doubt(kStart + 99ms, kStart, kStart + 100ms), 0ms), "Doubt");
}

TEST(Standstills, ALaterStampIsTrustedOnceTheStreamHasBeenRead) {
  Standstills standstills(kStart);
  const Instant end = kStart + 3s;
  standstills.NoteRunning(end);
  EXPECT_EQ(standstills.Doubt(end + 1ms, kStart, end + 2ms), 3001ms);
  EXPECT_EQ(standstills.Doubt(end + 3ms, end + 2ms, end + 4ms), 0ms);
  EXPECT_EQ(standstills.Doubt(end + 50ms, kStart, end + 51ms), 0ms);  // It was idle.
}

}  // namespace
}  // namespace genpin
