// The leading controller's part of the item log.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "absl/status/status.h"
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

  // Commits one entry of the changes that wait, if any do, or brings etcd's head up to the store's. `staged`
  // is the id of the staged generation, or 0. Returns whether it found anything to do.
  absl::StatusOr<bool> Step(uint64_t staged, Admission admit, const std::vector<std::string>& relays = {});
  // A restored log may end before the position that a generation was `built` with, or before the takedown
  // list's `fence`. It then skips ahead before it takes a change. What 0.6.0 has confirmed since the restore,
  // and that generation ignores, it appends again.
  void StartAfter(uint64_t built, uint64_t fence = 0) {
    built_ = built;
    start_after_ = std::max(built, fence);
  }
  // For an Admission: the head that its change is to follow.
  const pb::ItemLogHead& head() const { return head_; }

 private:
  // Returns whether it has changed the head in etcd, which is `source`.
  absl::StatusOr<bool> CatchUp(const pb::ItemLogHead& head, const Etcd::Entry& source);
  // Stores an empty entry towards `start_after_`, if that is ahead. Returns whether it has left a gap.
  absl::StatusOr<bool> SkipAhead(const pb::ItemLogHead& head) const;
  absl::Status PlanRepeats(pb::ItemLogEntry& entry) const;
  // Stores an entry with the next part that is to be appended again, if there is one.
  absl::Status Repeat(pb::ItemLogHead head);

  Etcd& etcd_;
  const ItemLog log_;
  LogWriter writer_;
  RecentWrites recent_;
  pb::ItemLogHead head_;
  std::optional<uint64_t> expected_;  // the head's position, unless etcd has gone back or another has written
  uint64_t confirmed_ = 0;            // the highest position that it knows to have been the log's end
  uint64_t adopted_ = 0;              // up to here it has found the segments of a backup without entries
  uint64_t built_ = 0;
  uint64_t start_after_ = 0;
};

}  // namespace genpin
