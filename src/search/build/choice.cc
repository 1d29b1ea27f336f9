#include "search/build/choice.h"

#include <algorithm>
#include <cmath>

#include "base/threads.h"
#include "search/codes/look_plan.h"
#include "search/format/groups.h"
#include "search/format/runs.h"

namespace genpin {
namespace {

constexpr size_t kUsers = 128;
constexpr double kHits = 400;  // that reach a usual threshold
// The bound of bars.h at this chance gives about the bars of loose looks.
constexpr double kLooseBound = 0.3;
// In reads of a line, for 128 dimensions.
constexpr double kStrictVisitCost = 30;
constexpr double kLooseVisitCost = 12;
constexpr double kBarsCost = 100'000;  // to set a query's strict bars, on a few replicas
constexpr double kSweepCost = 420;
constexpr double kHitCost = 600;
constexpr double kGroupCost = 1600;  // to rotate a query, and get it ready for a group
constexpr double kListCost = 12;
constexpr Prices kPrices{5, 14, 7};
// Levels, over which a look passes e times as many items.
constexpr double kLevelsToFade = 7;

// Each user's, from the sample.
Eigen::VectorXf Thresholds(const Matrix& users, MatrixView sample, size_t items) {
  const size_t rank = std::min<size_t>(
      sample.rows() - 1, std::ceil(kHits * static_cast<double>(sample.rows()) / static_cast<double>(items)));
  const Matrix scores = Times(sample, PackedMatrix<float>(users.transpose()));
  Eigen::VectorXf thresholds(users.rows());
  ParallelFor(users.rows(), [&](size_t user) {
    Eigen::VectorXf own = scores.col(static_cast<Eigen::Index>(user));
    std::ranges::nth_element(own, own.begin() + static_cast<ptrdiff_t>(rank), std::greater());
    thresholds[static_cast<Eigen::Index>(user)] = own[static_cast<Eigen::Index>(rank)];
  });
  return thresholds;
}

// Viewers like several things, so each is the sum of the centroids of a few items.
Matrix StandIns(std::span<const Nearest> items, const Matrix& centroids) {
  constexpr size_t kInterests = 2;
  Matrix users = Matrix::Zero(kUsers, centroids.cols());
  Eigen::RowVectorXf unit(centroids.cols());
  for (size_t i = 0; i < kUsers * kInterests; ++i) {
    Normalise(RowOf(centroids, items[i * items.size() / (kUsers * kInterests)].centroid), unit.data());
    users.row(static_cast<Eigen::Index>(i % kUsers)) += unit;
  }
  for (auto user : users.rowwise()) Normalise(Flat(user), user.data());
  return users;
}

// The stretches of lists that would be a lane in every group, in the order of the tiles.
std::vector<Runs::Run> LanesOf(std::span<const Nearest> items, size_t groups) {
  std::vector<Runs::Run> lanes = Runs(items, kLaneItems * groups).all;
  std::ranges::sort(lanes, {}, [&](const Runs::Run& lane) {
    const size_t block = lane.centroid / kBlockLists;
    return std::pair(block, block % 2 == 1 ? lane.radius : -lane.radius);
  });
  return lanes;
}

}  // namespace

DealingCosts CostsOfDealing(std::span<const Nearest> items, const Matrix& centroids, MatrixView sample,
                            uint32_t shards) {
  const size_t dim = centroids.cols();
  const size_t groups = GroupsFor(items.size(), shards);
  const std::vector<Runs::Run> tiles = Runs(items, kTileItems).all;
  const std::vector<Runs::Run> lanes = LanesOf(items, groups);
  const Matrix users = StandIns(items, centroids);
  const Eigen::VectorXf thresholds = Thresholds(users, sample, items.size());
  const Matrix scores = Times(users, PackedMatrix<float>(centroids.transpose()));
  const float spread = std::sqrt(1.4F / static_cast<float>(dim));  // once publish has fitted its map
  const LookPlan strict(dim, kGuaranteedMissChance, spread, kPrices);
  const LookPlan loose(dim, kLooseBound, spread, kPrices);
  const double width = static_cast<double>(ByteWidth(dim)) / 128;
  const double rotation = static_cast<double>(CodeAxes(dim) * dim) / 128 / 128;

  const auto strict_cost = [&](double level) {
    return std::min(kSweepCost * width, kStrictVisitCost + strict.Cost(static_cast<int>(level)));
  };
  // At cosines so low that a strict look does not pay, the chances that are allowed are too small to help.
  const auto loose_cost = [&](double level) {
    const bool swept = strict_cost(level) >= kSweepCost * width;
    return swept ? kSweepCost * width : kLooseVisitCost + loose.Cost(static_cast<int>(level));
  };

  DealingCosts costs;
  for (Eigen::Index user = 0; user < users.rows(); ++user) {
    const auto level_of = [&](const Runs::Run& run) {
      const double cosine =
          (thresholds[user] - scores(user, run.centroid)) / std::max(1e-30, double{run.radius});
      return cosine > CosineAt(0) ? kLevels + (kLevelsPerE * std::log(cosine)) : 0;
    };
    for (const Runs::Run& tile : tiles) {
      if (level_of(tile) < kLevels) costs.by_runs += strict_cost(level_of(tile));
    }
    for (size_t first = 0; first < lanes.size(); first += kTileLanes) {
      double passing = 0;
      bool visited = false;
      for (const Runs::Run& lane :
           std::span(lanes).subspan(first, std::min(kTileLanes, lanes.size() - first))) {
        const double level = level_of(lane);
        passing += std::exp(-level / kLevelsToFade) / kTileLanes;
        visited = visited || level < kLevels;
      }
      if (visited)
        costs.at_random += static_cast<double>(groups) * loose_cost(-kLevelsToFade * std::log(passing));
    }
  }
  const double scoring = kHits * kHitCost * width;
  const double preparing = (static_cast<double>(groups) * kGroupCost * std::max(1., rotation)) +
                           (static_cast<double>(centroids.rows()) * kListCost * width);
  return {(costs.by_runs / kUsers) + scoring + kBarsCost, (costs.at_random / kUsers) + scoring + preparing};
}

}  // namespace genpin
