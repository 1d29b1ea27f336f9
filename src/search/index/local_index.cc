#include "search/index/local_index.h"

#include <random>

#include "absl/synchronization/mutex.h"
#include "base/json.h"
#include "base/status.h"
#include "base/threads.h"

namespace genpin {

absl::StatusOr<pb::IndexDescription> ReadIndexDescription(const Path& directory) {
  const Path path = directory / "index.json";
  ASSIGN_OR_RETURN(const std::string json, ReadFile(path));
  pb::IndexDescription description;
  RETURN_IF_ERROR(Annotate(FromJson(json, description), path.string()));
  RETURN_IF_ERROR(CheckFormat(path.string(), description.format(), kIndexFormat));
  return description;
}

absl::StatusOr<std::unique_ptr<LocalIndex>> LocalIndex::Open(const Path& directory) {
  auto index = std::make_unique<LocalIndex>();
  ASSIGN_OR_RETURN(index->description_, ReadIndexDescription(directory));
  const pb::IndexDescription& description = index->description_;
  ASSIGN_OR_RETURN(RoutingTable table, RoutingTable::Open(directory / description.routing().name()));

  std::vector<absl::StatusOr<std::unique_ptr<Shard>>> opened(description.shards_size());
  ParallelFor(opened.size(), [&](size_t i) {
    opened[i] = Shard::Open(directory / description.shards(static_cast<int>(i)).name());
  });
  bool fits = table.shards() == opened.size() && table.dim == description.dim();
  size_t items = 0;
  for (size_t i = 0; fits && i < opened.size(); ++i) {
    RETURN_IF_ERROR(opened[i].status());
    const ShardFile& file = (*opened[i])->file();
    fits = file.number[0] == i && file.dim == table.dim && file.head_width[0] == table.head_width[0] &&
           file.lists.size() == table.first_lists[i + 1] - table.first_lists[i];
    items += file.rows.size() / file.dim;
    index->shards_.push_back(*std::move(opened[i]));
  }
  if (!fits || items != description.items() || items == 0 ||
      description.shard_memory_bytes_size() != description.shards_size()) {
    return absl::DataLossError(absl::StrCat((directory / "index.json").string(),
                                            " does not describe the files beside it; build the index again"));
  }
  index->routing_ = std::make_shared<RoutingTable>(std::move(table));
  return index;
}

absl::flat_hash_map<int64_t, std::vector<float>> LocalIndex::VectorsOf(std::span<const int64_t> ids) const {
  const IdSet wanted(ids);
  absl::Mutex mutex;
  absl::flat_hash_map<int64_t, std::vector<float>> vectors;
  ParallelFor(shards_.size(), [&](size_t shard) {
    const ShardFile& file = shards_[shard]->file();
    for (const ListHeader& list : file.lists) {
      const size_t first = list.first_block * kBlockSize;
      for (size_t place = first; place < first + list.size; ++place) {
        if (!wanted.contains(file.tags[place].id)) continue;
        std::vector<float> row(file.Row(place).begin(), file.Row(place).end());
        const absl::MutexLock lock(mutex);
        vectors[file.tags[place].id] = std::move(row);
      }
    }
  });
  return vectors;
}

void LocalIndex::ForEachItem(absl::FunctionRef<void(int64_t id, std::span<const float> row)> visit) const {
  for (const std::unique_ptr<Shard>& shard : shards_) {
    const ShardFile& file = shard->file();
    for (size_t place = 0; place < file.tags.size(); ++place) {
      if (file.tags[place].row != ItemTag::kPadding) visit(file.tags[place].id, file.Row(place));
    }
  }
}

std::vector<float> LocalIndex::SampleVectors(size_t count, uint64_t seed) const {
  std::mt19937_64 random(seed);
  const size_t dim = description_.dim();
  std::vector<float> vectors;
  for (size_t i = 0; i < count; ++i) {
    size_t at = random() % description_.items() * dim;
    size_t shard = 0;
    for (; at >= shards_[shard]->file().rows.size(); ++shard) at -= shards_[shard]->file().rows.size();
    const auto row = shards_[shard]->file().rows.subspan(at, dim);
    vectors.insert(vectors.end(), row.begin(), row.end());
  }
  return vectors;
}

LocalIndex::Cost LocalIndex::Run(SearchBatch& batch,
                                 absl::FunctionRef<void(size_t query, const Answer&)> on_answer) const {
  Cost cost;
  const double start = ThreadCpuSeconds();
  std::vector<std::string> replies(shards_.size());
  while (!batch.finished()) {
    const ShardRequests requests = batch.Plan();
    const double planned = ThreadCpuSeconds();
    for (size_t shard = 0; shard < shards_.size(); ++shard) {
      const std::string_view request = requests[shard];
      if (request.empty()) continue;
      const ScanStats stats = shards_[shard]->Scan({&request, 1}, {&replies[shard], 1});
      cost.scanned.queries += stats.queries;
      cost.scanned.items_scanned += stats.items_scanned;
      cost.scanned.visits += stats.visits;
      cost.scanned.candidates += stats.candidates;
      cost.scanned.rows_read += stats.rows_read;
      cost.bytes += request.size() + replies[shard].size();
    }
    cost.replica_seconds += ThreadCpuSeconds() - planned;
    batch.Merge(std::vector<std::string_view>(replies.begin(), replies.end()), on_answer);
    cost.second_rounds = std::max<uint64_t>(cost.second_rounds, batch.open());
  }
  cost.gateway_seconds = ThreadCpuSeconds() - start - cost.replica_seconds;
  return cost;
}

}  // namespace genpin
