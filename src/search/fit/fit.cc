#include "search/fit/fit.h"

#include <algorithm>

#include "base/status.h"
#include "base/threads.h"
#include "search/dealt/look_rules.h"
#include "search/fit/local_search.h"
#include "search/fit/scanned_share.h"
#include "search/format/description.h"

namespace genpin {
namespace {

using Square = RowMajor<double>;

// Beyond this the map would swell the manifest, which every node reads.
constexpr size_t kMostMappedDim = 256;
// Every direction is taken to have at least this share of the mean variance. That bounds what the map can
// cost a query that is unlike the sample.
constexpr double kLeastVariance = 0.01;
constexpr size_t kMostRows = 16384;
constexpr size_t kTimedQueries = 768;
constexpr size_t kTimedItems = 200'000;
constexpr size_t kJudgedItems = 2'500'000;
constexpr float kLeastShare = 1.F / 4096;

// The sum of the outer products of the rows' directions.
Square Moments(Matrix rows) {
  for (auto row : rows.rowwise()) Normalise(Flat(row), row.data());
  return Times(Matrix(rows.transpose()), PackedMatrix<float>(rows)).leftCols(rows.cols()).cast<double>();
}

Square AtTraceOne(Square moments) {
  moments.diagonal().array() +=
      kLeastVariance * std::max(1., moments.trace()) / static_cast<double>(moments.rows());
  return moments / moments.trace();
}

Matrix SomeResiduals(const Items& sample) {
  Matrix residuals(std::min(sample.size(), kMostRows), sample.dim);
  for (Eigen::Index i = 0; i < residuals.rows(); ++i) {
    const size_t item = i * sample.size() / residuals.rows();
    sample.Row(item).CopyTo(residuals.row(i).data());
    residuals.row(i) -= ViewOf(sample.centroids, sample.dim).row(sample.runs[item]);
  }
  return residuals;
}

// A look's noise grows with the lengths of the mapped query and residual, while their product stays. The
// map that makes their covariances equal makes those lengths least.
pb::SearchSettings FitSettings(const Items& sample, MatrixView users) {
  Square residuals = AtTraceOne(Moments(SomeResiduals(sample)));
  // A few users say little, so as many imagined ones as there are dimensions follow the residuals.
  Square queries = AtTraceOne(Moments(users.topRows(std::min<Eigen::Index>(users.rows(), kMostRows))) +
                              (static_cast<double>(sample.dim) * residuals));
  pb::SearchSettings settings;
  if (sample.dim <= kMostMappedDim) {
    const Square root = Power(residuals, 0.5);
    const Square both = root * queries * root;
    const Matrix map = (Power(residuals, -0.5) * Power(both, 0.25)).cast<float>();
    settings.mutable_residual_map()->Assign(map.data(), map.data() + map.size());
    residuals = queries = Power(both, 0.5);
  }
  settings.set_cosine_spread(static_cast<float>(
      std::sqrt(residuals.cwiseProduct(queries).sum() / residuals.trace() / queries.trace())));
  return settings;
}

// `search` holds the share `held` of the items. A row of `users` has all of one user's vectors.
void Time(const LocalSearch& search, double held, MatrixView users, pb::Calibration& calibration) {
  std::vector<Query> queries(kTimedQueries * search.searcher->dim() / users.cols());
  for (size_t i = 0; i < queries.size(); ++i)
    queries[i].vector = RowOf(users, i * users.rows() / queries.size());
  SearchCost cost;
  const double began = ThreadCpuSeconds();
  SearchBatch batch(*search.searcher, queries, nullptr);
  cost.gateway_seconds = ThreadCpuSeconds() - began;
  search.RunRound(batch, [](size_t, const Answer&) {}, cost);

  const double each = 1e6 / static_cast<double>(cost.queries);
  calibration.set_gateway_cpu_us(each * cost.gateway_seconds);
  calibration.set_replica_cpu_us(each * cost.replica_seconds / held);
  calibration.set_replica_work(cost.scanned.work(search.searcher->dim()) / static_cast<double>(cost.queries) /
                               held);
}

}  // namespace

absl::StatusOr<pb::Calibration> FitSearch(const Path& directory, std::span<const float> user_vectors,
                                          const FitOptions& options, const Progress& progress) {
  if (!(options.mean_recall >= 0 && options.mean_recall < 1))
    return absl::InvalidArgumentError("--mean-recall must be a number under 1");
  constexpr std::string_view kStep = "Fitting the search";
  progress(kStep, 0);
  ASSIGN_OR_RETURN(const pb::IndexDescription index, ReadIndexDescription(directory));
  const MatrixView users = ViewOf(user_vectors, options.vectors * index.dim());
  pb::Calibration calibration;
  {
    ASSIGN_OR_RETURN(const Items sample, LoadSampleItems(index, directory / index.routing().name()));
    *calibration.mutable_settings() = FitSettings(sample, ViewOf(user_vectors, index.dim()));
  }
  pb::SearchSettings& settings = *calibration.mutable_settings();
  settings.set_exact(options.exact);
  settings.set_mean_recall(options.mean_recall);
  if (options.mean_recall > 0) settings.set_usual_end_level(kLevels);  // until it is fitted
  // Shards are alike, so a few of them stand for all.
  const size_t items = options.mean_recall > 0 ? kJudgedItems : kTimedItems;
  // A dealt shard is laid out for small shares or for large ones, so each range is tried on its own layout.
  std::vector<float> ends{1};
  if (options.mean_recall > 0 && index.groups() > 0) ends = {kMostProbedShare, 1};
  for (float too_little = kLeastShare; const float end : ends) {
    if (options.mean_recall > 0) settings.set_scanned_share(end);
    ASSIGN_OR_RETURN(LocalSearch search,
                     LocalSearch::Open(directory, settings,
                                       (items * index.shards_size() + index.items() - 1) / index.items()));
    double held = 0;
    for (const std::unique_ptr<LoadedShard>& shard : search.shards)
      held += static_cast<double>(shard->size());
    held /= static_cast<double>(index.items());
    progress(kStep, 0.5);
    if (options.mean_recall > 0 &&
        !FitScannedShare(search, held, users, std::exchange(too_little, end), settings))
      continue;
    Time(search, held, users, calibration);
    progress(kStep, 1);
    return calibration;
  }
  return FitSearch(directory, user_vectors, {.vectors = options.vectors}, progress);
}

}  // namespace genpin
