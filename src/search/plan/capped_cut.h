// A threshold for a query with a cap. The sample holds one item in sixteen, so it seldom shows that a creator
// has more than three near the top. How often values repeat among the finds tells that instead. See
// journal/filters.md.
#pragma once

#include "absl/functional/function_ref.h"
#include "search/filter/selection.h"
#include "search/plan/sample.h"

namespace genpin {

// The highest cut at which the goal is met after capping. `cut_at` gives one for a goal without the cap, and
// `attributes` are the sample's. Cut::best holds until this thread's next call.
Sample::Cut CappedCut(const Cap& cap, const Attributes& attributes, Sample::Goal goal,
                      absl::FunctionRef<Sample::Cut(Sample::Goal)> cut_at);

}  // namespace genpin
