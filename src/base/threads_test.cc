#include "base/threads.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <atomic>
#include <set>
#include <thread>

#include "base/parallel_try.h"

namespace genpin {
namespace {

void KeepTo(uint32_t cpu) {
  cpu_set_t one{};
  CPU_SET(cpu, &one);
  ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
}

// Both sides count CPU time, so other programs on the core change nothing.
TEST(Background, GetsAShareOfABusyCoreAndLeavesMostOfIt) {
  const uint32_t cpu = AllowedCpus().back();
  std::atomic<bool> busy = true;
  double background_seconds = 0;
  std::thread background([&] {
    KeepTo(cpu);
    EnterBackground({});
    while (busy) background_seconds = ThreadCpuSeconds();
  });
  std::jthread([&] {
    KeepTo(cpu);
    while (ThreadCpuSeconds() < 2) continue;
    busy = false;
  }).join();
  background.join();
  EXPECT_GT(background_seconds, 0.1);
  EXPECT_LT(background_seconds, 0.5);
}

TEST(Background, RestsAfterEachPieceAsItIsTold) {
  static constexpr Duration kRest = std::chrono::milliseconds(10);
  const Instant began = BootClock::now();
  InTheBackground({.rest = [](Duration) { return kRest; }}, [] { ParallelFor(5, [](size_t) {}, 1); });
  EXPECT_GE(BootClock::now() - began, 5 * kRest);
}

TEST(Threads, ACommandTakesAnIdleMachineButFewOfABusyOnesIdleCores) {
  EXPECT_EQ(ThreadsBesideOthers(32, 1), 32);
  EXPECT_EQ(ThreadsBesideOthers(32, 0.75), 16);
  EXPECT_EQ(ThreadsBesideOthers(32, 0.3), 3);
  EXPECT_EQ(ThreadsBesideOthers(32, 0), 2);
  EXPECT_EQ(ThreadsBesideOthers(1, 0), 1);
}

TEST(Threads, WorkIsDoneEvenIfNoThreadCanStart) {
  pthread_attr_t usual;
  pthread_attr_t impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, size_t{1} << 60);
  pthread_setattr_default_np(&impossible);
  size_t done = 0;
  InTheBackground({}, [&] { ParallelFor(10, [&](size_t) { ++done; }, 4); });
  pthread_setattr_default_np(&usual);
  pthread_attr_destroy(&usual);
  pthread_attr_destroy(&impossible);
  EXPECT_EQ(done, 10);
}

TEST(Background, KeepsToItsThreadsAndEndsWhenCancelled) {
  std::jthread([] {
    std::atomic<size_t> done = 0;
    EnterBackground({.threads = [] { return size_t{2}; }, .cancelled = [&] { return done >= 1000; }});
    absl::Mutex mutex;
    std::set<std::thread::id> threads;
    const absl::Status status = ParallelTry(1'000'000, [&](size_t) {
      const absl::MutexLock lock(mutex);
      threads.insert(std::this_thread::get_id());
      ++done;
      return absl::OkStatus();
    });
    EXPECT_TRUE(absl::IsCancelled(status));
    EXPECT_LE(done, 1001);
    EXPECT_LE(threads.size(), 2);
  }).join();
  EXPECT_FALSE(BackgroundCancelled());
}

}  // namespace
}  // namespace genpin
