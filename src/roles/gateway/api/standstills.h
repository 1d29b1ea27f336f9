// Notices when the process has stood still, as under SIGSTOP or on a machine that was suspended.
//
// The kernel gives all bytes that wait in a socket the time of the latest. So the messages that a stream has
// gathered meanwhile may have come at any moment of the standstill.
#pragma once

#include "absl/synchronization/mutex.h"
#include "base/clock.h"

namespace genpin {

// Thread-safe.
class Standstills {
 public:
  // A shorter one is a wait for a core.
  static constexpr Duration kShortest = std::chrono::milliseconds(100);
  static constexpr Duration kPulse = std::chrono::milliseconds(20);

  explicit Standstills(Instant now) : running_(now) {}

  // Call every kPulse.
  void NoteRunning(Instant now);
  // How long before its stamp a message may have `arrived`, whose stream was last read at `read_before`.
  Duration Doubt(Instant arrived, Instant read_before, Instant now);

 private:
  absl::Mutex mutex_;
  Instant running_ ABSL_GUARDED_BY(mutex_);
  Instant began_ ABSL_GUARDED_BY(mutex_);  // the last standstill
  Instant ended_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
