#pragma once

#include <stop_token>

#include "absl/synchronization/notification.h"
#include "base/clock.h"

namespace genpin {

// Sleeps for `duration`, or until `stop`. Returns whether to go on.
inline bool Pause(const std::stop_token& stop, Duration duration) {
  absl::Notification stopped;
  const std::stop_callback on_stop(stop, [&] { stopped.Notify(); });
  return !stopped.WaitForNotificationWithTimeout(absl::FromChrono(duration));
}

}  // namespace genpin
