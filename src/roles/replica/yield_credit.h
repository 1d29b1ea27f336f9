// Whether a scanning thread offers its core to others between two slices. No locks and no clock.
//
// That lets the network and other serving threads run at once, and not in the middle of a slice that frames
// wait for. But the kernel gives a whole turn to whoever waits, however low its priority. So long turns are
// given away only in proportion to what the kernel takes unasked, which is next to nothing for a batch job.
// journal/bugs/B2714-the-scan-gave-its-core-to-any-neighbour.md has the rivals.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/clock.h"

namespace genpin {

// Each thread has its own.
class YieldCredit {
 public:
  bool Allows() const { return credit_ >= Duration(); }

  // A slice `took` so long, of which the thread had its core for `cpu`.
  void Scanned(Duration took, Duration cpu) {
    const Duration lost = took - cpu;
    Add((cpu / kFreeOnePartIn) + (lost >= kLongTurn ? kGivenForTaken * lost : Duration()));
  }
  void Yielded(Duration away) {
    if (away >= kLongTurn) Add(-away);
  }

 private:
  // A thread that carries frames needs less.
  static constexpr Duration kLongTurn = std::chrono::milliseconds(1);
  static constexpr int kFreeOnePartIn = 32;
  static constexpr int kGivenForTaken = 4;
  // Either way, so that a pause of the process is soon forgotten.
  static constexpr Duration kMost = std::chrono::milliseconds(20);

  void Add(Duration change) { credit_ = std::clamp(credit_ + change, -kMost, kMost); }

  Duration credit_{};
};

}  // namespace genpin
