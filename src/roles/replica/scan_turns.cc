#include "roles/replica/scan_turns.h"

#include <algorithm>

namespace genpin {
namespace {

// While it waits, each priority gets one part in so many of the time that the higher ones take.
constexpr std::array<int, kPriorities> kOnePartIn = {1, 8, 32};
// Ordinary passes follow one another without a pause at any real load, so that is no sign that they need the
// time. Until they queue for this long, costly frames get as much as they do.
constexpr Duration kHarmless = std::chrono::milliseconds(3);
// A pass with few queries hardly queues however long it is. So that share also falls from this length of a
// pass on, and would be nothing at twice that. See journal/costly-share.md.
constexpr Duration kLongPass = std::chrono::milliseconds(9);
// A slice that seems to have taken longer has stood still, which is the fault of no priority.
constexpr Duration kLongestSlice = std::chrono::milliseconds(50);
// For each second that a loader computes. A rollout must end under overload too.
constexpr double kMostRest = 3;

}  // namespace

std::optional<size_t> ScanTurns::Next(const Waiting& waiting) const {
  std::optional<size_t> next;
  for (size_t priority = 0; priority < kPriorities; ++priority) {
    if (waiting[priority] && (!next || owed_[priority] > Duration())) next = priority;
  }
  return next;
}

// A loader has half of the time while passes take no longer than usual, then a quarter, and at last the share
// of costly frames.
Duration ScanTurns::ScanAfterYield(Duration away) const {
  return std::min(away, kLongestSlice) * (queued_ == Duration() ? 1
                                          : queued_ < kHarmless ? 3
                                                                : kOnePartIn[1]);
}

// A few long slices would outlast the kernel's turn, and lose the core while frames wait for it.
bool YieldsAfter(Duration slice, Duration left_to_scan) {
  constexpr Duration kLongSlice = std::chrono::milliseconds(1);
  return slice >= kLongSlice || left_to_scan <= Duration();
}

// Its low priority is not enough. The kernel is slow to move a waiting thread to a core that is not idle, so
// a loader keeps a whole core while two scanning threads share another. See
// journal/loading-beside-the-scan.md.
Duration LoaderRest(Duration cpu, Duration queued) {
  const double rest =
      std::clamp(std::chrono::duration<double>(queued - kHarmless) / kHarmless * 2, 0., kMostRest);
  return std::chrono::duration_cast<Duration>(std::min(cpu, kLongestSlice) * rest);
}

Duration ScanTurns::Earned(size_t priority, Duration by_higher) const {
  const Duration least = by_higher / kOnePartIn[priority];
  if (static_cast<Priority>(priority) != Priority::kCostly || queued_ >= kHarmless) return least;
  const Duration room = std::clamp((2 * kLongPass) - pass_, Duration(), kLongPass);
  return std::max(least, by_higher * room.count() / kLongPass.count());
}

// Time that nobody else wanted is free.
void ScanTurns::Charge(size_t priority, Duration took, const Waiting& waiting) {
  took = std::min(took, kLongestSlice);
  bool contested = false;
  for (size_t higher = 0; higher < priority; ++higher) contested |= waiting[higher];
  owed_[priority] = contested ? owed_[priority] - took : Duration();
  for (size_t lower = priority + 1; lower < kPriorities; ++lower) {
    if (waiting[lower]) owed_[lower] += Earned(lower, took);
  }
}

}  // namespace genpin
