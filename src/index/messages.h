// The bytes between SearchBatch and Shard. Nothing in them is aligned.
//
// A request is a run of queries, each: QueryHeader, 8-bit codes [width], their next 4 bits
// [width / 2], with kPrecise the float32 vector [dim], and Probe [probes].
// A reply is kReplyMark, then for each query with hits, in order: HitsHeader and Hit [hits].
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>

#include "index/codes.h"

namespace genpin {

// The 4-bit code n, from -8 to 7, stands for n / kFineSteps of an 8-bit step.
inline constexpr int kFineSteps = 16;
inline constexpr uint32_t kMaxLimit = 1 << 24;
inline constexpr uint32_t kReplyMark = 0x73746968;

// The query has length 1.
struct QueryHeader {
  static constexpr uint32_t kPrecise = 1;  // score the hits in float32

  uint32_t query = 0;  // echoed
  uint32_t probes = 0;
  uint32_t flags = 0;
  uint32_t limit = 0;   // return at most this many hits
  float threshold = 0;  // return the items whose true score may reach this,
  float margin = 0;     // allowing for this many standard deviations of rounding error
  float scale = 0;
  int32_t sum = 0;
};

struct Probe {
  uint32_t list : 24;  // within the shard
  uint32_t tag : 8;    // echoed in the list's hits
  float base;          // the mean's score, plus the centroid's by the 8-bit codes
};

struct HitsHeader {
  uint32_t query = 0;
  uint32_t hits = 0;
  float threshold = 0;  // above the request's if the limit cut the hits short
};

struct Hit {
  int64_t id;
  float score;
  uint32_t error_bits : 24;  // the high bits of a float: the standard deviation of `score`
  uint32_t tag : 8;

  float error() const { return std::bit_cast<float>(static_cast<uint32_t>(error_bits) << 8); }
  static uint32_t ErrorBits(float error) { return std::bit_cast<uint32_t>(error) >> 8; }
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
void Append(std::string& bytes, const T* values, size_t count = 1) {
  bytes.append(reinterpret_cast<const char*>(values), count * sizeof(T));
}

}  // namespace genpin
