#include "search/filter/tiled/value_places.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <ranges>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {
namespace {

// A value with so many items for each tile is common. Its masks then take at most 8 bytes for each.
constexpr size_t kCommonPerTile = 8;
// So few values are all common, unless their masks would take over twice that on average.
constexpr size_t kFewValues = 64;
// So many values are looked up side by side, so that their trips to memory overlap.
constexpr size_t kBurst = 256;
// So many places are copied at once, whatever a list's length, which is too uneven to predict.
constexpr size_t kShortList = 16;

std::atomic<uint64_t> next_serial = 1;

}  // namespace

// Gathers the items of a list's values, for one program.
class ValuePlaces::Marker {
 public:
  Marker(MaskProgram::Step::Kind kind, MaskProgram& program) : kind_(kind), program_(program) {}

  uint32_t first_place() const { return program_.first_tile() * kTileItems; }
  uint32_t end_place() const { return (program_.first_tile() + program_.tiles()) * kTileItems; }

  // `masks` are those of all tiles.
  void AddMasks(const Bits* masks, const TileSet& occupied) {
    const Blocks blocks = occupied.BlocksOf(program_.first_tile(), program_.tiles());
    all_blocks_ |= blocks;
    if ((blocks & within_) != 0)
      program_.Add({.kind = kind_, .items = masks + program_.first_tile(), .blocks = blocks});
  }
  void AddPlaces(std::span<const uint32_t> places) {
    if (places.empty()) return;
    if (marked_ == nullptr) marked_ = program_.NewMasks();
    // A place outside the program's tiles goes to the spare tile after them.
    const auto mark = [words = reinterpret_cast<uint64_t*>(marked_), first = first_place(),
                       size = end_place() - first_place()](uint32_t place) {
      words[std::min(place - first, size) / 64] |= uint64_t{1} << (place % 64);
    };
    for (const uint32_t place : places)
      marked_blocks_ |= place - first_place() < end_place() - first_place()
                            ? BlockOf((place - first_place()) / kTileItems)
                            : 0;
    // A load may have to wait until the addresses of all earlier stores are known.
    constexpr size_t kAtOnce = 8;
    for (; places.size() >= kAtOnce; places = places.subspan(kAtOnce)) {
      std::array<uint32_t, kAtOnce> some;
#pragma GCC unroll 8
      for (size_t i = 0; i < kAtOnce; ++i) some[i] = places[i];
      asm volatile("" ::: "memory");
#pragma GCC unroll 8
      for (const uint32_t place : some) mark(place);
    }
    for (const uint32_t place : places) mark(place);
  }
  // Returns the blocks that may have one of the items.
  Blocks Finish() {
    if (marked_blocks_ != 0) program_.Add({.kind = kind_, .items = marked_, .blocks = marked_blocks_});
    return (all_blocks_ | marked_blocks_) & within_;
  }

 private:
  MaskProgram::Step::Kind kind_;
  MaskProgram& program_;
  const Blocks within_ = (2 * BlockOf(program_.tiles() - 1)) - 1;
  Bits* marked_ = nullptr;
  Blocks marked_blocks_ = 0;
  Blocks all_blocks_ = 0;
};

ValuePlaces::ValuePlaces(SortedValues values, std::vector<uint64_t> entries, size_t tiles)
    : serial_(next_serial++), tiles_(tiles), values_(std::move(values)) {
  hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
  std::vector<uint32_t> starts = {0};
  std::vector<uint32_t> places;
  starts.reserve(values_.size() + 2);
  places.reserve(entries.size());
  const bool few =
      values_.size() <= kFewValues && 2 * entries.size() >= kCommonPerTile * tiles * values_.size();
  std::vector<std::span<const uint64_t>> common;
  for (auto first = entries.begin(), end = first; first != entries.end(); first = end) {
    end = std::find_if(first, entries.end(), [&](uint64_t next) { return next >> 32U != *first >> 32U; });
    const std::span own(first, end);
    if (few || own.size() >= kCommonPerTile * tiles) {
      places.insert(places.end(), kShortList + 1, end_place() + common.size());
      common.push_back(own);
    } else {
      for (const uint64_t entry : own) places.push_back(static_cast<uint32_t>(entry));
    }
    starts.push_back(places.size());
  }
  starts.push_back(places.size());
  starts_ = PackedNumbers(starts);
  places_ = PackedNumbers(places);
  masks_.resize((common.size() * tiles) + MaskProgram::kTogether);
  occupied_.assign(common.size(), TileSet(tiles));
  for (size_t number = 0; number < common.size(); ++number) {
    for (const uint64_t entry : common[number]) {
      const auto place = static_cast<uint32_t>(entry);
      Mark(masks_[(number * tiles) + (place / kTileItems)], place);
      occupied_[number].Add(place / kTileItems);
    }
  }
}

bool ValuePlaces::Set(size_t rank, uint32_t place, bool has) {
  const List list{starts_[rank], starts_[rank + 1]};
  if (list.first == list.end || !IsCommon(list)) return false;
  const size_t number = places_[list.first] - end_place();
  Bits& tile = masks_[(number * tiles_) + (place / kTileItems)];
  occupied_[number].Add(place / kTileItems);
  has ? Mark(tile, place) : Unmark(tile, place);
  return true;
}

void ValuePlaces::FindLists(std::span<const Value> values, List* __restrict lists) const {
  std::array<uint32_t, kBurst> ranks;
  values_.Find(values, ranks.data());
  for (size_t i = 0; i < values.size(); ++i) __builtin_prefetch(starts_.AddressOf(ranks[i]));
  for (size_t i = 0; i < values.size(); ++i) {
    lists[i] = {starts_[ranks[i]], starts_[ranks[i] + 1]};
    __builtin_prefetch(places_.AddressOf(lists[i].first));
  }
}

void ValuePlaces::Find(std::span<const Value> values,
                       absl::FunctionRef<void(std::span<const uint32_t>)> on_places,
                       absl::FunctionRef<void(List)> on_list) const {
  for (size_t done = 0; done < values.size(); done += kBurst) {
    const std::span some = values.subspan(done, std::min(kBurst, values.size() - done));
    std::array<List, kBurst> lists;
    FindLists(some, lists.data());
    std::array<uint32_t, kBurst * kShortList> gathered;  // first where they lie in `places_`
    size_t count = 0;
    for (const List list : std::span(lists).first(some.size())) {
      if (list.end - list.first > kShortList) {
        on_list(list);
        continue;
      }
      for (uint32_t i = 0; i < kShortList; ++i) gathered[count + i] = list.first + i;
      count += list.end - list.first;
    }
    for (uint32_t& place : std::span(gathered).first(count)) place = places_[place];
    on_places(std::span(gathered).first(count));
  }
}

ValuePlaces::List ValuePlaces::Within(List list, uint32_t first_place, uint32_t end_place) const {
  const auto first_from = [&](uint32_t place) {
    const auto all = std::views::iota(list.first, list.end);
    const auto found = std::ranges::partition_point(all, [&](uint32_t i) { return places_[i] < place; });
    return static_cast<uint32_t>(list.first + (found - all.begin()));
  };
  return {first_from(first_place), first_from(end_place)};
}

void ValuePlaces::AddList(List list, Marker& marker) const {
  if (IsCommon(list)) {
    const size_t number = places_[list.first] - end_place();
    return marker.AddMasks(&masks_[number * tiles_], occupied_[number]);
  }
  if (marker.end_place() - marker.first_place() < end_place())
    list = Within(list, marker.first_place(), marker.end_place());
  std::array<uint32_t, kBurst> some;
  for (size_t count = 0; list.first < list.end; list.first += count) {
    count = std::min<size_t>(kBurst, list.end - list.first);
    for (size_t i = 0; i < count; ++i) some[i] = places_[list.first + i];
    marker.AddPlaces(std::span(some).first(count));
  }
}

void ValuePlaces::LookUp(std::span<const Value> values, FoundLists& found) const {
  if (values.size() < FoundList::kLeastValues) return;
  found.Ensure({values.data(), serial_}, [&] {
    FoundList all;
    std::vector<List> lists(values.size());
    for (size_t done = 0; done < lists.size(); done += kBurst)
      FindLists(values.subspan(done, std::min(kBurst, values.size() - done)), &lists[done]);
    const size_t most = std::min(FoundList::kMostPlacesForAValue * values.size(), FoundList::kMostPlaces);
    for (const List list : lists) {
      if (list.first == list.end) continue;
      if (IsCommon(list) || all.places.size() + list.end - list.first > most) {
        all.others.push_back(list);
        continue;
      }
      for (uint32_t i = list.first; i < list.end; ++i) all.places.push_back(places_[i]);
    }
    hwy::VQSort(all.places.data(), all.places.size(), hwy::SortAscending());
    all.places.shrink_to_fit();
    all.others.shrink_to_fit();
    return all;
  });
}

Blocks ValuePlaces::Compile(std::span<const Value> values, MaskProgram::Step::Kind kind,
                            MaskProgram& program) const {
  Marker marker(kind, program);
  const auto add = [&](List list) { AddList(list, marker); };
  std::shared_ptr<const FoundList> found;
  if (program.found_lists() != nullptr && values.size() >= FoundList::kLeastValues)
    found = program.found_lists()->Get({values.data(), serial_});
  if (found == nullptr) {
    Find(values, [&](std::span<const uint32_t> places) { marker.AddPlaces(places); }, add);
  } else {
    marker.AddPlaces({std::ranges::lower_bound(found->places, marker.first_place()),
                      std::ranges::lower_bound(found->places, marker.end_place())});
    std::ranges::for_each(found->others, add);
  }
  return marker.Finish();
}

}  // namespace genpin
