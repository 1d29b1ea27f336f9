#include "search/filter/tiled/value_places.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace genpin {
namespace {

// A value with so many items for each tile is common. Its masks then take at most 16 bytes for each.
constexpr size_t kCommonPerTile = 4;
// So many places are copied at once, whatever a list's length, which is too uneven to predict.
constexpr size_t kShortList = 16;
// In place of a place.
constexpr uint32_t kCommon = UINT32_MAX;

using Where = ValueTable::Where;

// `masks` are for `size` places from `first`. Any other place goes to the spare tile after them.
void MarkAll(std::span<const uint32_t> places, uint32_t first, uint32_t size, Bits* masks) {
  const auto mark = [=](uint32_t place) {
    reinterpret_cast<uint64_t*>(masks)[std::min(place - first, size) / 64] |= uint64_t{1} << (place % 64);
  };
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

}  // namespace

ValuePlaces::ValuePlaces(size_t distinct, size_t tiles) : tiles_(tiles), table_(distinct) {}

void ValuePlaces::Add(Value value, std::span<const uint32_t> places) {
  Where where{~places.front(), places.size() == 1 ? 0 : ~places.back()};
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
  table_.Add(value, where);
}

void ValuePlaces::Finish() {
  places_.resize(places_.size() + kShortList);
  places_.shrink_to_fit();
  masks_.resize(masks_.size() + MaskProgram::kTogether);
  masks_.shrink_to_fit();
}

void ValuePlaces::Compile(std::span<const Value> values, MaskProgram::Step::Kind kind,
                          MaskProgram& program) const {
  const size_t tiles = program.tiles();
  const auto first_place = static_cast<uint32_t>(program.first_tile() * kTileItems);
  const auto size = static_cast<uint32_t>(tiles * kTileItems);
  Bits* marked = nullptr;
  const auto mark = [&](std::span<const uint32_t> places) {
    if (marked == nullptr && !places.empty()) marked = program.NewMasks();
    MarkAll(places, first_place, size, marked);
  };
  constexpr size_t kBurst = ValueTable::kMostProbes;
  for (size_t done = 0; done < values.size(); done += kBurst) {
    std::array<uint32_t, kBurst * kShortList> gathered;
    std::array<Where, kBurst + ValueTable::kSpare> lists;
    auto [count, listed] = table_.Find(values.subspan(done, std::min(kBurst, values.size() - done)),
                                       gathered.data(), lists.data());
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
