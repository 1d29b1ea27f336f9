#include "search/filter/tiled/column_index.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {
namespace {

// A value with so many items for each tile is common. Its masks then take at most 16 bytes for each.
constexpr size_t kCommonPerTile = 4;
// So many places are copied at once, whatever a list's length, which is too uneven to predict.
constexpr size_t kShortList = 16;
// In place of a place.
constexpr uint32_t kCommon = UINT32_MAX;
constexpr size_t kSpare = MaskProgram::kTogether;
// Flipping it orders Values as unsigned numbers.
constexpr uint64_t kSign = uint64_t{1} << 63;

using Kind = MaskProgram::Step::Kind;

void Set(Bits& tile, size_t place) { tile.words[place % kTileItems / 64] |= uint64_t{1} << (place % 64); }

}  // namespace

ColumnIndex::ColumnIndex(const pb::Attribute& attribute, const Column& column,
                         std::span<const uint32_t> places, size_t tiles)
    : tiles_(tiles), present_(tiles + kSpare) {
  std::vector<hwy::uint128_t> held;  // by value, and then by place
  held.reserve(column.values().size());
  for (size_t item = 0; const uint32_t place : places) {
    const std::span values = column[item++];
    if (values.empty()) absent_.resize(tiles + kSpare);
    Set((values.empty() ? absent_ : present_)[place / kTileItems], place);
    for (const Value value : values)
      held.push_back({.lo = place, .hi = static_cast<uint64_t>(value) ^ kSign});
  }
  hwy::VQSort(held.data(), held.size(), hwy::SortAscending());
  size_t distinct = 0;
  for (size_t i = 0; i < held.size(); ++i) distinct += i == 0 || held[i].hi != held[i - 1].hi ? 1 : 0;

  const bool ranked = TakesRanges(attribute);
  const bool listed = TakesLists(attribute);
  std::vector<Value> values;
  values.reserve(distinct);
  if (listed) starts_.reserve(distinct + 1);
  if (ranked) {
    digits_ = std::bit_width(std::max<size_t>(1, distinct) - 1);
    ranks_.resize((tiles + kSpare) * digits_);
  }
  for (auto first = held.begin(), end = first; first != held.end(); first = end) {
    end = std::find_if(first, held.end(), [&](const hwy::uint128_t& next) { return next.hi != first->hi; });
    const std::span own(first, end);
    if (ranked) {
      for (const auto [place, unused] : own) {
        for (size_t rest = values.size(); rest != 0; rest &= rest - 1)
          Set(ranks_[(place / kTileItems * digits_) + std::countr_zero(rest)], place);
      }
    }
    values.push_back(static_cast<Value>(first->hi ^ kSign));
    if (!listed) continue;
    starts_.push_back(places_.size());
    if (own.size() >= kCommonPerTile * tiles) {
      const auto mask = static_cast<uint32_t>(masks_.size() / tiles);
      places_.insert(places_.end(), {kCommon, mask});
      masks_.resize(masks_.size() + tiles);
      for (const auto [place, unused] : own) Set(masks_[(mask * tiles) + (place / kTileItems)], place);
    } else {
      for (const auto [place, unused] : own) places_.push_back(place);
    }
  }
  starts_.push_back(places_.size());
  values_ = SortedValues(std::move(values));
  places_.resize(places_.size() + kShortList);
  places_.shrink_to_fit();
  masks_.resize(masks_.size() + kSpare);
  masks_.shrink_to_fit();
}

void ColumnIndex::Compile(const Condition& condition, MaskProgram& program) const {
  const size_t tile = program.first_tile();
  if (!condition.allow_missing && !absent_.empty())
    program.Add({.kind = Kind::kHide, .items = &absent_[tile]});
  if (condition.has_range()) CompileRange(condition, program);
  if (!condition.any_of.empty()) {
    CompileList(condition.any_of, Kind::kList, program);
    program.Add({.kind = Kind::kHideUnlisted, .items = &present_[tile]});
  }
  if (!condition.none_of.empty()) CompileList(condition.none_of, Kind::kHide, program);
}

void ColumnIndex::CompileRange(const Condition& condition, MaskProgram& program) const {
  const Bits* const present = &present_[program.first_tile()];
  const size_t first = condition.min == INT64_MIN ? 0 : values_.RankOf(condition.min);
  const size_t end = condition.max == INT64_MAX ? values_.size() : values_.RankOf(condition.max + 1);
  if (first >= end) return program.Add({.kind = Kind::kHide, .items = present});
  const Bits* const ranks = ranks_.data() + (program.first_tile() * digits_);
  if (first > 0) program.Add({Kind::kHideBelow, digits_, static_cast<uint32_t>(first), present, ranks});
  if (end < values_.size())
    program.Add({Kind::kHideFrom, digits_, static_cast<uint32_t>(end), present, ranks});
}

// Each stage takes all values, so that their trips to memory overlap.
void ColumnIndex::CompileList(std::span<const Value> values, Kind kind, MaskProgram& program) const {
  thread_local std::vector<uint32_t> ranks;
  ranks.resize(values.size());
  for (const Value value : values) values_.FetchValues(value);
  size_t held = 0;
  for (const Value value : values) {
    const size_t rank = ranks[held] = values_.RankOf(value);
    held += static_cast<size_t>(values_.IsAt(value, rank));
  }
  ranks.resize(held);
  for (const uint32_t rank : ranks) __builtin_prefetch(&places_[starts_[rank]]);
  const size_t first_place = program.first_tile() * kTileItems;
  const size_t end_place = first_place + (program.tiles() * kTileItems);
  thread_local std::vector<uint32_t> gathered;
  size_t count = 0;
  for (const uint32_t rank : ranks) {
    const uint32_t* first = &places_[starts_[rank]];
    const uint32_t* end = places_.data() + starts_[rank + 1];
    if (first[0] == kCommon) {
      program.Add({.kind = kind, .items = &masks_[(first[1] * tiles_) + program.first_tile()]});
      continue;
    }
    if (gathered.size() < count + (end - first) + kShortList)
      gathered.resize(2 * (count + (end - first) + kShortList));
    std::memcpy(&gathered[count], first, kShortList * sizeof(uint32_t));
    if (std::cmp_greater(end - first, kShortList)) {
      if (program.tiles() < tiles_) {
        first = std::lower_bound(first, end, first_place);
        end = std::lower_bound(first, end, end_place);
      }
      std::copy(first, end, &gathered[count]);
    }
    count += end - first;
  }
  if (count == 0) return;
  Bits* const marked = program.NewMasks();
  // Those of other slices go to the first of the spare tiles.
  for (const uint32_t place : std::span(gathered).first(count))
    Set(marked[std::min((place - first_place) / kTileItems, program.tiles())], place);
  program.Add({.kind = kind, .items = marked});
}

}  // namespace genpin
