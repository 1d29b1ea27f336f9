#include "search/plan/ladder.h"

#include <algorithm>
#include <array>

#include "search/plan/certificate.h"

namespace genpin {
namespace {

// As multiples of the goal. From 128 groups, the tally bears little more than the last.
constexpr std::array kFlights{2., 3.3, 5.5};
// A flight's rungs take from kFirstPart to all of so many equal parts of its finds' weight.
constexpr int kParts = 12;
constexpr int kFirstPart = 3;
static_assert(kFlights.size() * (kParts - kFirstPart + 1) == kRungs);

Sample::Cut RungOf(const Sample::Cut& flight, size_t needed) {
  double all = 0;
  for (const Sample::Find& find : flight.best) all += find.weight;
  size_t size = 0;
  double above = 0;
  for (int parts = kFirstPart; parts < kParts; ++parts) {
    while (size < flight.best.size() && above * kParts < all * parts) above += flight.best[size++].weight;
    if (size > 0 && size >= needed)
      return {.threshold = flight.best[size - 1].score, .best = flight.best.first(size)};
  }
  return flight;
}

}  // namespace

std::optional<Sample::Cut> FindRung(const Climb& climb) {
  for (const double depth : kFlights) {
    if (depth < std::min(climb.likely_depth, kFlights.back())) continue;
    const Sample::Cut flight = climb.search({{depth * climb.goal.items, climb.goal.deviations}});
    if (flight.threshold == kNoThreshold) break;
    if (const std::optional<size_t> needed = climb.finds_needed(flight.best)) return RungOf(flight, *needed);
  }
  return std::nullopt;
}

}  // namespace genpin
