// One query's state while a SearchBatch works on it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>

#include "search/index/query_code.h"

namespace genpin {

// The spans must outlive the batch, or last until the query is answered or dropped.
struct Query {
  std::span<const float> vector;  // [dim], finite
  uint32_t count = 200;           // 1 to 2,000
  std::span<const int64_t> excluded;
};

// Valid only during the callback that receives it.
struct Answer {
  std::span<const int64_t> item_ids;  // best first
  std::span<const float> scores;
  std::span<const uint32_t> missing_shards;  // ascending; may be all of them
};

inline constexpr float kNoThreshold = std::numeric_limits<float>::lowest();

struct Effort {
  float items = 0;     // ask for the score that this many items are expected to reach
  float depth = 0;     // as in SearchSettings, or kEveryList
  uint32_t limit = 0;  // on the hits from one shard
  bool precise = false;
};

// Each round starts afresh, with more effort than the last.
struct Search {
  // A shorter answer is the head of one this long.
  static constexpr uint32_t kLeastCount = 200;

  uint32_t wanted() const { return std::max(query.count, kLeastCount); }

  Query query;
  double length = 0;            // of the query's vector
  std::span<const float> unit;  // that vector, at length 1. All scores here are its.
  QueryCode code;

  bool open = true;
  int round = 0;
  Effort effort;

  // What this round asked for.
  float threshold = 0;
  bool scanned_all = false;
};

}  // namespace genpin
