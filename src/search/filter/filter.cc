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

// NOLINTBEGIN(misc-no-recursion): branches are at most kMostNesting deep.
bool Admits(std::span<const Condition> filter, ItemValues values_of) {
  return std::ranges::all_of(filter, [&](const Condition& condition) {
    if (condition.either.empty()) return condition.Admits(values_of(condition.attribute));
    return std::ranges::any_of(condition.either,
                               [&](const Filter& branch) { return Admits(branch, values_of); });
  });
}

bool AlwaysTests(const Filter& filter, uint32_t attribute) {
  return std::ranges::any_of(filter, [&](const Condition& condition) {
    if (condition.either.empty()) return condition.attribute == attribute;
    return std::ranges::all_of(condition.either,
                               [&](const Filter& branch) { return AlwaysTests(branch, attribute); });
  });
}

void ForEachTest(std::span<const Condition> filter, absl::FunctionRef<void(const Condition&)> visit) {
  for (const Condition& condition : filter) {
    if (condition.either.empty()) visit(condition);
    for (const Filter& branch : condition.either) ForEachTest(branch, visit);
  }
}
// NOLINTEND(misc-no-recursion)

}  // namespace genpin
