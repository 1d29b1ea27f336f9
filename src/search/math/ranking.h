#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <tuple>
#include <vector>

#include "search/math/kernels.h"

namespace genpin {

// Orders things by a score, the highest first. It sorts words of 32 bits that hold a rough score and a place,
// which AVX2 does several times faster than whole pairs. It keeps its memory for the next call.
class Ranking {
 public:
  // The places of `things`, until the next call. Equal scores go by `tie`, and then by place.
  std::span<const uint32_t> Of(const auto& things, auto score, auto tie) {
    keys_.resize(things.size());
    for (size_t i = 0; i < keys_.size(); ++i) keys_[i] = ~OrderedBits(std::invoke(score, things[i]) + 0.F);
    SortRoughly();
    for (const std::span close : close_)
      std::ranges::sort(close, {},
                        [&](uint32_t i) { return std::tuple(keys_[i], std::invoke(tie, things[i]), i); });
    return places_;
  }
  std::span<const uint32_t> Of(const auto& things, auto score) {
    return Of(things, score, [](const auto&) { return 0; });
  }

 private:
  void SortRoughly();

  std::vector<uint32_t> keys_;
  std::vector<uint32_t> places_;
  std::vector<std::span<uint32_t>> close_;  // stretches of those whose rough scores are equal
};

}  // namespace genpin
