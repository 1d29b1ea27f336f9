// Gets the segments of the item log that some shards of one index need: from the disk, a relay or the store.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "roles/replica/added/segment_relay.h"
#include "roles/replica/added/segment_shelf.h"
#include "search/filter/attributes.h"

namespace genpin {

// Thread-safe. `index` must outlive it.
class LogReader {
 public:
  // It fetches the items of `shelved`, which ascend.
  LogReader(std::shared_ptr<SegmentReader> segments, const pb::IndexDescription& index, Path data_dir,
            std::span<const uint32_t> shelved, std::shared_ptr<MemoryLedger> ledger);

  const ItemLog& log() const { return segments_->log(); }
  const std::shared_ptr<SegmentReader>& segments() const { return segments_; }
  const Path& data_dir() const { return data_dir_; }
  SegmentShelf shelf() const { return *shelf_.load(); }
  // From now on it fetches the items of these alone, which are among those so far. The disk keeps what it
  // has.
  void FetchOnly(std::span<const uint32_t> shards);

  // For a reader that begins at the stream's start.
  absl::StatusOr<std::vector<SegmentName>> ListAdditions(const pb::ItemStream& stream) const;
  absl::StatusOr<std::vector<SegmentName>> ListChanges(const pb::ItemStream& stream) const;
  // No more at a time than the ledger lends the memory for.
  absl::Status Fetch(const pb::ItemStream& stream, std::span<const SegmentName> names,
                     ItemLog::NamedVisitor visit) const;
  // The ids whose home is one of `shards`, and that the catalog has on any shard. Both ascend.
  absl::StatusOr<std::vector<int64_t>> ReadCatalog(const std::vector<uint32_t>& shards) const;

  // The ids and attributes in the file of a shard that is loaded here, once that is verified.
  absl::StatusOr<std::pair<std::vector<int64_t>, Attributes>> ReadExported(uint32_t shard) const;

  // Frees the disk of the changes that packs among these replace.
  void DropPackedChanges(std::span<const SegmentName> read) const;
  // Swaps the changes on the disk for the store's packs, if that halves them.
  absl::Status PackShelvedChanges(const pb::ItemLogHead& head) const;

 private:
  const std::shared_ptr<SegmentReader> segments_;
  const pb::IndexDescription& index_;
  const Path data_dir_;
  const std::shared_ptr<MemoryLedger> ledger_;
  std::atomic<std::shared_ptr<const SegmentShelf>> shelf_;
  const SegmentShelf changes_shelf_{data_dir_, {}};
};

}  // namespace genpin
