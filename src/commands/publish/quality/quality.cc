#include "commands/publish/quality/quality.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/threads.h"
#include "commands/publish/identity/tower_identity.h"
#include "search/math/matrix.h"

namespace genpin {
namespace {

constexpr size_t kHeldOut = 4096;
// The best 1/1024 of a catalog holds 16 of the draw. Fewer would make its luck count for too much.
constexpr int kMostHalvings = 10;
constexpr int kSketchedIds = 128;
constexpr size_t kUsersAtOnce = 64;

using Answer = std::vector<std::pair<size_t, double>>;

// The items that views are ranked among.
struct Field {
  Field(const Excerpt& catalog, const ExcerptPlan& plan) {
    const auto add = [&](int64_t id, const std::vector<float>& row, uint64_t weight) {
      ids.push_back(id);
      vectors.insert(vectors.end(), row.begin(), row.end());
      weights.push_back(static_cast<double>(weight));
    };
    for (const auto& [id, row] : catalog.prominent) add(id, row, 1);
    for (const auto& [id, row] : catalog.rows) {
      if (plan.Draws(id) && !catalog.prominent.contains(id)) add(id, row, plan.stride);
    }
  }

  // How many other items score higher. Equal ones count half.
  double RankOf(int64_t id, float score, std::span<const float> scores) const {
    double rank = 0;
    for (size_t i = 0; i < weights.size(); ++i) {
      if (ids[i] != id) rank += weights[i] * (scores[i] == score ? 0.5 : scores[i] > score);
    }
    return rank;
  }

  // Each rival in the answer, and the share of the items that it stands for which is.
  Answer AnswerOf(std::span<const float> scores, double length) const {
    std::vector<size_t> order(weights.size());
    std::iota(order.begin(), order.end(), 0);
    const auto top = order.begin() + std::min(std::ssize(order), static_cast<ptrdiff_t>(length));
    std::ranges::partial_sort(order, top, std::greater(), [&](size_t i) { return OrderedBits(scores[i]); });
    Answer answer;
    for (auto next = order.begin(); next != top && length > 0; ++next) {
      answer.emplace_back(*next, std::min(1.0, length / weights[*next]));
      length -= weights[*next];
    }
    return answer;
  }

  std::vector<int64_t> ids;
  std::vector<float> vectors;   // [rivals, dim]
  std::vector<double> weights;  // how many items each stands for
};

// The mean number of items that two of the answers share.
double SharedItems(const Field& field, std::span<const Answer> answers) {
  std::vector<double> earlier(field.weights.size());
  double shared = 0;
  for (const Answer& answer : answers) {
    for (const auto& [rival, share] : answer) {
      shared += field.weights[rival] * share * earlier[rival];
      earlier[rival] += share;
    }
  }
  return answers.size() < 2 ? 0 : 2 * shared / static_cast<double>(answers.size() * (answers.size() - 1));
}

}  // namespace

float HighestScore(std::span<const float> user, std::span<const float> item) {
  float score = Dot(user.data(), item.data(), item.size());
  for (size_t at = item.size(); at < user.size(); at += item.size())
    score = std::max(score, Dot(&user[at], item.data(), item.size()));
  return score;
}

HeldOut HoldOutNewest(const Tower& tower, std::span<const v1::CandidatesRequest> sample) {
  HeldOut held_out;
  std::vector<std::pair<const v1::CandidatesRequest*, int>> chosen;
  for (const v1::CandidatesRequest& request : sample) {
    // A view of no or negative weight says nothing for its item.
    int at = request.item_ids_size() - 1;
    while (at > 0 && !request.weights().empty() && request.weights(at) <= 0) --at;
    if (at < 1 || chosen.size() == kHeldOut) continue;
    chosen.emplace_back(&request, request.item_ids_size() - at);
    held_out.views.push_back(request.item_ids(at));
    held_out.again.push_back(
        std::ranges::count(request.item_ids() | std::views::take(at), request.item_ids(at)) > 0);
  }
  held_out.users.resize(chosen.size());
  ParallelFor(chosen.size(), [&](size_t i) {
    const auto [request, views] = chosen[i];
    if (!tower.Accepts(*request).ok()) return;
    const absl::StatusOr<std::vector<float>> vector = tower.EmbedAlone(tower.WithoutNewest(*request, views));
    if (!vector.ok()) return;
    held_out.users[i].resize(vector->size());
    Normalise(*vector, held_out.users[i].data());
  });
  return held_out;
}

Appraisal Appraise(const Tower& tower, HeldOut held_out, Excerpt catalog, const ExcerptPlan& plan) {
  Appraisal it{std::move(held_out), std::move(catalog), WeightsOf(tower)};
  it.ranks.assign(it.held_out.views.size(), INFINITY);
  const size_t dim = tower.dim();
  const auto vectors = static_cast<Eigen::Index>(tower.vectors());
  const size_t width = vectors * dim;
  std::vector<size_t> ranked;
  std::vector<float> users;
  for (size_t i = 0; i < it.ranks.size(); ++i) {
    const std::vector<float>& user = it.held_out.users[i];
    const auto viewed = it.catalog.rows.find(it.held_out.views[i]);
    if (viewed == it.catalog.rows.end() || user.size() != width || viewed->second.size() != dim) continue;
    ranked.push_back(i);
    users.insert(users.end(), user.begin(), user.end());
  }
  if (ranked.empty()) return it;

  const Field field(it.catalog, plan);
  const PackedMatrix<float> rivals(ViewOf(field.vectors, dim).transpose());
  const double length = std::min(kAnswerLength, static_cast<double>(it.catalog.items));
  std::vector<Answer> answers(ranked.size());
  ParallelFor((ranked.size() + kUsersAtOnce - 1) / kUsersAtOnce, [&](size_t chunk) {
    const size_t first = chunk * kUsersAtOnce;
    const size_t size = std::min(kUsersAtOnce, ranked.size() - first);
    const Matrix scores = Times(ViewOf(std::span(users).subspan(first * width, size * width), dim), rivals);
    for (size_t i = first; i < first + size; ++i) {
      const int64_t view = it.held_out.views[ranked[i]];
      const float score = HighestScore(std::span(users).subspan(i * width, width), it.catalog.rows.at(view));
      const Matrix highest =
          scores.middleRows(static_cast<Eigen::Index>(i - first) * vectors, vectors).colwise().maxCoeff();
      it.ranks[ranked[i]] = field.RankOf(view, score, Flat(highest));
      answers[i] = field.AnswerOf(Flat(highest), length);
    }
  });
  it.overlap = SharedItems(field, answers) / length;
  return it;
}

pb::AnswerQuality Summarise(const Appraisal& appraisal, const pb::VectorSketch& sketch) {
  const auto under = [&](double top) {
    return std::ranges::count_if(appraisal.ranks, [&](double rank) { return rank < top; });
  };
  if (under(INFINITY) < 2) return {};
  pb::AnswerQuality quality;
  quality.set_users(under(INFINITY));
  quality.set_overlap(static_cast<float>(appraisal.overlap));
  for (int halvings = 1; halvings <= kMostHalvings; ++halvings) {
    const double top = std::ldexp(appraisal.catalog.items, -halvings);
    if (top <= kAnswerLength / 2) break;
    quality.add_hits(under(top));
  }
  quality.mutable_catalog_sketch()->Add(sketch.sample_ids().begin(),
                                        sketch.sample_ids().begin() + kSketchedIds);
  return quality;
}

}  // namespace genpin
