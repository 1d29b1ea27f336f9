// The last test of either scan: the scores of some pairs, from their vectors as exported.
#pragma once

#include <array>
#include <cstdint>

#include "search/codes/ahead.h"
#include "search/format/items.h"

namespace genpin {

// The vectors lie anywhere in memory. In a virtual machine, a fetch that misses the TLB holds up the core for
// the whole walk, unless others follow at once. So pairs wait until there are many.
class ScoringBurst {
 public:
  static constexpr size_t kMost = 128;

  void Add(const float* query, float threshold, uint32_t item) { pairs_[size_++] = {query, threshold, item}; }

  // Calls `take(number, item, score)` for each pair that reaches its threshold, with the number of its call
  // to Add. The item's id is then in the cache. A little work there is free, since the next vectors are still
  // on their way.
  template <class Take>
  void Run(const Items& items, const Take& take) {
    constexpr uint32_t kAhead = 12;
    const size_t count = TouchDistinct(items);
    const auto bytes = static_cast<ptrdiff_t>(items.Row(0).bytes().size());
    for (uint32_t i = 0; i < size_ + kAhead; ++i) {
      if (i < count) FetchSoon(items.Row(distinct_[i]).bytes().data(), bytes);
      if (i < kAhead) continue;
      const Waiting& pair = pairs_[i - kAhead];
      const float score = Score(pair.query, items.Row(pair.item));
      if (score >= pair.threshold) take(i - kAhead, pair.item, score);
    }
  }

 private:
  struct Waiting {
    const float* query;
    float threshold;
    uint32_t item;
  };

  // Lists the items, asks for each one's id and first line, and returns how many there are.
  size_t TouchDistinct(const Items& items);

  size_t size_ = 0;
  std::array<Waiting, kMost> pairs_;
  std::array<uint32_t, kMost> distinct_;
};

}  // namespace genpin
