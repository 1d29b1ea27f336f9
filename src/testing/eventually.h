#pragma once

#include <thread>

#include "absl/functional/function_ref.h"
#include "base/clock.h"

namespace genpin {

// Whether another thread makes the condition true within a minute.
inline bool Eventually(absl::FunctionRef<bool()> condition) {
  using namespace std::chrono_literals;
  for (const Instant end = BootClock::now() + 60s; BootClock::now() < end; std::this_thread::sleep_for(1ms)) {
    if (condition()) return true;
  }
  return false;
}

}  // namespace genpin
