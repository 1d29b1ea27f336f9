// Column::Compacted, which keeps each distinct value or list once.
#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_map.h"
#include "absl/hash/hash.h"
#include "absl/types/span.h"
#include "hwy/contrib/sort/vqsort.h"
#include "search/filter/attributes.h"

namespace genpin {
namespace {

// Each of these returns the distinct rows, and sets each item's number among them.

// As DistinctValues, with no sort of the items. Null as soon as the values turn out to be many.
std::optional<Column> FewDistinctValues(const Column& column, std::span<uint32_t> rows) {
  constexpr uint32_t kMost = 8192;
  absl::flat_hash_map<Value, uint32_t> arrivals;  // the order in which they were met
  for (size_t item = 0; item < rows.size(); ++item) {
    const std::span own = column[item];
    rows[item] = own.empty() ? kMost : arrivals.try_emplace(own[0], arrivals.size()).first->second;
    if (arrivals.size() == kMost) return std::nullopt;
  }
  const auto values = std::make_shared<std::vector<Value>>(arrivals.size());
  std::ranges::copy(std::views::keys(arrivals), values->begin());
  std::ranges::sort(*values);
  std::vector<uint32_t> ranks(kMost + 1, values->size());
  for (uint32_t rank = 0; const Value value : *values) ranks[arrivals[value]] = rank++;
  for (uint32_t& row : rows) row = ranks[row];
  return Column::Of({}, *values, values);
}

// The values ascend, and an item without one gets the number after the last.
Column DistinctValues(const Column& column, std::span<uint32_t> rows) {
  if (std::optional<Column> few = FewDistinctValues(column, rows)) return *std::move(few);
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
  // By their hashes. Where two lists share one, the later takes the next that is free.
  absl::flat_hash_map<size_t, uint32_t> known;
  std::vector<uint32_t> firsts;  // by row: the first item with that list
  for (uint32_t item = 0; item < rows.size(); ++item) {
    const std::span own = column[item];
    for (size_t hash = absl::HashOf(absl::MakeConstSpan(own));; ++hash) {
      const auto [found, is_new] = known.try_emplace(hash, firsts.size());
      rows[item] = found->second;
      if (is_new) firsts.push_back(item);
      if (is_new || std::ranges::equal(own, column[firsts[found->second]])) break;
    }
  }
  return column.Select(firsts);
}

Column DistinctRows(const Column& column, std::span<uint32_t> rows) {
  bool has_lists = false;
  for (size_t item = 0; item < rows.size() && !has_lists; ++item) has_lists = column[item].size() > 1;
  return has_lists ? DistinctLists(column, rows) : DistinctValues(column, rows);
}

}  // namespace

Column Column::Compacted() const {
  if (!rows_.empty() && patch_ == nullptr) return *this;
  std::vector<uint32_t> rows(size());
  Column compacted = DistinctRows(*this, rows);
  compacted.rows_ = PackedNumbers(rows);
  return compacted;
}

// The values are read where they lie, and only their numbers change places.
Column Column::Compacted(std::span<const uint32_t> order) const {
  std::vector<uint32_t> rows(size());
  Column compacted = DistinctRows(*this, rows);
  std::vector<uint32_t> in_order(order.size());
  std::ranges::transform(order, in_order.begin(), [&](uint32_t item) { return rows[item]; });
  if (!compacted.starts().empty()) {
    // Rare lists then lie in the order of their items, which is how they are read.
    std::vector<uint32_t> numbers(compacted.size(), Attributes::kNoItem);
    rows.clear();
    for (uint32_t& row : in_order) {
      if (numbers[row] == Attributes::kNoItem) {
        numbers[row] = rows.size();
        rows.push_back(row);
      }
      row = numbers[row];
    }
    compacted = compacted.Select(rows);
  }
  compacted.rows_ = PackedNumbers(in_order);
  return compacted;
}

}  // namespace genpin
