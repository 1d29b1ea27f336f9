// The conditions that a query's items must meet, in terms of one generation's schema.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "search/filter/attributes.h"

namespace genpin {

// Of branches within branches.
inline constexpr size_t kMostNesting = 4;

struct Condition;
// All must hold.
using Filter = std::vector<Condition>;

// It tests one attribute, or else it has branches and nothing else.
struct Condition {
  bool operator==(const Condition&) const = default;

  bool has_range() const { return min != INT64_MIN || max != INT64_MAX; }
  bool only_blocks() const { return any_of.empty() && !has_range() && either.empty(); }
  // For an item with these values, if it has no branches.
  bool Admits(std::span<const Value> values) const;

  uint32_t attribute = 0;
  bool allow_missing = false;
  // Inclusive, and only for an attribute of single numbers. They may cross.
  Value min = INT64_MIN;
  Value max = INT64_MAX;
  // Both ascend, without repeats. An empty one tests nothing.
  std::vector<Value> any_of;
  std::vector<Value> none_of;
  std::vector<Filter> either;  // One must hold, and none is empty.
};

// An item's values of an attribute.
using ItemValues = absl::FunctionRef<std::span<const Value>(uint32_t attribute)>;

// The definition of a filter. Masks get the same result faster, a tile at a time.
bool Admits(std::span<const Condition> filter, ItemValues values_of);
inline bool Admits(const Filter& filter, const Attributes& attributes, size_t item) {
  return Admits(filter, [&](uint32_t attribute) { return attributes.columns[attribute][item]; });
}

// Whether no item can pass without meeting a condition on that attribute.
bool AlwaysTests(const Filter& filter, uint32_t attribute);

// Visits each condition that tests an attribute, however deep in branches it lies.
void ForEachTest(std::span<const Condition> filter, absl::FunctionRef<void(const Condition&)> visit);

}  // namespace genpin
