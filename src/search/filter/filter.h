// The conditions that a query's items must meet, in terms of one generation's schema.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/attributes.h"

namespace genpin {

struct Condition {
  bool operator==(const Condition&) const = default;

  bool has_range() const { return min != INT64_MIN || max != INT64_MAX; }
  bool only_blocks() const { return any_of.empty() && !has_range(); }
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
