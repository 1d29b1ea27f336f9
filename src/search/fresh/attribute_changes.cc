#include "search/fresh/attribute_changes.h"

#include <ranges>

#include "search/filter/spelling.h"
#include "search/fresh/prices.h"

namespace genpin {

void AttributeChanges::Put(size_t attribute, int64_t id, Change change) {
  const auto [kept, is_new] = changed_[attribute].try_emplace(id);
  if (!is_new) bytes_ -= ChangedBytes(kept->second.values.size());
  bytes_ += ChangedBytes(change.values.size());
  std::swap(kept->second, change);
}

void AttributeChanges::Note(uint64_t position, std::span<const int64_t> ids, const Attributes& changes) {
  for (size_t number = 0; number < changed_.size(); ++number) {
    const std::optional<Column> found = ColumnFor(changes, schema_, number);
    if (!found) continue;
    const Column& column = *found;
    for (size_t item = 0; item < ids.size(); ++item) {
      Put(number, ids[item], {position, {column[item].begin(), column[item].end()}});
    }
  }
}

void AttributeChanges::Absorb(AttributeChanges later) {
  if (bytes_ == 0) return std::swap(*this, later);
  for (size_t attribute = 0; attribute < changed_.size(); ++attribute) {
    for (auto& [id, change] : later.changed_[attribute]) Put(attribute, id, std::move(change));
  }
}

std::span<const Value> AttributeChanges::ValuesOf(size_t attribute, int64_t id,
                                                  std::span<const Value> own) const {
  const auto found = changed_[attribute].find(id);
  return found == changed_[attribute].end() ? own : std::span<const Value>(found->second.values);
}

void AttributeChanges::ApplyTo(std::span<ShardAttributes* const> shards, uint64_t after) const {
  std::vector<ShardAttributes::Changes> all;
  for (size_t attribute = 0; attribute < changed_.size(); ++attribute) {
    std::vector<int64_t> ids;
    ColumnBuilder column;
    size_t items = 0;
    size_t values = 0;
    for (const Change& change : std::views::values(changed_[attribute])) {
      if (change.position <= after) continue;
      ++items;
      values += change.values.size();
    }
    ids.reserve(items);
    column.Reserve(items, values);
    for (const auto& [id, change] : changed_[attribute]) {
      if (change.position <= after) continue;
      ids.push_back(id);
      column.Add(change.values);
    }
    if (ids.empty()) continue;
    Attributes changes{.columns = {std::move(column).Build()}};
    *changes.schema.Add() = schema_[static_cast<int>(attribute)];
    all.push_back({std::move(ids), std::move(changes)});
  }
  for (ShardAttributes* const shard : shards) shard->Change(all);
}

}  // namespace genpin
