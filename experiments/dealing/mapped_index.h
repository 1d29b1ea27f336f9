// A built index, mapped and not copied, from whose lists other shards are put together one at a time.
#pragma once

#include <span>
#include <vector>

#include "index/formats.h"

namespace genpin {

// Huge pages for one shard, as a replica has them. What it hands out lasts until Clear.
class Arena {
 public:
  Arena();

  template <class T>
  std::span<T> Take(size_t count) {
    return {reinterpret_cast<T*>(TakeBytes(count * sizeof(T))), count};
  }
  void Clear() { used_ = 0; }
  // Drops the contents from every cache, as the scans of the other shards would.
  void Evict() const;
  size_t used() const { return used_; }

 private:
  std::byte* TakeBytes(size_t bytes);

  Mapping memory_;
  size_t used_ = 0;
};

// Every `step`th item of a list, from `first` on.
struct Piece {
  uint32_t list = 0;  // in the built routing table
  uint32_t first = 0;
  uint32_t step = 1;
};

class MappedIndex {
 public:
  explicit MappedIndex(const Path& directory);

  const RoutingTable& table() const { return *table_; }
  const std::shared_ptr<const RoutingTable>& shared_table() const { return table_; }
  size_t items() const { return items_; }

  // The lists that the build gave to `shard`.
  std::vector<Piece> AsBuilt(size_t shard) const;
  std::span<const ItemTag> Tags(uint32_t list) const;
  // Rotated, less the catalog's mean.
  std::vector<float> Centroid(uint32_t list) const;
  // A shard with one list for each piece.
  ShardFile Assemble(std::span<const Piece> pieces, Arena& arena) const;

 private:
  std::shared_ptr<const RoutingTable> table_;
  size_t items_ = 0;
  // All files lie in one range, `stride_` rows apart, so that one row number can reach any of them.
  Mapping range_;
  size_t stride_ = 0;
  std::vector<ShardFile> files_;
  std::vector<uint32_t> shard_of_;  // each list
};

}  // namespace genpin
