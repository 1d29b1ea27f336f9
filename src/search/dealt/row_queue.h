// Pairs that wait for their rows.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/exact_rows.h"
#include "search/dealt/crowds.h"

namespace genpin {

// One thread's working memory. In a virtual machine, a fetch that misses the TLB holds up the core for the
// whole walk, unless others follow at once. So pairs wait until there are many.
class RowQueue {
 public:
  // It is empty. Both outlive its pairs.
  void Start(const DealtShard& shard, const Crowds& crowds) {
    shard_ = &shard;
    crowds_ = &crowds;
  }

  void Add(size_t place, size_t query) { pairs_.emplace_back(place, query); }
  bool full() const { return pairs_.size() >= kBurst; }

  // Calls `body(number, pair)` for those whose scores may reach their thresholds, and forgets all.
  template <class Body>
  void Test(const Body& body) {
    reaching_.resize(std::max(reaching_.size(), pairs_.size() + kPadding));
    const ExactTest test{shard_->items(), shard_->tiles().places().items().data(),
                         shard_->tiles().score_error(), crowds_->vectors.data(), crowds_->thresholds.data()};
    for (const uint32_t i : std::span(reaching_).first(TestExactRows(test, pairs_, reaching_.data())))
      body(i, pairs_[i]);
    pairs_.clear();
  }

 private:
  static constexpr size_t kBurst = 512;

  const DealtShard* shard_ = nullptr;
  const Crowds* crowds_ = nullptr;
  std::vector<PlacedPair> pairs_;
  std::vector<uint32_t> reaching_;
};

}  // namespace genpin
