// The bytes between a SearchBatch and a ScanJob. Nothing in them is aligned.
//
// Every shard gets the same request. For each query it has a QueryHeader, and the vector as float32.
// A reply covers any number of shards. For each query it has a HitsHeader, and that many Hit.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "search/codes/visits.h"

namespace genpin {

inline constexpr float kNoThreshold = -std::numeric_limits<float>::infinity();
inline constexpr uint32_t kMostQueries = 1U << kQueryBits;  // in one request

// Which bars a query's looks take.
enum class Caution : uint16_t {
  kFirstRound,
  kAnyLook,  // looser ones, for a threshold that may depend on the rotation, as a further round's does
  kExact,    // no look is taken
};

// The query has length 1.
struct QueryHeader {
  float threshold = kNoThreshold;  // return the items that score at least this,
  uint32_t limit = 0;              // but no more than the best so many
  // Leave out the tiles whose items would need this level or more. Only --mean-recall lowers it.
  int16_t end_level = kLevels;
  Caution caution = Caution::kFirstRound;
};

struct HitsHeader {
  float threshold = 0;  // the request's, or if the limit left hits out, the lowest score that was kept
  uint32_t hits = 0;
};

#pragma pack(push, 4)
struct Hit {
  int64_t id;
  float score;
};
#pragma pack(pop)

// Leaves the best `count`, best first. Ties go by id, so that an answer does not depend on which replicas
// gave it.
void KeepBest(std::vector<Hit>& hits, size_t count);

template <class T>
void Append(std::string& bytes, const T* values, size_t count = 1) {
  bytes.append(reinterpret_cast<const char*>(values), count * sizeof(T));
}

// Moves values from the front of `bytes`, if it has that many.
template <class T>
bool Consume(std::string_view& bytes, T* values, size_t count = 1) {
  if (bytes.size() / sizeof(T) < count) return false;
  std::copy_n(bytes.data(), count * sizeof(T), reinterpret_cast<char*>(values));
  bytes.remove_prefix(count * sizeof(T));
  return true;
}

// Moves one query's hits from the front of a well-formed reply to the end of `hits`, and returns its
// threshold.
float ConsumeHits(std::string_view& reply, std::vector<Hit>& hits);

}  // namespace genpin
