// The takedown list in the store. Each version is a change to the one before, so it costs what it holds.
// Now and then the clean-up writes a checkpoint, which is the whole list at one version, and deletes the
// versions well below it.
//
// Each change names the digest of the one before, and the record names that of the version in force. So
// writers and readers alike can tell the cluster's log from a copy that has gone its own way.
//
// A writer that was paused may create a deleted version anew, with other content. So writers and readers
// alike trust a version only if, afterwards, no checkpoint is far enough ahead to have deleted it.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/environment.h"
#include "base/id_set.h"
#include "genpin/internal/takedowns.pb.h"
#include "rollout/record/store_layout.h"

namespace genpin {

// One version, as a step from the one before.
struct TakedownStep {
  TakedownKey key;
  bool whole = false;  // `changes` apply to the empty list
  IdChanges changes;
};

// One version of the list. Cheap to copy. `ids->Since(*earlier.ids)` is what changed between two.
struct Takedowns {
  uint64_t version = 0;
  std::shared_ptr<const IdSet> ids = std::make_shared<IdSet>();
  // So many versions before this one are known to be subsets of it, as no id has been removed since.
  uint32_t subsets = 0;
  std::string digest;

  TakedownKey key() const { return {version, digest}; }
  Takedowns After(std::span<const TakedownStep> steps) const;
};

// Thread-safe, and cheap to copy.
class TakedownLog {
 public:
  explicit TakedownLog(StoreLayout catalog) : catalog_(catalog) {}

  // Both store a new version. It binds nobody until the record names it.
  absl::StatusOr<TakedownKey> Append(const IdChanges& changes, Environment& environment) const;
  // Needs nothing of the earlier ones, which may be lost. Its number is above `in_force`.
  absl::StatusOr<TakedownKey> Replace(const std::vector<int64_t>& ids, uint64_t in_force,
                                      Environment& environment) const;

  // The highest version that is stored, in force or not.
  absl::StatusOr<uint64_t> Newest() const;
  absl::StatusOr<TakedownKey> KeyAt(uint64_t version) const;
  // The steps from `known` to `wanted`, or to a later version that has been in force.
  absl::StatusOr<std::vector<TakedownStep>> ReadSteps(const TakedownKey& wanted,
                                                      const TakedownKey& known) const;
  // The list that those steps lead to.
  absl::StatusOr<Takedowns> Read(const TakedownKey& wanted, const Takedowns& known = {}) const;

  // DATA_LOSS unless the store has this very version.
  absl::Status CheckHolds(const TakedownKey& key) const;
  // DATA_LOSS if the store lacks something that a new node needs to read `version`. Goes by listings.
  absl::Status CheckComplete(uint64_t version) const;

  // Lets new nodes read `list`, whatever has become of the versions up to it. Its version must have a marker.
  absl::Status WriteCheckpoint(const Takedowns& list) const;
  // The clean-up's part. Version `in_force` must have a marker.
  absl::Status Compact(uint64_t in_force) const;

 private:
  absl::StatusOr<uint64_t> Highest(std::string_view prefix) const;
  absl::StatusOr<TakedownKey> Add(pb::TakedownEntry entry, uint64_t above, Environment& environment) const;
  absl::StatusOr<std::vector<TakedownStep>> Replay(const TakedownKey& from, TakedownKey to) const;
  absl::StatusOr<std::vector<TakedownStep>> ReplayFromCheckpoint(uint64_t checkpoint,
                                                                 const TakedownKey& to) const;

  StoreLayout catalog_;
};

}  // namespace genpin
