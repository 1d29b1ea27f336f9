#include "search/index/clustering.h"

#include <Eigen/Core>
#include <algorithm>
#include <limits>
#include <numeric>
#include <optional>
#include <random>

#include "base/threads.h"
#include "search/index/kernels.h"

namespace genpin {
namespace {

// A point is compared with this many centroids, which keeps a pass linear in the catalog's size.
constexpr size_t kNeighbours = 4096;
constexpr size_t kSmallestList = 4;
constexpr size_t kCutSample = 1024;
constexpr double kMisfitShare = 0.15;
constexpr uint32_t kNoList = ~0U;
constexpr size_t kListsAtOnce = 8;
constexpr size_t kPointsAtOnce = 256;

using Rows = Eigen::Matrix<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

auto Decoded(const Points& points, uint32_t point) {
  using Codes = Eigen::Map<const Eigen::RowVectorX<int8_t>>;
  return Codes(points[point].codes, static_cast<Eigen::Index>(points.width())).cast<float>() *
         points[point].scale;
}

Rows Centroids(const Points& points, const Lists& lists) {
  Rows centroids = Rows::Zero(std::ssize(lists), static_cast<Eigen::Index>(points.width()));
  ParallelFor(lists.size(), [&](size_t list) {
    auto centroid = centroids.row(static_cast<Eigen::Index>(list));
    for (const uint32_t point : lists[list]) centroid += Decoded(points, point);
    centroid /= static_cast<float>(lists[list].size());
  });
  return centroids;
}

// A plane that cuts a set of rows in two, and the mean squared distance that the cut saves.
struct Cut {
  Eigen::VectorXf normal;
  float offset = 0;
  float gain = 0;
  float variance = 0;  // the mean squared distance before the cut
};

// Finds the rows' widest direction by power iteration, and the best place to cut across it.
Cut BestCut(Rows rows, uint64_t seed) {
  constexpr int kIterations = 6;
  const Eigen::RowVectorXf mean = rows.colwise().mean();
  rows.rowwise() -= mean;
  std::mt19937_64 random(seed);
  Eigen::VectorXf along =
      Eigen::VectorXf::NullaryExpr(rows.rows(), [&] { return random() % 2 ? 1.F : -1.F; });
  Cut cut;
  cut.variance = rows.squaredNorm() / static_cast<float>(rows.rows());
  for (int i = 0; i < kIterations; ++i) {
    cut.normal = (rows.transpose() * along.normalized()).normalized();
    along = rows * cut.normal;
  }
  std::ranges::sort(along);
  const Eigen::Index count = along.size();
  float below = 0;
  for (Eigen::Index left = 1; left < count; ++left) {
    below += along[left - 1];
    const float gain = below * below / static_cast<float>(left * (count - left));
    if (gain > cut.gain && std::cmp_greater_equal(std::min(left, count - left), 2 * kSmallestList)) {
      cut.gain = gain;
      cut.offset = (along[left - 1] + along[left]) / 2;
    }
  }
  cut.offset += mean.dot(cut.normal);
  return cut;
}

Cut BestCut(const Points& points, const std::vector<uint32_t>& list) {
  const size_t count = std::min(kCutSample, list.size());
  Rows rows(count, points.width());
  for (size_t i = 0; i < count; ++i) {
    rows.row(static_cast<Eigen::Index>(i)) = Decoded(points, list[i * list.size() / count]);
  }
  return BestCut(std::move(rows), list[0]);
}

// Moves the points beyond `cut` from `list` to `other`.
void Divide(const Points& points, const Cut& cut, std::vector<uint32_t>& list, std::vector<uint32_t>& other) {
  std::vector<uint32_t> staying;
  for (const uint32_t point : list) {
    (Decoded(points, point).dot(cut.normal) < cut.offset ? staying : other).push_back(point);
  }
  list = std::move(staying);
}

// A cut's gain, over the most variance that chance gives any direction of one round cloud. That is the
// edge of the Marchenko-Pastur law.
float Lumpiness(const Cut& cut, size_t size, float dimensions) {
  const float edge =
      1 / std::sqrt(dimensions) + 1 / std::sqrt(static_cast<float>(std::min(size, kCutSample)));
  return cut.gain > 0 ? cut.gain / (cut.variance * edge * edge) : 0;
}

// Round clouds score about 0.6. Where the usual list is less round, calibration sees that and allows for it.
float LimitOf(std::vector<float> lumpiness) {
  const auto median = lumpiness.begin() + std::ssize(lumpiness) / 2;
  std::ranges::nth_element(lumpiness, median);
  return std::clamp(1.4F * *median, 0.9F, 1.5F);
}

// Centroids ready for the kernels: the nearest one has the highest score plus bias.
struct Targets {
  explicit Targets(size_t width) : blocks(width) {}

  void Add(uint32_t list, const CodeRow& centroid, float bias) {
    blocks.Add(centroid.codes, centroid.scale);
    biases.resize(blocks.scales().size(), std::numeric_limits<float>::lowest());
    biases[lists.size()] = bias;
    lists.push_back(list);
  }

  BlockWriter blocks;
  std::vector<float> biases;
  std::vector<uint32_t> lists;
};

void AssignTo(const Targets& targets, const Points& points, std::span<const uint32_t> list,
              std::vector<uint32_t>& assignment) {
  std::array<CodeRow, kPointsAtOnce> rows;
  std::array<uint32_t, kPointsAtOnce> best{};
  for (size_t first = 0; first < list.size(); first += kPointsAtOnce) {
    const size_t count = std::min(kPointsAtOnce, list.size() - first);
    for (size_t i = 0; i < count; ++i) rows[i] = points[list[first + i]];
    BestInBlocks(targets.blocks.blocks(), targets.biases.data(), {rows.data(), count}, best.data());
    for (size_t i = 0; i < count; ++i) assignment[list[first + i]] = targets.lists[best[i]];
  }
}

// The kNeighbours of `all` that are nearest to the centroid with these scores.
Targets Neighbours(const Targets& all, const Points& centroids, std::span<float> scores) {
  for (size_t i = 0; i < scores.size(); ++i) scores[i] += all.biases[i];
  std::vector<float> sorted(scores.begin(), scores.end());
  std::ranges::nth_element(sorted, sorted.begin() + kNeighbours - 1, std::greater());
  Targets near(centroids.width());
  for (size_t i = 0; i < scores.size(); ++i) {
    if (scores[i] >= sorted[kNeighbours - 1]) near.Add(all.lists[i], centroids[all.lists[i]], all.biases[i]);
  }
  return near;
}

// The lists' centroids. `all` has those of the lists that are large enough to keep.
struct Centres {
  Centres(const Points& points, const Lists& lists)
      : exact(Centroids(points, lists)),
        coded(lists.size(), points.width(), kMaxShortCode),
        all(points.width()) {
    for (uint32_t list = 0; list < lists.size(); ++list) {
      coded.Set(list, {exact.row(list).data(), points.width()});
      if (lists[list].size() >= kSmallestList) all.Add(list, coded[list], -exact.row(list).squaredNorm() / 2);
    }
  }

  Rows exact;
  Points coded;
  Targets all;
};

// The list of each point, or kNoList.
std::vector<uint32_t> Assignment(const Points& points, const Lists& lists) {
  std::vector<uint32_t> assignment(points.size(), kNoList);
  ParallelFor(lists.size(), [&](size_t list) {
    for (const uint32_t point : lists[list]) assignment[point] = list;
  });
  return assignment;
}

void Regroup(const std::vector<uint32_t>& assignment, Lists& lists) {
  for (auto& list : lists) list.clear();
  for (uint32_t point = 0; point < assignment.size(); ++point) {
    if (assignment[point] != kNoList) lists[assignment[point]].push_back(point);
  }
  std::erase_if(lists, [](const auto& list) { return list.empty(); });
}

// About `share` of the points, ascending: those that their list's centroid tells least about.
std::vector<uint32_t> Misfits(const Points& points, const Rows& centroids, const Lists& lists, double share) {
  constexpr size_t kSample = 1 << 16;
  std::vector<float> fits(points.size());
  ParallelFor(lists.size(), [&](size_t list) {
    const auto centroid = centroids.row(static_cast<Eigen::Index>(list));
    const float bias = centroid.squaredNorm() / 2;
    for (const uint32_t point : lists[list]) fits[point] = Decoded(points, point).dot(centroid) - bias;
  });
  std::vector<float> sample(kSample);
  for (size_t i = 0; i < kSample; ++i) sample[i] = fits[i * fits.size() / kSample];
  const auto cut = sample.begin() + static_cast<ptrdiff_t>(share * kSample);
  std::ranges::nth_element(sample, cut);
  std::vector<uint32_t> misfits;
  for (uint32_t point = 0; point < fits.size(); ++point) {
    if (fits[point] < *cut) misfits.push_back(point);
  }
  return misfits;
}

void Bisect(const Rows& centroids, std::span<uint32_t> order) {
  if (order.size() <= 2) return;
  const Cut cut = BestCut(centroids(order, Eigen::placeholders::all), order[0]);
  std::vector<std::pair<float, uint32_t>> along;
  for (const uint32_t list : order) along.emplace_back(centroids.row(list).dot(cut.normal), list);
  std::ranges::sort(along);
  std::ranges::transform(along, order.begin(), &std::pair<float, uint32_t>::second);
  Bisect(centroids, order.first(order.size() / 2));
  Bisect(centroids, order.subspan(order.size() / 2));
}

// Splits lists in two until there are `count`, or none can be split further.
void Split(const Points& points, size_t count, Lists& lists) {
  while (lists.size() < count) {
    const size_t before = lists.size();
    std::vector<Cut> cuts(before);
    ParallelFor(before, [&](size_t list) { cuts[list] = BestCut(points, lists[list]); });
    std::vector<uint32_t> order(before);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater(), [&](uint32_t list) {
      return cuts[list].gain * static_cast<float>(lists[list].size());
    });
    order.resize(std::min(count - before, (before + 1) / 2));

    lists.resize(before + order.size());
    ParallelFor(order.size(), [&](size_t i) {
      const Cut& cut = cuts[order[i]];
      if (cut.gain > 0) Divide(points, cut, lists[order[i]], lists[before + i]);
    });
    std::erase_if(lists, [](const auto& list) { return list.empty(); });
    if (lists.size() == before) return;
  }
}

}  // namespace

void Grow(const Points& points, size_t count, Lists& lists, absl::FunctionRef<void(size_t)> on_step) {
  size_t wanted = std::max(lists.size(), count / 32);
  do {
    wanted = std::min(wanted + wanted / 2 + 1, count);
    Split(points, wanted, lists);
    Reassign(points, lists);
    on_step(wanted);
  } while (wanted < count);
}

void Reassign(const Points& points, Lists& lists) {
  const Centres centres(points, lists);
  const Targets& all = centres.all;
  if (all.lists.empty()) return;

  std::vector<uint32_t> assignment(points.size(), kNoList);
  if (all.lists.size() <= kNeighbours) {
    ParallelFor(lists.size(), [&](size_t list) { AssignTo(all, points, lists[list], assignment); });
  } else {
    ParallelFor((lists.size() + kListsAtOnce - 1) / kListsAtOnce, [&](size_t task) {
      const size_t first = task * kListsAtOnce;
      const size_t count = std::min(kListsAtOnce, lists.size() - first);
      const size_t stride = all.biases.size();
      std::vector<float> scores(count * stride);
      ScoreBlocks(all.blocks.blocks(), {&centres.coded[first], count}, scores.data(), stride);
      for (size_t i = 0; i < count; ++i) {
        const Targets near = Neighbours(all, centres.coded, {&scores[i * stride], all.lists.size()});
        AssignTo(near, points, lists[first + i], assignment);
      }
    });
  }
  Regroup(assignment, lists);
}

void RehomeMisfits(const Points& points, Lists& lists) {
  const Centres centres(points, lists);
  if (centres.all.lists.size() <= kNeighbours) return;
  // At most four times the work of comparing every point with its neighbours.
  const double share = std::min(kMisfitShare, 4.0 * kNeighbours / static_cast<double>(lists.size()));
  const std::vector<uint32_t> misfits = Misfits(points, centres.exact, lists, share);
  std::vector<uint32_t> assignment = Assignment(points, lists);
  ParallelFor((misfits.size() + kPointsAtOnce - 1) / kPointsAtOnce, [&](size_t task) {
    const auto rest = std::span(misfits).subspan(task * kPointsAtOnce);
    AssignTo(centres.all, points, rest.first(std::min(kPointsAtOnce, rest.size())), assignment);
  });
  Regroup(assignment, lists);
}

void GatherMisfits(const Points& points, size_t count, Lists& lists) {
  Lists gathered{Misfits(points, Centroids(points, lists), lists, kMisfitShare)};
  if (count == 0 || gathered[0].empty()) return;
  Grow(points, count, gathered, [](size_t) {});
  Reassign(points, gathered);
  std::vector<uint32_t> assignment = Assignment(points, lists);
  for (const auto& list : gathered) {
    for (const uint32_t point : list) assignment[point] = lists.size();
    lists.emplace_back();
  }
  Regroup(assignment, lists);
}

void SplitMixtures(const Points& points, float dimensions, size_t most, Lists& lists) {
  std::optional<float> limit;
  std::vector<Cut> cuts;
  std::vector<float> lumpiness;
  std::vector<uint32_t> changed(lists.size());
  std::iota(changed.begin(), changed.end(), 0);
  while (!changed.empty() && lists.size() < most) {
    const size_t before = lists.size();
    cuts.resize(before);
    lumpiness.resize(before);
    ParallelFor(changed.size(), [&](size_t i) {
      const uint32_t list = changed[i];
      cuts[list] = BestCut(points, lists[list]);
      lumpiness[list] = Lumpiness(cuts[list], lists[list].size(), dimensions);
    });
    if (!limit) limit = LimitOf(lumpiness);
    changed.clear();
    for (uint32_t list = 0; list < before; ++list) {
      if (lumpiness[list] > *limit) changed.push_back(list);
    }
    // A cut often takes just one topic out of many, so room is left for further rounds.
    std::ranges::stable_sort(changed, std::greater(), [&](uint32_t list) { return lumpiness[list]; });
    changed.resize(std::min(changed.size(), (most - before + 3) / 4));
    lists.resize(before + changed.size());
    ParallelFor(changed.size(),
                [&](size_t i) { Divide(points, cuts[changed[i]], lists[changed[i]], lists[before + i]); });
    std::vector<uint32_t> halves;
    for (uint32_t i = 0; i < changed.size(); ++i) {
      lumpiness[changed[i]] = 0;
      // No plane parts copies.
      if (!lists[changed[i]].empty() && !lists[before + i].empty())
        halves.insert(halves.end(), {changed[i], static_cast<uint32_t>(before + i)});
    }
    changed = std::move(halves);
  }
  std::erase_if(lists, [](const auto& list) { return list.empty(); });
}

void OrderBySimilarity(const Points& points, Lists& lists) {
  std::vector<uint32_t> order(lists.size());
  std::iota(order.begin(), order.end(), 0);
  Bisect(Centroids(points, lists), order);
  Lists ordered;
  for (const uint32_t list : order) ordered.push_back(std::move(lists[list]));
  lists = std::move(ordered);
}

}  // namespace genpin
