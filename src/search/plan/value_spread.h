// How the values of each numeric attribute are spread over the catalog, by its sample.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/plan/sample.h"

namespace genpin {

// Immutable and thread-safe.
class ValueSpread {
 public:
  explicit ValueSpread(const Sample& sample);

  struct Bin {
    Value low;
    Value high;
    double share;  // of all items, also of those without a value
  };
  // They ascend. Towards either end each has half the items of the last, so that rare values show.
  std::span<const Bin> Of(uint32_t attribute) const { return bins_[attribute]; }

 private:
  std::vector<std::vector<Bin>> bins_;
};

}  // namespace genpin
