// A threshold for a query with a cap. The sample holds one item in sixteen, so it seldom shows that a creator
// has more than three near the top. How often values repeat among the finds tells that instead. See
// journal/filters.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "search/filter/scan_selection.h"
#include "search/plan/earlier_items.h"
#include "search/plan/sample.h"

namespace genpin {

struct CappedGoal {
  Cap cap;
  Sample::Goal goal;  // after capping
  double margin;      // of that over the answer's length, as for lost shards
  // A tier takes the replicas about as long as scoring so many items.
  double tier_items;
  bool exclusions;  // whether the gateway may drop a find
  Earlier earlier;  // A first round knows none of their values.
};

struct CappedCut {
  // Its finds are those of no tier, and hold until this thread's next search.
  Sample::Cut cut;
  std::vector<Tier> tiers;
  double tier_hits = 0;  // about so many items reach their tier's floor
};

// Gives a cut for a goal without the cap. It leaves out the `full` values, then and from then on.
using CutSearch = absl::FunctionRef<Sample::Cut(Sample::Goal goal, std::span<const Value> full)>;

// How many of the finds, best first, it takes for the cap to leave the goal, without those that are
// `excluded`, which is empty or by find. Nothing if all do not.
std::optional<size_t> FindsUnderCap(std::span<const Sample::Find> finds, HeadCount::Goal goal, Cap cap,
                                    const Attributes& attributes, std::span<const uint8_t> excluded,
                                    Earlier earlier = {});

// The highest cut that meets the goal. `attributes` are the sample's.
CappedCut FindCappedCut(const CappedGoal& wanted, const Attributes& attributes, CutSearch cut_at);

}  // namespace genpin
