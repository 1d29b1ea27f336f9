// The bytes between SearchBatch and Shard. Nothing in them is aligned.
//
// Every shard gets the same request. It is a run of queries, each: QueryHeader, 8-bit codes [width],
// their next 4 bits [width / 2], and if precise the float32 vector [dim].
// A reply is kReplyMark, then for each query with hits, in order: HitsHeader and Hit [hits].
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <string>

#include "search/index/codes.h"

namespace genpin {

inline constexpr uint32_t kMaxLimit = 1 << 24;
inline constexpr float kWholeTail = 1e30F;  // a tail_reach that rules nothing out
inline constexpr float kEveryList = 1e30F;  // a depth that rules nothing out
// Marks the hits among the deepest items scanned: those within kEdge standard deviations of the cut.
inline constexpr uint8_t kEdgeTag = 1;
inline constexpr float kEdge = 0.6F;
inline constexpr float kFloatError = 1e-7F;  // a standard deviation, in a direction's score
inline constexpr uint32_t kReplyMark = 0x73746968;

// The query has length 1.
struct QueryHeader {
  uint32_t query = 0;        // echoed
  uint32_t precise : 1 = 0;  // score the hits in float32
  uint32_t limit : 31 = 0;   // return at most this many hits
  float threshold = 0;       // return the items whose true score may reach this,
  float margin = 0;          // allowing for this many standard deviations of rounding error
  float depth = 0;           // scan the items within this many of their list's of the threshold
  // The standard deviation of a list's directions' scores, for each unit of its two spreads.
  float head_unit = 0;
  float tail_unit = 0;
  float tail_length = 0;
  float tail_reach = 0;  // the most that a tail of length 1 is taken to add to a score
  float offset = 0;      // the score of the catalog's mean direction
  float scale = 0;
  int32_t head_sum = 0;  // of its 8-bit codes
  int32_t tail_sum = 0;
  int32_t fine_sum = 0;
};

// No tail and no rounding error can exceed these bounds, so nothing above the threshold is missed.
inline void ScanEverything(QueryHeader& header, size_t dim) {
  header.depth = kEveryList;
  header.tail_reach = kWholeTail;
  header.margin = 2 * std::sqrt(static_cast<float>(dim));
}

struct HitsHeader {
  uint32_t query = 0;
  uint32_t hits = 0;
  float threshold = 0;  // above the request's if the limit cut the hits short
};

struct Hit {
  int64_t id;
  float score;
  // The high 24 bits of a float, the standard deviation of `score`, and then kEdgeTag or 0.
  uint32_t error_and_tag;

  static float ErrorOf(uint32_t packed) { return std::bit_cast<float>(packed & ~0xffU); }
  static uint8_t TagOf(uint32_t packed) { return packed & 0xffU; }
  static uint32_t Pack(float error, uint8_t tag) { return (std::bit_cast<uint32_t>(error) & ~0xffU) | tag; }
};

constexpr size_t QueryBodyBytes(size_t dim, bool precise) {
  return CodeWidth(dim) * 3 / 2 + (precise ? dim * sizeof(float) : 0);
}

template <class T>
T Load(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <class T>
char* Put(char* bytes, const T& value) {
  std::memcpy(bytes, &value, sizeof value);
  return bytes + sizeof value;
}

// Lengthens `bytes`, and returns where the new part starts.
inline char* Extend(std::string& bytes, size_t more) {
  bytes.resize(bytes.size() + more);
  return &bytes[bytes.size() - more];
}

template <class T>
void Append(std::string& bytes, const T* values, size_t count = 1) {
  bytes.append(reinterpret_cast<const char*>(values), count * sizeof(T));
}

}  // namespace genpin
