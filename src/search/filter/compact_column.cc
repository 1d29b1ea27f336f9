// Column::Compacted, which keeps each distinct value or list once.
#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "absl/hash/hash.h"
#include "absl/types/span.h"
#include "hwy/contrib/sort/vqsort.h"
#include "search/filter/attributes.h"

namespace genpin {
namespace {

// Each of these two returns the distinct rows, and sets each item's number among them.

// The values ascend, and an item without one gets the number after the last.
Column DistinctValues(const Column& column, std::span<uint32_t> rows) {
  constexpr uint64_t kSign = uint64_t{1} << 63;  // Flipping it orders Values as unsigned numbers.
  std::vector<hwy::K64V64> held;
  held.reserve(rows.size());
  for (size_t item = 0; item < rows.size(); ++item) {
    for (const Value value : column[item])
      held.push_back({.value = item, .key = static_cast<uint64_t>(value) ^ kSign});
  }
  hwy::VQSort(held.data(), held.size(), hwy::SortAscending());
  const auto is_new = [&](size_t i) { return i == 0 || held[i].key != held[i - 1].key; };
  size_t count = 0;
  for (size_t i = 0; i < held.size(); ++i) count += is_new(i) ? 1 : 0;
  std::ranges::fill(rows, count);
  const auto values = std::make_shared<std::vector<Value>>(count);
  for (size_t i = 0, found = 0; i < held.size(); ++i) {
    found += is_new(i) ? 1 : 0;
    (*values)[found - 1] = static_cast<Value>(held[i].key ^ kSign);
    rows[held[i].value] = found - 1;
  }
  return *Column::Of({}, *values, values);  // NOLINT(bugprone-unchecked-optional-access)
}

Column DistinctLists(const Column& column, std::span<uint32_t> rows) {
  const auto hash = [&](uint32_t item) { return absl::HashOf(absl::MakeConstSpan(column[item])); };
  const auto equal = [&](uint32_t one, uint32_t other) {
    return std::ranges::equal(column[one], column[other]);
  };
  // Both have the first item with each list.
  absl::flat_hash_set<uint32_t, decltype(hash), decltype(equal)> known(0, hash, equal);
  std::vector<uint32_t> firsts;
  for (uint32_t item = 0; item < rows.size(); ++item) {
    const auto [first, is_new] = known.insert(item);
    rows[item] = is_new ? firsts.size() : rows[*first];
    if (is_new) firsts.push_back(item);
  }
  return column.Select(firsts);
}

}  // namespace

Column Column::Compacted() const {
  if (!rows_.empty() && patch_ == nullptr) return *this;
  std::vector<uint32_t> rows(size());
  bool has_lists = false;
  for (size_t item = 0; item < rows.size() && !has_lists; ++item) has_lists = (*this)[item].size() > 1;
  Column compacted = has_lists ? DistinctLists(*this, rows) : DistinctValues(*this, rows);
  compacted.rows_ = PackedNumbers(rows);
  return compacted;
}

}  // namespace genpin
