// Searches an index for a file of user vectors, and writes the answers for outcomes.py to judge. Prints the
// mean cost of a query as JSON.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "base/threads.h"
#include "search/fit/fit.h"
#include "search/fit/local_search.h"

namespace genpin {
namespace {

struct Flags {
  Path index;
  Path sample;
  Path queries;
  Path answers;
  double look_chance = kGuaranteedMissChance;
  bool unfitted = false;
};

std::span<const float> FloatsOf(const std::string& bytes) {
  return {reinterpret_cast<const float*>(bytes.data()), bytes.size() / sizeof(float)};
}

void Run(const Flags& flags) {
  constexpr size_t kCount = SearchBatch::kLeastCount;
  pb::Calibration fitted;
  if (!flags.unfitted)
    fitted = FitSearch(flags.index, FloatsOf(ReadFile(flags.sample).value()), {}, [](auto...) {}).value();
  const LocalSearch search =
      LocalSearch::Open(flags.index, fitted.settings(), SIZE_MAX, flags.look_chance).value();
  const std::string bytes = ReadFile(flags.queries).value();
  const MatrixView vectors = ViewOf(FloatsOf(bytes), search.searcher->dim());
  const size_t total = vectors.rows();

  std::vector<int32_t> answers(total * kCount, -1);
  SearchCost cost;
  size_t again = 0;
  for (size_t first = 0; first < total; first += kMostQueries) {
    std::vector<Query> queries(std::min<size_t>(kMostQueries, total - first));
    for (size_t i = 0; i < queries.size(); ++i) queries[i].vector = RowOf(vectors, first + i);
    const auto keep = [&](size_t i, const Answer& answer) {
      std::ranges::copy(answer.item_ids, &answers[(first + i) * kCount]);
    };
    const double began = ThreadCpuSeconds();
    SearchBatch batch(*search.searcher, queries, nullptr);
    cost.gateway_seconds += ThreadCpuSeconds() - began;
    search.RunRound(batch, keep, cost);
    again += batch.open();
    while (!batch.finished()) search.RunRound(batch, keep, cost);
  }
  CHECK(std::ofstream(flags.answers, std::ios::binary)
            .write(reinterpret_cast<const char*>(answers.data()), std::span(answers).size_bytes())
            .flush());

  const auto each = [&](auto sum) { return static_cast<double>(sum) / static_cast<double>(total); };
  absl::PrintF(R"({"gateway_us": %f, "replica_us": %f, "rows": %f, "exact": %f, "again": %f})",
               1e6 * each(cost.gateway_seconds), 1e6 * each(cost.replica_seconds),
               each(cost.scanned.rows + (cost.scanned.sweeps * kTileItems)), each(cost.scanned.exact),
               each(again));
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::Flags flags;
  CLI::App app("Answers queries from an index whose ids are its row numbers");
  app.add_option("index", flags.index)->required();
  app.add_option("sample", flags.sample, "User vectors to fit the search to, as raw float32")->required();
  app.add_option("queries", flags.queries, "User vectors to answer, likewise")->required();
  app.add_option("answers", flags.answers, "Gets 200 int32 for each, padded with -1")->required();
  app.add_option("--look-chance", flags.look_chance,
                 "Widen the bound on the chance of missing an item to this");
  app.add_flag("--unfitted", flags.unfitted, "Search as for a stored generation of index format 2");
  CLI11_PARSE(app, argc, argv);
  genpin::Run(flags);
}
