// Gets the segments of the item log that some shards of one index need: from the disk, a relay or the store.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "roles/replica/added/segment_relay.h"
#include "roles/replica/added/segment_shelf.h"

namespace genpin {

// Thread-safe. `index` must outlive it.
class LogReader {
 public:
  using Spare = absl::FunctionRef<uint64_t()>;

  // It fetches the items of `shelved`, which ascend.
  LogReader(std::shared_ptr<SegmentReader> segments, const pb::IndexDescription& index, Path data_dir,
            std::span<const uint32_t> shelved);

  const ItemLog& log() const { return segments_->log(); }
  const SegmentShelf& shelf() const { return shelf_; }

  // For a reader that begins at the stream's start.
  absl::StatusOr<std::vector<SegmentName>> ListAdditions(const pb::ItemStream& stream) const;
  absl::StatusOr<std::vector<SegmentName>> ListChanges(const pb::ItemStream& stream) const;
  // No more at a time than there is memory to spare for. The caller keeps the items of so many shards.
  absl::Status Fetch(const pb::ItemStream& stream, std::span<const SegmentName> names, size_t shards,
                     Spare spare, ItemLog::NamedVisitor visit) const;
  // The ids whose home is one of `shards`, and that the catalog has on any shard. Both ascend.
  absl::StatusOr<std::vector<int64_t>> ReadCatalog(const std::vector<uint32_t>& shards) const;

  // Frees the disk of the changes that packs among these replace.
  void DropPackedChanges(std::span<const SegmentName> read) const;
  // Swaps the changes on the disk for the store's packs, if that halves them.
  absl::Status PackShelvedChanges(const pb::ItemLogHead& head, uint64_t spare) const;

 private:
  const std::shared_ptr<SegmentReader> segments_;
  const pb::IndexDescription& index_;
  const Path data_dir_;
  const SegmentShelf shelf_;
  const SegmentShelf changes_shelf_{data_dir_, {}};
};

}  // namespace genpin
