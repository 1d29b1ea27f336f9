#include "cluster.h"

#include <unistd.h>

#include "search/cpu/cpu_back_end.h"
#include "search/fit/fit.h"
#include "search/fresh/parts.h"

namespace genpin::planted {
namespace {

constexpr std::array<uint32_t, 8> kShards{0, 1, 2, 3, 4, 5, 6, 7};
constexpr size_t kShardsOfAReplica = 2;

class SomeItems final : public ItemSource {
 public:
  SomeItems(const Matrix& items, std::span<const int64_t> ids) : items_(items), ids_(ids) {}

  size_t dim() const override { return items_.cols(); }
  std::span<const int64_t> ids() const override { return ids_; }
  absl::Status Read(size_t first, size_t count, float* out) const override {
    for (const int64_t id : ids_.subspan(first, count)) out = std::ranges::copy(RowOf(items_, id), out).out;
    return absl::OkStatus();
  }

 private:
  const Matrix& items_;
  std::span<const int64_t> ids_;
};

void RemoveExtraDepth(std::string& request, size_t queries) {
  for (size_t at = offsetof(QueryHeader, extra_depth); at < request.size(); at += request.size() / queries)
    request[at] = 0;
}

}  // namespace

Cluster::Cluster(const Catalog& catalog, const Options& options, uint64_t seed)
    : rash_(options.rash), shard_of_(catalog.items.rows(), kShards.back()) {
  std::vector<int64_t> built;
  std::vector<int64_t> added;
  std::vector<int64_t> down;
  for (int64_t id = 0; id < catalog.items.rows(); ++id) {
    (options.added && id % 5 == 3 ? added : built).push_back(id);
    if (IsTakenDown(id)) down.push_back(id);
  }
  taken_down_ = std::make_shared<const IdSet>(down);
  Build(catalog, built, options, seed);
  if (options.added) Add(catalog, added, seed);
}

void Cluster::Build(const Catalog& catalog, std::span<const int64_t> ids, const Options& options,
                    uint64_t seed) {
  const Path directory = std::filesystem::temp_directory_path() / absl::StrCat("planted-", getpid());
  std::filesystem::create_directories(directory);
  const Progress quiet = [](auto...) {};
  const std::vector<uint16_t> shards =
      BuildIndex(SomeItems(catalog.items, ids),
                 {.shards = kShards.size(),
                  .attributes = catalog.AttributesOf(ids),
                  .seed = seed,
                  .sample_seed = seed + (uint64_t{1} << 40U),
                  .dealing = options.runs ? Dealing::kByRuns : Dealing::kAtRandom},
                 directory, quiet)
          .value();
  for (size_t i = 0; i < ids.size(); ++i) shard_of_[ids[i]] = shards[i];
  if (options.mapped) settings_ = FitSearch(directory, Flat(catalog.topics), {}, quiet).value().settings();
  search_ = LocalSearch::Open(directory, settings_).value();
  std::filesystem::remove_all(directory);
}

void Cluster::Add(const Catalog& catalog, std::span<const int64_t> ids, uint64_t seed) {
  AddedRows rows{.ids = {ids.begin(), ids.end()}, .columns = std::vector<ColumnBuilder>(kAttributes)};
  for (const int64_t id : ids) {
    std::ranges::copy(RowOf(catalog.items, id), std::back_inserter(rows.vectors));
    for (size_t i = 0; i < kAttributes; ++i) rows.columns[i].Add({&catalog.values[id][i], 1});
  }
  added_ = BuildPart(std::move(rows), search_.searcher->schema(),
                     Codebook::For(catalog.items.cols(), seed, settings_, kGuaranteedMissChance).value())
               .value();
}

// The replica does not know of the takedowns.
std::string Cluster::Scan(std::string_view request, const Sections& sections,
                          std::span<const uint32_t> shards) const {
  thread_local const std::unique_ptr<ScanWorker> kWorker = CpuBackEnd().NewWorker();
  const auto job = ScanJob::Parse(request, search_.searcher->dim(), sections, search_.searcher->schema());
  const auto scan = [&](const LoadedShard& shard) {
    kWorker->Scan(shard, 0, shard.runs(), std::array{ScanReader{job.get()}});
  };
  for (const uint32_t shard : shards) scan(*search_.shards[shard]);
  if (added_ != nullptr && shards.back() == kShards.back()) scan(*added_);
  return job->Reply();
}

std::vector<Cluster::Result> Cluster::Search(std::span<const Query> queries, const Case& kind) const {
  std::vector<Result> results(queries.size());
  SearchBatch batch(*search_.searcher, queries, kind.takedowns ? taken_down_ : nullptr);
  for (bool first = true; !batch.finished(); first = false) {
    std::string request = batch.Plan(kind.loss_is_known || !first ? kind.lost_shards : 0);
    if (rash_) RemoveExtraDepth(request, batch.planned());
    std::array<std::string, kShards.size()> bytes;
    std::vector<ScanReply> replies;
    for (size_t shard = kind.lost_shards; shard < kShards.size(); shard += kShardsOfAReplica) {
      const auto own = std::span(kShards).subspan(shard, std::min(kShardsOfAReplica, kShards.size() - shard));
      bytes[shard] = Scan(request, batch.sections(), own);
      replies.push_back({own, bytes[shard]});
    }
    batch.Merge(replies, [&](size_t query, const Answer& answer) {
      results[query].ids.assign(answer.item_ids.begin(), answer.item_ids.end());
      if (!first) return;
      // The requests of a case have equally many vectors.
      std::string_view own = std::string_view(request).substr(request.size() / queries.size() * query);
      QueryHeader header;
      Consume(own, &header);
      results[query].loose = header.caution == Caution::kLoose;
    });
  }
  return results;
}

}  // namespace genpin::planted
