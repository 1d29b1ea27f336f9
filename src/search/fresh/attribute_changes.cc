#include "search/fresh/attribute_changes.h"

namespace genpin {

size_t AttributeChanges::size() const {
  size_t values = 0;
  for (const auto& by_id : changed_) values += by_id.size();
  return values;
}

void AttributeChanges::Note(uint64_t position, std::span<const int64_t> ids, const Attributes& changes) {
  for (size_t number = 0; const pb::Attribute& attribute : changes.schema) {
    const Column& column = changes.columns[number++];
    const std::optional<uint32_t> own = FindAttribute(schema_, attribute.name());
    if (!own) continue;
    const bool alike = Alike(attribute, schema_[static_cast<int>(*own)]);
    for (size_t item = 0; item < ids.size(); ++item) {
      const std::span values = alike ? column[item] : std::span<const Value>();
      changed_[*own][ids[item]] = {position, {values.begin(), values.end()}};
    }
  }
}

void AttributeChanges::Absorb(AttributeChanges later) {
  for (size_t attribute = 0; attribute < changed_.size(); ++attribute) {
    for (auto& [id, change] : later.changed_[attribute]) changed_[attribute][id] = std::move(change);
  }
}

std::span<const Value> AttributeChanges::ValuesOf(size_t attribute, int64_t id,
                                                  std::span<const Value> own) const {
  const auto found = changed_[attribute].find(id);
  return found == changed_[attribute].end() ? own : std::span<const Value>(found->second.values);
}

void AttributeChanges::ApplyTo(std::span<ShardAttributes* const> shards, uint64_t after) const {
  for (size_t attribute = 0; attribute < changed_.size(); ++attribute) {
    std::vector<int64_t> ids;
    ColumnBuilder column;
    for (const auto& [id, change] : changed_[attribute]) {
      if (change.position <= after) continue;
      ids.push_back(id);
      column.Add(change.values);
    }
    if (ids.empty()) continue;
    Attributes changes{.columns = {std::move(column).Build()}};
    *changes.schema.Add() = schema_[static_cast<int>(attribute)];
    for (ShardAttributes* const shard : shards) shard->Change(ids, changes);
  }
}

}  // namespace genpin
