// For fitting search/plan/forecast.cc. Prints a line of JSON for each query, with what the sample found, and
// the chances of its hits at several extra depths. The last line has the scan's work at each. usage:
// dump_tallies INDEX USERS SHARDS QUERIES, where USERS is a directory of bench/scan
#include <iostream>

#include "absl/strings/escaping.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/threads.h"
#include "search/fit/fit.h"
#include "search/fit/local_search.h"
#include "search/format/description.h"

namespace genpin {
namespace {

constexpr std::array kExtraDepths{0, 1, 2, 3, 4, 6, 8, 11, 15, 20, 26};
constexpr size_t kPass = 128;

std::vector<float> ReadFloats(const Path& path) {
  const std::string file = ReadFile(path).value();
  std::vector<float> values(file.size() / sizeof(float));
  std::memcpy(values.data(), file.data(), file.size());
  return values;
}

std::string Describe(const Sample::Cut& cut) {
  const auto each = [](std::string* out, const Sample::Find& find) {
    absl::StrAppendFormat(out, "[%g, %g, %g, %g]", find.score, find.given, find.reach, find.weight);
  };
  return absl::StrFormat(R"({"threshold": %g, "finds": [%s], "codes": [)", cut.threshold,
                         absl::StrJoin(cut.best, ", ", each));
}

void Run(const Path& index, const Path& users, size_t shards, size_t queries) {
  const pb::SearchSettings settings =
      FitSearch(index, ReadFloats(users / "histories.f32"), {}, [](auto...) {}).value().settings();
  const LocalSearch search = LocalSearch::Open(index, settings, shards).value();
  const Searcher& searcher = *search.searcher;
  std::vector<float> vectors = ReadFloats(users / "requests.f32");
  std::array<ScanStats, kExtraDepths.size()> work;
  absl::Mutex mutex;
  ParallelFor(std::min(queries, vectors.size() / searcher.dim()) / kPass, [&](size_t pass) {
    const std::span some = std::span(vectors).subspan(pass * kPass * searcher.dim(), kPass * searcher.dim());
    const auto unit = [&](size_t i) { return some.subspan(i * searcher.dim(), searcher.dim()); };
    for (size_t i = 0; i < kPass; ++i) {
      if (Normalise(unit(i), unit(i).data()) == 0)
        std::ranges::copy(searcher.sample().tie_breaker(), unit(i).begin());
    }
    const SampleQueries prepared = searcher.sample().Prepare(ViewOf(some, searcher.dim()));
    std::vector<std::string> lines;
    std::vector<float> thresholds;
    for (size_t i = 0; i < kPass; ++i) {
      const Sample::Cut cut = searcher.sample().CutAt(searcher.GoalFor(200), 1, unit(i), prepared[i]);
      lines.push_back(Describe(cut));
      thresholds.push_back(cut.threshold);
    }
    std::array<ScanStats, kExtraDepths.size()> own;
    for (size_t step = 0; step < kExtraDepths.size(); ++step) {
      std::string request;
      for (size_t i = 0; i < kPass; ++i) {
        const QueryHeader header{thresholds[i], 200, kLevels, Caution::kLoose,
                                 static_cast<uint8_t>(kExtraDepths[step])};
        Append(request, &header);
        Append(request, unit(i).data(), searcher.dim());
      }
      const std::string bytes = search.Scan(request, own[step]);
      std::string_view reply = bytes;
      for (std::string& line : lines) {
        std::vector<Hit> hits;
        ConsumeHits(reply, hits);
        KeepBest(hits, 200);
        absl::StrAppend(
            &line, step == 0 ? "[" : ", [",
            absl::StrJoin(hits, ",",
                          [](std::string* out, const Hit& hit) { absl::StrAppend(out, int{hit.chance}); }),
            "]");
      }
    }
    const absl::MutexLock lock(mutex);
    for (const std::string& line : lines) std::cout << line << "]}\n";
    for (size_t step = 0; step < work.size(); ++step) work[step] += own[step];
  });
  const auto each = [](std::string* out, const ScanStats& stats) {
    absl::StrAppendFormat(out, "[%d, %d, %d, %d]", stats.lines, stats.sieved, stats.rows, stats.sweeps);
  };
  const std::string table = searcher.loss_table().Bytes();
  absl::PrintF(R"({"extra": [%s], "work": [%s], "table": "%s"})"
               "\n",
               absl::StrJoin(kExtraDepths, ", "), absl::StrJoin(work, ", ", each),
               absl::BytesToHexString(table));
}

}  // namespace
}  // namespace genpin

int main(int /*argc*/, char** argv) {
  genpin::Run(argv[1], argv[2], std::stoul(argv[3]), std::stoul(argv[4]));
}
