// Finds the attributes in the item log that a generation's types cannot hold.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "rollout/items/item_log.h"

namespace genpin {

// Not thread-safe.
class LostValues {
 public:
  LostValues(ItemLog log, pb::IndexDescription index) : log_(log), index_(std::move(index)) {}

  // Words that complete "generation 7 ...", or nothing if it loses no value. It reads all that the generation
  // would, or what has come since the last call.
  absl::StatusOr<std::string> Describe(const pb::ItemLogHead& head);

 private:
  absl::Status Read(const pb::ItemStream& stream, uint64_t& read);

  const ItemLog log_;
  const pb::IndexDescription index_;
  uint64_t additions_read_ = index_.position();
  uint64_t changes_read_ = index_.position();
  std::map<uint32_t, absl::flat_hash_set<int64_t>> lost_;  // by attribute
};

}  // namespace genpin
