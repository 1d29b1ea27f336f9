// The inner loops of a scan, for the best instruction set that this machine has. A pair of a query and
// a list or an item goes through them in this order, and few pairs pass from one to the next.
#pragma once

#include <cstdint>
#include <cstring>
#include <span>

#include "search/index/formats.h"

namespace genpin {

// Sixteen queries, one in each lane. Their codes are in a block of their own.
struct alignas(64) QueryLanes {
  using Lanes = std::array<float, kBlockSize>;

  Lanes threshold;  // NaN in an unused lane
  Lanes depth;      // the rest are as in QueryHeader
  Lanes head_unit;
  Lanes tail_unit;
  Lanes offset;
  Lanes scale;
};

// The queries that want one list. Each array has room for all queries, and a block more.
struct Visitors {
  uint32_t* queries;
  float* cosines;     // the score of the list's mean direction
  float* deviations;  // of its directions' scores
  size_t size = 0;
};

inline constexpr size_t kListsAtOnce = 16;

// Fills `out`, for at most kListsAtOnce lists from `first` on, with the queries whose depth reaches
// the list's best placed item. `codes` are the queries', in blocks with kCodeBias.
void ChooseLists(const ShardFile& shard, size_t first, const uint8_t* codes,
                 std::span<const QueryLanes> queries, std::span<Visitors> out);

// One query at one list. An item's head passes if its product with the query's, biases included,
// reaches slope / length + bar. Its tail must then reach tail_bar, less twice the head's excess.
struct Visit {
  const int8_t* codes;
  float slope;
  float bar;
  float tail_bar;
  float edge;      // strips whose inverse length is above this give their items kEdgeTag
  uint32_t label;  // the query's number times 256
};

// The visits that a list has left, each with the greatest inverse length that it scans.
// The arrays have a block of room to spare.
struct Company {
  const Visit* visits;
  uint32_t* numbers;  // in `visits`
  float* limits;
  size_t size;
};

// Items on their way through the sieves, each for one query.
struct Candidates {
  // The arrays have this much room beyond the items that they may come to hold.
  static constexpr size_t kSlack = 48;

  void DropFirst(size_t count) {
    size -= count;
    std::memmove(places, places + count, size * sizeof *places);
    std::memmove(labels, labels + count, size * sizeof *labels);
    std::memmove(bars, bars + count, size * sizeof *bars);
  }

  uint32_t* places;
  uint32_t* labels;  // a visit's, plus a tag
  int32_t* bars;
  size_t size = 0;
};

inline constexpr size_t kStripBlocks = 2;
inline constexpr size_t kMostCompany = 128;

// Drops from `company`, which has at most kMostCompany, the visits that end before `block`. Then adds
// to `out` the items of 1 or kStripBlocks blocks whose heads pass. Prefetches as much at `ahead`.
void FilterHeads(const ShardFile& shard, size_t block, size_t blocks, const uint8_t* ahead, Company& company,
                 Candidates& out);

// Moves from `in` to `out` the items whose tail, times that of their query in `queries` [*, width],
// reaches their bar. The others are dropped. Unless `all`, the last few stay in `in`, with their
// tails on the way from memory.
void FilterTails(const ShardFile& shard, const int8_t* queries, bool all, Candidates& in, Candidates& out);

// For the first `count` of `in`, and up to a block more, writes 16 times the product of the item's
// residual and centroid with its query at 12 bits. The query's scale is left out, and the biases are not.
void ScoreRows(const ShardFile& shard, const int8_t* queries, const uint8_t* const* query_nibbles,
               const Candidates& in, size_t count, float* out);

}  // namespace genpin
