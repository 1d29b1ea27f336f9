#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/attributes.h"

namespace genpin {

// Distinct values, and a directory of their leading bits. Where they are spread evenly, as ids and hashes
// are, a search makes two trips to memory and has no branch to mispredict. Immutable.
class SortedValues {
 public:
  // They ascend.
  explicit SortedValues(std::vector<Value> values = {});

  size_t size() const { return values_.size() - kNear; }
  // How many are less than `value`.
  size_t RankOf(Value value) const {
    const uint32_t* const bucket = BucketOf(value);
    const Value* const first = &values_[bucket[0]];
    if (bucket[1] - bucket[0] > kNear)
      return std::lower_bound(first, &values_[bucket[1]], value) - values_.data();
    size_t rank = bucket[0];
    for (size_t i = 0; i < kNear; ++i) rank += static_cast<size_t>(first[i] < value);
    return rank;
  }
  bool IsAt(Value value, size_t rank) const { return rank < size() && values_[rank] == value; }
  bool contains(Value value) const { return IsAt(value, RankOf(value)); }

  // Asks for what a search will read first, and second.
  void FetchBucket(Value value) const { __builtin_prefetch(BucketOf(value)); }
  void FetchValues(Value value) const { __builtin_prefetch(&values_[*BucketOf(value)]); }

 private:
  static constexpr size_t kNear = 4;

  size_t NumberOf(Value value) const {
    return (static_cast<uint64_t>(std::clamp(value, least_, most_)) - static_cast<uint64_t>(least_)) >>
           shift_;
  }
  const uint32_t* BucketOf(Value value) const { return &starts_[NumberOf(value)]; }

  std::vector<Value> values_;  // and then kNear that no value exceeds
  Value least_ = 0;
  Value most_ = 0;
  int shift_ = 0;
  std::vector<uint32_t> starts_;  // of each bucket, and the end of the last
};

}  // namespace genpin
