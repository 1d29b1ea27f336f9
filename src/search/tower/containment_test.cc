#include "search/tower/containment.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <csignal>
#include <exception>
#include <thread>

namespace genpin {
namespace {

void TouchForbiddenPage() {
  static void* const page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  [[maybe_unused]] const char byte = *static_cast<volatile char*>(page);
}

TEST(Containment, EachThreadSurvivesCrashAfterCrash) {
  const auto crash_often = [] {
    for (int i = 0; i < 3; ++i) {
      EXPECT_STREQ(RunContained(TouchForbiddenPage), "SIGSEGV");
      EXPECT_STREQ(RunContained([] { std::terminate(); }), "std::terminate");
      EXPECT_EQ(RunContained([] {}), nullptr);
    }
  };
  const std::jthread one(crash_often);
  const std::jthread other(crash_often);
}

TEST(ContainmentDeathTest, ACrashOutsideOrASentSignalStillEndsTheProcess) {
  ASSERT_STREQ(RunContained(TouchForbiddenPage), "SIGSEGV");
  EXPECT_DEATH(TouchForbiddenPage(), "");
  EXPECT_DEATH(std::terminate(), "");
  EXPECT_DEATH(RunContained([] { raise(SIGSEGV); }), "");
}

}  // namespace
}  // namespace genpin
