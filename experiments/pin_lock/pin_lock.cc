// Two ways for a request thread to copy a pointer that a low-priority thread replaces.
// Run on one core: taskset -c 0 build/bin/pin_lock
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/threads.h"

namespace {

using genpin::BootClock;
using Pointer = std::shared_ptr<const int>;

class Locked {
 public:
  Pointer load() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }
  void store(Pointer value) {
    const std::scoped_lock lock(mutex_);
    value_.swap(value);
  }

 private:
  mutable std::mutex mutex_;
  Pointer value_;
};

template <typename Holder>
void Measure(const char* name) {
  const Pointer value = std::make_shared<const int>(1);
  Holder holder;
  holder.store(value);
  std::jthread([] {}).join();  // libstdc++ skips atomic operations until there has been a second thread

  constexpr int kCopies = 10'000'000;
  const double began = genpin::ThreadCpuSeconds();
  for (int i = 0; i < kCopies; ++i) holder.load();
  const double alone_ns = (genpin::ThreadCpuSeconds() - began) * 1e9 / kCopies;

  // It never rests, so that being preempted inside the lock is common and can be timed.
  const std::jthread writer([&](const std::stop_token& stop) {
    genpin::EnterBackground({});
    while (!stop.stop_requested()) holder.store(value);
  });
  std::vector<double> waits_us;
  for (int i = 0; i < 300; ++i) {
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    const auto asked = BootClock::now();
    holder.load();
    waits_us.push_back(std::chrono::duration<double, std::micro>(BootClock::now() - asked).count());
  }
  std::ranges::sort(waits_us);
  std::printf("%s: %.0f ns alone; beside the writer, p90 %.0f us and p99 %.0f us\n", name, alone_ns,
              waits_us[waits_us.size() * 90 / 100], waits_us[waits_us.size() * 99 / 100]);
}

}  // namespace

int main() {
  Measure<std::atomic<Pointer>>("atomic<shared_ptr>");
  Measure<Locked>("mutex");
}
