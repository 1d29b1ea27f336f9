// The items of an index directory, for commands. They are read from disk on demand, unverified.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "search/format/description.h"
#include "search/format/items.h"

namespace genpin {

class LocalIndex {
 public:
  static absl::StatusOr<std::unique_ptr<LocalIndex>> Open(const Path& directory);

  const pb::IndexDescription& description() const { return description_; }
  const std::vector<Items>& shards() const { return shards_; }

  // The vectors of those of `ids` that are in the index. Walks all ids, so ask once.
  absl::flat_hash_map<int64_t, std::vector<float>> VectorsOf(std::span<const int64_t> ids) const;

  // `count` items drawn uniformly, as [count, dim].
  std::vector<float> SampleVectors(size_t count, uint64_t seed) const;

 private:
  pb::IndexDescription description_;
  std::vector<Items> shards_;
};

}  // namespace genpin
