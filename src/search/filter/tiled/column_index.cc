#include "search/filter/tiled/column_index.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "hwy/contrib/sort/vqsort.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

constexpr size_t kSpare = MaskProgram::kTogether;
// Flipping it orders Values as unsigned numbers.
constexpr uint64_t kSign = uint64_t{1} << 63;

using Kind = MaskProgram::Step::Kind;

}  // namespace

ColumnIndex::ColumnIndex(const pb::Attribute& attribute, const Column& column,
                         std::span<const uint32_t> places, size_t tiles)
    : present_(tiles + kSpare) {
  std::vector<hwy::uint128_t> held;  // by value, and then by place
  held.reserve(column.values().size());
  for (size_t item = 0; const uint32_t place : places) {
    const std::span values = column[item++];
    if (IsUnreadable(values)) {
      unreadable_.resize(tiles + kSpare);
      Mark(unreadable_[place / kTileItems], place);
      continue;
    }
    if (values.empty()) absent_.resize(tiles + kSpare);
    Mark((values.empty() ? absent_ : present_)[place / kTileItems], place);
    for (const Value value : values)
      held.push_back({.lo = place, .hi = static_cast<uint64_t>(value) ^ kSign});
  }
  hwy::VQSort(held.data(), held.size(), hwy::SortAscending());
  size_t distinct = 0;
  for (size_t i = 0; i < held.size(); ++i) distinct += i == 0 || held[i].hi != held[i - 1].hi ? 1 : 0;

  const bool ranked = TakesRanges(attribute);
  const bool listed = TakesLists(attribute);
  ByValue by_value;
  std::vector<uint32_t> own_places;
  if (listed) by_value.places = ValuePlaces(distinct, tiles);
  if (ranked) {
    by_value.values.reserve(distinct);
    digits_ = std::bit_width(std::max<size_t>(2, distinct) - 1);
    // An odd number of blocks, or the digits of one would share their sets of the cache.
    stride_ = (((tiles + (2 * kSpare) - 1) / kSpare) | 1U) * kSpare;
    by_value.ranks.resize(size_t{stride_} * digits_);
  }
  for (auto first = held.begin(), end = first; first != held.end(); first = end) {
    end = std::find_if(first, held.end(), [&](const hwy::uint128_t& next) { return next.hi != first->hi; });
    const std::span own(first, end);
    const auto value = static_cast<Value>(first->hi ^ kSign);
    if (ranked) {
      for (const auto [place, unused] : own) {
        for (size_t rest = by_value.values.size(); rest != 0; rest &= rest - 1)
          Mark(by_value.ranks[(size_t{stride_} * std::countr_zero(rest)) + (place / kTileItems)], place);
      }
      by_value.values.push_back(value);
    }
    if (!listed) continue;
    own_places.resize(own.size());
    std::ranges::transform(own, own_places.begin(), [](const hwy::uint128_t& one) { return one.lo; });
    by_value.places.Add(value, own_places);
  }
  by_value.places.Finish();
  by_value_ = std::make_shared<const ByValue>(std::move(by_value));
}

ColumnIndex ColumnIndex::Without(std::span<const uint32_t> places) const {
  ColumnIndex rest = *this;
  rest.whole_ = false;
  for (std::vector<Bits>* const masks : {&rest.present_, &rest.absent_, &rest.unreadable_}) {
    if (masks->empty()) continue;
    for (const uint32_t place : places) Unmark((*masks)[place / kTileItems], place);
  }
  return rest;
}

void ColumnIndex::Compile(const Condition& condition, MaskProgram& program) const {
  const size_t tile = program.first_tile();
  if (!unreadable_.empty()) program.Add({.kind = Kind::kHide, .items = &unreadable_[tile]});
  if (!condition.allow_missing && !absent_.empty())
    program.Add({.kind = Kind::kHide, .items = &absent_[tile]});
  if (condition.has_range()) {
    program.AddRange({.kind = Kind::kHideOutside,
                      .digits = digits_,
                      .stride = stride_,
                      .items = &present_[tile],
                      .ranks = &by_value_->ranks[tile]},
                     condition, by_value_->values);
  }
  if (!condition.any_of.empty()) {
    by_value_->places.Compile(condition.any_of, Kind::kList, program);
    program.Add({.kind = Kind::kHideUnlisted, .items = &present_[tile]});
  }
  if (!condition.none_of.empty()) {
    by_value_->places.Compile(condition.none_of, whole_ ? Kind::kHide : Kind::kList, program);
    if (!whole_) program.Add({.kind = Kind::kHideListed, .items = &present_[tile]});
  }
}

}  // namespace genpin
