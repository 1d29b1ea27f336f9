// The gateway's half of one generation's index.
#pragma once

#include <cstdint>
#include <memory>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"

namespace genpin {

// Thread-safe. Queries go through a SearchBatch.
class Searcher {
 public:
  static constexpr int kMaxBoost = 6;

  static absl::StatusOr<std::unique_ptr<Searcher>> Open(const Path& routing,
                                                        const pb::SearchSettings& settings);
  ~Searcher();

  size_t dim() const;
  uint32_t shards() const;

  // Effort above the calibrated one, for later batches. Each level cuts the expected misses by
  // four, and kMaxBoost scans everything.
  void set_boost(int level) const;
  int boost() const;
};

}  // namespace genpin
