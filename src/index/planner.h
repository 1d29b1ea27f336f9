// Chooses the score to ask for, and the lists that may hold items above it.
#pragma once

#include <limits>
#include <optional>

#include "index/estimate.h"

namespace genpin {

inline constexpr float kNoThreshold = std::numeric_limits<float>::lowest();
inline constexpr float kEveryList = std::numeric_limits<float>::infinity();

// The score that about `items` items are expected to reach, or kNoThreshold if there are hardly
// that many. Lists to be left out have a mean of minus infinity.
float EstimateThreshold(const ListScores& lists, float items, float total_items, Selection& scratch);

// Leaves in `near` the lists around `threshold`. Returns how many standard deviations below it a
// list may lie and still be probed: `depth`, or more if the rest would hold over `budget` items.
float ChooseDepth(const ListScores& lists, float threshold, float depth, float budget, Selection& near);

}  // namespace genpin
