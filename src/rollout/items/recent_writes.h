// Keeps a write that its caller has given up from undoing a later one.
//
// The log orders a change when it is queued, and a controller may queue a call's change long after the call
// has ended. So each batch names a position that the log had while its caller still waited. Whatever the
// caller writes after giving up gets a later position. The leader refuses the batch if the log has touched
// any of its values since, and a caller that still waits tries again.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "rollout/items/item_log.h"

namespace genpin {

// What the last segments have touched. One that it does not know may have touched anything. Not thread-safe.
class RecentWrites {
 public:
  explicit RecentWrites(size_t most_ids = size_t{1} << 22, size_t most_yields = 40)
      : most_ids_(most_ids), most_yields_(most_yields) {}

  // It need not be committed, since segments are found by their digests.
  void Note(const SegmentName& name, const pb::ItemSegment& segment);

  // Refuses a change with a batch that `stream` may have overtaken. `next` is to follow the stream, and has
  // the entry's earlier changes. So that a stream of writes cannot overtake a slow caller for ever, changes
  // of its values are refused too until it has come again, but only `most_yields` of them.
  absl::Status Check(const pb::ItemStream& stream, const pb::ItemSegment& next, const pb::ItemChange& change);

 private:
  // Ascending ids, by the attributes that they were given. None once they are forgotten.
  using Touched = std::map<std::vector<std::string>, std::vector<int64_t>>;
  struct Noted {
    SegmentName name;
    Touched touched;
  };
  // An overtaken change of attributes.
  struct Awaited {
    size_t digest = 0;
    int ids = 0;
    Touched touched;
    size_t yields = 0;
  };

  static Touched TouchedBy(const pb::ItemSegment& segment);
  static bool Overlaps(const Touched& touched, const pb::ItemBatch& batch);
  bool Overtakes(const SegmentName& last, uint64_t seen, const pb::ItemBatch& batch) const;
  void ForgetIds(Noted& noted);
  void Await(const pb::ItemBatch& batch);

  size_t most_ids_;
  size_t most_yields_;
  Awaited awaited_;                       // the largest
  std::multimap<uint64_t, Noted> noted_;  // by position
  size_t ids_ = 0;
};

}  // namespace genpin
