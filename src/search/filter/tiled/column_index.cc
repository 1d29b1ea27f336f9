#include "search/filter/tiled/column_index.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "hwy/contrib/sort/vqsort.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

constexpr size_t kSpare = MaskProgram::kTogether;
// A column with more has an index too large to copy for each change.
constexpr size_t kMostValuesToEdit = 64;

using Kind = MaskProgram::Step::Kind;

// A compacted column, and the ranks of its values among the distinct ones.
class RankedColumn {
 public:
  explicit RankedColumn(const Column& column) : column_(column.Compacted()) {
    if (column_.starts().empty()) return;
    // Its rows are lists, so it does not have its values in order.
    std::vector<Value> all;
    all.reserve(column_.values().size());
    for (size_t row = 0; row + 1 < column_.starts().size(); ++row) {
      const uint32_t start = column_.starts()[row];
      const std::span own = column_.values().subspan(start, column_.starts()[row + 1] - start);
      if (!IsUnreadable(own)) all.insert(all.end(), own.begin(), own.end());
    }
    hwy::VQSort(all.data(), all.size(), hwy::SortAscending());
    members_ =
        std::make_shared<const SortedValues>(std::vector(all.begin(), std::ranges::unique(all).begin()));
  }

  // They ascend, and `storage` keeps them.
  std::span<const Value> values() const { return members_ ? members_->values() : column_.values(); }
  std::shared_ptr<const void> storage() const {
    return members_ ? std::shared_ptr<const void>(members_) : std::make_shared<const Column>(column_);
  }

  std::span<const Value> operator[](size_t item) const { return column_[item]; }
  // `value` lies in a result of that.
  size_t RankOf(const Value& value) const {
    return members_ ? members_->RankOf(value) : &value - column_.values().data();
  }
  size_t CountValues() const {
    size_t count = 0;
    for (size_t item = 0; item < column_.size(); ++item) count += column_[item].size();
    return count;
  }

 private:
  Column column_;
  std::shared_ptr<const SortedValues> members_;  // of its lists, if it has any
};

// Writes the digits of the ranks, which go by place, 64 places at a time.
void WriteDigits(std::span<const uint32_t> by_place, size_t digits, size_t stride, std::span<Bits> ranks) {
  constexpr uint64_t kLowBits = 0x0101010101010101;
  constexpr uint64_t kGather = 0x0102040810204080;  // moves the low bit of each byte into the top byte
  constexpr size_t kTileWords = kTileItems / 64;
  std::array<uint8_t, 64> bytes{};  // the one with this digit, of each place
  for (size_t word = 0; word < by_place.size() / 64; ++word) {
    for (size_t digit = 0; digit < digits; ++digit) {
      for (size_t i = 0; digit % 8 == 0 && i < bytes.size(); ++i)
        bytes[i] = by_place[(64 * word) + i] >> digit;
      uint64_t bits = 0;
      for (size_t first = 0; const uint64_t eight : std::bit_cast<std::array<uint64_t, 8>>(bytes)) {
        bits |= (((eight >> (digit % 8)) & kLowBits) * kGather >> 56) << first;
        first += 8;
      }
      ranks[(stride * digit) + (word / kTileWords)].words[word % kTileWords] = bits;
    }
  }
}

}  // namespace

inline void ColumnIndex::SetRank(ByValue& by_value, uint32_t place, size_t rank) const {
  const size_t bit = place % 64;
  for (size_t digit = 0; digit < digits_; ++digit) {
    uint64_t& word = by_value.ranks[(stride_ * digit) + (place / kTileItems)].words[place % kTileItems / 64];
    word = (word & ~(uint64_t{1} << bit)) | (((rank >> digit) & 1U) << bit);
  }
}

ColumnIndex::ColumnIndex(const pb::Attribute& attribute, const Column& column,
                         std::span<const uint32_t> places, size_t tiles)
    : present_(tiles + kSpare) {
  const RankedColumn ranked(column);
  ByValue by_value{.values = ranked.values(), .storage = ranked.storage()};
  if (TakesRanges(attribute)) {
    digits_ = std::bit_width(std::max<size_t>(2, by_value.values.size()) - 1);
    // An odd number of blocks, or the digits of one would share their sets of the cache.
    stride_ = (((tiles + (2 * kSpare) - 1) / kSpare) | 1U) * kSpare;
    by_value.ranks.resize(size_t{stride_} * digits_);
  }
  const bool listed = TakesLists(attribute);
  const bool is_rough = digits_ > 0 && by_value.values.size() >= kLeastRoughValues;
  RoughRanges::Counts counts{};
  std::vector<uint64_t> entries;
  if (listed) entries.reserve(ranked.CountValues());
  std::vector<uint32_t> ranks(digits_ > 0 ? tiles * kTileItems : 0);
  for (size_t item = 0; item < places.size(); ++item) {
    const uint32_t place = places[item];
    const std::span values = ranked[item];
    std::vector<Bits>& masks = values.empty() ? absent_ : IsUnreadable(values) ? unreadable_ : present_;
    if (masks.empty()) masks.resize(tiles + kSpare);
    Mark(masks[place / kTileItems], place);
    if (&masks != &present_) continue;
    for (const Value& value : values) {
      const size_t rank = ranked.RankOf(value);
      if (listed) entries.push_back(ValuePlaces::Entry(rank, place));
      if (is_rough) ++counts[rank >> (digits_ - RoughRanges::kDigits)];
      if (digits_ > 0) ranks[place] = rank;
    }
  }
  WriteDigits(std::exchange(ranks, {}), digits_, stride_, by_value.ranks);
  if (is_rough) by_value.rough = RoughRanges(by_value.values, digits_, counts);
  if (listed) by_value.places = ValuePlaces({by_value.values, by_value.storage}, std::move(entries), tiles);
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

std::optional<ColumnIndex> ColumnIndex::Edited(const pb::Attribute& attribute,
                                               std::span<const Edit> edits) const {
  if (!whole_ || by_value_->values.size() > kMostValuesToEdit) return std::nullopt;
  ColumnIndex edited = *this;
  ByValue by_value = *by_value_;
  const auto set = [&](uint32_t place, std::span<const Value> values, bool has) {
    if (IsUnreadable(values)) return false;
    std::vector<Bits>& masks = values.empty() ? edited.absent_ : edited.present_;
    masks.resize(present_.size());
    has ? Mark(masks[place / kTileItems], place) : Unmark(masks[place / kTileItems], place);
    for (const Value value : values) {
      const size_t rank = std::ranges::lower_bound(by_value.values, value) - by_value.values.begin();
      if (rank == by_value.values.size() || by_value.values[rank] != value) return false;
      if (TakesLists(attribute) && !by_value.places.Set(rank, place, has)) return false;
      SetRank(by_value, place, rank);
    }
    return true;
  };
  for (const Edit& edit : edits) {
    if (!set(edit.place, edit.before, false) || !set(edit.place, edit.after, true)) return std::nullopt;
  }
  edited.by_value_ = std::make_shared<const ByValue>(std::move(by_value));
  return edited;
}

void ColumnIndex::CompileRange(const Condition& condition, const Bits* items, MaskProgram& program,
                               bool may_be_rough) const {
  const size_t tile = program.first_tile();
  MaskProgram::Step step{.kind = Kind::kHideOutside,
                         .digits = digits_,
                         .stride = stride_,
                         .items = items,
                         .ranks = &by_value_->ranks[tile]};
  const std::optional<RoughRanges::Bounds> rough =
      may_be_rough ? by_value_->rough.Around(condition) : std::nullopt;
  if (!rough) return program.AddRange(step, condition, by_value_->values);
  step.ranks += size_t{stride_} * (digits_ - rough->digits);
  step.digits = rough->digits;
  step.first = rough->first;
  step.end = rough->end;
  if (step.first != 0 || step.end != 0) program.Add(step);
}

Blocks ColumnIndex::Compile(const Condition& condition, MaskProgram& program, Manner manner) const {
  const size_t tile = program.first_tile();
  const bool missing_pass = condition.allow_missing && !absent_.empty();
  // The items that a range or a list is to judge. Where all others fail anyway, that spares reading a mask.
  const Bits* const judged = manner.alone && !missing_pass ? nullptr : &present_[tile];
  if (condition.any_of.empty() || judged != nullptr) {
    if (!unreadable_.empty()) program.Add({.kind = Kind::kHide, .items = &unreadable_[tile]});
    if (!condition.allow_missing && !absent_.empty())
      program.Add({.kind = Kind::kHide, .items = &absent_[tile]});
  }
  if (condition.has_range()) CompileRange(condition, judged, program, manner.may_be_rough);
  Blocks possible = kAllBlocks;
  if (!condition.any_of.empty()) {
    possible = by_value_->places.Compile(condition.any_of, Kind::kList, program);
    program.Add({.kind = Kind::kHideUnlisted, .items = judged});
  }
  if (!condition.none_of.empty()) {
    by_value_->places.Compile(condition.none_of, whole_ ? Kind::kHide : Kind::kList, program);
    if (!whole_) program.Add({.kind = Kind::kHideListed, .items = &present_[tile]});
  }
  return missing_pass ? kAllBlocks : possible;
}

}  // namespace genpin
