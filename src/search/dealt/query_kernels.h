// The loops that get queries ready for a dealt shard, for the best instruction set that this machine has.
#pragma once

#include <cstdint>
#include <span>

#include "search/dealt/kernels.h"

namespace genpin {

// Some centroids in 16 bits.
struct ListPanel {
  static constexpr size_t kLists = 64;

  const int16_t* rounded;  // [pairs, kLists, 2]
  const float* scales;
  const float* errors;
  size_t pairs;
};
// Sets a row of `scores` for each of `queries` [offsets.size(), 2 * pairs]: its product with
// each list times the scale, plus the error and its offset.
void ScorePanel(const ListPanel& panel, const int16_t* queries, std::span<const float> offsets, float* scores,
                size_t stride);

// From the centroids' `scores`, writes the query's reach in each list (lane_tiles.h): `offset` less the
// depths of what a residual must add to get to `threshold`. The size is a multiple of 16. All machines that
// fuse their multiplications get the same.
void FindReaches(std::span<const float> scores, float threshold, float offset, int16_t* reaches);

// Sets the window of each of those `queries` to its reaches from `first_list` plus `sizes`, within what a
// byte holds.
void FillWindows(const int16_t* const* reaches, std::span<const uint8_t> queries, const int16_t* sizes,
                 size_t first_list, Crowd& crowd);

// A query's coordinates in steps, as sums of parts times a scale.
struct PartedSums {
  const float* parts;  // [count, stride]
  size_t count;
  size_t stride;
  float scale;
  // Each may be wrong by its error times `error_scale`, plus `least_error`. Their number is a multiple of 32.
  std::span<const float> errors;
  float error_scale;
  float least_error;
};
// Writes their `steps`, and sets the bit of `near` for each that may be wrong.
void FloorSums(const PartedSums& sums, int16_t* steps, uint64_t* near);
// In float64.
double MixedDot(const float* a, std::span<const double> b);

// From the steps of a query's rotated coordinates, whose number is a multiple of 32. `weights` gets as many.
void PickAxes(std::span<const int16_t> steps, Picks& picks, int8_t* weights);

}  // namespace genpin
