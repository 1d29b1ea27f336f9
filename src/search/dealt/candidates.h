// The test of scattered pairs by their rows at 8 bits. It loses nothing.
//
// Each pair that passes costs four times the memory of one that does not, so the query has 16 bits here.
// Its rounding then adds next to nothing to the row's, where at 7 or 8 bits it would double the doubt.
#pragma once

#include <cstdint>
#include <span>

#include "search/dealt/lane_tiles.h"

namespace genpin {

// An item that may reach a query's threshold.
struct Candidate {
  uint32_t place;
  uint32_t query;
};

// Writes ByteWidth numbers for a query of length 1, and returns its `start`.
int32_t RoundToShorts(std::span<const float> query, int16_t* shorts);

struct FineQuery {
  const int16_t* shorts;  // aligned to a line
  const float* scores;    // by list: at least the centroid's
  int32_t start;
  float least;  // the product that an item must have
};

// The rows of a shard, as LaneTiles has them.
struct ShardRows {
  const uint8_t* rows;  // by place
  const TileRows* tiles;
  size_t dim;
};

// KeepContenders may overwrite so many candidates past the last.
inline constexpr size_t kCandidatePadding = 64;

// Moves to the front the candidates that may still reach their `least`, and returns how many. It fetches the
// rows as it goes, so give it hundreds.
size_t KeepContenders(const ShardRows& shard, const FineQuery* queries, std::span<Candidate> candidates);

}  // namespace genpin
