// The test of scattered pairs by their rows at 8 bits. It loses nothing.
//
// Each pair that passes costs four times the memory of one that does not, so the query has 16 bits here.
// Its rounding then adds next to nothing to the row's, where at 7 or 8 bits it would double the doubt.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "search/dealt/lane_tiles.h"

namespace genpin {

// An item that may reach a query's threshold.
struct Candidate {
  uint32_t place;
  uint32_t query;
};

struct FineQuery {
  // Of the shorts. Their product with a row of kMaxStoredDim bytes fits 32 bits.
  static constexpr float kLength = 32'000;

  const int16_t* shorts;
  const float* scores;  // by list: at least the centroid's
  float bias;           // at most what kRowBias adds to its product with a row
  float least;          // the product that an item must have
};

// For a query of length 1. Writes ByteWidth `shorts`, which are aligned to a line. It needs nothing yet.
FineQuery RoundFinely(std::span<const float> query, const float* scores, int16_t* shorts);

// One thread's pairs, which wait until there are so many that their trips to memory can overlap.
class Candidates {
 public:
  static constexpr size_t kMost = 512;
  // Rows on their way from memory. Zen 3 would drop the fetches of more.
  static constexpr size_t kAhead = 24;

  // `rows` are by place, as LaneTiles has them. All three must last until the next call.
  void Start(size_t dim, const uint8_t* rows, const TileRows* tiles, const FineQuery* queries);

  bool full() const { return waiting_.size == kMost; }

  // Adds the Pair that `pair_at` gives for each number from `first`, up to `end` or until it is full. Returns
  // where it has stopped.
  template <class PairAt>
  size_t Add(size_t tile, size_t first, size_t end, const PairAt& pair_at) {
    // By Cauchy-Schwarz, each side's rounding changes a product by at most its error times the other's
    // length.
    const auto [list, rounding] = tiles_[tile];
    const float slack = rounding.error + (query_error_ * rounding.longest);
    const float inverse_scale = 1 / rounding.scale;
    const FineQuery* const queries = waiting_.all_queries;
    size_t size = waiting_.size;
    for (end = std::min(end, first + kMost - size); first < end; ++first, ++size) {
      const Pair pair = pair_at(first);
      const FineQuery& query = queries[pair.query];
      waiting_.places[size] = (tile * kTileItems) + pair.item;
      waiting_.queries[size] = pair.query;
      waiting_.needs[size] = ((query.least - query.scores[list] - slack) * inverse_scale) + query.bias;
    }
    waiting_.size = size;
    return end;
  }

  // Takes them all out, and returns those that may still reach their `least`, until the next call.
  std::span<const Candidate> Test();

  // For the kernel.
  struct Waiting {
    template <class T>
    struct alignas(64) Each : std::array<T, kMost + kAhead + kPadding> {};

    const uint8_t* rows = nullptr;
    size_t width = 0;
    const FineQuery* all_queries = nullptr;
    size_t size = 0;
    Each<uint32_t> places;
    Each<uint32_t> queries;
    Each<float> needs;  // of the product of the query and the row's bytes
  };

 private:
  const TileRows* tiles_ = nullptr;
  float query_error_ = 0;
  Waiting waiting_{};
  std::array<Candidate, kMost + kPadding> passed_;
};

}  // namespace genpin
