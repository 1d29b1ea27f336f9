// index.json, and the files that it names.
#pragma once

#include <cstdint>
#include <optional>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"

namespace genpin {

struct Items;

// Reads `directory`/index.json.
absl::StatusOr<pb::IndexDescription> ReadIndexDescription(const Path& directory);

// What the rotation is drawn from.
uint64_t SeedOf(const pb::IndexDescription& index);

// Verified copies in memory, grouped into runs. DATA_LOSS if the file is not the one described.
absl::StatusOr<Items> LoadShardItems(const pb::IndexDescription& index, uint32_t shard, const Path& path);
absl::StatusOr<Items> LoadSampleItems(const pb::IndexDescription& index, const Path& path);

// Upper estimates of the memory that loading takes at its peak.
uint64_t ShardLoadBytes(const pb::IndexDescription& index, const pb::SearchSettings& settings,
                        uint32_t shard);
uint64_t SampleLoadBytes(const pb::IndexDescription& index);
// The part of those for the attributes of so many items, in the sample or in a shard that was dealt by runs:
// their indexes (filter/tiled/column_index.h), and the scratch in which the largest column is sorted.
uint64_t AttributeBytes(const pb::IndexDescription& index, uint64_t items);

// What either of those loads works in besides, and frees again.
struct LoadScratch {
  uint64_t once = 0;
  uint64_t each_thread = 0;
};
LoadScratch ScratchToLoad(const pb::IndexDescription& index, std::optional<uint32_t> shard);

// Both parts of what a load takes.
struct LoadMemory {
  uint64_t bytes = 0;
  LoadScratch scratch;
};

}  // namespace genpin
