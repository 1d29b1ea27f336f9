// Measures the recall and the cost of the search alone, in one process: no tower time, no network.
#include <CLI/CLI.hpp>
#include <numeric>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "commands/input/requests.h"
#include "hwy/targets.h"
#include "search/index/calibrate.h"
#include "search/index/trial.h"
#include "search/tower/tower.h"

namespace genpin {
namespace {

struct Flags {
  Path export_dir;
  Path index;
  size_t queries = 20'000;
  uint32_t lost = 0;
  std::vector<float> depths;
  std::vector<float> foci{1};
  float surplus = 1.3F;
  bool avx2 = false;
};

std::vector<float> UserVectors(const Tower& tower, const Path& path, size_t most) {
  const std::vector<v1::CandidatesRequest> requests = ReadRequests(path).value();
  std::vector<float> vectors(std::min(most, requests.size()) * tower.dim());
  for (size_t i = 0; i * tower.dim() < vectors.size(); ++i) {
    const v1::CandidatesRequest* request = &requests[i];
    CHECK_OK(tower.Embed({&request, 1}, std::span(vectors).subspan(i * tower.dim(), tower.dim()))[0]);
  }
  return vectors;
}

void Show(const pb::SearchSettings& settings, const TrialResult& result) {
  const auto missing = [&](int least) {
    return result.ShareMissing(least) * static_cast<double>(result.misses.size());
  };
  absl::PrintF(
      "depth %.2f focus %.1f surplus %.2f%s%s: %.0f lists, scanned %.2f%%, %.0f candidates, %.0f float32 "
      "rows, %.0f bytes; "
      "misses mean %.2f, worst %d, queries with 3+ %.0f, 5+ %.0f, 7+ %.0f, 11+ %.0f of %d; "
      "second rounds %.2f%% (%.2f, %.2f, %.2f); gateway %.1f us, replicas %.1f us\n",
      settings.depth(), settings.focus(), settings.surplus(), settings.precise() ? " precise" : "",
      settings.exact() ? " exact" : "", result.visits, 100 * result.scanned_share, result.candidates,
      result.rows_read, result.bytes, result.MeanMisses(), result.misses.back(), missing(3), missing(5),
      missing(7), missing(11), result.misses.size(), 100 * result.second_rounds, 100 * result.shortfalls[0],
      100 * result.shortfalls[1], 100 * result.shortfalls[2], result.gateway_us, result.replica_us);
}

void Run(const Flags& flags) {
  const auto tower = Tower::Load(flags.export_dir / "tower.onnx").value();
  const auto index = LocalIndex::Open(flags.index).value();
  std::vector<uint32_t> lost(flags.lost);
  std::iota(lost.begin(), lost.end(), 0);
  const Trial trial(*index, UserVectors(*tower, flags.export_dir / "requests.jsonl", flags.queries), lost);
  if (flags.avx2) hwy::DisableTargets(HWY_AVX2 - 1);
  absl::PrintF("%d items in %d lists, %d shards lost\n", index->description().items(),
               index->routing()->lists(), flags.lost);
  pb::SearchSettings settings;
  if (flags.depths.empty()) {
    const std::vector<float> sample = UserVectors(*tower, flags.export_dir / "histories.jsonl", 10'000);
    settings = Calibrate(*index, sample, false, [](std::string_view, double) {}).value().settings();
    Show(settings, trial.Run(settings));
  }
  for (const float focus : flags.foci) {
    for (const float depth : flags.depths) {
      settings.set_depth(depth);
      settings.set_focus(focus);
      settings.set_surplus(flags.surplus);
      Show(settings, trial.Run(settings));
    }
  }
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::Flags flags;
  CLI::App app("Calibrates on an export's histories, and measures the search on its requests.");
  app.add_option("export", flags.export_dir)->required();
  app.add_option("index", flags.index)->required();
  app.add_option("--queries", flags.queries)->capture_default_str();
  app.add_option("--lost", flags.lost, "Leave out this many shards");
  app.add_option("--depths", flags.depths, "Try these in place of calibrating");
  app.add_option("--foci", flags.foci, "With each of these")->capture_default_str();
  app.add_option("--surplus", flags.surplus, "And with this")->capture_default_str();
  app.add_flag("--avx2", flags.avx2, "Measure without AVX-512");
  CLI11_PARSE(app, argc, argv);
  genpin::Run(flags);
}
