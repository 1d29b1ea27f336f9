#include "index/build.h"

#include <atomic>
#include <cmath>
#include <cstdlib>
#include <limits>
#include <numeric>

#include "absl/strings/str_format.h"
#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "base/threads.h"
#include "index/clustering.h"
#include "index/dealing.h"
#include "index/geometry.h"
#include "index/index_writer.h"

namespace genpin {
namespace {

double Knob(const char* name, double value) {
  const char* v = getenv(name);
  return v ? atof(v) : value;
}

// Lists hold about 250 items at 2M, and grow slowly from there.
size_t ListCount(size_t items) {
  const auto count = static_cast<double>(items);
  return static_cast<size_t>(Knob("LISTS", 1) *
                             std::max(1.0, std::min(count / 128, 8192 * std::pow(count / 2e6, 0.85))));
}

// Clustering runs in stages, each in its own metric (see Geometry::Metric).
struct Stage {
  double power;
  double share;  // of the final number of lists
  int settling;  // passes after that number is reached
};

absl::StatusOr<Lists> Cluster(const ItemSource& items, const Geometry& geometry, const Progress& progress) {
  const std::array kStages{Stage{Knob("P1", 0), Knob("S1", 0.5), (int)Knob("I1", 2)},
                           Stage{Knob("P2", 1), 1, (int)Knob("I2", 2)}};
  constexpr double kGrowth = 1.25;
  const size_t count = items.ids().size();
  const auto target = static_cast<double>(ListCount(count));
  Points points(count, items.dim());
  Lists lists(1, std::vector<uint32_t>(count));
  std::iota(lists[0].begin(), lists[0].end(), 0);
  double wanted = target / 64;
  for (const Stage& stage : kStages) {
    const Matrix metric = geometry.Metric(static_cast<float>(stage.power));
    RETURN_IF_ERROR(ForEachChunk(items, [&](size_t first, Matrix& rows) {
      const Matrix mapped = Product(rows.rowwise() - geometry.mean, metric);
      for (Eigen::Index i = 0; i < rows.rows(); ++i)
        points.Set(first + i, {mapped.row(i).data(), items.dim()});
      return absl::OkStatus();
    }));
    for (int settled = 0; settled <= stage.settling; settled += wanted == target * stage.share ? 1 : 0) {
      wanted = std::min(wanted * kGrowth, target * stage.share);
      Split(points, static_cast<size_t>(wanted), lists);
      Reassign(points, lists);
      progress("clustering", 0.95 * wanted / target);
    }
  }
  OrderBySimilarity(points, lists);
  progress("clustering", 1);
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
  progress("reading", 0);
  ASSIGN_OR_RETURN(const Geometry geometry, Geometry::Measure(items));
  progress("reading", 1);
  ASSIGN_OR_RETURN(Lists lists, Cluster(items, geometry, progress));
  const std::vector<Lists> dealt = DealLists(std::exchange(lists, {}), options.shards);
  return WriteIndex(items, geometry, dealt, options.training_run, directory, progress);
}

}  // namespace genpin
