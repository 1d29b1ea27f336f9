// What each entry of the item log notes beside its changes: where the log was when each staged generation was
// staged, and where it was at earlier times. An entry takes over the notes of the one before. So they last
// through trims and changes of leader, and a restored log has only those that are true of it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>

#include "absl/time/time.h"
#include "genpin/internal/item_log.pb.h"

namespace genpin {

// What the leader knows as it writes.
struct EntryNotes {
  // `entry` is to have `position`, and has the notes of the entry before.
  void AddTo(pb::ItemLogEntry& entry, uint64_t position) const;

  std::set<uint64_t> staged;          // of all models
  std::function<absl::Time()> clock;  // if empty, no time is noted
};

// Whoever has written after this position could know that the generation was staged.
uint64_t PositionAtStaging(const pb::ItemLogHead& head, uint64_t generation);

// A position that the log had reached by `time`. Older notes are thinned out, so it may be that of an earlier
// time, by a minute or by an eighth of its age. Nothing if no time that early is noted.
std::optional<uint64_t> PositionReachedBy(const pb::ItemLogHead& head, absl::Time time);
// One that the log had not passed at `time`.
uint64_t PositionNotPassedAt(const pb::ItemLogHead& head, absl::Time time);

}  // namespace genpin
