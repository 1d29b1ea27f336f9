// Builds an index: the gateways' sample, one file for each shard, and index.json.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/environment.h"
#include "base/file.h"
#include "base/progress.h"
#include "genpin/internal/index.pb.h"
#include "search/build/partition.h"
#include "search/filter/attributes.h"
#include "search/format/runs.h"

namespace genpin {

// The catalog, which may be far larger than memory. The build reads it through a few times.
class ItemSource {
 public:
  virtual ~ItemSource() = default;

  virtual size_t dim() const = 0;
  // One for each row, all distinct.
  virtual std::span<const int64_t> ids() const = 0;
  // Fills `out` [count, dim] with the rows from `first` on, or fails if one is not finite. Thread-safe.
  virtual absl::Status Read(size_t first, size_t count, float* out) const = 0;
  // Whether the source holds one column after another.
  virtual bool by_columns() const { return false; }
  // The error for rows that are not what an earlier Read gave.
  virtual absl::Status Changed() const { return absl::AbortedError("the items changed during the build"); }
};

enum class Dealing : uint8_t { kCheaper, kByRuns, kAtRandom };

struct BuildOptions {
  uint32_t shards = 64;
  std::string training_run;
  std::optional<pb::IndexSeal> seal;          // only recorded: the source answers for it
  Attributes attributes;                      // by row
  std::optional<uint64_t> position;           // of the item log; only recorded
  std::map<std::string, uint64_t> positions;  // the same by cluster id
  std::optional<int64_t> as_of;               // in place of those
  // The recall guarantee needs one that nobody knew beforehand. Only tests give their own.
  uint64_t seed = RealEnvironment().Random();
  // Lists, the map and thresholds follow from the sample, and must know nothing of that seed.
  uint64_t sample_seed = RealEnvironment().Random();
  Dealing dealing = Dealing::kCheaper;
  PartitionRules partition;
  size_t list_items = kListItems;  // Tests make it less, so that a small catalog has parts.
  std::function<void(const Partition&)> on_partition;  // may be empty
};

// Of the input's rows, in its order.
pb::ZeroRows CountZeroRows(std::span<const uint8_t> is_zero);

// Writes into `directory`, which exists and is empty. Returns each row's shard.
absl::StatusOr<std::vector<uint16_t>> BuildIndex(const ItemSource& items, const BuildOptions& options,
                                                 const Path& directory, const Progress& progress);

}  // namespace genpin
