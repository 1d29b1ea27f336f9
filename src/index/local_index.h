// A whole index in one process, for publishing and tests.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"

namespace genpin {

// Reads `directory`/index.json.
absl::StatusOr<pb::IndexDescription> ReadIndexDescription(const Path& directory);

class LocalIndex {
 public:
  // Does not verify checksums.
  static absl::StatusOr<std::unique_ptr<LocalIndex>> Open(const Path& directory);
  ~LocalIndex();

  const pb::IndexDescription& description() const;

  // The vectors of those of `ids` that are in the index. Walks all ids, so ask once.
  absl::flat_hash_map<int64_t, std::vector<float>> VectorsOf(std::span<const int64_t> ids) const;

  // `count` items drawn uniformly, as [count, dim].
  std::vector<float> SampleVectors(size_t count, uint64_t seed) const;
};

}  // namespace genpin
