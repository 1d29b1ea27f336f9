// Measures the recall and the cost of the search alone, in one process: no tower, no network.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "base/threads.h"
#include "hwy/targets.h"
#include "search/fit/fit.h"
#include "search/fit/local_search.h"

namespace genpin {
namespace {

struct Flags {
  Path index;
  Path queries;
  size_t count = 8192;
  size_t batch = 1024;
  size_t checked = 0;
  size_t shards = SIZE_MAX;
  float mean_recall = 0;
  bool avx2 = false;
  bool unfitted = false;
};

using Ids = std::vector<int64_t>;

// Returns each query's answer. With some shards only, there are none, and one round is timed.
std::vector<Ids> Search(const LocalSearch& search, MatrixView vectors, size_t count, size_t batch_size,
                        SearchBatch::Mode mode) {
  const double share = static_cast<double>(search.shards.size()) / search.searcher->shards();
  std::vector<Ids> answers(count);
  std::vector<SearchCost> costs((count + batch_size - 1) / batch_size);
  ParallelFor(costs.size(), [&](size_t number) {
    const size_t first = number * batch_size;
    std::vector<Query> queries(std::min(batch_size, count - first));
    for (size_t i = 0; i < queries.size(); ++i)
      queries[i].vector = RowOf(vectors, (first + i) % vectors.rows());
    const double began = ThreadCpuSeconds();
    SearchBatch batch(*search.searcher, queries, nullptr, mode);
    costs[number].gateway_seconds = ThreadCpuSeconds() - began;
    const auto keep = [&](size_t i, const Answer& answer) {
      answers[first + i].assign(answer.item_ids.begin(), answer.item_ids.end());
    };
    do {
      search.RunRound(batch, keep, costs[number]);
    } while (share == 1 && !batch.finished());
  });
  SearchCost all;
  for (const SearchCost& cost : costs) {
    all.gateway_seconds += cost.gateway_seconds;
    all.replica_seconds += cost.replica_seconds;
    all.queries += cost.queries;
    all.scanned += cost.scanned;
  }
  const auto each = [&](auto total) { return static_cast<double>(total) / static_cast<double>(count); };
  absl::PrintF(
      "gateway %.1f us, replicas %.1f us; %.0f sweeps, %.0f looks of %.1f lines, %.0f rows, %.0f exact; "
      "%.3f%% again\n",
      1e6 * each(all.gateway_seconds), 1e6 * each(all.replica_seconds) / share,
      each(all.scanned.sweeps) / share, each(all.scanned.visits - all.scanned.sweeps) / share,
      each(all.scanned.lines) / each(all.scanned.visits - all.scanned.sweeps), each(all.scanned.rows) / share,
      each(all.scanned.exact) / share, 100 * (each(all.queries) - 1));
  return answers;
}

void Run(const Flags& flags) {
  if (flags.avx2) hwy::DisableTargets(HWY_AVX2 - 1);
  const std::string bytes = ReadFile(flags.queries).value();
  const std::span values(reinterpret_cast<const float*>(bytes.data()), bytes.size() / sizeof(float));
  pb::Calibration fitted;
  if (!flags.unfitted)
    fitted = FitSearch(flags.index, values, {.mean_recall = flags.mean_recall}, [](auto...) {}).value();
  absl::PrintF("spread %.3f, share %.3f; publish expects gateway %.1f us, replicas %.1f us\n",
               fitted.settings().cosine_spread(), fitted.settings().scanned_share(), fitted.gateway_cpu_us(),
               fitted.replica_cpu_us());
  const LocalSearch search = LocalSearch::Open(flags.index, fitted.settings(), flags.shards).value();
  const MatrixView vectors = ViewOf(values, search.searcher->dim());
  const std::vector<Ids> found =
      Search(search, vectors, flags.count, flags.batch, SearchBatch::Mode::kAsPublished);
  if (flags.checked == 0) return;

  size_t missed = 0;
  size_t worst = 0;
  for (size_t i = 0;
       const Ids& exact : Search(search, vectors, flags.checked, 64, SearchBatch::Mode::kExact)) {
    const IdSet served(found[i++]);
    const size_t lost = std::ranges::count_if(exact, [&](int64_t id) { return !served.contains(id); });
    missed += lost;
    worst = std::max(worst, lost);
  }
  absl::PrintF("against exact search, %d queries missed %d items, and the worst %d\n", flags.checked, missed,
               worst);
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::Flags flags;
  CLI::App app("Times the search of one index, on all cores that it may use");
  app.add_option("index", flags.index)->required();
  app.add_option("queries", flags.queries, "User vectors, as raw float32")->required();
  app.add_option("--count", flags.count, "Queries to time; the file repeats");
  app.add_option("--batch", flags.batch, "Queries in a scan")->check(CLI::Range(1U, genpin::kMostQueries));
  app.add_option("--check", flags.checked, "Compare this many with exact search");
  app.add_option("--shards", flags.shards, "Scan only this many, and scale the cost");
  app.add_option("--mean-recall", flags.mean_recall);
  app.add_flag("--avx2", flags.avx2, "Leave AVX-512 unused");
  app.add_flag("--unfitted", flags.unfitted, "Search as for a generation of index format 2");
  CLI11_PARSE(app, argc, argv);
  genpin::Run(flags);
}
