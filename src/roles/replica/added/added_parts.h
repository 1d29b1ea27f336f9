// Added items lie in a few parts, each laid out like a shard. The newest is built again as items come, and
// the others are merged now and then.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "genpin/internal/manifest.pb.h"
#include "roles/replica/served_shard.h"
#include "search/fresh/parts.h"

namespace genpin {

// Immutable, but for what it remembers. Thread-safe.
class AddedPart {
 public:
  AddedPart(std::shared_ptr<const Shard> data, std::vector<uint32_t> shards, uint32_t shard_count,
            const Takedowns& takedowns);

  // It has no item of any other.
  const std::vector<uint32_t>& shards() const { return shards_; }
  const Shard& data() const { return *data_; }
  const Items& items() const { return data_->items(); }
  const std::shared_ptr<const ServedShard>& served() const { return served_; }
  uint64_t bytes() const { return bytes_; }
  // `base`, and besides that it hides the items of all other shards. Both lists ascend. A null mask hides
  // nothing.
  ServedShard::Mask Only(const std::vector<uint32_t>& shards, const ServedShard::Mask& base) const;

 private:
  struct Narrowed {
    std::vector<uint32_t> shards;
    ServedShard::Mask base;
    ServedShard::Mask mask;
  };

  const std::shared_ptr<const Shard> data_;
  const std::shared_ptr<const ServedShard> served_;
  const std::vector<uint32_t> shards_;
  const std::vector<std::vector<uint32_t>> places_;  // of the items of each of those
  const uint64_t bytes_;
  mutable absl::Mutex mutex_;
  mutable std::deque<Narrowed> masks_ ABSL_GUARDED_BY(mutex_);
};

using AddedParts = std::span<const std::shared_ptr<const AddedPart>>;

// The last part, if it is small enough to be built again with the next items.
AddedParts TailOf(AddedParts parts);
// A part to rid of the shards beyond so many, or else a row of parts that pays to merge. The outcome has at
// most so many bytes. Empty if there is none.
AddedParts WorthRebuilding(AddedParts parts, size_t shards, uint64_t most_bytes);
// Of the rows, and what the parts have of these shards. Null if that is nothing.
absl::StatusOr<std::shared_ptr<const AddedPart>> BuildAddedPart(const pb::Manifest& manifest,
                                                                std::vector<uint32_t> shards, AddedRows rows,
                                                                AddedParts parts, const Takedowns& takedowns);

}  // namespace genpin
