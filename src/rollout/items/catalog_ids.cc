#include "rollout/items/catalog_ids.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <numeric>
#include <ranges>

#include "base/parallel_try.h"
#include "base/status.h"
#include "hwy/contrib/sort/vqsort.h"
#include "io/store/deadline.h"
#include "rollout/record/store/store_layout.h"
#include "search/format/homes.h"
#include "search/format/shard_ids.h"

namespace genpin {
namespace {

constexpr size_t kShardsAtOnce = 8;
// Controllers compare catalogs, and have little memory.
constexpr uint64_t kIdsAtOnce = 8 << 20;

absl::StatusOr<File> NoFile(std::string_view /*digest*/) { return absl::NotFoundError(""); }

// The ids whose home is one of `shards`, and for which `wanted` holds. Their section has a checksum. An index
// from before 0.6.0 lacks it, and then the ids of all its rows are read.
absl::StatusOr<std::vector<int64_t>> ReadIds(Store& store, const pb::IndexDescription& index,
                                             const std::vector<uint32_t>& shards, LocalFiles local,
                                             absl::FunctionRef<bool(int64_t)> wanted) {
  std::vector<std::vector<int64_t>> found(index.shards_size());
  std::atomic<bool> has_homes = true;
  const auto read_shard = [&, terms = StoreDeadline::Current()](size_t i) -> absl::Status {
    const StoreDeadline deadline(terms);
    const std::string& digest = index.shards(static_cast<int>(shards[i])).sha256();
    const std::string key = StoreLayout::FileKey(digest);
    absl::StatusOr<std::optional<std::vector<int64_t>>> homed;
    if (const absl::StatusOr<File> file = local(digest); file.ok())
      homed = ReadHomedIds(std::bind_front(ReadLocalPart, std::cref(*file)));
    if (!homed.ok() || !*homed)
      homed =
          ReadHomedIds([&](uint64_t offset, uint64_t bytes) { return store.GetPart(key, offset, bytes); });
    if (!homed.ok()) return Annotate(homed.status(), key);
    if (const std::optional<std::vector<int64_t>>& ids = *homed) {
      std::ranges::copy_if(*ids, std::back_inserter(found[shards[i]]), wanted);
    } else {
      has_homes = false;
    }
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(ParallelTry(shards.size(), read_shard, kShardsAtOnce));
  if (!has_homes) {
    RETURN_IF_ERROR(VisitCatalog(store, index, [&](size_t shard, std::span<const int64_t> held, ReadRange) {
      found[shard].clear();
      std::ranges::copy_if(held, std::back_inserter(found[shard]), [&](int64_t id) {
        return std::ranges::binary_search(shards, HomeShard(id, index.shards_size())) && wanted(id);
      });
      return absl::OkStatus();
    }));
  }
  std::vector<int64_t> ids;
  ids.reserve(std::transform_reduce(found.begin(), found.end(), size_t{0}, std::plus(), std::ranges::size));
  for (std::vector<int64_t>& of_shard : found) {
    ids.insert(ids.end(), of_shard.begin(), of_shard.end());
    of_shard = std::vector<int64_t>();
  }
  hwy::VQSort(ids.data(), ids.size(), hwy::SortAscending());
  return ids;
}

}  // namespace

absl::StatusOr<std::string> ReadLocalPart(const File& file, uint64_t offset, uint64_t bytes) {
  if (bytes > file.Size().value_or(0)) return absl::DataLossError("the file is truncated");
  std::string part(bytes, 0);
  RETURN_IF_ERROR(file.Read(offset, part.data(), bytes));
  return part;
}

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
  std::vector<uint32_t> shards(index.shards_size());
  std::iota(shards.begin(), shards.end(), 0);
  return ReadIds(store, index, shards, NoFile, wanted);
}

absl::StatusOr<std::vector<int64_t>> ReadCatalogIdsOf(Store& store, const pb::IndexDescription& index,
                                                      const std::vector<uint32_t>& shards, LocalFiles local) {
  return ReadIds(store, index, shards, local, [](int64_t) { return true; });
}

absl::StatusOr<std::vector<int64_t>> FindCatalogIds(Store& store, const pb::IndexDescription& index,
                                                    std::vector<int64_t> ids) {
  std::ranges::sort(ids);
  std::map<uint32_t, std::vector<int64_t>> by_home;
  for (const int64_t id : ids) by_home[HomeShard(id, index.shards_size())].push_back(id);
  const auto keys = std::views::keys(by_home);
  const std::vector<uint32_t> homes(keys.begin(), keys.end());
  if (index.format() < kFormatWithSortedHomes)
    return ReadIds(store, index, homes, NoFile,
                   [&](int64_t id) { return std::ranges::binary_search(ids, id); });
  const auto keep_found = [&, terms = StoreDeadline::Current()](size_t i) -> absl::Status {
    const StoreDeadline deadline(terms);
    const std::string key = StoreLayout::FileKey(index.shards(static_cast<int>(homes[i])).sha256());
    const auto read = [&](uint64_t offset, uint64_t bytes) { return store.GetPart(key, offset, bytes); };
    std::vector<int64_t>& own = by_home.at(homes[i]);
    ASSIGN_OR_RETURN(own, FindHomedIds(read, own));
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(ParallelTry(homes.size(), keep_found, kShardsAtOnce));
  ids.clear();
  std::ranges::copy(by_home | std::views::values | std::views::join, std::back_inserter(ids));
  std::ranges::sort(ids);
  return ids;
}

absl::StatusOr<std::vector<int64_t>> ReadCatalogIdsNotIn(Store& store, const pb::IndexDescription& index,
                                                         const pb::IndexDescription& other) {
  const uint64_t passes = (std::max(index.items(), other.items()) / kIdsAtOnce) + 1;
  std::vector<int64_t> ids;
  for (uint64_t pass = 0; pass < passes; ++pass) {
    const auto is_due = [&](int64_t id) { return Mix(id) % passes == pass; };
    ASSIGN_OR_RETURN(const std::vector<int64_t> known, ReadCatalogIds(store, other, is_due));
    ASSIGN_OR_RETURN(const std::vector<int64_t> rest, ReadCatalogIds(store, index, [&](int64_t id) {
                       return is_due(id) && !std::ranges::binary_search(known, id);
                     }));
    ids.insert(ids.end(), rest.begin(), rest.end());
  }
  return ids;
}

}  // namespace genpin
