// The last test of either scan: the scores of some pairs, from their vectors as exported.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "search/format/items.h"

namespace genpin {

// The vectors lie anywhere in memory. In a virtual machine, a fetch that misses the TLB holds up the core for
// the whole walk, unless others follow at once. So pairs wait until there are many.
class ScoringBurst {
 public:
  static constexpr size_t kMost = 128;

  void Add(const float* query, float threshold, uint32_t item) { pairs_[size_++] = {query, threshold, item}; }

  struct Reached {
    uint32_t number;  // of its call to Add
    uint32_t item;
    float score;
  };
  // The pairs that reach their thresholds. Their ids are then in the cache.
  std::span<const Reached> Run(const Items& items);

  struct Waiting {
    const float* query;
    float threshold;
    uint32_t item;
  };

 private:
  size_t size_ = 0;
  std::array<Waiting, kMost> pairs_;
  std::array<Reached, kMost> reached_;
};

}  // namespace genpin
