#include "dealing/workload.h"

#include <random>

#include "absl/container/flat_hash_map.h"
#include "absl/log/check.h"
#include "input/requests.h"
#include "tower/tower.h"

namespace genpin {
namespace {

void StartTrend(std::span<v1::CandidatesRequest> requests) {
  constexpr size_t kVideos = 40;
  absl::flat_hash_map<int64_t, int> views;
  for (const auto& request : requests) {
    for (const int64_t id : request.item_ids()) ++views[id];
  }
  std::vector<std::pair<int, int64_t>> ranked;
  for (const auto& [id, count] : views) ranked.emplace_back(count, id);
  std::ranges::sort(ranked, std::greater());
  std::mt19937_64 random(0);
  for (size_t i = 0; i < requests.size(); ++i) {
    if (i % 5 == 0) continue;
    for (int64_t& id : *requests[i].mutable_item_ids()) id = ranked.at(random() % kVideos).second;
  }
}

}  // namespace

void Workload::AddFlags(CLI::App& app) {
  app.add_option("export", export_dir)->required();
  app.add_option("index", index)->required();
  app.add_option("--queries", queries)->capture_default_str();
  app.add_option("--batch", batch, "Queries in one scan")->capture_default_str()->check(CLI::PositiveNumber);
  app.add_option("--depth", depth, "As search_lab prints it")->capture_default_str();
  app.add_option("--surplus", surplus, "As search_lab prints it")->capture_default_str();
  app.add_flag("--precise", precise, "If search_lab prints it");
}

pb::SearchSettings Workload::Settings() const {
  pb::SearchSettings settings;
  settings.set_depth(depth);
  settings.set_surplus(surplus);
  settings.set_precise(precise);
  return settings;
}

std::vector<float> Workload::Users(bool trend) const {
  const auto tower = Tower::Load(export_dir / "tower.onnx").value();
  std::vector<v1::CandidatesRequest> requests = ReadRequests(export_dir / "requests.jsonl").value();
  CHECK_GE(requests.size(), queries) << "the export has too few requests";
  requests.resize(queries);
  if (trend) StartTrend(requests);
  std::vector<float> vectors(queries * tower->dim());
  for (size_t i = 0; i < queries; ++i) {
    const v1::CandidatesRequest* request = &requests[i];
    CHECK_OK(tower->Embed({&request, 1}, std::span(vectors).subspan(i * tower->dim(), tower->dim()))[0]);
  }
  return vectors;
}

}  // namespace genpin
