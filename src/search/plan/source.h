#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/request_limits.h"
#include "search/filter/selection.h"

namespace genpin {

// One part of a query's answer. It takes its best `count` items that no earlier source has, under a cap that
// counts theirs.
struct Source {
  std::span<const float> vector;         // as a Query's
  uint32_t count = 0;                    // may be 0
  const Selection* selection = nullptr;  // All sources of a query have the same cap and Bloom filter.
  // What the answer calls this source, and each of its vectors.
  uint8_t number = 0;
  std::array<uint8_t, kMaxRequestVectors> vector_numbers{};
};

}  // namespace genpin
