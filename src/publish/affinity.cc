#include "publish/affinity.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <vector>

#include "base/threads.h"

namespace genpin {
namespace {

constexpr size_t kRandomItems = 512;
// A tower may forget older views.
constexpr size_t kNewestViews = 20;

using VectorsById = absl::flat_hash_map<int64_t, std::vector<float>>;

// Leaves out views of no or negative weight, which say nothing for the item.
std::vector<int64_t> NewestLiked(const v1::CandidatesRequest& request) {
  std::vector<int64_t> ids;
  for (int i = request.item_ids_size() - 1; i >= 0 && ids.size() < kNewestViews; --i) {
    if (request.weights().empty() || request.weights(i) > 0) ids.push_back(request.item_ids(i));
  }
  return ids;
}

std::optional<double> WinsOf(std::span<const float> user, std::span<const int64_t> liked,
                             const VectorsById& items, std::span<const float> random) {
  const auto score = [&](const float* item) {
    return std::transform_reduce(user.begin(), user.end(), item, 0.0F);
  };
  std::vector<float> rivals;
  for (size_t at = 0; at < random.size(); at += user.size()) rivals.push_back(score(&random[at]));
  double wins = 0;
  size_t contests = 0;
  for (const int64_t id : liked) {
    const auto item = items.find(id);
    if (item == items.end()) continue;
    const float own = score(item->second.data());
    for (const float rival : rivals) wins += own == rival ? 0.5 : own > rival;
    contests += rivals.size();
  }
  return contests > 0 ? std::optional(wins / static_cast<double>(contests)) : std::nullopt;
}

}  // namespace

Affinity MeasureAffinity(const LocalIndex& index, std::span<const v1::CandidatesRequest> requests,
                         std::span<const float> vectors) {
  std::vector<std::vector<int64_t>> liked;
  std::vector<int64_t> all_liked;
  for (const v1::CandidatesRequest& request : requests) {
    const std::vector<int64_t>& ids = liked.emplace_back(NewestLiked(request));
    all_liked.insert(all_liked.end(), ids.begin(), ids.end());
  }
  const VectorsById items = index.VectorsOf(all_liked);
  const std::vector<float> random = index.SampleVectors(kRandomItems, /*seed=*/1);
  const size_t dim = index.description().dim();
  std::vector<std::optional<double>> wins(requests.size());
  ParallelFor(requests.size(),
              [&](size_t i) { wins[i] = WinsOf(vectors.subspan(i * dim, dim), liked[i], items, random); });

  Affinity affinity;
  for (const std::optional<double>& user : wins) {
    if (user) affinity.wins += (*user - affinity.wins) / static_cast<double>(++affinity.users);
  }
  return affinity;
}

}  // namespace genpin
