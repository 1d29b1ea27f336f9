// Reads and keeps the takedown list in the store. The leading controller adds its versions, through
// rollout/log. Each is a change to the one before, so it costs what it holds.
//
// Now and then the clean-up writes a checkpoint, which is the whole list at one version. It deletes the
// versions well below it only hours later, since a copy of the store that is under way may have missed it.
//
// Each change names the digest of the one before, and the record names that of the version in force. So
// readers can tell the cluster's log from a copy that has gone its own way. A marker names
// only a version's number, so its digest is stored beside it, as a head.
//
// A writer that was paused may create a deleted version anew, with other content. So readers
// trust a version only if, afterwards, no checkpoint is far enough ahead to have deleted it.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/id_set.h"
#include "genpin/internal/takedowns.pb.h"
#include "rollout/record/store/store_layout.h"
#include "rollout/record/takedowns/takedown_lease.h"

namespace genpin {

// The most ids that the list may come to hold, and that one change may name.
inline constexpr size_t kMostTakedowns = 5'000'000;
// No more versions than about these are kept for copies of the store, since every command lists them all.
inline constexpr uint64_t kMostVersionsForCopies = 2000;

// INVALID_ARGUMENT, in a message that begins with `what`, for more than kMostTakedowns.
absl::Status CheckTakedownCount(std::string_view what, size_t ids);

// The values of TakedownEntry's `format`.
inline constexpr uint32_t kWholeTakedownList = 1;
inline constexpr uint32_t kTakedownChange = 2;
inline constexpr uint32_t kTakedownChangeToEarlier = 3;

pb::TakedownEntry TakedownEntryOf(uint32_t format, const IdChanges& changes);

// What a list of so many ids takes on a node. That is two tables, since a change may copy one.
uint64_t TakedownMemory(size_t ids);

// One version, as a step from the one before.
struct TakedownStep {
  TakedownKey key;
  bool whole = false;  // `changes` apply to the empty list
  IdChanges changes;
  uint64_t item_position = 0;
  std::optional<TakedownLease> lease;
};

TakedownStep TakedownStepOf(TakedownKey key, const pb::TakedownEntry& entry);

// A step that led to a list, with the version that it was applied to.
struct RecentStep {
  // A list keeps no more than these.
  static constexpr size_t kMost = 64;
  static constexpr size_t kMostIds = 100'000;

  TakedownKey base;
  std::shared_ptr<const TakedownStep> step;
};

// The ids that were lately taken off a list. With these, an earlier version's mask serves for the list.
struct Restored {
  static constexpr size_t kMost = 1024;

  uint64_t since = 0;  // The versions from this one on took down nothing that the list lacks, but for `ids`.
  std::vector<int64_t> ids;
  std::vector<uint64_t> versions;  // that restored each; ascending
};

// One version of the list. Cheap to copy. `ids->Since(*earlier.ids)` is what changed between two.
struct Takedowns {
  uint64_t version = 0;
  std::shared_ptr<const IdSet> ids = std::make_shared<IdSet>();
  // So many versions before this one are known to be subsets of it, as no id has been removed since.
  uint32_t subsets = 0;
  std::string digest;
  std::shared_ptr<const Restored> restored;  // null if it would reach no further back than `subsets`
  uint64_t item_position = 0;                // see rollout/items/attribute_fence.h
  TakedownLease lease;
  // False on a node until etcd has named it. It may come from a copy of the store, and then is no subset of a
  // later version.
  bool vouched = true;
  std::shared_ptr<const std::vector<RecentStep>> recent;  // oldest first; may be null

  TakedownKey key() const { return {version, digest}; }
  pb::TakedownTerms Terms() const;
  // Stands for the digest in frames. 0 if there is none.
  uint32_t Check() const;
  bool Lacks(const TakedownKey& wanted) const {
    return wanted.version > version || wanted.Contradicts(key());
  }
  Takedowns After(std::span<const TakedownStep> steps) const;
  // Empty unless all of them are recent.
  std::vector<std::shared_ptr<const TakedownStep>> StepsBetween(const TakedownKey& from,
                                                                const TakedownKey& to) const;
};

// Thread-safe, and cheap to copy.
class TakedownLog {
 public:
  // Given a `cluster_id`, it signs what it writes, and refuses what another cluster has signed.
  explicit TakedownLog(StoreLayout catalog, std::string cluster_id = "")
      : catalog_(catalog), cluster_id_(std::move(cluster_id)) {}

  // The highest version that is stored, in force or not.
  absl::StatusOr<uint64_t> Newest() const;
  // The highest version that is known to have been in force, and that can be read. In a copy of a running
  // store, that may be above or below the newest marker's.
  absl::StatusOr<TakedownKey> NewestWhole() const;
  // Of `in_force`, which need not be whole. If its own entry is lost, of the last before it that is not.
  absl::StatusOr<pb::TakedownTerms> NewestTerms(const TakedownKey& in_force) const;
  absl::StatusOr<TakedownKey> KeyAt(uint64_t version) const;
  // `key` is of a version that has been in force. Adds the digest of its head, if it has none.
  absl::StatusOr<TakedownKey> Identify(const TakedownKey& key) const;
  // The steps from `known` to `wanted`, or to a later version that has been in force.
  absl::StatusOr<std::vector<TakedownStep>> ReadSteps(const TakedownKey& wanted,
                                                      const TakedownKey& known) const;
  // The same, but if `known` is of another branch, they begin with a whole list.
  absl::StatusOr<std::vector<TakedownStep>> ReadStepsFromAny(const TakedownKey& wanted,
                                                             const TakedownKey& known) const;
  // The list that those steps lead to.
  absl::StatusOr<Takedowns> Read(const TakedownKey& wanted, const Takedowns& known = {}) const;

  // Reads it as a new node does, but fails over damage that a reader would get round.
  absl::Status CheckUndamaged(const TakedownKey& key) const;
  // DATA_LOSS unless the store has this very version.
  absl::Status CheckHolds(const TakedownKey& key) const;
  // DATA_LOSS if the store lacks something that a new node needs to read `version`. Goes by listings.
  absl::Status CheckComplete(uint64_t version) const;
  // DATA_LOSS if there is something for Restore to do, as far as listings and the version's own entry show.
  absl::Status CheckStored(const TakedownKey& key) const;

  // For the writer of a marker. DATA_LOSS unless the store has this very version.
  absl::Status WriteHead(const TakedownKey& key) const;
  // Lets new nodes read `list`, whatever has become of the versions up to it. It must have been in force.
  absl::Status WriteCheckpoint(const Takedowns& list) const;
  // Also keeps the number from being used again.
  absl::Status Restore(const Takedowns& list) const;
  // Whether a new node, which holds all steps at once, must read far more ids than `list` has. Goes by
  // listings.
  absl::StatusOr<bool> IsBloated(const Takedowns& list) const;
  // Writes a checkpoint of `list`, which has a marker, if the newest is at least `distance` below it.
  absl::Status Shorten(const Takedowns& list, uint64_t distance) const;
  // The clean-up's part. Version `in_force` must have a marker. Checkpoints up to version `aged` are older
  // than any copy of the store that is under way.
  absl::Status Compact(uint64_t in_force, uint64_t aged = UINT64_MAX) const;

 private:
  struct Listing;

  absl::StatusOr<Listing> List() const;
  absl::StatusOr<uint64_t> NewestCheckpoint() const;
  // `digest` gets the version's, also from a checkpoint.
  absl::StatusOr<pb::TakedownEntry> ReadEntry(std::string_view prefix, uint64_t version,
                                              std::string* digest = nullptr) const;
  // The digest of each version that can be read. It reads all that is stored.
  absl::StatusOr<std::map<uint64_t, std::string>> FindWhole() const;
  absl::StatusOr<std::vector<TakedownStep>> ReadByNewestCheckpoint(const TakedownKey& wanted,
                                                                   const TakedownKey& known) const;
  // Returns the newest checkpoint that every copy has, or 0.
  absl::StatusOr<uint64_t> DropOldCheckpoints(uint64_t aged) const;
  // Sets `parent` to the version that the first step builds on.
  absl::StatusOr<std::vector<TakedownStep>> Replay(const TakedownKey& from, TakedownKey to,
                                                   TakedownKey* parent = nullptr) const;
  absl::StatusOr<std::vector<TakedownStep>> ReplayFromCheckpoint(uint64_t checkpoint,
                                                                 const TakedownKey& to) const;

  StoreLayout catalog_;
  std::string cluster_id_;
};

}  // namespace genpin
