// Which way of dealing makes a catalog cheaper to scan. journal/dealt-scan.md has the measurements.
#pragma once

#include <cstdint>
#include <span>

#include "search/math/kmeans.h"

namespace genpin {

// For one query, in reads of a line.
struct DealingCosts {
  // The costs are a plain request's. Second rounds, paging and min_per_vector cost more on shards that are
  // dealt at random. But items with attributes are for a feed, whose filtered requests with seen lists cost
  // far more on runs, where every round is strict. See journal/parts-of-the-catalog.md.
  bool FavourRandom(bool has_attributes = false) const {
    return by_runs > (has_attributes ? 0.6 : 1.1) * at_random;
  }

  double by_runs = 0;
  double at_random = 0;
};

// With fewer items, a query's rotations alone cost more than loose looks could save.
inline constexpr size_t kLeastDealtAtRandom = 400'000;

// An estimate. No users are known yet, so centroids stand in for them, and the uniform `sample` gives their
// thresholds. It knows nothing of the index's seed, as the proof needs.
DealingCosts CostsOfDealing(std::span<const Nearest> items, const Matrix& centroids, MatrixView sample,
                            uint32_t shards);

}  // namespace genpin
