#include "search/filter/tiled/value_places.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {
namespace {

// A value with so many items for each tile is common. Its masks then take at most 8 bytes for each.
constexpr size_t kCommonPerTile = 8;
// Among so few values, so is one with an item for as many tiles. All their masks take at most 8 bytes a place.
constexpr size_t kFewValues = 64;
// So many values are looked up side by side, so that their trips to memory overlap.
constexpr size_t kBurst = 64;
// A longer list is searched for the places of a program's tiles.
constexpr size_t kShortList = 32;

}  // namespace

ValuePlaces::ValuePlaces(SortedValues values, std::vector<uint64_t> entries, size_t tiles)
    : tiles_(tiles), values_(std::move(values)) {
  hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
  std::vector<uint32_t> starts = {0};
  std::vector<uint32_t> places;
  starts.reserve(values_.size() + 1);
  places.reserve(entries.size());
  const bool few = values_.size() <= kFewValues;
  std::vector<std::span<const uint64_t>> common;
  for (auto first = entries.begin(), end = first; first != entries.end(); first = end) {
    end = std::find_if(first, entries.end(), [&](uint64_t next) { return next >> 32U != *first >> 32U; });
    const std::span own(first, end);
    if (own.size() >= kCommonPerTile * tiles || (few && own.size() * kCommonPerTile >= tiles)) {
      places.push_back(end_place() + common.size());
      common.push_back(own);
    } else {
      for (const uint64_t entry : own) places.push_back(static_cast<uint32_t>(entry));
    }
    starts.push_back(places.size());
  }
  starts_ = PackedNumbers(starts);
  places_ = PackedNumbers(places);
  masks_.resize((common.size() * tiles) + MaskProgram::kTogether);
  for (size_t number = 0; number < common.size(); ++number) {
    for (const uint64_t entry : common[number]) {
      const auto place = static_cast<uint32_t>(entry);
      Mark(masks_[(number * tiles) + (place / kTileItems)], place);
    }
  }
}

size_t ValuePlaces::Find(std::span<const Value> values, List* lists) const {
  if (values_.size() == 0) return 0;
  if (values_.size() > kBurst) {
    for (const Value value : values) values_.FetchBucket(value);
    for (const Value value : values) __builtin_prefetch(starts_.AddressOf(values_.FetchValues(value)));
  }
  size_t count = 0;
  for (const Value value : values) {
    const size_t rank = std::min(values_.RankOf(value), values_.size() - 1);
    lists[count] = {starts_[rank], starts_[rank + 1]};
    __builtin_prefetch(places_.AddressOf(lists[count].first));
    count += values_.values()[rank] == value ? 1 : 0;
  }
  return count;
}

ValuePlaces::List ValuePlaces::Within(List list, uint32_t first_place, uint32_t end_place) const {
  const auto first_from = [&](uint32_t place) {
    const auto all = std::views::iota(list.first, list.end);
    const auto found = std::ranges::partition_point(all, [&](uint32_t i) { return places_[i] < place; });
    return static_cast<uint32_t>(list.first + (found - all.begin()));
  };
  return {first_from(first_place), first_from(end_place)};
}

void ValuePlaces::Compile(std::span<const Value> values, MaskProgram::Step::Kind kind,
                          MaskProgram& program) const {
  const auto first_place = static_cast<uint32_t>(program.first_tile() * kTileItems);
  const auto size = static_cast<uint32_t>(program.tiles() * kTileItems);
  Bits* marked = nullptr;
  for (size_t done = 0; done < values.size(); done += kBurst) {
    std::array<List, kBurst> lists;
    const size_t count = Find(values.subspan(done, std::min(kBurst, values.size() - done)), lists.data());
    for (List list : std::span(lists).first(count)) {
      if (const uint32_t place = places_[list.first]; place >= end_place()) {
        program.Add({.kind = kind, .items = &masks_[((place - end_place()) * tiles_) + program.first_tile()]});
        continue;
      }
      if (list.end - list.first > kShortList && program.tiles() < tiles_)
        list = Within(list, first_place, first_place + size);
      if (marked == nullptr) marked = program.NewMasks();
      // A place outside the program's tiles goes to the spare tile after them.
      for (uint32_t i = list.first; i < list.end; ++i) {
        const uint32_t place = std::min(places_[i] - first_place, size);
        Mark(marked[place / kTileItems], place);
      }
    }
  }
  if (marked != nullptr) program.Add({.kind = kind, .items = marked});
}

}  // namespace genpin
