#include "search/fresh/attribute_changes.h"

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

void AttributeChanges::VisitStrings(absl::FunctionRef<void(Value)> visit) const {
  for (int attribute = 0; attribute < schema_.size(); ++attribute) {
    if (schema_[attribute].type() != pb::Attribute::STRING) continue;
    for (const auto& [id, change] : changed_[attribute]) std::ranges::for_each(change.values, visit);
  }
}

void AttributeChanges::ApplyTo(ShardAttributes& shard, const IdPlaces& places, uint64_t after,
                               std::vector<ShardAttributes::Changes> first) const {
  std::vector<ShardAttributes::Changes> all = std::move(first);
  for (size_t attribute = 0; attribute < changed_.size(); ++attribute) {
    const absl::flat_hash_map<int64_t, Change>& changed = changed_[attribute];
    std::vector<uint32_t> items;
    ColumnBuilder column;
    const auto take = [&](uint32_t item, const Change& change) {
      items.push_back(item);
      column.Add(change.values);
    };
    if (changed.size() <= places.ids().size()) {
      for (const auto& [id, change] : changed) {
        if (change.position <= after) continue;
        if (const std::optional<uint32_t> item = places.Find(id)) take(*item, change);
      }
    } else {
      for (uint32_t item = 0; item < places.ids().size(); ++item) {
        const auto found = changed.find(places.ids()[item]);
        if (found != changed.end() && found->second.position > after) take(item, found->second);
      }
    }
    if (items.empty()) continue;
    Attributes changes{.columns = {std::move(column).Build()}};
    *changes.schema.Add() = schema_[static_cast<int>(attribute)];
    all.push_back({std::move(items), std::move(changes)});
  }
  if (!all.empty()) shard.Change(all);
}

}  // namespace genpin
