// The part of a stream of the item log that a replica has read, on its disk. So a restart needs no store.
//
//   items/SHELF/NAME   a sealed ItemSegment, under its name in the store
//
// A name has its segment's digest, so the head decides which files count, and an old disk can only lack some.
// Nothing is synced, and a disk's errors cost only the copy.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/file.h"
#include "rollout/items/item_log.h"

namespace genpin {

// Nothing unless `sealed` is whole.
std::optional<pb::ItemSegment> UnsealSegment(std::string_view sealed);

// Thread-safe. With an empty `data_dir` it keeps nothing.
class SegmentShelf {
 public:
  static SegmentShelf OfChanges(const Path& data_dir);
  static SegmentShelf OfAdditions(const Path& data_dir, const pb::IndexDescription& index,
                                  std::span<const uint32_t> shards);
  // Removes those of additions that are not `in_use`, but for the latest few.
  static void Clean(const Path& data_dir, const std::set<Path>& in_use);

  const Path& directory() const { return directory_; }
  std::vector<SegmentName> Names() const;
  // Removes a file that is damaged.
  std::optional<pb::ItemSegment> Read(const SegmentName& name) const;
  void Write(const SegmentName& name, const pb::ItemSegment& segment) const;
  // Removes what the packs of `chain` replace.
  void DropPacked(std::span<const SegmentName> chain) const;

 private:
  SegmentShelf(const Path& data_dir, std::string_view name);

  Path directory_;
};

}  // namespace genpin
