#pragma once

#include <array>
#include <cstdint>

namespace genpin {

// Why a query goes round again.
enum class Setback : uint8_t {
  kFewHits,  // reached the threshold
  kLimit,    // a replica left out hits that may belong in the answer
  kTally,    // the hits of a loose round had chances too high
  kDepth,    // the answer lies deeper in the ranking than the round's bars allow for
};
inline constexpr std::array kSetbackNames{"few_hits", "limit", "tally", "depth"};

}  // namespace genpin
