#include "search/filter/sorted_values.h"

#include <bit>
#include <numeric>

namespace genpin {

SortedValues::SortedValues(std::vector<Value> values)
    : SortedValues(std::make_shared<const std::vector<Value>>(std::move(values))) {}

SortedValues::SortedValues(std::span<const Value> values, std::shared_ptr<const void> storage)
    : values_(values), storage_(std::move(storage)) {
  if (!values_.empty()) {
    least_ = values_.front();
    most_ = values_.back();
  }
  // A bucket then has two to four values on average, if the span is a power of two.
  const int bucket_bits = std::max(1, static_cast<int>(std::bit_width(values_.size())) - 2);
  shift_ = std::max(0, static_cast<int>(std::bit_width(NumberOf(most_))) - bucket_bits);
  starts_.resize(NumberOf(most_) + 2);
  for (const Value value : values_) ++starts_[NumberOf(value) + 1];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
}

}  // namespace genpin
