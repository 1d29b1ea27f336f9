#pragma once

#include <chrono>
#include <ctime>

namespace genpin {

// CLOCK_BOOTTIME, which runs on while a process is paused or the machine is suspended.
// Permits, deadlines and the acknowledgement's wait are all measured on it.
struct BootClock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() noexcept {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + duration(time.tv_nsec));
  }
};

using Instant = BootClock::time_point;
using Duration = BootClock::duration;

}  // namespace genpin
