// The ids of a published catalog, without the rest of its files.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "genpin/internal/index.pb.h"
#include "io/store/store.h"
#include "search/format/section_table.h"

namespace genpin {

// Opens a file of the index by its SHA-256, if this machine has it.
using LocalFiles = absl::FunctionRef<absl::StatusOr<File>(std::string_view)>;
absl::StatusOr<std::string> ReadLocalPart(const File& file, uint64_t offset, uint64_t bytes);

// Gets each shard's number, ids and file, on several threads.
using ShardVisitor = absl::FunctionRef<absl::Status(size_t, std::span<const int64_t>, ReadRange)>;
absl::Status VisitCatalog(Store& store, const pb::IndexDescription& index, ShardVisitor visit);

// Those for which `wanted` holds, ascending. It is called on several threads.
absl::StatusOr<std::vector<int64_t>> ReadCatalogIds(Store& store, const pb::IndexDescription& index,
                                                    absl::FunctionRef<bool(int64_t)> wanted);
// Those whose home is one of `shards`, which ascend. It reads only their part.
absl::StatusOr<std::vector<int64_t>> ReadCatalogIdsOf(Store& store, const pb::IndexDescription& index,
                                                      const std::vector<uint32_t>& shards, LocalFiles local);
// Those of `ids` that it has, ascending. It reads little for a few, and so no checksum covers the result.
absl::StatusOr<std::vector<int64_t>> FindCatalogIds(Store& store, const pb::IndexDescription& index,
                                                    std::vector<int64_t> ids);
// Those that `other` lacks, in no order.
absl::StatusOr<std::vector<int64_t>> ReadCatalogIdsNotIn(Store& store, const pb::IndexDescription& index,
                                                         const pb::IndexDescription& other);

}  // namespace genpin
