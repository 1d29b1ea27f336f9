#include "commands/publish/known_answers.h"

#include <algorithm>
#include <vector>

#include "search/tower/signature.h"

namespace genpin {
namespace {

using Request = v1::CandidatesRequest;

constexpr int kAnswers = 8;
constexpr int kShortestHistory = 5;

// Every input of the tower, with `value` throughout. `one_view` is any request with one.
void AddFeatures(const Tower& tower, const Request& one_view, int value, Request& request) {
  const Request blank = tower.Shorten({}, 0);
  for (const auto& [name, fixed] : blank.features()) {
    const bool per_view = SizeOf(fixed) == 0;
    const v1::Feature& like = per_view ? one_view.features().at(name) : fixed;
    v1::Feature& feature = (*request.mutable_features())[name];
    for (size_t i = 0; i < SizeOf(like) * (per_view ? request.item_ids_size() : 1); ++i)
      like.strings().empty() ? feature.add_ints(value) : feature.add_strings(value == 0 ? "" : "1");
  }
}

}  // namespace

void AddKnownAnswers(const Tower& tower, const pb::VectorSketch& catalog, std::span<const Request> sample,
                     pb::Manifest& manifest) {
  std::vector<int64_t> items;
  for (int i = 0; i < catalog.sample_ids_size(); ++i) {
    if (catalog.sample_hashes(i) != 0) items.push_back(catalog.sample_ids(i));
  }
  const auto viewer = std::ranges::max_element(sample, {}, &Request::item_ids_size);
  const Request one_view = tower.Shorten(*viewer, 1);
  size_t next = 0;
  for (int i = 0; i < kAnswers && !items.empty(); ++i) {
    pb::TowerAnswer answer;
    Request& request = *answer.mutable_request();
    for (int view = 0; view < kShortestHistory * (i + 1); ++view) {
      request.add_item_ids(items[next++ % items.size()]);
      request.add_weights(view % 2 == 0 ? 1 : 0.5);
    }
    AddFeatures(tower, one_view, i % 2, request);
    if (!ValidateRequest(request).ok()) continue;
    const absl::StatusOr<std::vector<float>> vector = tower.EmbedAlone(request);
    if (!vector.ok()) continue;
    answer.mutable_user_vector()->Add(vector->begin(), vector->end());
    *manifest.add_tower_answers() = std::move(answer);
  }
}

double SameAnswers(const Tower& tower, const pb::Manifest& manifest) {
  const auto same = std::ranges::count_if(manifest.tower_answers(), [&](pb::TowerAnswer known) {
    // Any two towers may agree on a vector of zeros.
    if (std::ranges::all_of(known.user_vector(), [](float value) { return value == 0; })) return false;
    // Shorten fills in the features that the request lacks.
    *known.mutable_request() = tower.Shorten(known.request(), known.request().item_ids_size());
    return tower.Gives(std::move(known)).value_or(false);
  });
  return static_cast<double>(same) / std::max(1, manifest.tower_answers_size());
}

}  // namespace genpin
