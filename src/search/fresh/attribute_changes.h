// The latest value that `items set` has given each attribute of each item, under one generation's schema.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "search/filter/tiled/attribute_index.h"
#include "search/lookup/id_places.h"

namespace genpin {

// Not thread-safe.
class AttributeChanges {
 public:
  explicit AttributeChanges(Schema schema) : schema_(std::move(schema)), changed_(schema_.size()) {}

  // The sum of their ChangedBytes.
  uint64_t bytes() const { return bytes_; }

  // Call in the log's order. A value that the schema's type cannot hold becomes kUnreadable.
  void Note(uint64_t position, std::span<const int64_t> ids, const Attributes& changes);
  // Takes later ones.
  void Absorb(AttributeChanges later);

  // `own`, unless it has been changed.
  std::span<const Value> ValuesOf(size_t attribute, int64_t id, std::span<const Value> own) const;

  // Shows each value that it has for an attribute of strings.
  void VisitStrings(absl::FunctionRef<void(Value)> visit) const;

  // Applies those with positions above `after` to a shard, in one step. Column by column, an item could pass
  // a filter that neither its old values pass nor its new. It looks up the changes or the items, whichever
  // are fewer.
  // `first` come before them, in the same step.
  void ApplyTo(ShardAttributes& shard, const IdPlaces& places, uint64_t after,
               std::vector<ShardAttributes::Changes> first = {}) const;

  // Whether it has a value for that.
  bool Has(size_t attribute, int64_t id) const { return changed_[attribute].contains(id); }

 private:
  struct Change {
    uint64_t position = 0;
    absl::InlinedVector<Value, 1> values;
  };

  void Put(size_t attribute, int64_t id, Change change);

  Schema schema_;
  uint64_t bytes_ = 0;
  std::vector<absl::flat_hash_map<int64_t, Change>> changed_;  // by attribute, and by id
};

}  // namespace genpin
