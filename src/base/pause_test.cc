#include "base/pause.h"

#include <pthread.h>

#include <cerrno>

#include "gtest/gtest.h"

namespace {
int wall_clock_waits = 0;
}  // namespace

// A test cannot set the clock, so this replaces the call that would follow it.
extern "C" int pthread_cond_timedwait(pthread_cond_t* /*cond*/, pthread_mutex_t* /*mutex*/,
                                      const timespec* /*abstime*/) {
  ++wall_clock_waits;
  return ETIMEDOUT;
}

namespace genpin {
namespace {

TEST(Pause, IgnoresTheWallClock) {
  const Instant start = BootClock::now();
  EXPECT_TRUE(Pause({}, std::chrono::milliseconds(5)));
  EXPECT_GE(BootClock::now() - start, std::chrono::milliseconds(5));
  EXPECT_EQ(wall_clock_waits, 0);
}

}  // namespace
}  // namespace genpin
