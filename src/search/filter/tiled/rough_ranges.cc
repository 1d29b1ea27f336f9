#include "search/filter/tiled/rough_ranges.h"

#include <numeric>

namespace genpin {
namespace {

// A digit less saves about as much as it costs to pass one more item for so many. See journal/masks.md.
constexpr uint64_t kItemsForAnExtra = 24;
constexpr size_t kCells = RoughRanges::Counts().size();

// How many of `all` are at most `value`.
size_t CountUpTo(std::span<const Value> all, Value value) {
  size_t first = 0;
  for (size_t left = all.size(); left > 1; left -= left / 2)
    first += (left / 2) & -static_cast<size_t>(all[first + (left / 2)] <= value);
  return first + (all[first] <= value ? 1 : 0);
}

}  // namespace

RoughRanges::RoughRanges(std::span<const Value> values, size_t digits, const Counts& counts)
    : before_(kCells + 1) {
  for (size_t rank = 0; rank < values.size(); rank += size_t{1} << (digits - kDigits))
    least_.push_back(values[rank]);
  std::partial_sum(counts.begin(), counts.end(), before_.begin() + 1);
}

std::optional<RoughRanges::Bounds> RoughRanges::Around(const Condition& condition) const {
  if (least_.empty()) return std::nullopt;
  // The cells from `inner_first` to `inner_end` pass whole, and one on either side may pass in part.
  const size_t inner_first = condition.min <= least_[0] ? 0 : CountUpTo(least_, condition.min);
  const size_t first = inner_first == 0 ? 0 : inner_first - 1;
  const size_t end = condition.max == INT64_MAX ? kCells : CountUpTo(least_, condition.max);
  const size_t inner_end = condition.max == INT64_MAX ? kCells : std::max<size_t>(end, 1) - 1;
  if (inner_first >= inner_end) return std::nullopt;
  const uint64_t inner = before_[inner_end] - before_[inner_first];
  for (uint8_t digits = 1; digits <= kDigits; ++digits) {
    const size_t shift = kDigits - digits;
    const auto low = static_cast<uint32_t>(first >> shift);
    const auto high = static_cast<uint32_t>(((end - 1) >> shift) + 1);
    const uint64_t extra = before_[high << shift] - before_[low << shift] - inner;
    if (extra * kItemsForAnExtra <= inner) return Bounds{digits, low, high << shift == kCells ? 0 : high};
  }
  return std::nullopt;
}

}  // namespace genpin
