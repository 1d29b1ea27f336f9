// Compares an export's attributes with the last values that `items set` has given.
#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "rollout/items/item_log.h"
#include "search/format/items.h"

namespace genpin {

// One attribute of one item, in a fixed size.
class ValueDigest {
 public:
  ValueDigest() = default;
  explicit ValueDigest(std::span<const Value> values);

  // A list has no order, and a float may have passed through a column of 32 bits on either way.
  bool Matches(const ValueDigest& other, const pb::Attribute& attribute) const;

 private:
  Value value_ = 0;    // or the members' hash
  uint8_t count_ = 0;  // 2 for any more
};

struct LoggedChange {
  uint64_t position = 0;
  ValueDigest value;
};

// By id, and by the attribute's number in the export.
using LoggedChanges = absl::flat_hash_map<std::pair<int64_t, int>, LoggedChange>;

// The changes up to the index's position, other than those that later ones replace, for which the export has
// another value. It keeps only those in memory for which `counts` holds, which must then hold for later ones.
using ChangeCounts = absl::FunctionRef<bool(int64_t id, int attribute, uint64_t position)>;
absl::StatusOr<LoggedChanges> FindUndoneChanges(const ItemLog& log, const pb::ItemLogHead& head,
                                                const pb::IndexDescription& index,
                                                std::span<const Items> shards, ChangeCounts counts);

}  // namespace genpin
