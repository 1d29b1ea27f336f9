#include "search/fresh/prices.h"

#include <algorithm>

#include "search/format/limits.h"

namespace genpin {

uint64_t AddedBytes(size_t dim, size_t items, const Attributes& attributes) {
  // Its vector, its place in a tile and a share of the padding, its id in the part and in two tables, and
  // its place in its shard's list.
  uint64_t bytes =
      items * ((dim * sizeof(float)) + (((CodeAxes(dim) / 4) + ByteWidth(dim) + 12) * 6 / 5) + 56);
  uint64_t most_values = 0;
  for (const pb::Attribute& attribute : attributes.Counted()) {
    // The column, and its index.
    bytes += (8 * items) + (24 * attribute.values()) + (48 * attribute.distinct()) + attribute.text_bytes();
    most_values = std::max(most_values, attribute.values());
  }
  // Columns are sorted one at a time.
  return bytes + (16 * most_values);
}

uint64_t BytesBesideItems(size_t dim, uint64_t scratch) {
  constexpr uint64_t kForRunning = 10 << 20;
  if (dim == 0) return kForRunning + scratch;
  pb::IndexDescription large;
  large.set_dim(dim);
  large.add_shards()->set_bytes(UINT32_MAX);
  const LoadScratch for_part = ScratchToLoad(large, 0);
  return kForRunning + for_part.once + std::max(scratch, BuildingBytes(for_part));
}

uint64_t ChangedBytes(const Attributes& attributes) {
  uint64_t bytes = attributes.texts.words().size_bytes();
  for (const Column& column : attributes.columns) {
    for (size_t item = 0; item < column.size(); ++item) bytes += ChangedBytes(column[item].size());
  }
  return bytes;
}

}  // namespace genpin
