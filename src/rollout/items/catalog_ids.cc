#include "rollout/items/catalog_ids.h"

#include <algorithm>

#include "base/parallel_try.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "rollout/record/store/store_layout.h"
#include "search/format/homes.h"
#include "search/format/shard_ids.h"

namespace genpin {
namespace {

constexpr size_t kShardsAtOnce = 8;

absl::StatusOr<std::string> ReadLocalPart(const File& file, uint64_t offset, uint64_t bytes) {
  if (bytes > file.Size().value_or(0)) return absl::DataLossError("the file is truncated");
  std::string part(bytes, 0);
  RETURN_IF_ERROR(file.Read(offset, part.data(), bytes));
  return part;
}

}  // namespace

absl::Status VisitCatalog(Store& store, const pb::IndexDescription& index, ShardVisitor visit) {
  const auto read_shard = [&, terms = StoreDeadline::Current()](size_t shard) -> absl::Status {
    const StoreDeadline deadline(terms);
    const std::string key = StoreLayout::FileKey(index.shards(static_cast<int>(shard)).sha256());
    const auto read = [&](uint64_t offset, uint64_t bytes) { return store.GetPart(key, offset, bytes); };
    ASSIGN_OR_RETURN(const std::vector<int64_t> held, ReadShardIds(read));
    return visit(shard, held, read);
  };
  return ParallelTry(index.shards_size(), read_shard, kShardsAtOnce);
}

absl::StatusOr<std::vector<int64_t>> ReadCatalogIds(Store& store, const pb::IndexDescription& index,
                                                    absl::FunctionRef<bool(int64_t)> wanted) {
  std::vector<std::vector<int64_t>> found(index.shards_size());
  RETURN_IF_ERROR(VisitCatalog(store, index, [&](size_t shard, std::span<const int64_t> held, ReadRange) {
    std::ranges::copy_if(held, std::back_inserter(found[shard]), wanted);
    return absl::OkStatus();
  }));
  std::vector<int64_t> ids;
  for (const std::vector<int64_t>& of_shard : found) ids.insert(ids.end(), of_shard.begin(), of_shard.end());
  std::ranges::sort(ids);
  return ids;
}

absl::StatusOr<std::vector<int64_t>> ReadCatalogIdsOf(Store& store, const pb::IndexDescription& index,
                                                      const std::vector<uint32_t>& shards, LocalFiles local) {
  std::vector<std::optional<std::vector<int64_t>>> found(shards.size());
  const auto read_shard = [&, terms = StoreDeadline::Current()](size_t i) -> absl::Status {
    const StoreDeadline deadline(terms);
    const std::string& digest = index.shards(static_cast<int>(shards[i])).sha256();
    if (const absl::StatusOr<File> file = local(digest); file.ok())
      found[i] = ReadHomedIds(std::bind_front(ReadLocalPart, std::cref(*file))).value_or(std::nullopt);
    if (found[i]) return absl::OkStatus();
    const std::string key = StoreLayout::FileKey(digest);
    const auto read = [&](uint64_t offset, uint64_t bytes) { return store.GetPart(key, offset, bytes); };
    absl::StatusOr<std::optional<std::vector<int64_t>>> homed = ReadHomedIds(read);
    if (!homed.ok()) return Annotate(homed.status(), key);
    found[i] = *std::move(homed);
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(ParallelTry(found.size(), read_shard, kShardsAtOnce));
  std::vector<int64_t> ids;
  for (const std::optional<std::vector<int64_t>>& of_shard : found) {
    if (!of_shard) {
      return ReadCatalogIds(store, index, [&](int64_t id) {
        return std::ranges::binary_search(shards, HomeShard(id, index.shards_size()));
      });
    }
    ids.insert(ids.end(), of_shard->begin(), of_shard->end());
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace genpin
