// Finds where a stream of the item log goes on below objects that the store has lost.
//
// Their names, which said so, are gone with them. And the store may hold segments that were never committed:
// those of a writer that lost a race, and those that a backup took after its last entry. So it goes by what
// else has the lost names, above all the entries. Those are deleted after some hours, but so are the segments
// that were never committed, and only then does it go by what is stored.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "rollout/items/item_log.h"

namespace genpin {

pb::ItemHole HoleBetween(const Joint& start, uint64_t through);
inline Joint StartOf(const pb::ItemHole& hole) { return {hole.after(), hole.mark()}; }

// The last of `names`, which must not be empty. DATA_LOSS if they hold two chains, and either might be the
// committed one.
absl::StatusOr<SegmentName> EndOfOnlyChain(std::string_view prefix, std::vector<SegmentName> names);

// Not thread-safe. What it is given must outlive it.
class HoleFinder {
 public:
  HoleFinder(const ItemLog& log, const pb::ItemStream& stream) : log_(log), stream_(stream) {}

  // The next joint below `end` at which a stored object ends, or a known hole begins or ends.
  absl::StatusOr<Joint> FindStart(const Joint& end);
  // Whether it took this for a start only because a segment ends there, which may never have been committed.
  bool IsGuess(const Joint& start) const { return guesses_.contains(start); }

 private:
  // The stream has nothing after `joint`, up to the position `through`.
  struct Footing {
    Joint joint;
    uint64_t through = 0;
  };

  absl::Status List();
  void Note(const SegmentName& name);
  absl::StatusOr<Joint> StepDown(const Joint& at);
  // Notes the names in the nearest whole entry on either side. Returns what the earlier one shows.
  absl::StatusOr<Footing> ReadEntriesAround(uint64_t position);
  absl::Status ReadSuccessor(const Joint& at);
  absl::StatusOr<Joint> GoByStored(const Joint& at, Footing footing);

  const ItemLog& log_;
  const pb::ItemStream& stream_;
  bool listed_ = false;
  std::vector<uint64_t> entries_;             // their positions
  std::multimap<Joint, SegmentName> stored_;  // by their ends
  std::map<Joint, Joint> starts_;             // of all segments that it has heard of, by their ends
  std::set<Joint> guesses_;
};

}  // namespace genpin
