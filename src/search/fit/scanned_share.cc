#include "search/fit/scanned_share.h"

#include <algorithm>
#include <cmath>

#include "base/threads.h"

namespace genpin {
namespace {

constexpr size_t kMostUsers = 2048;
constexpr size_t kBatch = 128;
// Live traffic differs from the sample, and the shards at hand from the rest.
constexpr double kAllowedShareOfMisses = 0.8;
constexpr int kHalvings = 7;

// Each query's best `count` hits in the first round.
std::vector<std::vector<Hit>> BestHits(const LocalSearch& search, std::span<const Query> queries,
                                       size_t count, SearchBatch::Mode mode) {
  std::vector<std::vector<Hit>> best(queries.size());
  ParallelFor((queries.size() + kBatch - 1) / kBatch, [&](size_t number) {
    const std::span some =
        queries.subspan(number * kBatch, std::min(kBatch, queries.size() - (number * kBatch)));
    ScanStats ignored;
    const std::string bytes = search.Scan(SearchBatch(*search.searcher, some, nullptr, mode).Plan(), ignored);
    std::string_view reply = bytes;
    for (std::vector<Hit>& hits : std::span(best).subspan(number * kBatch, some.size())) {
      ConsumeHits(reply, hits);
      KeepBest(hits, count);
    }
  });
  return best;
}

Sample::Cut CutFor(const Searcher& searcher, const Query& query, Sample::Goal goal, float share) {
  std::vector<float> unit(searcher.dim());
  if (Normalise(query.vector, unit.data()) == 0) return {};
  return searcher.sample().CutAt(goal, share, unit, searcher.sample().Prepare(ViewOf(unit, unit.size()))[0]);
}

// The user's vector that gives one of its best items, as the sample tells. `turn` picks the item. So over
// many users, vectors count by their part in the answers, and an unused one not at all.
std::span<const float> TellingVector(const Searcher& searcher, std::span<const float> user, size_t turn) {
  const MatrixView vectors = ViewOf(user, searcher.dim());
  std::vector<std::pair<float, Eigen::Index>> finds;  // a score, and the vector that gives it
  size_t best = 0;
  for (Eigen::Index row = 0; vectors.rows() > 1 && row < vectors.rows(); ++row) {
    const Sample::Cut cut = CutFor(searcher, {RowOf(vectors, row)}, {SearchBatch::kLeastCount, 0}, 1);
    const float length = vectors.row(row).stableNorm();
    for (const Sample::Find& find : cut.best) finds.emplace_back(find.score * length, row);
    best = std::max(best, cut.best.size());
  }
  std::ranges::sort(finds, std::greater());
  return RowOf(vectors, best == 0 ? 0 : finds[turn % best].second);
}

// Leaves of each query's `hits` those that are among the best of the whole catalog, as its sample tells. A
// fixed number of them would often reach down to the threshold, where far more are missed.
void KeepCatalogsBest(const Searcher& searcher, std::span<const Query> queries,
                      std::span<std::vector<Hit>> hits) {
  for (size_t i = 0; i < queries.size(); ++i) {
    const float least = CutFor(searcher, queries[i], {SearchBatch::kLeastCount, 0}, 1).threshold;
    std::erase_if(hits[i], [&](const Hit& hit) { return hit.score < least; });
  }
}

// Where `share` of the tiles ends for the median query.
float UsualEndLevel(const Searcher& searcher, std::span<const Query> queries, float share) {
  constexpr size_t kEnough = 256;
  std::vector<int16_t> levels(std::min(kEnough, queries.size()));
  for (size_t i = 0; i < levels.size(); ++i) {
    levels[i] = CutFor(searcher, queries[i * queries.size() / levels.size()],
                       searcher.GoalFor(SearchBatch::kLeastCount), share)
                    .end_level;
  }
  std::ranges::sort(levels);
  return levels.empty() ? kLevels : levels[levels.size() / 2];
}

}  // namespace

bool FitScannedShare(LocalSearch& search, double held, MatrixView users, float too_little,
                     pb::SearchSettings& settings) {
  std::vector<Query> queries(std::min<size_t>(users.rows(), kMostUsers));
  for (size_t i = 0; i < queries.size(); ++i)
    queries[i].vector = TellingVector(*search.searcher, RowOf(users, i * users.rows() / queries.size()), i);
  const size_t count = SearchBatch::kLeastCount;
  auto exact = BestHits(search, queries, count, SearchBatch::Mode::kExact);
  if (held < 1) KeepCatalogsBest(*search.searcher, queries, exact);
  double usual = 0;  // hits of a query
  for (const std::vector<Hit>& hits : exact)
    usual += static_cast<double>(hits.size()) / static_cast<double>(queries.size());

  const auto adopt = [&](float share) {
    settings.set_scanned_share(share);
    settings.set_usual_end_level(UsualEndLevel(*search.searcher, queries, share));
    search.searcher->SetReach(share, settings.usual_end_level());
  };
  const auto suffices = [&](float share) {
    adopt(share);
    const auto found = BestHits(search, queries, count, SearchBatch::Mode::kAsPublished);
    // The mean of so many users may be too high by this many standard errors. With few, that rules out any
    // saving.
    constexpr double kErrors = 2;
    Eigen::ArrayXd missed = Eigen::ArrayXd::Zero(std::ssize(queries) + 1);
    missed.tail(1) = 1;
    for (Eigen::Index i = 0; i < std::ssize(queries); ++i) {
      if (exact[i].empty()) continue;
      const auto right =
          std::ranges::count_if(found[i], [&](const Hit& hit) { return hit.score >= exact[i].back().score; });
      missed[i] = static_cast<double>(std::max<ptrdiff_t>(0, std::ssize(exact[i]) - right)) / usual;
    }
    const double error =
        std::sqrt((missed - missed.mean()).square().mean() / static_cast<double>(missed.size()));
    return missed.mean() + (kErrors * error) <= kAllowedShareOfMisses * (1 - settings.mean_recall());
  };
  float enough = settings.scanned_share();
  if (!suffices(enough)) return false;
  for (int i = 0; i < kHalvings; ++i) {
    const float between = std::sqrt(too_little * enough);
    (suffices(between) ? enough : too_little) = between;
  }
  adopt(enough);
  return true;
}

}  // namespace genpin
