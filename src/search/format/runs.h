// How items are grouped. A list is the items nearest one centroid. It is ordered by distance from that
// centroid and cut into runs, so that the items of a run have residuals of about one length.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/math/kmeans.h"

namespace genpin {

struct Runs {
  struct Run {
    uint32_t centroid = 0;
    uint32_t size = 0;
    float radius = 0;
  };

  // No run has more than `most` items.
  Runs(std::span<const Nearest> items, size_t most);

  std::vector<Run> all;
  std::vector<uint32_t> of_item;
};

// The mean size of a list. Longer ones have longer residuals, and shorter ones more mixed tiles.
inline constexpr size_t kListItems = 8192;
// Assigning items takes time in proportion, and so does scoring a query against the lists. Finer ones gain a
// few percent at most.
inline constexpr size_t kMostLists = 2048;
// Lists in the gateways' sample, where only those near a query are searched.
inline constexpr size_t kSampleListItems = 2048;

}  // namespace genpin
