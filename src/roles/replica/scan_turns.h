// Which priority a replica scans for next: the highest, but for the share of the time that keeps the lower
// ones moving. No locks and no clock.
#pragma once

#include <array>
#include <optional>

#include "base/clock.h"
#include "io/frames/frame.h"

namespace genpin {

class ScanTurns {
 public:
  using Waiting = std::array<bool, kPriorities>;  // whether each has work

  std::optional<size_t> Next(const Waiting& waiting) const;
  void Charge(size_t priority, Duration took, const Waiting& waiting);
  // What a lighter load would have saved the ordinary frame that ended last.
  void NoteQueueing(Duration queued) { queued_ = queued; }
  // How long that frame took in all.
  void NotePass(Duration pass) { pass_ = pass; }
  // How long a thread scans without yielding, after a yield has given its core to a loader for so long.
  Duration ScanAfterYield(Duration away) const;

 private:
  Duration Earned(size_t priority, Duration by_higher) const;

  std::array<Duration, kPriorities> owed_{};  // of its share
  Duration queued_{};
  Duration pass_{};
};

// Whether a thread yields after a `slice`, with so much left of its ScanAfterYield.
bool YieldsAfter(Duration slice, Duration left_to_scan);

// How long a loader sleeps after it has taken so much `cpu`, while ordinary frames are `queued` for so long.
Duration LoaderRest(Duration cpu, Duration queued);

}  // namespace genpin
