// Finds the slices whose thread has lost its core, to the host or to another thread. Every frame of a pass
// waits for each slice, so one such thread would hold up the whole replica. No locks and no clock.
// See journal/stolen-slices.md.
#pragma once

#include <memory>
#include <vector>

#include "roles/replica/circular_scan.h"
#include "search/scan/slice_attempt.h"

namespace genpin {

// Those who scan a slice share this. The one who wins the race finishes the slice.
struct TakenSlice {
  CircularScan::Slice slice;
  SliceAttempt::Race race;
  // The loser may still read these when their frames have been answered.
  std::vector<std::shared_ptr<const void>> kept;
};

class SliceWatch {
 public:
  void Add(std::shared_ptr<TakenSlice> taken, Instant now);
  // Call before its frames end. The attempt `took` so long.
  void Remove(const TakenSlice& taken, Duration took);
  bool empty() const { return watched_.empty(); }

  // For how long a thread must show no sign of life. Scanning again costs up to a slice.
  Duration patience() const;
  // Null if no slice has stood still for that long. None is given twice, and at most one in eight.
  std::shared_ptr<TakenSlice> TakeStalled(Instant now);

 private:
  // Where threads lose their cores all the time, cores are short, and scanning more would not help.
  static constexpr int kSlicesForARepeat = 8;
  static constexpr int kMostCredit = 8 * kSlicesForARepeat;

  struct Watched {
    std::shared_ptr<TakenSlice> taken;
    uint32_t steps = 0;
    Instant since;  // when it was first seen at so many
  };

  std::vector<Watched> watched_;
  int credit_ = kMostCredit;  // one for each slice
  Duration usual_{};          // a running median of the slices' times
};

}  // namespace genpin
