// The conditions that a query's items must meet, in terms of one generation's schema.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/attributes.h"

namespace genpin {

// How many of the ascending `values` are less than `value`. It has no branch to mispredict.
inline size_t CountBelow(std::span<const Value> values, Value value) {
  if (values.empty()) return 0;
  size_t first = 0;
  for (size_t size = values.size(); size > 1; size -= size / 2)
    first += static_cast<size_t>(values[first + (size / 2) - 1] < value) * (size / 2);
  return first + static_cast<size_t>(values[first] < value);
}

struct Condition {
  bool operator==(const Condition&) const = default;

  bool has_range() const { return min != INT64_MIN || max != INT64_MAX; }
  // For an item with these values.
  bool Admits(std::span<const Value> values) const;

  uint32_t attribute = 0;
  bool allow_missing = false;
  // Inclusive, and only for an attribute of single numbers. They may cross.
  Value min = INT64_MIN;
  Value max = INT64_MAX;
  // Both ascend, without repeats. An empty one tests nothing.
  std::vector<Value> any_of;
  std::vector<Value> none_of;
};

// All must hold.
using Filter = std::vector<Condition>;

// The definition of a filter. Scans get the same result faster, a tile at a time.
inline bool Admits(const Filter& filter, const Attributes& attributes, size_t item) {
  return std::ranges::all_of(filter, [&](const Condition& condition) {
    return condition.Admits(attributes.columns[condition.attribute][item]);
  });
}

}  // namespace genpin
