#include "search/filter/tiled/column_index.h"

#include <algorithm>
#include <bit>

#include "hwy/contrib/sort/vqsort.h"
#include "search/filter/tiled/mask_kernels.h"

namespace genpin {
namespace {

// A value with so many items for each tile is common. Its masks then take at most 16 bytes for each.
constexpr size_t kCommonPerTile = 4;
// Flipping it orders Values as unsigned numbers.
constexpr uint64_t kSign = uint64_t{1} << 63;

void Set(Bits& tile, size_t place) { tile.words[place % kTileItems / 64] |= uint64_t{1} << (place % 64); }

}  // namespace

ColumnIndex::ColumnIndex(const pb::Attribute& attribute, const Column& column,
                         std::span<const uint32_t> places, size_t tiles)
    : tiles_(tiles), present_(tiles) {
  std::vector<hwy::uint128_t> held;  // by value, and then by place
  held.reserve(column.values().size());
  for (size_t item = 0; const uint32_t place : places) {
    const std::span values = column[item++];
    if (values.empty()) absent_.resize(tiles);
    Set((values.empty() ? absent_ : present_)[place / kTileItems], place);
    for (const Value value : values)
      held.push_back({.lo = place, .hi = static_cast<uint64_t>(value) ^ kSign});
  }
  hwy::VQSort(held.data(), held.size(), hwy::SortAscending());
  size_t distinct = 0;
  for (size_t i = 0; i < held.size(); ++i) distinct += i == 0 || held[i].hi != held[i - 1].hi ? 1 : 0;

  const bool ranked = TakesRanges(attribute);
  const bool listed = TakesLists(attribute);
  if (listed) holders_.reserve(distinct);
  if (ranked) {
    ranked_.reserve(distinct);
    digits_ = std::bit_width(std::max<size_t>(1, distinct) - 1);
    ranks_.resize(tiles * digits_);
  }
  for (auto first = held.begin(), end = first; first != held.end(); first = end) {
    end = std::find_if(first, held.end(), [&](const hwy::uint128_t& next) { return next.hi != first->hi; });
    const auto value = static_cast<Value>(first->hi ^ kSign);
    const std::span own(first, end);
    if (ranked) {
      for (const auto [place, unused] : own) {
        for (size_t rest = ranked_.size(); rest != 0; rest &= rest - 1)
          Set(ranks_[(place / kTileItems * digits_) + std::countr_zero(rest)], place);
      }
      ranked_.push_back(value);
    }
    if (!listed) continue;
    if (own.size() >= kCommonPerTile * tiles) {
      const auto mask = static_cast<uint32_t>(masks_.size() / tiles);
      holders_[value] = {mask, mask};
      masks_.resize(masks_.size() + tiles);
      for (const auto [place, unused] : own) Set(masks_[(mask * tiles) + (place / kTileItems)], place);
    } else {
      holders_[value] = {static_cast<uint32_t>(places_.size()),
                         static_cast<uint32_t>(places_.size() + own.size())};
      for (const auto [place, unused] : own) places_.push_back(place);
    }
  }
  places_.shrink_to_fit();
  masks_.shrink_to_fit();
}

void ColumnIndex::Hide(const Condition& condition, size_t first_tile, std::span<Bits> hidden) const {
  if (hidden.empty()) return;
  const Bits* const present = &present_[first_tile];
  if (!condition.allow_missing && !absent_.empty()) HideAll(&absent_[first_tile], hidden);
  if (condition.has_range()) {
    const size_t first = std::ranges::lower_bound(ranked_, condition.min) - ranked_.begin();
    const size_t end = std::ranges::upper_bound(ranked_, condition.max) - ranked_.begin();
    HideOutside(present, {ranks_.data() + (first_tile * digits_), digits_}, first,
                first < end && end == ranked_.size() ? size_t{1} << digits_ : end, hidden);
  }
  if (!condition.any_of.empty()) {
    thread_local std::vector<Bits> listed;
    listed.assign(hidden.size(), {});
    Mark(condition.any_of, first_tile, listed);
    HideAllBut(present, listed.data(), hidden);
  }
  Mark(condition.none_of, first_tile, hidden);
}

// All are looked up before any is read, so that their trips to memory overlap.
void ColumnIndex::Mark(std::span<const Value> values, size_t first_tile, std::span<Bits> marked) const {
  constexpr size_t kAhead = 8;
  thread_local std::vector<Holders> found;
  found.clear();
  for (size_t i = 0; i < values.size(); ++i) {
    if (i + kAhead < values.size()) holders_.prefetch(values[i + kAhead]);
    if (const auto own = holders_.find(values[i]); own != holders_.end()) found.push_back(own->second);
  }
  const size_t first_place = first_tile * kTileItems;
  const size_t end_place = first_place + (marked.size() * kTileItems);
  for (const auto [first, end] : found) {
    if (first == end) {
      HideAll(&masks_[(first * tiles_) + first_tile], marked);
      continue;
    }
    const uint32_t* place = &places_[first];
    const uint32_t* const last = place + (end - first);
    if (first_tile > 0) place = std::lower_bound(place, last, first_place);
    for (; place != last && *place < end_place; ++place)
      Set(marked[(*place / kTileItems) - first_tile], *place);
  }
}

}  // namespace genpin
