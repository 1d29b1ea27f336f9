// Finds the attributes in the item log that a generation's types cannot hold, or that its names would
// take for other attributes than the serving generation does.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "rollout/items/item_log.h"
#include "search/filter/attributes.h"

namespace genpin {

// Not thread-safe.
class LostValues {
 public:
  // `serving` is empty if it is not known.
  LostValues(ItemLog log, pb::IndexDescription index, Schema serving = {})
      : log_(log), index_(std::move(index)), serving_(std::move(serving)) {}

  // If not, a generation with `staged` takes each value as the serving one does, and none needs a look.
  static bool ArePossible(const Schema& staged, const Schema& serving);

  // Words that complete "generation 7 ...", or nothing if it loses no value. It reads all that the generation
  // would, or what has come since the last call.
  absl::StatusOr<std::string> Describe(const pb::ItemLogHead& head);

 private:
  absl::Status Read(const pb::ItemStream& stream, uint64_t& read);

  const ItemLog log_;
  const pb::IndexDescription index_;
  const Schema serving_;
  uint64_t additions_read_ = index_.position();
  uint64_t changes_read_ = index_.position();
  std::map<uint32_t, absl::flat_hash_set<int64_t>> lost_;     // by attribute
  std::map<uint32_t, absl::flat_hash_set<int64_t>> strayed_;  // by the attribute that they would reach
};

}  // namespace genpin
