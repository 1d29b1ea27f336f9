#include "search/filter/tiled/attribute_index.h"

#include "absl/container/flat_hash_map.h"
#include "search/filter/tiled/column_index.h"

namespace genpin {

AttributeIndex::AttributeIndex(Attributes attributes, std::span<const uint32_t> items,
                               const Eligibility& every_item)
    : attributes_(std::move(attributes)),
      tiles_(items.size() / kTileItems),
      columns_(attributes_.columns.size()) {
  if (columns_.empty()) return;
  std::vector<uint32_t> places(attributes_.columns[0].size());
  for (size_t place = 0; place < items.size(); ++place) {
    if (every_item.Admits(place / kTileItems, place % kTileItems)) places[items[place]] = place;
  }
  places_ = std::make_shared<const std::vector<uint32_t>>(std::move(places));
  for (size_t attribute = 0; attribute < columns_.size(); ++attribute) Index(attribute);
}

void AttributeIndex::Index(size_t attribute) {
  columns_[attribute] = std::make_shared<const ColumnIndex>(attributes_.schema[static_cast<int>(attribute)],
                                                            attributes_.columns[attribute], *places_, tiles_);
}

void AttributeIndex::Compile(const Condition& condition, MaskProgram& program) const {
  columns_[condition.attribute]->Compile(condition, program);
}

AttributeIndex AttributeIndex::With(std::span<const uint32_t> items, const Attributes& changes) const {
  AttributeIndex changed = *this;
  changed.attributes_ = attributes_.With(items, changes);
  for (const pb::Attribute& attribute : changes.schema) {
    if (const std::optional<uint32_t> own = FindAttribute(attributes_.schema, attribute.name()))
      changed.Index(*own);
  }
  return changed;
}

std::shared_ptr<const AttributeIndex> ShardAttributes::Current() const {
  const absl::ReaderMutexLock lock(mutex_);
  return current_;
}

void ShardAttributes::Change(std::span<const Changes> all) {
  const absl::MutexLock one_at_a_time(changing_);
  std::shared_ptr<const AttributeIndex> other = Current();
  for (const auto& [ids, changes] : all) {
    absl::flat_hash_map<int64_t, uint32_t> row_of;
    for (uint32_t row = 0; row < ids.size(); ++row) row_of[ids[row]] = row;
    std::vector<uint32_t> items;
    std::vector<uint32_t> rows;
    for (uint32_t item = 0; item < ids_.size(); ++item) {
      const auto row = row_of.find(ids_[item]);
      if (row == row_of.end()) continue;
      items.push_back(item);
      rows.push_back(row->second);
    }
    if (!items.empty())
      other = std::make_shared<const AttributeIndex>(other->With(items, changes.Select(rows)));
  }
  const absl::MutexLock lock(mutex_);
  current_.swap(other);
}

}  // namespace genpin
