// The leading controller's part of the item log.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "absl/status/status.h"
#include "rollout/items/built_position.h"
#include "rollout/items/entry_notes.h"
#include "rollout/items/item_log.h"
#include "rollout/items/recent_writes.h"

namespace genpin {

// Any number may run at once without harm. Make a new one for each term of leadership. Not thread-safe.
class ItemWriter {
 public:
  // Called for each change that is well formed, in order. An error refuses it.
  using Admission = absl::FunctionRef<absl::Status(const pb::ItemChange&)>;

  ItemWriter(Etcd& etcd, StoreLayout catalog, Environment& environment)
      : etcd_(etcd), log_(catalog), writer_(ItemLog::Place(etcd, catalog, environment)) {}

  // Commits one entry of the changes that wait, if any do, or brings etcd's head up to the store's. Returns
  // whether it found anything to do.
  absl::StatusOr<bool> Step(const EntryNotes& notes, Admission admit,
                            const std::vector<std::string>& relays = {});
  // The part of Step that takes no change. A restored log may end before the position that a generation was
  // built with, that the takedown list names, or that a segment has. It then skips ahead. What 0.6.0 has
  // confirmed since the restore, and that generation ignores, it appends again.
  absl::StatusOr<bool> Prepare(const EntryNotes& notes);
  // For an Admission: the head that its change is to follow.
  const pb::ItemLogHead& head() const { return head_; }

 private:
  // The position of a stored entry that etcd's head must be lifted to, or else 0. The last two store it
  // first.
  absl::StatusOr<uint64_t> CatchUp();
  absl::StatusOr<uint64_t> SkipAhead() const;
  absl::StatusOr<uint64_t> Repeat();
  // For CatchUp, when the log may have been restored or have lost entries.
  absl::StatusOr<pb::ItemLogHead> Survey();
  // Has the next entry name the last recovery. Returns whether readers must be told of that at once.
  absl::StatusOr<bool> EnterEpoch();
  // The same for the schema's separations, if the head may lack them.
  absl::StatusOr<bool> EnterSeparations();
  bool NeedsRepeats() const;
  void PlanRepeats(pb::ItemLogEntry& entry) const;

  Etcd& etcd_;
  const ItemLog log_;
  LogWriter writer_;
  RecentWrites recent_;
  Etcd::Entry source_{ItemLog::kHeadKey};
  pb::ItemLogHead head_;
  std::optional<uint64_t> expected_;  // the head's position, unless etcd has gone back or another has written
  uint64_t confirmed_ = 0;            // the highest position that it knows to have been the log's end
  uint64_t adopted_ = 0;              // up to here it has found the segments of a backup without entries
  uint64_t fence_ = 0;
  uint64_t tail_ = 0;         // the highest position that was used beyond the last entry; see log_tail.h
  absl::Status repeat_loss_;  // for which a repeat waits; only repairs are taken meanwhile
  std::string cluster_id_;
  std::optional<std::string> epoch_;
  std::optional<std::string> separations_;  // the last that were found to agree with the schema
  BuiltPosition built_;
  std::optional<std::set<uint64_t>> built_as_of_;  // the generations that were staged when that was read
  std::map<std::string, uint64_t> manifests_;
};

}  // namespace genpin
