// The takedown list in the store. Each version is a change to the one before, so it costs what it holds.
// Now and then the clean-up writes a checkpoint, which is the whole list at one version. It deletes the
// versions well below it only hours later, since a copy of the store that is under way may have missed it.
//
// Each change names the digest of the one before, and the record names that of the version in force. So
// writers and readers alike can tell the cluster's log from a copy that has gone its own way. A marker names
// only a version's number, so its digest is stored beside it, as a head.
//
// A writer that was paused may create a deleted version anew, with other content. So writers and readers
// alike trust a version only if, afterwards, no checkpoint is far enough ahead to have deleted it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/environment.h"
#include "base/id_set.h"
#include "genpin/internal/takedowns.pb.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// The most ids that the list may come to hold, and that one change may name.
inline constexpr size_t kMostTakedowns = 5'000'000;
// No more versions than about these are kept for copies of the store, since every change lists them all.
inline constexpr uint64_t kMostVersionsForCopies = 2000;

// So many ids take a few milliseconds to apply. Whoever reads a longer change that is not yet in force builds
// its list.
inline constexpr size_t kMostIdsUnapplied = 100'000;

// What a list of so many ids takes on a node. That is two tables, since a change may copy one.
uint64_t TakedownMemory(size_t ids);

// What a new version would do to the length of the list.
struct TakedownGrowth {
  size_t from = 0;
  size_t to = 0;
  uint64_t beside =
      0;  // bytes beyond TakedownMemory(to), for the lists of versions that are not yet in force
};
// Whether there is room for it. What passes must also pass with a lower `to`, and with any higher `from`.
using RoomCheck = std::function<absl::Status(const TakedownGrowth&)>;

// One version, as a step from the one before.
struct TakedownStep {
  TakedownKey key;
  bool whole = false;  // `changes` apply to the empty list
  IdChanges changes;
  std::vector<uint64_t> withdraws;  // the versions that this one undoes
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

  TakedownKey key() const { return {version, digest}; }
  // Stands for the digest in frames. 0 if there is none.
  uint32_t Check() const;
  bool Lacks(const TakedownKey& wanted) const {
    return wanted.version > version || wanted.Contradicts(key());
  }
  Takedowns After(std::span<const TakedownStep> steps) const;
  Takedowns AfterEach(std::span<const TakedownStep* const> steps) const;
};

// Thread-safe, and cheap to copy.
class TakedownLog {
 public:
  // Given a `cluster_id`, it signs what it writes, and refuses what another cluster has signed.
  // `before_storing` hears of each version that it tries to add.
  explicit TakedownLog(StoreLayout catalog, std::string cluster_id = "",
                       std::function<void(uint64_t)> before_storing = nullptr)
      : catalog_(catalog), cluster_id_(std::move(cluster_id)), before_storing_(std::move(before_storing)) {}

  // These three store a new version, above `in_force`. It binds nobody until the record names it. After
  // UNKNOWN it may have been stored, and after any other error it was not. `check` is asked anew for each
  // version that the new one is to follow.
  absl::StatusOr<TakedownKey> Append(const IdChanges& changes, Environment& environment,
                                     uint64_t in_force = 0, const RoomCheck& check = nullptr) const;
  // Needs nothing of the earlier ones, which may be lost.
  absl::StatusOr<TakedownKey> Replace(const std::vector<int64_t>& ids, uint64_t in_force,
                                      Environment& environment, const RoomCheck& check = nullptr) const;
  // Undoes the `failed` versions, which are above `in_force`, and keeps what others changed since.
  absl::StatusOr<TakedownKey> Withdraw(const std::vector<TakedownKey>& failed, const TakedownKey& in_force,
                                       Environment& environment) const;

  // Those of the ascending `versions` that would change the list if `last` were put in force, and that
  // another than their own command may withdraw.
  absl::StatusOr<std::vector<TakedownKey>> FindUnsettled(std::span<const uint64_t> versions,
                                                         uint64_t last) const;
  // Before withdrawing another's version, post a notice and then see that no marker covers it. Before
  // reporting success, wait for the marker and then look for a notice. So one of the two sees the other.
  absl::Status PostNotice(const TakedownKey& key) const;
  absl::StatusOr<bool> HasNotice(const TakedownKey& key) const;

  // The highest version that is stored, in force or not.
  absl::StatusOr<uint64_t> Newest() const;
  // The highest version that is known to have been in force, and of which nothing is missing. In a copy of a
  // running store, that may be above or below the newest marker's.
  absl::StatusOr<uint64_t> NewestWhole() const;
  absl::StatusOr<TakedownKey> KeyAt(uint64_t version) const { return KeyAt(version, nullptr); }
  // `key` is of a version that has been in force. Adds the digest of its head, if it has none.
  absl::StatusOr<TakedownKey> Identify(const TakedownKey& key) const;
  // The steps from `known` to `wanted`, or to a later version that has been in force.
  absl::StatusOr<std::vector<TakedownStep>> ReadSteps(const TakedownKey& wanted,
                                                      const TakedownKey& known) const;
  // The list that those steps lead to.
  absl::StatusOr<Takedowns> Read(const TakedownKey& wanted, const Takedowns& known = {}) const;

  // Whether `later` is `earlier`, was built on it, or on a whole list that has replaced it. DATA_LOSS if the
  // store no longer shows that.
  absl::StatusOr<bool> Descends(const TakedownKey& later, const TakedownKey& earlier) const;
  // The last version above `version` that undoes a change at or below it, if there is one.
  absl::StatusOr<std::optional<TakedownKey>> FindWithdrawal(uint64_t version) const;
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
  // Makes the entry that is to follow version `last`.
  using Compose = absl::FunctionRef<absl::StatusOr<pb::TakedownEntry>(uint64_t last, const Listing&)>;

  absl::StatusOr<Listing> List() const;
  // Lowers `most_ids` to what the entry says of its list.
  absl::StatusOr<TakedownKey> KeyAt(uint64_t version, size_t* most_ids) const;
  // See TakedownGrowth::beside.
  uint64_t MemoryForWaiting(size_t from, size_t to, uint64_t in_force, const Listing& listing) const;
  absl::StatusOr<uint64_t> NewestCheckpoint() const;
  absl::StatusOr<pb::TakedownEntry> ReadEntry(std::string_view prefix, uint64_t version,
                                              std::string* digest = nullptr) const;
  absl::StatusOr<TakedownKey> Add(Compose compose, uint64_t above, Environment& environment) const;
  absl::StatusOr<bool> CreateEntry(const TakedownKey& key, std::string_view sealed, bool repeatable) const;
  // Returns the newest checkpoint that every copy has, or 0.
  absl::StatusOr<uint64_t> DropOldCheckpoints(uint64_t aged) const;
  // Sets `parent` to the version that the first step builds on.
  absl::StatusOr<std::vector<TakedownStep>> Replay(const TakedownKey& from, TakedownKey to,
                                                   bool past_whole = false,
                                                   TakedownKey* parent = nullptr) const;
  // The steps from `base` to `last`. First lowers `base` below all that they withdraw, if the store allows.
  absl::StatusOr<std::vector<TakedownStep>> ReplayWithWithdrawn(Takedowns& base, uint64_t last) const;
  absl::StatusOr<std::vector<TakedownStep>> ReplayFromCheckpoint(uint64_t checkpoint,
                                                                 const TakedownKey& to) const;

  StoreLayout catalog_;
  std::string cluster_id_;
  std::function<void(uint64_t)> before_storing_;
};

}  // namespace genpin
