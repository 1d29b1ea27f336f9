#include "search/format/local_index.h"

#include <random>

#include "absl/container/flat_hash_set.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "base/threads.h"

namespace genpin {

absl::StatusOr<std::unique_ptr<LocalIndex>> LocalIndex::Open(const Path& directory) {
  auto index = std::make_unique<LocalIndex>();
  ASSIGN_OR_RETURN(index->description_, ReadIndexDescription(directory));
  const pb::IndexDescription& description = index->description_;
  index->shards_.resize(description.shards_size());
  RETURN_IF_ERROR(ParallelTry(index->shards_.size(), [&](size_t shard) -> absl::Status {
    ASSIGN_OR_RETURN(SectionFile file,
                     SectionFile::Map(directory / description.shards(static_cast<int>(shard)).name()));
    ASSIGN_OR_RETURN(index->shards_[shard], Items::Read(std::move(file)));
    return absl::OkStatus();
  }));
  bool fits = true;
  size_t items = 0;
  for (uint32_t shard = 0; const Items& read : index->shards_) {
    fits = fits && read.shard == shard++ && read.dim == description.dim();
    items += read.size();
  }
  if (!fits || items != description.items() || items == 0) {
    return absl::DataLossError(absl::StrCat((directory / "index.json").string(),
                                            " does not describe the files beside it; build the index again"));
  }
  return index;
}

absl::flat_hash_map<int64_t, std::vector<float>> LocalIndex::VectorsOf(std::span<const int64_t> ids) const {
  const absl::flat_hash_set<int64_t> wanted(ids.begin(), ids.end());
  absl::flat_hash_map<int64_t, std::vector<float>> vectors;
  absl::Mutex mutex;
  ParallelFor(shards_.size(), [&](size_t shard) {
    const Items& items = shards_[shard];
    for (size_t item = 0; item < items.size(); ++item) {
      if (!wanted.contains(items.ids[item])) continue;
      std::vector<float> row = items.Row(item).Copy();
      const absl::MutexLock lock(mutex);
      vectors[items.ids[item]] = std::move(row);
    }
  });
  return vectors;
}

std::vector<float> LocalIndex::SampleVectors(size_t count, uint64_t seed) const {
  std::mt19937_64 random(seed);
  std::vector<float> vectors;
  for (size_t i = 0; i < count; ++i) {
    size_t item = random() % description_.items();
    size_t shard = 0;
    for (; item >= shards_[shard].size(); ++shard) item -= shards_[shard].size();
    std::ranges::copy(shards_[shard].Row(item).Copy(), std::back_inserter(vectors));
  }
  return vectors;
}

}  // namespace genpin
