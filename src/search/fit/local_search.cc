#include "search/fit/local_search.h"

#include "base/status.h"
#include "base/threads.h"
#include "search/cpu/cpu_back_end.h"
#include "search/format/description.h"

namespace genpin {

absl::StatusOr<LocalSearch> LocalSearch::Open(const Path& directory, const pb::SearchSettings& settings,
                                              size_t shards, double miss_chance) {
  ASSIGN_OR_RETURN(const pb::IndexDescription index, ReadIndexDescription(directory));
  LocalSearch search;
  ASSIGN_OR_RETURN(search.searcher, Searcher::Open(index, settings, directory / index.routing().name()));
  search.shards.resize(std::min<size_t>(shards, index.shards_size()));
  for (int i = 0; std::unique_ptr<LoadedShard>& shard : search.shards) {
    const Path path = directory / index.shards(i).name();
    ASSIGN_OR_RETURN(shard, miss_chance == kGuaranteedMissChance
                                ? CpuBackEnd().Load(index, settings, i, path)
                                : Shard::Open(index, settings, i, path, miss_chance));
    ++i;
  }
  return search;
}

std::string LocalSearch::Scan(std::string_view request, ScanStats& stats, const Sections& sections,
                              Sections* replied) const {
  thread_local const std::unique_ptr<ScanWorker> kScanner = CpuBackEnd().NewWorker();
  const std::unique_ptr<ScanJob> job = ScanJob::Parse(request, searcher->dim(), sections, searcher->schema());
  for (const std::unique_ptr<LoadedShard>& shard : shards)
    stats += kScanner->Scan(*shard, 0, shard->runs(), std::array{ScanReader{job.get()}});
  std::string reply = job->Reply();
  if (replied != nullptr) *replied = job->WithReplySections({});
  return reply;
}

void LocalSearch::RunRound(SearchBatch& batch, absl::FunctionRef<void(size_t, const Answer&)> on_answer,
                           SearchCost& cost) const {
  cost.queries += batch.open();
  const double began = ThreadCpuSeconds();
  const std::string request = batch.Plan();

  const double planned = ThreadCpuSeconds();
  Sections replied;
  const std::string reply = Scan(request, cost.scanned, batch.sections(), &replied);
  std::vector<uint32_t> numbers(shards.size());
  std::ranges::transform(shards, numbers.begin(), &LoadedShard::number);
  std::erase(numbers, Items::kNoShard);  // Added items lie in parts that span shards.

  const double scanned = ThreadCpuSeconds();
  batch.Merge(std::array{ScanReply{numbers, reply, replied}}, on_answer);
  cost.replica_seconds += scanned - planned;
  cost.gateway_seconds += (planned - began) + (ThreadCpuSeconds() - scanned);
}

}  // namespace genpin
