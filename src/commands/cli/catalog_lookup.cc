#include "commands/cli/catalog_lookup.h"

#include "absl/container/flat_hash_set.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "search/format/shard_ids.h"

namespace genpin {
namespace {

absl::StatusOr<std::string> ReadPart(Store& store, const std::string& key, uint64_t offset, uint64_t bytes) {
  std::string part;
  if (bytes == 0) return part;
  const absl::Status status = store.Read(key, offset, [&](std::string_view piece) {
    part += piece.substr(0, bytes - part.size());
    return part.size() < bytes ? absl::OkStatus() : absl::CancelledError("that is enough");
  });
  if (part.size() == bytes) return part;
  return status.ok() ? absl::DataLossError(absl::StrCat(key, " is truncated")) : status;
}

}  // namespace

absl::StatusOr<std::vector<int64_t>> MissingFromIndex(const StoreLayout& layout, uint64_t generation,
                                                      std::span<const int64_t> ids) {
  ASSIGN_OR_RETURN(const pb::Claim claim, layout.ReadClaim(generation));
  ASSIGN_OR_RETURN(const pb::Manifest manifest, layout.ReadManifest(claim.generation().manifest()));
  absl::flat_hash_set<int64_t> unseen(ids.begin(), ids.end());
  std::vector<std::vector<int64_t>> found(manifest.index().shards_size());
  RETURN_IF_ERROR(ParallelTry(found.size(), [&](size_t shard) -> absl::Status {
    const std::string key = StoreLayout::FileKey(manifest.index().shards(shard).sha256());
    const auto read = [&](uint64_t offset, uint64_t bytes) {
      return ReadPart(layout.store(), key, offset, bytes);
    };
    ASSIGN_OR_RETURN(const std::vector<int64_t> held, ReadShardIds(read));
    for (const int64_t id : held) {
      if (unseen.contains(id)) found[shard].push_back(id);
    }
    return absl::OkStatus();
  }));
  for (const std::vector<int64_t>& in_shard : found) {
    for (const int64_t id : in_shard) unseen.erase(id);
  }
  std::vector<int64_t> missing;
  for (const int64_t id : ids) {
    if (unseen.contains(id)) missing.push_back(id);
  }
  return missing;
}

}  // namespace genpin
