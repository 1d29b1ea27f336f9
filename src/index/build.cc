#include "index/build.h"

#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "index/clustering.h"
#include "index/dealing.h"
#include "index/geometry.h"
#include "index/index_writer.h"

namespace genpin {
namespace {

struct Stage {
  float variance_power;  // see Geometry::Metric
  float length_power;    // below 1, so that long items still gather by topic
  double lists;
};

// The first stage weighs all directions alike, which tells topics apart best. It needs a list for
// about every 500 items, or small topics hide in mixed lists. The second cuts large topics along
// the directions in which their scores vary most.
std::array<Stage, 2> Stages(size_t items) {
  const auto count = static_cast<double>(items);
  // About 250 items a list at 2M, and 400 at 40M: planning scores every list.
  const double lists = std::max(1.0, std::min(count / 128, 8192 * std::pow(count / 2e6, 0.85)));
  return {Stage{0, 0, std::clamp(count / 500, 0.5 * lists, 0.8 * lists)}, Stage{1, 0.5, lists}};
}

constexpr double kGrowth = 1.25;
constexpr int kSettlingPasses = 2;

absl::StatusOr<Lists> Cluster(const ItemSource& items, const Geometry& geometry, const Progress& progress) {
  const size_t count = items.ids().size();
  const std::array stages = Stages(count);
  const double target = stages.back().lists;
  Points points(count, items.dim());
  Lists lists(1, std::vector<uint32_t>(count));
  std::iota(lists[0].begin(), lists[0].end(), 0);
  double wanted = target / 64;
  for (const Stage& stage : stages) {
    const Matrix metric = geometry.Metric(stage.variance_power);
    RETURN_IF_ERROR(ForEachChunk(items, [&](size_t first, Matrix& rows) {
      Matrix mapped = Product(rows.rowwise() - geometry.mean, metric);
      const Eigen::VectorXf factors = mapped.rowwise().norm().array().max(1e-10F).pow(stage.length_power - 1);
      mapped = factors.asDiagonal() * mapped;
      for (Eigen::Index i = 0; i < rows.rows(); ++i)
        points.Set(first + i, {mapped.row(i).data(), items.dim()});
      return absl::OkStatus();
    }));
    for (int settled = 0; settled <= kSettlingPasses; settled += wanted == stage.lists ? 1 : 0) {
      wanted = std::min(wanted * kGrowth, stage.lists);
      Split(points, static_cast<size_t>(wanted), lists);
      Reassign(points, lists);
      progress("Clustering", 0.95 * wanted / target);
    }
  }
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
