#include "search/index/build.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "search/index/clustering.h"
#include "search/index/dealing.h"
#include "search/index/geometry.h"
#include "search/index/index_writer.h"

namespace genpin {
namespace {

// Sets `points` to the items' directions in Geometry::Metric(power), and if `on_sphere` at length 1 in that.
absl::Status Project(const ItemSource& items, const Geometry& geometry, float power, bool on_sphere,
                     Points& points) {
  const Matrix metric = geometry.Metric(power);
  return ForEachChunk(items, [&](size_t first, Matrix& rows) {
    Normalise(rows);
    Matrix mapped = Product(rows.rowwise() - geometry.mean, metric);
    if (on_sphere) Normalise(mapped);
    for (Eigen::Index i = 0; i < rows.rows(); ++i) points.Set(first + i, {mapped.row(i).data(), items.dim()});
    return absl::OkStatus();
  });
}

absl::StatusOr<Lists> Cluster(const ItemSource& items, const Geometry& geometry, const Progress& progress) {
  const size_t count = items.ids().size();
  // About 250 items a list at 2M, and 400 at 40M: every query scores every centroid.
  const auto target = std::clamp<size_t>(std::lround(8192 * std::pow(static_cast<double>(count) / 2e6, 0.85)),
                                         1, std::max<size_t>(1, count / 128));
  Points points(count, items.dim());
  Lists lists(1, std::vector<uint32_t>(count));
  std::iota(lists[0].begin(), lists[0].end(), 0);
  const auto report = [&](size_t made) {
    progress("Clustering", 0.9 * static_cast<double>(made) / static_cast<double>(target));
  };

  // Topics are told apart best with all directions weighed alike. It takes a list for about every 500
  // items, or small topics hide in mixed lists.
  const size_t topics = std::clamp(count / 500, target / 2, target * 4 / 5);
  RETURN_IF_ERROR(Project(items, geometry, 0, /*on_sphere=*/true, points));
  Grow(points, topics - topics / 3, lists, report);
  for (const size_t made : {topics - topics / 6, topics}) {
    RehomeMisfits(points, lists);
    GatherMisfits(points, topics / 6, lists);
    Reassign(points, lists);
    report(made);
  }
  // Once part of a topic has a list, its other items come out of theirs, which shows the next topic.
  const size_t most = target + std::max<size_t>(target, 8192);
  for (int pass = 0; pass < 4; ++pass) {
    const size_t before = lists.size();
    SplitMixtures(points, geometry.WhiteDimensions(), most, lists);
    RehomeMisfits(points, lists);
    Reassign(points, lists);
    if (lists.size() <= before) break;
  }

  // Large topics are then cut along the directions in which their scores vary most.
  RETURN_IF_ERROR(Project(items, geometry, 1, /*on_sphere=*/false, points));
  Grow(points, target, lists, report);
  RehomeMisfits(points, lists);
  Reassign(points, lists);

  // That can have mixed topics again.
  RETURN_IF_ERROR(Project(items, geometry, 0, /*on_sphere=*/true, points));
  SplitMixtures(points, geometry.WhiteDimensions(), most + target / 8, lists);
  OrderBySimilarity(points, lists);
  progress("Clustering", 1);
  return lists;
}

}  // namespace

absl::StatusOr<std::vector<uint16_t>> BuildIndex(const ItemSource& items, const BuildOptions& options,
                                                 const Path& directory, const Progress& progress) {
  const size_t count = items.ids().size();
  if (count == 0 || items.dim() == 0 || count > std::numeric_limits<uint32_t>::max()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "cannot index %d items of dimension %d: an index holds 1 to 4 billion items", count, items.dim()));
  }
  if (options.shards == 0 || options.shards > std::numeric_limits<uint16_t>::max()) {
    return absl::InvalidArgumentError("the number of shards must be from 1 to 65535");
  }
  progress("Measuring the catalog", 0);
  ASSIGN_OR_RETURN(const Geometry geometry, Geometry::Measure(items));
  progress("Measuring the catalog", 1);
  ASSIGN_OR_RETURN(Lists lists, Cluster(items, geometry, progress));
  const std::vector<Lists> dealt = DealLists(std::exchange(lists, {}), options.shards);
  return WriteIndex(items, geometry, dealt, options.training_run, directory, progress);
}

}  // namespace genpin
