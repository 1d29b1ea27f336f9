// The items that the log has added to some shards of one manifest, and its changes to their attributes.
//
// A replica keeps those of all its shards together, since a frame usually asks for all of them, and a few
// large parts cost less to scan than many small ones.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "roles/replica/added/added_parts.h"
#include "roles/replica/added/item_versions.h"
#include "roles/replica/added/log_reader.h"
#include "roles/replica/added/recent_ids.h"
#include "roles/replica/added/shared_changes.h"
#include "roles/replica/added/stream_cursor.h"
#include "rollout/items/vector_sketch.h"

namespace genpin {

// However short memory is, a reading or a merge may take on so much at a time.
inline constexpr uint64_t kLeastStepBytes = 4 << 20;

// Makes the entry hold so many bytes in all, before they are taken. An error ends the reading.
using Reserver = std::function<absl::Status(MemoryEntry&, uint64_t)>;
absl::Status ReserveConfirmed(MemoryEntry& entry, uint64_t total);

// Thread-safe. Reading never waits for Advance or Merge.
class AddedShards {
 public:
  struct View {
    uint64_t position = 0;  // it has all of the log up to here
    std::vector<std::shared_ptr<const AddedPart>> parts;
  };
  // As in a FindRepeatsResponse.
  struct Repeat {
    bool ignored = false;
    pb::FindRepeatsResponse::Vector vector = pb::FindRepeatsResponse::UNKNOWN;
  };

  // `shards` ascend. So do `shelved`, if the disk has their segments on a shelf of more shards than those. It
  // begins with no items, and keeps its own entry in the ledger. `entry` is the one that it will first
  // advance to.
  AddedShards(std::shared_ptr<SegmentReader> reader, std::shared_ptr<const pb::Manifest> manifest,
              std::vector<uint32_t> shards, Path data_dir = {}, const std::vector<uint32_t>& shelved = {},
              std::shared_ptr<MemoryLedger> ledger = std::make_shared<MemoryLedger>(),
              const pb::ItemLogEntry& entry = {},
              std::shared_ptr<LoggedTexts> texts = std::make_shared<LoggedTexts>());
  ~AddedShards();

  std::vector<uint32_t> shards() const;
  std::shared_ptr<const View> view() const;
  const RecentIds& recent() const { return recent_; }
  const LoggedTexts& texts() const { return *texts_; }
  SegmentShelf shelf() const { return reader_.shelf(); }
  // It has all changes of attributes up to here, even while it is stuck on its additions.
  uint64_t changes_read() const { return changes_read_; }
  size_t items() const;
  // For all its shards together.
  Growth growth() const;
  // Without the items of shards that it has let go.
  Growth GrowthOfOneShard() const;

  // Keeps the attributes of one of its shards level with the log, for as long as it or a twin lives. Returns
  // false if it has let that shard go, which must then not serve with it.
  bool Attach(const ServedShard& shard);
  // Takes no more items for the shards that were attached and are gone, nor for those that never were and are
  // no longer `assigned`. Merge frees their items. The last shards go only with the object.
  void LetGo(absl::FunctionRef<bool(uint32_t shard_count, uint32_t shard)> assigned);
  // Reads the log up to `head`, which must be one that was committed. After an error it has what it could
  // read, its positions say how much that is, and it goes on from there. If the head separates other
  // spellings of its attributes than the last one, it reads all of the log again.
  absl::Status Advance(const pb::ItemLogHead& head, const Takedowns& takedowns,
                       const Reserver& reserve = ReserveConfirmed);
  // From now on the two, which are of one manifest, keep one set of the changes, if they have read the same
  // under the same separations. Returns whether they do. One thread must advance both, and each time to the
  // same head.
  bool ShareChangesOf(AddedShards& older);
  // Fills in `repeats` for the ids that belong here, unless it is advancing or has yet to read the addition.
  void FindRepeats(const pb::FindRepeatsRequest& addition, std::span<std::optional<Repeat>> repeats);
  // Rids a part of the shards that were let go, or else merges some frozen parts if that pays. It builds at
  // most so many bytes. Returns whether it did.
  absl::StatusOr<bool> Merge(const Takedowns& takedowns, uint64_t most_bytes = UINT64_MAX);
  // As ShardAttributes::Settle, for each of its shards and parts.
  void SettleAttributes(uint64_t most_bytes = UINT64_MAX);
  // Swaps the changes of attributes on the disk for the store's packs, if that halves them. A load does too.
  absl::Status PackShelvedChanges(const pb::ItemLogHead& head) const {
    return reader_.PackShelvedChanges(head);
  }

 private:
  struct Attached {
    std::weak_ptr<const LoadedShard> shard;
    std::weak_ptr<const IdPlaces> places;
  };

  // Advance, but for a change of schema.
  absl::Status ReadOn(const pb::ItemLogHead& head, const Takedowns& takedowns, const Reserver& reserve)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(advancing_);
  // Reads all of the log under `schema`, and serves what it has until then. An error changes nothing.
  absl::Status ReadAnew(const Schema& schema, const pb::ItemLogHead& head, const Takedowns& takedowns,
                        const Reserver& reserve) ABSL_EXCLUSIVE_LOCKS_REQUIRED(advancing_);
  // The exported values of a shard's changed items, in the attributes that take other writes under `schema`.
  absl::StatusOr<std::vector<ShardAttributes::Changes>> UndoFor(const Schema& schema, uint32_t shard,
                                                                const IdPlaces& places) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(advancing_);
  // Its shards' part of the changes.
  uint64_t ChangedBytesOf(size_t shards) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  const pb::IndexDescription& index() const { return manifest_->index(); }
  // Of the vector that is served here for that id, if any is.
  std::optional<VectorSketch> FindSketch(const View& now, int64_t id) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(advancing_);
  absl::Status ReadCatalog() ABSL_EXCLUSIVE_LOCKS_REQUIRED(advancing_);
  absl::Status ReadChanges(const pb::ItemLogHead& head, const Reserver& reserve)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(advancing_);
  // As far as the changes have been read.
  absl::Status ReadAdditions(const pb::ItemLogHead& head, const Takedowns& takedowns, const Reserver& reserve)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(advancing_);
  absl::StatusOr<std::vector<SegmentName>> ListUnread(const pb::ItemStream& stream)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(advancing_);
  absl::Status Take(const pb::ItemBatch& batch, const Attributes& given, uint64_t position)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(advancing_);
  // Makes what has been taken visible, as all of the log up to `position`.
  absl::Status Show(uint64_t position, const Takedowns& takedowns) ABSL_EXCLUSIVE_LOCKS_REQUIRED(advancing_);

  const std::shared_ptr<const pb::Manifest> manifest_;
  const std::shared_ptr<MemoryLedger> ledger_;
  MemoryEntry entry_{ledger_, MemoryUse::kItemLog};
  LogReader reader_;
  const std::shared_ptr<LoggedTexts> texts_;

  absl::Mutex advancing_;
  std::string epoch_ ABSL_GUARDED_BY(advancing_);
  StreamCursor additions_ ABSL_GUARDED_BY(advancing_);  // at what was last taken
  AddedRows taken_ ABSL_GUARDED_BY(advancing_);         // and is not yet in a part
  std::unique_ptr<ItemVersions> versions_ ABSL_GUARDED_BY(advancing_);
  uint64_t parked_through_ ABSL_GUARDED_BY(advancing_) = 0;
  StreamCursor changes_cursor_ ABSL_GUARDED_BY(advancing_);
  std::vector<Attached> attached_ ABSL_GUARDED_BY(advancing_);
  std::set<uint32_t> ever_attached_ ABSL_GUARDED_BY(advancing_);
  std::atomic<uint64_t> changes_read_ = 0;
  std::atomic<uint64_t> own_bytes_ = 0;  // of changes, beside those that it shares
  RecentIds recent_;

  mutable absl::Mutex mutex_ ABSL_ACQUIRED_AFTER(advancing_);
  std::vector<uint32_t> shards_ ABSL_GUARDED_BY(mutex_);
  // To replace it takes both locks, and to use it either.
  std::shared_ptr<SharedChanges> changes_;
  std::shared_ptr<const View> view_ ABSL_GUARDED_BY(mutex_) = std::make_shared<View>();
};

}  // namespace genpin
