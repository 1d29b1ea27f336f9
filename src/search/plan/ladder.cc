#include "search/plan/ladder.h"

#include <algorithm>
#include <array>

#include "search/plan/certificate.h"

namespace genpin {
namespace {

// As multiples of the goal. From 128 groups, the tally bears little more than the last.
constexpr std::array kFlights{2., 2.8, 4., 5.5};
// After a flight that was too short, a guess that close is not worth a search.
constexpr double kLeastDeeper = 1.5;
// A flight's rungs take these shares of its finds' weight. They are closest where most answers end.
constexpr std::array kShares{0.25, 0.34, 0.42, 0.49, 0.55, 0.61, 0.67, 0.73, 0.79, 0.86, 0.93, 1.};
static_assert(kFlights.size() * kShares.size() == kRungs);
// Scores err independently, except that copies of one item all err alike. So this share of a rung's finds
// must reach its threshold even if all their scores are too high.
constexpr double kSureShare = 0.93;

Sample::Cut RungOf(const Sample::Cut& flight, size_t needed) {
  double all = 0;
  for (const Sample::Find& find : flight.best) all += find.weight;
  size_t size = 0;
  double above = 0;
  for (const double share : std::span(kShares).first(kShares.size() - 1)) {
    while (size < flight.best.size() && above < all * share) above += flight.best[size++].weight;
    if (size == 0 || size < needed) continue;
    const Sample::Find& last = flight.best[size - 1];
    const Sample::Find& sure = flight.best[static_cast<size_t>(kSureShare * static_cast<double>(size))];
    return {.threshold = std::min(last.score + last.slack, sure.score), .best = flight.best.first(size)};
  }
  return flight;
}

}  // namespace

std::optional<Sample::Cut> FindRung(const Climb& climb) {
  double least = std::min(climb.likely_depth, kFlights.back());
  for (const double depth : kFlights) {
    if (depth < least) continue;
    const Sample::Cut flight = climb.search({{depth * climb.goal.items, climb.goal.deviations}});
    if (flight.threshold == kNoThreshold) break;
    if (const std::optional<size_t> needed = climb.finds_needed(flight.best)) return RungOf(flight, *needed);
    least = std::min(kLeastDeeper * depth, kFlights.back());
  }
  return std::nullopt;
}

}  // namespace genpin
