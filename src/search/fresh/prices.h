// The memory that the item log's writes take on a replica. The leader admits them by these figures, and
// replicas load, merge and report them by the same.
#pragma once

#include <cstddef>
#include <cstdint>

#include "search/filter/attributes.h"
#include "search/format/description.h"

namespace genpin {

// For so many added items, whether they lie in parts or have gone into an export.
uint64_t AddedBytes(size_t dim, size_t items, const Attributes& attributes);

// What one thread takes on the side, to build a part or to load a shard. It may borrow the first 8 MiB from
// the room for requests, as the buffers for reading the log do.
inline uint64_t BuildingBytes(const LoadScratch& scratch) {
  constexpr uint64_t kBorrowed = 8 << 20;
  return std::max(scratch.once + scratch.each_thread, kBorrowed) - kBorrowed;
}
// What a replica needs in a rollout beside its items and what it started with: the same for any part or
// shard, or the `scratch` that it reports if that is more, the rotations of two generations, and its threads
// and connections.
uint64_t BytesBesideItems(size_t dim, uint64_t scratch);

// For one item's changed attribute with so many values, in one generation: its place in a table that is
// growing, and for a list its members there, in the changed column and in that column's index.
inline uint64_t ChangedBytes(size_t values) { return 128 + (values > 1 ? 80 * values : 0); }
uint64_t ChangedBytes(const Attributes& attributes);

}  // namespace genpin
