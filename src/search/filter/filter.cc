#include "search/filter/filter.h"

#include "search/filter/unreadable.h"

namespace genpin {

bool Condition::Admits(std::span<const Value> values) const {
  if (values.empty()) return allow_missing;
  if (IsUnreadable(values)) return false;
  const auto any_in = [&](std::span<const Value> listed) {
    return std::ranges::any_of(values,
                               [&](Value value) { return std::ranges::binary_search(listed, value); });
  };
  return min <= values[0] && values[0] <= max && (any_of.empty() || any_in(any_of)) && !any_in(none_of);
}

}  // namespace genpin
