#include "search/filter/tiled/value_places.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <random>

#include "absl/numeric/int128.h"

namespace genpin {
namespace {

// A value with so many items for each tile is common. Its masks then take at most 16 bytes for each.
constexpr size_t kCommonPerTile = 4;
// So many places are copied at once, whatever a list's length, which is too uneven to predict.
constexpr size_t kShortList = 8;
// In place of a place.
constexpr uint32_t kCommon = UINT32_MAX;
// So many values go through each stage together, so that their trips to memory overlap.
constexpr size_t kBurst = 256;
constexpr size_t kAhead = 24;

}  // namespace

ValuePlaces::ValuePlaces(size_t distinct, size_t tiles)
    : tiles_(tiles), seed_(std::mt19937_64(std::random_device()())()), lines_((distinct / 2) + 1) {}

inline size_t ValuePlaces::LineOf(Value value) const {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  const absl::uint128 product = absl::uint128(static_cast<uint64_t>(value) ^ seed_) * kOdd;
  const uint64_t hash = (absl::Uint128High64(product) ^ absl::Uint128Low64(product)) * kOdd;
  return absl::Uint128High64(absl::uint128(hash) * lines_.size());
}

void ValuePlaces::Add(Value value, std::span<const uint32_t> places) {
  Where where{~places.front(), ~places.back()};
  if (places.size() > 2) {
    where.first = places_.size();
    if (places.size() >= kCommonPerTile * tiles_) {
      const size_t first = masks_.size();
      places_.insert(places_.end(), {kCommon, static_cast<uint32_t>(first / tiles_)});
      masks_.resize(first + tiles_);
      for (const uint32_t place : places) Mark(masks_[first + (place / kTileItems)], place);
    } else {
      places_.insert(places_.end(), places.begin(), places.end());
    }
    where.second = places_.size();
  }
  size_t number = LineOf(value);
  while (lines_[number].wheres.back() != 0) number = (number + 1) % lines_.size();
  Line& line = lines_[number];
  const size_t slot = std::ranges::find(line.wheres, 0) - line.wheres.begin();
  line.values[slot] = value;
  line.wheres[slot] = std::bit_cast<uint64_t>(where);
}

void ValuePlaces::Finish() {
  places_.resize(places_.size() + kShortList);
  places_.shrink_to_fit();
  masks_.resize(masks_.size() + MaskProgram::kTogether);
  masks_.shrink_to_fit();
}

inline ValuePlaces::Where ValuePlaces::Find(Value value, size_t line) const {
  for (;; line = line + 1 == lines_.size() ? 0 : line + 1) {
    const auto& [values, wheres] = lines_[line];
    uint64_t where = 0;
    for (size_t i = 0; i < values.size(); ++i)
      where |= wheres[i] & -static_cast<uint64_t>(values[i] == value);
    if ((where | static_cast<uint64_t>(wheres.back() == 0)) != 0) return std::bit_cast<Where>(where);
  }
}

void ValuePlaces::Compile(std::span<const Value> values, MaskProgram::Step::Kind kind,
                          MaskProgram& program) const {
  const size_t tiles = program.tiles();
  const auto first_place = static_cast<uint32_t>(program.first_tile() * kTileItems);
  const auto size = static_cast<uint32_t>(tiles * kTileItems);
  Bits* marked = nullptr;
  // Those of other slices go to the first of the spare tiles.
  const auto mark = [&](std::span<const uint32_t> places) {
    if (marked == nullptr && !places.empty()) marked = program.NewMasks();
    for (Bits* const masks = marked; const uint32_t place : places)
      Mark(masks[std::min((place - first_place) / kTileItems, tiles)], place);
  };
  for (size_t done = 0; done < values.size(); done += kBurst) {
    const std::span some = values.subspan(done, std::min(kBurst, values.size() - done));
    std::array<uint32_t, kBurst> lines;
    const auto fetch = [&](size_t i) { __builtin_prefetch(&lines_[lines[i] = LineOf(some[i])]); };
    for (size_t i = 0; i < std::min(kAhead, some.size()); ++i) fetch(i);
    std::array<uint32_t, kBurst * kShortList> gathered;
    std::array<Where, kBurst> lists;
    size_t count = 0;
    size_t listed = 0;
    for (size_t i = 0; i < some.size(); ++i) {
      if (i + kAhead < some.size()) fetch(i + kAhead);
      const auto [first, second] = lists[listed] = Find(some[i], lines[i]);
      gathered[count] = ~first;
      gathered[count + 1] = ~second;
      count += static_cast<size_t>(first > second) + static_cast<size_t>(first > second - 1);
      listed += static_cast<size_t>(first < second);
    }
    for (const Where list : std::span(lists).first(listed)) {
      __builtin_prefetch(&places_[list.first]);
      __builtin_prefetch(&places_[list.first + kShortList - 1]);
    }
    for (const Where list : std::span(lists).first(listed)) {
      const std::span own(&places_[list.first], list.second - list.first);
      if (own[0] == kCommon) {
        program.Add({.kind = kind, .items = &masks_[(own[1] * tiles_) + program.first_tile()]});
      } else if (own.size() <= kShortList) {
        std::memcpy(&gathered[count], own.data(), kShortList * sizeof(uint32_t));
        count += own.size();
      } else if (tiles == tiles_) {
        mark(own);
      } else {
        mark({std::ranges::lower_bound(own, first_place), std::ranges::lower_bound(own, first_place + size)});
      }
    }
    mark(std::span(gathered).first(count));
  }
  if (marked != nullptr) program.Add({.kind = kind, .items = marked});
}

}  // namespace genpin
