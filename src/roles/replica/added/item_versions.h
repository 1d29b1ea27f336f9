// Which version of each id some shards serve. The catalog's comes first, and then that of the first addition.
// A change of an attribute holds over either, whenever it was made.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "genpin/internal/index.pb.h"
#include "genpin/internal/item_log.pb.h"
#include "roles/replica/added/logged_texts.h"
#include "roles/replica/added/parked_changes.h"
#include "search/format/homes.h"
#include "search/fresh/attribute_changes.h"
#include "search/fresh/parts.h"

namespace genpin {

// Not thread-safe. `index` and `texts` must outlive it.
class ItemVersions {
 public:
  // `schema` is that of `index`, as it is Separated.
  ItemVersions(const pb::IndexDescription& index, Schema schema, std::span<const uint32_t> shards,
               Path data_dir, LoggedTexts& texts);

  const Schema& schema() const { return schema_; }

  bool HoldsShard(uint32_t shard) const { return held_[shard]; }
  bool Holds(int64_t id) const { return held_[HomeShard(id, held_.size())]; }
  // Forgets the additions to all other shards.
  void HoldOnly(std::span<const uint32_t> shards);

  bool knows_catalog() const { return in_catalog_.has_value(); }
  // The ids that belong here, and that the catalog has on any shard, ascending.
  void SetCatalog(std::vector<int64_t> ids) { in_catalog_ = std::move(ids); }

  // Appends the items of `batch` that are the first of their ids to `rows`, with the values that hold now.
  // `changes` are those after the export's position.
  absl::Status Add(const pb::ItemBatch& batch, const Attributes& given, const AttributeChanges& changes,
                   AddedRows& rows);
  // Whether the addition that counted for that id had these values, by their DigestOfValues.
  bool WasAddedWith(int64_t id, uint64_t digest) const;
  void ForgetAdditions() { added_.clear(); }

  // For a change from before the export's position. The catalog has it, but no addition undoes it.
  void Park(std::span<const int64_t> ids, const Attributes& changes);
  // Of those, and of the texts.
  uint64_t bytes() const { return parked_.bytes() + texts_.bytes(); }

 private:
  // False if it belongs elsewhere, or is known to be in the catalog.
  bool MayBeAdded(int64_t id) const;
  bool HoldsStrings(size_t attribute) const {
    return schema_[static_cast<int>(attribute)].type() == pb::Attribute::STRING;
  }

  const pb::IndexDescription& index_;
  const Schema schema_;
  LoggedTexts& texts_;
  std::vector<bool> held_;  // by shard
  std::optional<std::vector<int64_t>> in_catalog_;
  absl::flat_hash_map<int64_t, uint64_t> added_;
  ParkedChanges parked_;
};

}  // namespace genpin
