#include "search/filter/sorted_values.h"

#include <bit>
#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/filter/sorted_values.cc"
#include "hwy/foreach_target.h"
// After foreach_target.h:
#include "hwy/highway.h"

HWY_BEFORE_NAMESPACE();
namespace genpin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Each of `ranks` comes as where its value's bucket begins. There are kNear `values` at least.
void FindFromBuckets(std::span<const Value> values, std::span<const Value> sought,
                     uint32_t* HWY_RESTRICT ranks) {
  constexpr size_t kNear = SortedValues::kNear;
  constexpr hn::CappedTag<Value, kNear> kValues;
  const size_t last = values.size() - kNear;
  for (size_t i = 0; i < sought.size(); ++i) {
    ranks[i] = std::min<size_t>(ranks[i], last);
    __builtin_prefetch(&values[ranks[i]]);
    __builtin_prefetch(&values[ranks[i] + kNear - 1]);
  }
  for (size_t i = 0; i < sought.size(); ++i) {
    size_t rank = ranks[i];
    for (size_t at = 0; at < kNear; at += hn::Lanes(kValues))
      rank += hn::CountTrue(kValues,
                            hn::Lt(hn::LoadU(kValues, &values[ranks[i] + at]), hn::Set(kValues, sought[i])));
    if (rank == ranks[i] + kNear) [[unlikely]] {
      // Its bucket is crowded, so the steps double.
      size_t step = 1;
      while (rank + step < values.size() && values[rank + step] < sought[i]) step *= 2;
      const std::span left = values.subspan(rank, std::min(step, values.size() - rank));
      rank = std::min(values.size() - 1, rank + (std::ranges::lower_bound(left, sought[i]) - left.begin()));
    }
    const size_t lacks = -static_cast<size_t>(values[rank] != sought[i]);
    ranks[i] = rank + ((values.size() - rank) & lacks);
  }
}

}  // namespace
}  // namespace genpin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace genpin {

HWY_EXPORT(FindFromBuckets);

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

void SortedValues::Find(std::span<const Value> sought, uint32_t* ranks) const {
  if (size() < kNear) {
    for (const Value value : sought) *ranks++ = std::ranges::find(values_, value) - values_.begin();
    return;
  }
  for (size_t i = 0; i < sought.size(); ++i) ranks[i] = *BucketOf(sought[i]);
  HWY_DYNAMIC_DISPATCH(FindFromBuckets)(values_, sought, ranks);
}

}  // namespace genpin
#endif
