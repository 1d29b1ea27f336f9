#include "search/dealt/narrow_queries.h"

#include <algorithm>
#include <ranges>

#include "search/codes/ahead.h"

namespace genpin {
namespace {

constexpr size_t kMostFetched = 8;  // conditions of a filter

void ForEachFilter(std::span<const ScanReader> readers, auto visit) {
  for (const ScanReader& reader : readers) {
    for (size_t query = 0; query < reader.job->size(); ++query) visit(reader.job->masked(query));
  }
}

}  // namespace

void NarrowQueries::Find(const AttributeIndex& attributes, std::span<const ScanReader> readers,
                         size_t first_tile, size_t end_tile) {
  count_ = 0;
  firsts_.clear();
  narrow_.clear();
  wanted_.assign(end_tile - first_tile, 0);
  size_t all_from = end_tile;  // those from here on are wanted too
  const auto is_narrow = [&](const Filter& filter) {
    size_t tile = attributes.NextPossible(filter, first_tile, end_tile);
    // A wide filter nearly always ends here. To take a narrow one for wide only costs time.
    if (tile == first_tile) return false;
    // The newest items' tiles come last, and are not worth testing one by one.
    if (2 * (end_tile - tile) <= wanted_.size()) {
      all_from = std::min(all_from, tile);
      return true;
    }
    for (own_.clear(); tile < end_tile; tile = attributes.NextPossible(filter, tile + 1, end_tile))
      own_.push_back(tile);
    if (2 * own_.size() > wanted_.size()) return false;
    for (const uint32_t own : own_) wanted_[own - first_tile] = 1;
    return true;
  };
  // Other cores have read the filters last, and the slice is about to compile them.
  ForEachFilter(readers, [](const Filter& filter) {
    FetchSoon(filter.data(),
              static_cast<ptrdiff_t>(std::min(filter.size(), kMostFetched) * sizeof(Condition)));
  });
  ForEachFilter(readers, [](const Filter& filter) {
    for (const Condition& condition : filter | std::views::take(kMostFetched))
      __builtin_prefetch(condition.any_of.empty() ? condition.none_of.data() : condition.any_of.data());
  });
  for (const ScanReader& reader : readers) {
    firsts_.push_back(narrow_.size());
    for (size_t query = 0; query < reader.job->size(); ++query)
      count_ += narrow_.emplace_back(is_narrow(reader.job->masked(query)) ? 1 : 0);
  }
  tiles_.clear();
  for (size_t tile = first_tile; count_ > 0 && tile < end_tile; ++tile) {
    if (tile >= all_from || wanted_[tile - first_tile] != 0) tiles_.push_back(tile);
  }
}

}  // namespace genpin
