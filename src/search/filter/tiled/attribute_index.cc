#include "search/filter/tiled/attribute_index.h"

#include <algorithm>

#include "search/filter/tiled/column_index.h"

namespace genpin {

AttributeIndex::AttributeIndex(Attributes attributes, std::span<const uint32_t> items,
                               const Eligibility& every_item)
    : attributes_(std::move(attributes)),
      tiles_(items.size() / kTileItems),
      columns_(attributes_.columns.size()),
      changed_(columns_.size()) {
  if (columns_.empty()) return;
  std::vector<uint32_t> places(attributes_.columns[0].size());
  for (size_t place = 0; place < items.size(); ++place) {
    if (every_item.Admits(place / kTileItems, place % kTileItems)) places[items[place]] = place;
  }
  places_ = std::make_shared<const std::vector<uint32_t>>(std::move(places));
  for (size_t number = 0; const pb::Attribute& attribute : attributes_.schema) {
    columns_[number] =
        std::make_shared<const ColumnIndex>(attribute, attributes_.columns[number], *places_, tiles_);
    ++number;
  }
}

void AttributeIndex::Compile(const Condition& condition, MaskProgram& program) const {
  columns_[condition.attribute]->Compile(condition, program);
  if (const auto& changed = changed_[condition.attribute]) changed->Compile(condition, program);
}

std::vector<uint32_t> AttributeIndex::PlacesOf(std::span<const uint32_t> items) const {
  std::vector<uint32_t> places(items.size());
  std::ranges::transform(items, places.begin(), [&](uint32_t item) { return (*places_)[item]; });
  return places;
}

AttributeIndex AttributeIndex::With(std::span<const uint32_t> items, const Attributes& changes) const {
  AttributeIndex next = *this;
  for (size_t number = 0; const pb::Attribute& attribute : changes.schema) {
    const Column& values = changes.columns[number++];
    const std::optional<uint32_t> own = FindAttribute(attributes_.schema, attribute.name());
    if (!own || !Alike(attributes_.schema[static_cast<int>(*own)], attribute)) continue;
    const Column& column = next.attributes_.columns[*own] = attributes_.columns[*own].With(items, values);
    const std::vector<uint32_t> places = PlacesOf(column.changed());
    next.columns_[*own] = std::make_shared<const ColumnIndex>(columns_[*own]->Without(places));
    next.changed_[*own] =
        std::make_shared<const ColumnIndex>(attribute, column.Select(column.changed()), places, tiles_);
  }
  return next;
}

std::shared_ptr<const AttributeIndex> ShardAttributes::Current() const {
  const absl::ReaderMutexLock lock(mutex_);
  return current_;
}

void ShardAttributes::Change(std::span<const Changes> all) {
  const absl::MutexLock one_at_a_time(changing_);
  std::shared_ptr<const AttributeIndex> other = Current();
  for (const auto& [items, changes] : all)
    other = std::make_shared<const AttributeIndex>(other->With(items, changes));
  const absl::MutexLock lock(mutex_);
  current_.swap(other);
}

}  // namespace genpin
