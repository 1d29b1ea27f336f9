#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "search/filter/attributes.h"

namespace genpin {

// Distinct values, and a directory of their leading bits. Where they are spread evenly, as ids and hashes
// are, a search makes two trips to memory and has no branch to mispredict. It is immutable.
class SortedValues {
 public:
  // So many values are compared at once. A bucket seldom has more.
  static constexpr size_t kNear = 8;

  // They ascend.
  explicit SortedValues(std::vector<Value> values = {});
  // Likewise, and `storage` keeps them.
  SortedValues(std::span<const Value> values, std::shared_ptr<const void> storage);

  size_t size() const { return values_.size(); }
  std::span<const Value> values() const { return values_; }

  // How many are less than `value`.
  size_t RankOf(Value value) const {
    const uint32_t* const bucket = BucketOf(value);
    if (bucket[1] - bucket[0] > kNear || size() < kNear) {
      const Value* const all = values_.data();
      return std::lower_bound(all + bucket[0], all + bucket[1], value) - all;
    }
    const size_t first = std::min<size_t>(bucket[0], size() - kNear);
    size_t rank = first;
    for (size_t i = 0; i < kNear; ++i) rank += static_cast<size_t>(values_[first + i] < value);
    return rank;
  }
  bool IsAt(Value value, size_t rank) const { return rank < size() && values_[rank] == value; }
  bool contains(Value value) const { return IsAt(value, RankOf(value)); }
  // Writes the rank of each, or size() for one that it lacks. Their trips to memory overlap.
  void Find(std::span<const Value> sought, uint32_t* ranks) const;

  // Asks for what a search will read first, and second.
  void FetchBucket(Value value) const { __builtin_prefetch(BucketOf(value)); }
  void FetchValues(Value value) const {
    const size_t first = *BucketOf(value);
    __builtin_prefetch(values_.data() + first);
    __builtin_prefetch(values_.data() + std::min(size(), first + kNear - 1));
  }

 private:
  explicit SortedValues(const std::shared_ptr<const std::vector<Value>>& values)
      : SortedValues(*values, values) {}

  size_t NumberOf(Value value) const {
    return (static_cast<uint64_t>(std::clamp(value, least_, most_)) - static_cast<uint64_t>(least_)) >>
           shift_;
  }
  const uint32_t* BucketOf(Value value) const { return &starts_[NumberOf(value)]; }

  std::span<const Value> values_;
  std::shared_ptr<const void> storage_;
  Value least_ = 0;
  Value most_ = 0;
  int shift_ = 0;
  std::vector<uint32_t> starts_;  // of each bucket, and the end of the last
};

}  // namespace genpin
