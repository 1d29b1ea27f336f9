// The tower and the items of a generation that was published earlier, read back from the store.
#pragma once

#include <memory>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/progress.h"
#include "genpin/internal/manifest.pb.h"
#include "rollout/record/store/store_layout.h"
#include "search/format/items.h"
#include "tower/tower.h"

namespace genpin {

// Both fail as IsLost also on what this release cannot read.
absl::StatusOr<std::unique_ptr<Tower>> LoadStoredTower(const StoreLayout& catalog,
                                                       const pb::Manifest& manifest);

// Calls `visit` from a few threads. Only the shards that they are at lie in the temporary directory.
absl::Status ForEachStoredShard(const StoreLayout& catalog, const pb::IndexDescription& index,
                                const Progress& progress, absl::FunctionRef<void(const Items&)> visit);

// Calls `visit` for each shard with the ids of all its items, and with the ids and rows of the `wanted` ones.
// It makes a request for each row, so it suits few rows of a large index. No checksum covers what it reads.
using SomeRows = absl::FunctionRef<void(std::span<const int64_t> all_ids, const Items& wanted)>;
absl::Status ForSomeStoredRows(const StoreLayout& catalog, const pb::IndexDescription& index,
                               absl::FunctionRef<bool(int64_t)> wanted, const Progress& progress,
                               SomeRows visit);

}  // namespace genpin
