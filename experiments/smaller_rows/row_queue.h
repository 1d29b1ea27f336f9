// Pairs that wait for their rows. Those come from memory a few at a time, while other tiles are looked at.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/exact_rows.h"
#include "search/dealt/crowds.h"

namespace genpin {

// One thread's working memory. A pair's item is fetched as it is added, and its row at a later call of Fetch.
class RowQueue {
 public:
  // It is empty. Both outlive its pairs.
  void Start(const DealtShard& shard, const Crowds& crowds);

  void Add(size_t place, size_t query) {
    __builtin_prefetch(&items_[place]);
    pairs_.emplace_back(place, query);
  }
  // Asks for as many rows as the core can wait for without stalling.
  void Fetch() {
    if (fetched_ < pairs_.size()) FetchSome();
  }

  std::span<const PlacedPair> pairs() const { return pairs_; }
  // How many of the first pairs it is time to test. Mostly none.
  size_t Due() const { return pairs_.size() >= kMost ? pairs_.size() : arrived_ >= kBurst ? arrived_ : 0; }
  // Tests so many of the first pairs, and returns the numbers of those whose scores may reach their
  // thresholds.
  std::span<const uint32_t> Test(size_t count);
  // Forgets them.
  void Drop(size_t count);

 private:
  static constexpr size_t kBurst = 64;
  static constexpr size_t kMost = 512;

  void FetchSome();

  const DealtShard* shard_ = nullptr;
  const Crowds* crowds_ = nullptr;
  const uint32_t* items_ = nullptr;  // by place
  std::vector<PlacedPair> pairs_;
  // So many of the first pairs were there at the last call of Fetch, have had their rows asked for, and had
  // that before the last call.
  size_t known_ = 0;
  size_t fetched_ = 0;
  size_t arrived_ = 0;
  std::vector<uint32_t> reaching_;
};

}  // namespace genpin
