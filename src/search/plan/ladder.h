// Lets a query with many exclusions take a loose round. Exclusions may hold earlier answers, which know
// something of the seed, so they must not shape such a round. But they may choose it from a short list that
// is fixed without them, if each entry has its own share of the risk. See journal/ladder.md.
//
// A flight is one search of the sample, to a fixed depth. Each of its rungs takes a fixed share of its finds.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "absl/functional/function_ref.h"
#include "search/plan/sample.h"

namespace genpin {

struct Climb {
  Sample::Goal goal;
  // This must take no notice of exclusions.
  absl::FunctionRef<Sample::Cut(Sample::Goal)> search;

  // These two only choose, so they may know anything.
  double likely_depth;  // of the answer's last in the ranking, as a multiple of the goal
  // How many of the finds, best first, it takes to meet the goal. Nothing if all do not.
  absl::FunctionRef<std::optional<size_t>(std::span<const Sample::Find>)> finds_needed;
};

// The highest rung that has the finds that are needed, if any has. For one goal and search there are at most
// kRungs results. The last search was that of the result's flight.
std::optional<Sample::Cut> FindRung(const Climb& climb);

}  // namespace genpin
