// The bytes between SearchBatch and Shard. Nothing in them is aligned.
//
// A request is a run of queries, each: QueryHeader, 8-bit codes [width], their next 4 bits
// [width / 2], if precise the float32 vector [dim], and Probe [probes].
// A reply is kReplyMark, then for each query with hits, in order: HitsHeader and Hit [hits].
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>

#include "index/codes.h"

namespace genpin {

inline constexpr uint32_t kMaxLimit = 1 << 24;
inline constexpr float kWholeTail = 1e3;  // a tail_reach that rules nothing out
inline constexpr uint32_t kReplyMark = 0x73746968;

// The query has length 1.
struct QueryHeader {
  uint32_t query = 0;  // echoed
  uint32_t probes = 0;
  uint32_t precise : 1 = 0;  // score the hits in float32
  uint32_t limit : 31 = 0;   // return at most this many hits
  float threshold = 0;       // return the items whose true score may reach this,
  float margin = 0;          // allowing for this many standard deviations of rounding error
  float scale = 0;
  int32_t sum = 0;  // of its 8-bit codes
  int32_t head_sum = 0;
  int32_t fine_sum = 0;
  float tail_length = 0;
  float tail_reach = 0;  // the most that a tail of length 1 is taken to add to a score
};

struct Probe {
  uint32_t list() const { return list_and_tag >> 8; }   // within the shard
  uint8_t tag() const { return list_and_tag & 0xffU; }  // echoed in the list's hits

  uint32_t list_and_tag;
  float base;  // the mean's score, plus the centroid's by the 8-bit codes
};

struct HitsHeader {
  uint32_t query = 0;
  uint32_t hits = 0;
  float threshold = 0;  // above the request's if the limit cut the hits short
};

struct Hit {
  int64_t id;
  float score;
  // The high 24 bits of a float, the standard deviation of `score`, and then the probe's tag.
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
