// The takedown list in the store. Each version is a change to the one before, so it costs what it holds.
// Now and then the clean-up writes a checkpoint, which is the whole list at one version, and deletes the
// versions well below it.
//
// A writer that was paused may create a deleted version anew, with other content. So writers and readers
// alike trust a version only if, afterwards, no checkpoint is far enough ahead to have deleted it.
#pragma once

#include <cstdint>
#include <memory>

#include "absl/status/statusor.h"
#include "base/environment.h"
#include "base/id_set.h"
#include "rollout/record/store_layout.h"

namespace genpin {

// One version of the list. Cheap to copy. `ids->Since(*earlier.ids)` is what changed between two.
struct Takedowns {
  uint64_t version = 0;
  std::shared_ptr<const IdSet> ids = std::make_shared<IdSet>();
  // So many versions before this one are known to be subsets of it, as no id has been removed since.
  uint32_t subsets = 0;
};

// Thread-safe, and cheap to copy.
class TakedownLog {
 public:
  explicit TakedownLog(StoreLayout catalog) : catalog_(catalog) {}

  // Stores a new version, and returns its number.
  absl::StatusOr<uint64_t> Append(const IdChanges& changes, Environment& environment) const;

  // The list at `version`, or at a later one that has been in force. Reads only what `known` lacks.
  absl::StatusOr<Takedowns> Read(uint64_t version, const Takedowns& known = {}) const;

  // The clean-up's part. Version `in_force` must have a marker.
  absl::Status Compact(uint64_t in_force) const;

 private:
  absl::StatusOr<uint64_t> Highest(std::string_view prefix) const;
  absl::StatusOr<Takedowns> Replay(const Takedowns& from, uint64_t version) const;

  StoreLayout catalog_;
};

}  // namespace genpin
