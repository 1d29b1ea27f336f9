// Builds a planted catalog with many seeds, puts every kind of request to each build, and counts what the
// answers lack. It fails if one is unlawful or under the floor. See journal/reading-the-proof.md.
#include <CLI/CLI.hpp>

#include "absl/strings/str_format.h"
#include "cluster.h"
#include "hwy/targets.h"
#include "truth.h"

namespace genpin::planted {
namespace {

// What one request's earlier pages have shown.
struct Shown {
  explicit Shown(const Case& kind) : bitset(kind.bloom_bytes, 0), selection{kind.filter, kind.cap} {}

  void Add(std::span<const int64_t> ids) {
    if (bitset.empty()) {
      listed.insert(listed.end(), ids.begin(), ids.end());
      std::ranges::sort(listed);
      return;
    }
    for (const int64_t id : ids) BloomFilter::Insert(id, bitset);
    selection.seen = BloomFilter(bitset);
  }
  bool contains(int64_t id) const {
    return std::ranges::binary_search(listed, id) || selection.seen.contains(id);
  }

  std::vector<int64_t> listed;
  std::string bitset;
  Selection selection;
};

// One case over all seeds.
class Trial {
 public:
  Trial(const Catalog& catalog, const Case& kind) : kind_(kind) {
    for (const Matrix& vectors : kind.requests) truths_.emplace_back(catalog, kind, vectors);
  }

  void Run(const Cluster& cluster, uint64_t seed) {
    std::vector shown(truths_.size(), Shown(kind_));
    std::vector<Query> queries(truths_.size());
    for (int page = 0; page < kind_.pages; ++page) {
      for (size_t i = 0; i < queries.size(); ++i) {
        queries[i] = {Flat(kind_.requests[i]), kind_.count, shown[i].listed, &shown[i].selection,
                      kind_.min_per_vector};
      }
      for (size_t i = 0; const Cluster::Result& result : cluster.Search(queries, kind_)) {
        const auto open = [&](int64_t id) {
          return cluster.ShardOf(id) >= kind_.lost_shards && !shown[i].contains(id);
        };
        Count(truths_[i].Judge(result.ids, open), result.loose, seed);
        shown[i++].Add(result.ids);
      }
    }
  }

  bool held() const { return bad_ == 0 && unlawful_ == 0 && recall() >= 0.95; }
  static void PrintHeading() {
    absl::PrintF("%-28s %8s %8s %8s %8s %5s %5s %8s %9s\n", "case", "answers", "loose", "lacking", "strictly",
                 "worst", "bad", "unlawful", "recall");
  }
  void Print() const {
    absl::PrintF("%-28s %8d %8d %8d %8d %5d %5d %8d %9.6f\n", kind_.name, answers_, loose_, lacking_,
                 strictly_, worst_, bad_, unlawful_, recall());
  }

 private:
  double recall() const { return 1 - (static_cast<double>(lacking_) / answers_ / kind_.count); }

  void Count(Truth::Verdict verdict, bool loose, uint64_t seed) {
    ++answers_;
    loose_ += loose ? 1 : 0;
    lacking_ += verdict.lacking;
    strictly_ += loose ? 0 : verdict.lacking;
    worst_ = std::max(worst_, verdict.lacking);
    unlawful_ += verdict.lawful ? 0 : 1;
    if (kind_.count < 200 || std::cmp_less_equal(20 * verdict.lacking, kind_.count)) return;
    ++bad_;
    absl::FPrintF(stderr, "seed %d, %s: lacks %d\n", seed, kind_.name, verdict.lacking);
  }

  const Case& kind_;
  std::vector<Truth> truths_;
  int answers_ = 0;
  int loose_ = 0;
  int lacking_ = 0;
  int strictly_ = 0;  // lacking from the answers of other rounds than loose ones
  int worst_ = 0;
  int bad_ = 0;
  int unlawful_ = 0;
};

bool FloorHolds(const Catalog& catalog, std::string_view only, const Cluster::Options& options,
                uint64_t first_seed, uint64_t seeds) {
  std::vector<Case> cases = CasesFor(catalog);
  std::erase_if(cases, [&](const Case& kind) { return !kind.name.starts_with(only); });
  std::vector<Trial> trials;
  trials.reserve(cases.size());
  for (const Case& kind : cases) trials.emplace_back(catalog, kind);
  // Each lives until the next is built, which then shares its tables.
  std::unique_ptr<Cluster> cluster;
  for (uint64_t seed = first_seed; seed < first_seed + seeds; ++seed) {
    cluster = std::make_unique<Cluster>(catalog, options, seed);
    for (Trial& trial : trials) trial.Run(*cluster, seed);
  }
  Trial::PrintHeading();
  for (const Trial& trial : trials) trial.Print();
  return !trials.empty() && std::ranges::all_of(trials, &Trial::held);
}

}  // namespace
}  // namespace genpin::planted

int main(int argc, char** argv) {
  genpin::planted::Cluster::Options options;
  uint64_t first_seed = 1;
  uint64_t seeds = 100;
  genpin::planted::Catalog::Options planting;
  bool avx2 = false;
  std::string only;
  CLI::App app("Tries to break the recall floor with a planted catalog");
  app.add_option("--first-seed", first_seed);
  app.add_option("--seeds", seeds)->check(CLI::PositiveNumber);
  app.add_option("--only", only, "The cases whose names begin so");
  app.add_option("--dim", planting.dim)->check(CLI::Range(64, 2048));
  app.add_option("--cosine", planting.cosine, "Of the items at risk")->check(CLI::Range(0.1, 0.95));
  app.add_option("--scale", planting.scale, "Of all items");
  app.add_option("--background", planting.background, "Items besides the planted ones")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--edge", planting.edge, "The rank of the last item at risk");
  app.add_flag("--runs", options.runs, "Deal by runs");
  app.add_flag("--added", options.added, "Add a fifth of the items after the build");
  app.add_flag("--mapped", options.mapped, "Fit a map, as publish does");
  app.add_flag("--rash", options.rash, "Take the extra depth out of all requests");
  app.add_flag("--avx2", avx2, "Use no later instructions");
  CLI11_PARSE(app, argc, argv);
  if (avx2) hwy::DisableTargets(HWY_AVX2 - 1);
  return genpin::planted::FloorHolds(genpin::planted::Catalog(planting), only, options, first_seed, seeds)
             ? 0
             : 1;
}
