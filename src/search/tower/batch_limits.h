// How far requests of different lengths may share a run of the tower.
#pragma once

#include <algorithm>
#include <cstddef>

namespace genpin {

struct BatchLimits {
  // Publishing checks that this much padding does not change a request's vector.
  static constexpr size_t kMaxPaddingOfOne = 128;

  // For a tower whose every run costs `run_seconds`, mostly to read its weights, and whose every
  // further history slot costs `slot_seconds`. A large dense layer makes padding the lesser cost,
  // and a transformer makes it the greater.
  static BatchLimits For(double run_seconds, double slot_seconds) {
    constexpr double kLeast = 16;
    constexpr double kMost = 8192;
    const double worth = slot_seconds > 0 ? run_seconds / slot_seconds : kMost;
    const auto padding = static_cast<size_t>(std::clamp(worth, kLeast, kMost));
    return {.padding = padding, .slots = std::max(BatchLimits().slots, 2 * padding)};
  }

  size_t padding = 128;  // beyond this, another run costs less than the batch's padding does
  size_t slots = 1024;   // beyond this, intermediate tensors outgrow the core's cache
};

}  // namespace genpin
