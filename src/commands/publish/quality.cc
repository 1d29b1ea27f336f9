#include "commands/publish/quality.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "absl/container/flat_hash_set.h"
#include "base/threads.h"
#include "search/math/matrix.h"

namespace genpin {
namespace {

constexpr size_t kProminent = 4096;
constexpr size_t kDrawn = 16384;
constexpr double kAnswerLength = 200;
// The best 1/1024 of a catalog holds 16 of the draw. Fewer would make its luck count for too much.
constexpr int kMostHalvings = 10;
constexpr int kSketchedIds = 128;
constexpr size_t kUsersAtOnce = 64;

struct Rival {
  const float* vector;
  float prominence;
};

void KeepMostProminent(std::vector<Rival>& rivals) {
  if (rivals.size() <= kProminent) return;
  std::ranges::nth_element(rivals, rivals.begin() + kProminent, std::greater(), &Rival::prominence);
  rivals.resize(kProminent);
}

// The catalog in small. A few hundred rows can fill every answer, and a draw alone would miss them.
struct Field {
  // `users` are of length 1.
  Field(const LocalIndex& index, const Matrix& users) {
    const size_t dim = users.cols();
    const Eigen::RowVectorXf mean = users.colwise().mean();
    const float spread = std::sqrt((users.rowwise() - mean).squaredNorm() / static_cast<float>(users.size()));
    const size_t stride = ((index.description().items() - 1) / kDrawn) + 1;
    std::vector<std::vector<Rival>> best(index.shards().size());
    std::vector<std::vector<const float*>> drawn(best.size());
    ParallelFor(best.size(), [&](size_t shard) {
      std::mt19937_64 random(shard);
      const Items& items = index.shards()[shard];
      for (size_t item = 0; item < items.size(); ++item) {
        const float* row = items.Row(item).data();
        // About what the item scores with the users who like it most. Zero times an overflow is no number.
        const float high = Dot(row, mean.data(), dim) + (3 * spread * std::sqrt(Dot(row, row, dim)));
        best[shard].push_back({row, std::isnan(high) ? INFINITY : high});
        if (best[shard].size() == 2 * kProminent) KeepMostProminent(best[shard]);
        if (random() % stride == 0) drawn[shard].push_back(row);
      }
    });
    std::vector<Rival> all;
    for (const std::vector<Rival>& some : best) all.insert(all.end(), some.begin(), some.end());
    KeepMostProminent(all);
    absl::flat_hash_set<const float*> taken;
    const auto add = [&](const float* row, size_t weight) {
      if (!taken.insert(row).second) return;
      vectors.insert(vectors.end(), row, row + dim);
      weights.push_back(static_cast<double>(weight));
    };
    for (const Rival& rival : all) add(rival.vector, 1);
    for (const std::vector<const float*>& some : drawn) {
      for (const float* row : some) add(row, stride);
    }
  }

  // How many items score higher. Equal ones count half.
  double RankOf(float score, std::span<const float> scores) const {
    double rank = 0;
    for (size_t i = 0; i < weights.size(); ++i)
      rank += weights[i] * (scores[i] == score ? 0.5 : scores[i] > score);
    return rank;
  }

  // Each rival in the answer, and the share of the items that it stands for which is.
  std::vector<std::pair<size_t, double>> AnswerOf(std::span<const float> scores, double length) const {
    std::vector<size_t> order(weights.size());
    std::iota(order.begin(), order.end(), 0);
    const auto top = order.begin() + std::min(std::ssize(order), static_cast<ptrdiff_t>(length));
    std::ranges::partial_sort(order, top, std::greater(), [&](size_t i) { return OrderedBits(scores[i]); });
    std::vector<std::pair<size_t, double>> answer;
    for (auto next = order.begin(); next != top && length > 0; ++next) {
      answer.emplace_back(*next, std::min(1.0, length / weights[*next]));
      length -= weights[*next];
    }
    return answer;
  }

  std::vector<float> vectors;   // [rivals, dim]
  std::vector<double> weights;  // how many items each stands for
};

// The mean number of items that two of the answers share.
double SharedItems(const Field& field, std::span<const std::vector<std::pair<size_t, double>>> answers) {
  std::vector<double> earlier(field.weights.size());
  double shared = 0;
  for (const auto& answer : answers) {
    for (const auto& [rival, share] : answer) {
      shared += field.weights[rival] * share * earlier[rival];
      earlier[rival] += share;
    }
  }
  return 2 * shared / static_cast<double>(answers.size() * (answers.size() - 1));
}

}  // namespace

pb::AnswerQuality MeasureQuality(const LocalIndex& index, const pb::VectorSketch& sketch,
                                 const HeldOut& users) {
  const size_t dim = index.description().dim();
  const auto viewed = index.VectorsOf(users.views);
  Matrix units(users.views.size(), dim);
  std::vector<float> own_scores;
  for (size_t i = 0; i < users.views.size(); ++i) {
    const auto item = viewed.find(users.views[i]);
    if (item == viewed.end()) continue;
    float* unit = units.data() + (own_scores.size() * dim);
    Normalise(std::span(users.vectors).subspan(i * dim, dim), unit);
    own_scores.push_back(Dot(unit, item->second.data(), dim));
  }
  const size_t count = own_scores.size();
  if (count < 2) return {};
  units.conservativeResize(static_cast<Eigen::Index>(count), Eigen::NoChange);

  const Field field(index, units);
  const PackedMatrix<float> rivals(ViewOf(field.vectors, dim).transpose());
  const auto items = static_cast<double>(index.description().items());
  const double length = std::min(kAnswerLength, items);
  std::vector<double> ranks(count);
  std::vector<std::vector<std::pair<size_t, double>>> answers(count);
  ParallelFor((count + kUsersAtOnce - 1) / kUsersAtOnce, [&](size_t chunk) {
    const size_t first = chunk * kUsersAtOnce;
    const size_t size = std::min(kUsersAtOnce, count - first);
    const Matrix scores = Times(ViewOf(Flat(units).subspan(first * dim, size * dim), dim), rivals);
    for (size_t i = 0; i < size; ++i) {
      ranks[first + i] = field.RankOf(own_scores[first + i], RowOf(scores, i));
      answers[first + i] = field.AnswerOf(RowOf(scores, i), length);
    }
  });

  pb::AnswerQuality quality;
  quality.set_users(count);
  quality.set_overlap(static_cast<float>(SharedItems(field, answers) / length));
  for (int halvings = 1; halvings <= kMostHalvings; ++halvings) {
    const double top = std::ldexp(items, -halvings);
    if (top <= kAnswerLength / 2) break;
    quality.add_hits(std::ranges::count_if(ranks, [&](double rank) { return rank < top; }));
  }
  quality.mutable_catalog_sketch()->Add(sketch.sample_ids().begin(),
                                        sketch.sample_ids().begin() + kSketchedIds);
  return quality;
}

}  // namespace genpin
