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

  // The share of the items whose tile has a value of `min` or more. A scan passes over the other tiles.
  double TilesReaching(uint32_t attribute, Value min) const;
  // The lowest value that only about that share of the tiles goes above.
  Value PeakOfShare(uint32_t attribute, double share) const;

 private:
  struct Peak {
    Value value;
    double share;  // of this tile and those before it
  };

  static std::vector<Peak> PeaksOf(const Column& column, const Sample& sample);

  std::vector<std::vector<Bin>> bins_;
  std::vector<std::vector<Peak>> peaks_;  // descending, and never empty
};

}  // namespace genpin
