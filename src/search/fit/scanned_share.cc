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
constexpr float kLeastShare = 1.F / 256;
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

}  // namespace

float FitScannedShare(LocalSearch& search, double held, MatrixView users, float mean_recall) {
  std::vector<Query> queries(std::min<size_t>(users.rows(), kMostUsers));
  for (size_t i = 0; i < queries.size(); ++i)
    queries[i].vector = RowOf(users, i * users.rows() / queries.size());
  const auto count = static_cast<size_t>(std::ceil(held * SearchBatch::kLeastCount));
  const auto exact = BestHits(search, queries, count, SearchBatch::Mode::kExact);

  const auto suffices = [&](float share) {
    search.searcher->set_scanned_share(share);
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
      missed[i] = 1 - (static_cast<double>(right) / static_cast<double>(exact[i].size()));
    }
    const double error =
        std::sqrt((missed - missed.mean()).square().mean() / static_cast<double>(missed.size()));
    return missed.mean() + (kErrors * error) <= kAllowedShareOfMisses * (1 - mean_recall);
  };
  float too_little = kLeastShare;
  float enough = 1;
  for (int i = 0; i < kHalvings; ++i) {
    const float between = std::sqrt(too_little * enough);
    (suffices(between) ? enough : too_little) = between;
  }
  search.searcher->set_scanned_share(enough);
  return enough;
}

}  // namespace genpin
