// The first round of a feed's pages on a slice of an index, with sources and as separate queries in one pass.
// Usage: page_lab INDEX HISTORIES.f32 PAGES.jsonl SHARDS. write_pages.py makes the pages.
#include <deque>
#include <fstream>
#include <iostream>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "base/json.h"
#include "base/threads.h"
#include "requests.h"
#include "search/filter/from_request.h"
#include "search/fit/fit.h"
#include "search/fit/local_search.h"

namespace genpin {
namespace {

constexpr size_t kPagesInAPass = 16;

// The first of a request's query_vectors is the user's, and the others are those of its liked items.
struct LabPage {
  v1::CandidatesRequest request;
  std::vector<float> vectors;
  std::deque<Selection> selections;
  std::vector<Source> sources;
};

void Run(const Path& directory, const Path& histories, const Path& file, size_t shards) {
  const auto settings =
      FitSearch(directory, ReadArray<float>(histories), {}, [](auto...) {}).value().settings();
  const LocalSearch search = LocalSearch::Open(directory, settings, shards).value();
  const size_t dim = search.searcher->dim();
  std::deque<LabPage> pages;
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    LabPage& page = pages.emplace_back();
    QCHECK_OK(FromJson(line, page.request));
    for (const v1::Vector& vector : page.request.query_vectors())
      page.vectors.insert(page.vectors.end(), vector.values().begin(), vector.values().end());
    for (const v1::Source& source : page.request.sources()) {
      const std::span all(page.vectors);
      page.selections.push_back(SelectionOf(page.request, search.searcher->schema(), source).value());
      page.sources.push_back({source.like_item_ids().empty() ? all.first(dim) : all.subspan(dim),
                              source.count(), &page.selections.back()});
    }
  }
  for (int turn = 0; turn < 4; ++turn) {
    std::array<double, 2> planning{};
    std::array<double, 2> scanning{};
    for (size_t first = 0; first + kPagesInAPass <= pages.size(); first += kPagesInAPass) {
      for (const int together : {turn % 2, 1 - (turn % 2)}) {
        std::vector<Query> queries;
        for (size_t i = first; i < first + kPagesInAPass; ++i) {
          const Query whole{.excluded = pages[i].request.exclude_item_ids(), .sources = pages[i].sources};
          if (together) queries.push_back(whole);
          for (size_t own = 0; !together && own < whole.sources.size(); ++own)
            queries.push_back(QueryOf(whole, whole.sources[own]));
        }
        const double began = ThreadCpuSeconds();
        SearchBatch batch(*search.searcher, queries, nullptr);
        const std::string request = batch.Plan();
        const double planned = ThreadCpuSeconds();
        ScanStats stats;
        search.Scan(request, stats, batch.sections());
        planning[together] += planned - began;
        scanning[together] += (ThreadCpuSeconds() - planned) * search.searcher->shards() / shards;
      }
    }
    const double each = 1e6 / pages.size();
    std::cout << absl::StrFormat(
        "separate: plan %.0f us, scan %.0f; sources: plan %.0f, scan %.0f; ratio %.2f\n", planning[0] * each,
        scanning[0] * each, planning[1] * each, scanning[1] * each,
        (planning[1] + scanning[1]) / (planning[0] + scanning[0]));
  }
}

}  // namespace
}  // namespace genpin

int main(int, char** argv) { genpin::Run(argv[1], argv[2], argv[3], std::stoul(argv[4])); }
