#include "search/filter/tiled/attribute_index.h"

#include <algorithm>

#include "base/threads.h"
#include "search/filter/tiled/column_index.h"
#include "search/filter/tiled/tile_peaks.h"

namespace genpin {
namespace {

// Indexing a changed item again takes about as long as indexing so many of a whole column.
constexpr size_t kItemsForAChanged = 2;

// The new index, the sorted values that it is made from, and the changed ones a second time.
uint64_t BytesToSettle(const Column& column) {
  uint64_t values = 0;
  for (size_t item = 0; item < column.size(); ++item) values += column[item].size();
  return (8 * column.size()) + (64 * values);
}

std::shared_ptr<const TilePeaks> Raised(TilePeaks peaks, const Column& values,
                                        std::span<const uint32_t> places) {
  peaks.Raise(values, places);
  return std::make_shared<const TilePeaks>(std::move(peaks));
}

}  // namespace

AttributeIndex::AttributeIndex(Attributes attributes, std::span<const uint32_t> items,
                               const Eligibility& every_item)
    : attributes_(std::move(attributes)),
      tiles_(items.size() / kTileItems),
      columns_(attributes_.columns.size()),
      changed_(columns_.size()),
      peaks_(columns_.size()) {
  if (columns_.empty()) return;
  std::vector<uint32_t> places(attributes_.columns[0].size());
  for (size_t place = 0; place < items.size(); ++place) {
    if (every_item.Admits(place / kTileItems, place % kTileItems)) places[items[place]] = place;
  }
  places_ = std::make_shared<const std::vector<uint32_t>>(std::move(places));
  for (size_t number = 0; const pb::Attribute& attribute : attributes_.schema) {
    const Column& column = attributes_.columns[number];
    columns_[number] = std::make_shared<const ColumnIndex>(attribute, column, *places_, tiles_);
    if (TakesRanges(attribute)) peaks_[number] = Raised(TilePeaks(tiles_), column, *places_);
    ++number;
    RestInBackground();
  }
}

// NOLINTNEXTLINE(misc-no-recursion): branches are at most kMostNesting deep.
size_t AttributeIndex::NextPossible(const Filter& filter, size_t tile, size_t end) const {
  for (const Condition& condition : filter) {
    if (condition.min > INT64_MIN && !condition.allow_missing && peaks_[condition.attribute] != nullptr)
      tile = peaks_[condition.attribute]->Next(condition.min, tile, end);
    if (condition.either.empty()) continue;
    size_t earliest = end;
    for (const Filter& branch : condition.either)
      earliest = std::min(earliest, NextPossible(branch, tile, end));
    tile = earliest;
  }
  return tile;
}

void AttributeIndex::LookUp(const Filter& filter, FoundLists& found) const {
  ForEachTest(filter, [&](const Condition& test) { columns_[test.attribute]->LookUp(test, found); });
}

Blocks AttributeIndex::CompileTest(const Condition& condition, MaskProgram& program,
                                   bool may_be_rough) const {
  const auto& changed = changed_[condition.attribute];
  const Blocks possible = columns_[condition.attribute]->Compile(
      condition, program, {.alone = changed == nullptr, .may_be_rough = may_be_rough});
  if (changed == nullptr) return possible;
  return possible | changed->Compile(condition, program, {.alone = false, .may_be_rough = false});
}

// NOLINTNEXTLINE(misc-no-recursion): branches are at most kMostNesting deep.
Blocks AttributeIndex::Compile(const Condition& condition, MaskProgram& program) const {
  if (condition.either.empty()) return CompileTest(condition, program, /*may_be_rough=*/false);
  using Kind = MaskProgram::Step::Kind;
  Blocks possible = 0;
  for (const Filter& branch : condition.either) {
    program.Control(&branch == condition.either.data() ? Kind::kFirstBranch : Kind::kNextBranch);
    Blocks own = kAllBlocks;
    for (const Condition& inner : branch) own &= Compile(inner, program);
    possible |= own;
  }
  program.Control(Kind::kEndBranches);
  return possible;
}

Blocks AttributeIndex::CompileRoughly(const Filter& filter, MaskProgram& program) const {
  Blocks possible = kAllBlocks;
  // Where the index keeps an attribute's values apart, a list of them leaves nothing of most tiles.
  for (const Condition& condition : filter) {
    if (!condition.any_of.empty()) possible &= Compile(condition, program);
    if (possible == 0) return 0;
  }
  for (const Condition& condition : filter) {
    if (!condition.any_of.empty()) continue;
    possible &= condition.has_range() && MayBeRough(attributes_.columns[condition.attribute])
                    ? CompileTest(condition, program, /*may_be_rough=*/true)
                    : Compile(condition, program);
  }
  return possible;
}

std::vector<uint32_t> AttributeIndex::PlacesOf(std::span<const uint32_t> items) const {
  std::vector<uint32_t> places(items.size());
  std::ranges::transform(items, places.begin(), [&](uint32_t item) { return (*places_)[item]; });
  return places;
}

void AttributeIndex::IndexChanges(size_t number, std::span<const uint32_t> items, const Column& before) {
  const pb::Attribute& attribute = attributes_.schema[static_cast<int>(number)];
  const Column& column = attributes_.columns[number];
  std::vector<ColumnIndex::Edit> edits;
  edits.reserve(items.size());
  for (const uint32_t item : items) edits.push_back({(*places_)[item], before[item], column[item]});
  if (std::optional<ColumnIndex> edited = columns_[number]->Edited(attribute, edits)) {
    columns_[number] = std::make_shared<const ColumnIndex>(*std::move(edited));
    return;
  }
  const std::vector<uint32_t> places = PlacesOf(column.changed());
  columns_[number] = std::make_shared<const ColumnIndex>(columns_[number]->Without(places));
  changed_[number] =
      std::make_shared<const ColumnIndex>(attribute, column.Select(column.changed()), places, tiles_);
}

AttributeIndex AttributeIndex::With(std::span<const uint32_t> items, const Attributes& changes) const {
  AttributeIndex next = *this;
  for (size_t number = 0; const pb::Attribute& attribute : changes.schema) {
    const Column& values = changes.columns[number++];
    const std::optional<uint32_t> own = FindAttribute(attributes_.schema, attribute.name());
    if (!own || !Alike(attributes_.schema[static_cast<int>(*own)], attribute)) continue;
    next.attributes_.columns[*own] = attributes_.columns[*own].With(items, values);
    if (TakesRanges(attribute)) next.peaks_[*own] = Raised(*next.peaks_[*own], values, PlacesOf(items));
    next.IndexChanges(*own, items, attributes_.columns[*own]);
  }
  return next;
}

AttributeIndex AttributeIndex::Settled(size_t attribute) const {
  AttributeIndex next = *this;
  const Column& column = next.attributes_.columns[attribute] = attributes_.columns[attribute].Settled();
  if (changed_[attribute] == nullptr) return next;
  next.columns_[attribute] = std::make_shared<const ColumnIndex>(
      attributes_.schema[static_cast<int>(attribute)], column, *places_, tiles_);
  next.changed_[attribute] = nullptr;
  return next;
}

AttributeIndex AttributeIndex::On(const AttributeIndex& settled, size_t attribute) const {
  const Column& column = attributes_.columns[attribute];
  AttributeIndex next = *this;
  const Column& earlier = next.attributes_.columns[attribute] = settled.attributes_.columns[attribute];
  next.columns_[attribute] = settled.columns_[attribute];
  next.changed_[attribute] = nullptr;
  std::vector<uint32_t> later;
  std::ranges::copy_if(column.changed(), std::back_inserter(later),
                       [&](uint32_t item) { return !std::ranges::equal(column[item], earlier[item]); });
  if (later.empty()) return next;
  Attributes changes{.columns = {column.Select(later)}};
  *changes.schema.Add() = attributes_.schema[static_cast<int>(attribute)];
  return next.With(later, changes);
}

std::shared_ptr<const AttributeIndex> ShardAttributes::Current() const {
  const absl::ReaderMutexLock lock(mutex_);
  return current_;
}

void ShardAttributes::Change(std::span<const Changes> all) {
  const absl::MutexLock one_at_a_time(changing_);
  std::shared_ptr<const AttributeIndex> other = Current();
  for (const auto& [items, changes] : all) {
    other = std::make_shared<const AttributeIndex>(other->With(items, changes));
    for (const pb::Attribute& attribute : changes.schema) {
      if (const std::optional<uint32_t> own = FindAttribute(schema_, attribute.name()))
        indexed_[*own] += other->attributes().columns[*own].changed().size();
    }
  }
  const absl::MutexLock lock(mutex_);
  current_.swap(other);
}

bool ShardAttributes::Settle(uint64_t most_bytes) {
  const absl::MutexLock one_at_a_time(settling_);
  absl::ReleasableMutexLock looking(changing_);
  const std::vector<size_t> indexed = indexed_;
  const std::shared_ptr<const AttributeIndex> before = Current();
  looking.Release();
  for (size_t attribute = 0; attribute < indexed.size(); ++attribute) {
    const Column& column = before->attributes().columns[attribute];
    if (kItemsForAChanged * indexed[attribute] <= column.size() || BytesToSettle(column) > most_bytes)
      continue;
    const AttributeIndex settled = before->Settled(attribute);
    const absl::MutexLock no_changes(changing_);
    indexed_[attribute] = 0;
    auto other = std::make_shared<const AttributeIndex>(Current()->On(settled, attribute));
    const absl::MutexLock lock(mutex_);
    current_.swap(other);
    return true;
  }
  return false;
}

}  // namespace genpin
