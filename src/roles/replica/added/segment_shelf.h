// The part of a stream of the item log that a replica has read, on its disk. So a restart needs no store.
//
//   items/SHELF/NAME          a sealed ItemSegment, under its name in the store
//   items/SHELF/SHA256        likewise the catalog's ids, of an index whose shards do not list them
//   items/SHELF.label         a ShelfLabel, whose digest SHELF is
//
// A name has its segment's digest, so the head decides which files count, and an old disk can only lack some.
// Nothing is synced, and a disk's errors cost only the copy.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/file.h"
#include "genpin/internal/shelf.pb.h"
#include "rollout/items/item_log.h"

namespace genpin {

// Nothing unless `sealed` is whole.
std::optional<pb::ItemSegment> UnsealSegment(std::string_view sealed);

pb::ShelfLabel LabelOfAdditions(const pb::IndexDescription& index, std::span<const uint32_t> shards);

// Thread-safe. With an empty `data_dir` it keeps nothing.
class SegmentShelf {
 public:
  SegmentShelf(const Path& data_dir, pb::ShelfLabel label);
  // The latest that is like `wanted` and has `shard`, perhaps among other shards, as after some have moved.
  // Or else `wanted` itself.
  static SegmentShelf Find(const Path& data_dir, const pb::ShelfLabel& wanted, uint32_t shard);
  // Removes those of additions that are not `in_use`, but for the latest few.
  static void Clean(const Path& data_dir, const std::set<Path>& in_use);

  const Path& directory() const { return directory_; }
  const pb::ShelfLabel& label() const { return label_; }
  std::vector<uint32_t> shards() const { return {label_.shards().begin(), label_.shards().end()}; }
  std::set<std::string> Files() const;
  std::vector<SegmentName> Names() const;
  absl::StatusOr<std::string> ReadSealed(const std::string& file) const;
  // Removes a file that is damaged.
  std::optional<pb::ItemSegment> Read(const std::string& file) const;
  void Write(const std::string& file, const pb::ItemSegment& segment) const;
  // Links to the files of a shelf that has these shards among others. Readers pass over the others' items.
  void TakeOver(const SegmentShelf& wider) const;
  // Removes what the packs of `chain` replace.
  void DropPacked(std::span<const SegmentName> chain) const;
  // What that would free.
  uint64_t PackedBytes(std::span<const SegmentName> chain) const;

 private:
  pb::ShelfLabel label_;
  Path directory_;
};

}  // namespace genpin
