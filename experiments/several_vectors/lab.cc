// One search for all of a request's vectors, against a search for each. See journal/several-vectors.md.
//
//   several_vectors_lab INDEX VECTORS.f32 VECTORS_FOR_A_USER
#include <cstring>
#include <iostream>

#include "absl/log/check.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/threads.h"
#include "search/fit/fit.h"
#include "search/fit/local_search.h"

namespace genpin {
namespace {

constexpr size_t kUsers = 1024;
constexpr size_t kPassVectors = 128;

void DescribeFirstRounds(const LocalSearch& search, std::span<const Query> queries, size_t pass) {
  double sent = 0;
  double strict = 0;
  double depth = 0;
  std::vector<Hit> hits;
  for (; !queries.empty(); queries = queries.subspan(pass)) {
    SearchBatch batch(*search.searcher, queries.first(pass), nullptr);
    const std::string request = batch.Plan();
    std::string_view rest = request;
    for (QueryHeader header; Consume(rest, &header);
         rest.remove_prefix(search.searcher->dim() * sizeof(float))) {
      ++sent;
      strict += header.caution == Caution::kLoose ? 0 : 1;
      depth += header.extra_depth;
    }
    ScanStats stats;
    const std::string reply = search.Scan(request, stats, batch.sections());
    for (rest = reply; !rest.empty();) ConsumeHits(rest, hits);
  }
  std::cout << absl::StrFormat("%.2f queries, %.0f%% strict, extra depth %.1f, %d hits", sent / kUsers,
                               100 * strict / sent, depth / (sent - strict), hits.size() / kUsers);
}

void Run(std::string_view name, const LocalSearch& search, std::span<const Query> queries) {
  const size_t pass = kPassVectors * search.searcher->dim() / queries[0].vector.size();
  SearchCost cost;
  for (size_t first = 0; first < queries.size(); first += pass) {
    for (SearchBatch batch(*search.searcher, queries.subspan(first, pass), nullptr); !batch.finished();)
      search.RunRound(batch, [](size_t, const Answer&) {}, cost);
  }
  std::cout << absl::StrFormat("%-20s gateway %4.0f us, replicas %5.0f us, %3d again; ", name,
                               1e6 * cost.gateway_seconds / kUsers, 1e6 * cost.replica_seconds / kUsers,
                               cost.queries - queries.size());
  DescribeFirstRounds(search, queries, pass);
  std::cout << '\n';
}

void Compare(const Path& index, std::span<const float> values, size_t vectors) {
  const pb::Calibration fit = FitSearch(index, values, {.vectors = vectors}, [](auto...) {}).value();
  const LocalSearch search = LocalSearch::Open(index, fit.settings()).value();
  const size_t dim = search.searcher->dim();
  const auto queries_of = [&](size_t each, uint32_t least) {
    std::vector<Query> queries;
    for (size_t first = 0; first < kUsers * vectors; first += each)
      queries.push_back({.vector = values.subspan(first * dim, each * dim), .min_per_vector = least});
    return queries;
  };
  Run("a search for each", search, queries_of(1, 0));
  for (const uint32_t least : {0, 1, 5, 20, 50})
    Run(absl::StrCat("min_per_vector ", least), search, queries_of(vectors, least));
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  size_t vectors = 0;
  QCHECK(argc == 4 && absl::SimpleAtoi(argv[3], &vectors)) << "see the top of lab.cc";
  const std::string bytes = genpin::ReadFile(argv[2]).value();
  std::vector<float> values(bytes.size() / sizeof(float));
  std::memcpy(values.data(), bytes.data(), values.size() * sizeof(float));
  genpin::Compare(argv[1], values, vectors);
}
