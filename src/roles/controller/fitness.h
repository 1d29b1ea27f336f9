// Whether a controller gets its work done. A call that hangs reports nothing, so the jobs only say when they
// succeed, and another thread judges how long ago that was.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "base/clock.h"

namespace genpin {

// Thread-safe.
class Fitness {
 public:
  enum class Duty : uint8_t { kStore, kRoster, kRollout, kTakedowns };
  static constexpr std::chrono::seconds kPatience{10};

  explicit Fitness(Instant now);

  void Note(Duty duty, const absl::Status& outcome, Instant now);
  // The duty is still at work. That counts as a success, unless its last outcome was a failure.
  void NoteProgress(Duty duty, Instant now);
  // Why another controller had better lead. Empty if every duty has succeeded within kPatience.
  std::string Unfit(Instant now) const;

 private:
  struct Last {
    Instant success;
    std::string failure;  // since then
  };

  mutable absl::Mutex mutex_;
  std::array<Last, 4> duties_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
