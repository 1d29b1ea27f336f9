#include "search/signatures/tiles.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/parallel_try.h"
#include "base/status.h"

namespace genpin {
namespace {

// Shorter residuals count as this long, so that the inverse is finite.
constexpr double kLeastRadius = 1e-30;

template <class T>
std::span<T> Take(std::span<std::byte>& memory, size_t count) {
  const std::span taken(reinterpret_cast<T*>(memory.data()), count);
  memory = memory.subspan(taken.size_bytes());
  return taken;
}

}  // namespace

absl::StatusOr<Tiles> Tiles::Build(const Items& items, const Hyperplanes& planes) {
  Tiles tiles;
  tiles.centroids_ = ViewOf(items.centroids, items.dim);
  std::vector<std::vector<uint32_t>> members(tiles.centroids_.rows());
  for (uint32_t item = 0; item < items.size(); ++item) members[items.runs[item]].push_back(item);
  size_t count = 0;
  for (const std::vector<uint32_t>& run : members) {
    tiles.runs_.emplace_back(count, (run.size() + kTileItems - 1) / kTileItems);
    count += tiles.runs_.back().tiles;
  }
  const size_t places = count * kTileItems;
  if (places > kMaxItems)
    return absl::FailedPreconditionError("a shard is too large; build the index with more");

  const size_t width = ByteWidth(items.dim);
  ASSIGN_OR_RETURN(tiles.memory_,
                   Pages::Allocate(places * ((kHyperplanes / 8) + width + sizeof(float) + sizeof(uint32_t))));
  std::span memory = tiles.memory_.bytes();
  tiles.columns_ = Take<Bits>(memory, count * kHyperplanes);
  tiles.rows_ = Take<uint8_t>(memory, places * width);
  tiles.row_scales_ = Take<float>(memory, places);
  tiles.items_ = Take<uint32_t>(memory, places);
  tiles.inverse_radii_.resize(count);
  tiles.padding_.resize(count);
  RETURN_IF_ERROR(ParallelTry(members.size(), [&](size_t run) {
    tiles.Fill(run, members[run], items, planes);
    return absl::OkStatus();
  }));
  return tiles;
}

void Tiles::Fill(size_t run_number, std::span<const uint32_t> members, const Items& items,
                 const Hyperplanes& planes) {
  Run& run = runs_[run_number];
  const Eigen::RowVectorXd centroid = centroids_.row(static_cast<Eigen::Index>(run_number)).cast<double>();
  const RowMajor<double> residuals =
      ViewOf(items.rows, items.dim)(members, Eigen::placeholders::all).cast<double>().rowwise() - centroid;
  const RowMajor<double> mapped = planes.Map(residuals);
  // A length that is not a number counts as the least, which keeps the order strict.
  const Eigen::VectorXd radii =
      mapped.rowwise().norm().unaryExpr([](double r) { return std::max(kLeastRadius, r); });
  std::vector<uint32_t> order(members.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](uint32_t i) { return radii[i]; });

  const size_t width = ByteWidth(dim());
  Eigen::RowVectorXf residual;
  for (size_t tile = run.first_tile, first = 0; first < order.size(); ++tile, first += kTileItems) {
    Matrix directions(std::min(kTileItems, order.size() - first), dim());
    for (Eigen::Index lane = 0; lane < directions.rows(); ++lane) {
      const uint32_t i = order[first + lane];
      const size_t place = (tile * kTileItems) + lane;
      directions.row(lane) = (mapped.row(i) * (1 / radii[i])).cast<float>();
      residual = residuals.row(i).cast<float>();
      const std::span row = rows_.subspan(place * width, width);
      const Rounding rounding = RoundToBytes(Flat(residual), reinterpret_cast<int8_t*>(row.data()));
      for (uint8_t& byte : row) byte ^= kRowBias;
      row_scales_[place] = rounding.scale;
      items_[place] = members[i];
      run.row_error = std::max(run.row_error, rounding.error);
      run.longest_row = std::max(
          run.longest_row, static_cast<float>(residuals.row(i).norm()) + (rounding.error * rounding.scale));
    }
    planes.Sign(directions, columns_.subspan(tile * kHyperplanes, kHyperplanes));
    inverse_radii_[tile] = static_cast<float>(1 / radii[order[first]]);
    for (size_t lane = directions.rows(); lane < kTileItems; ++lane)
      padding_[tile].words[lane / 64] |= uint64_t{1} << (lane % 64);
  }
  // A product errs by at most `dim` roundings of the item's length. The rest is for the sums that compare
  // scores.
  const auto roundings = static_cast<float>((2 * dim()) + 32);
  run.score_error = roundings * ((0x1p-24F * (static_cast<float>(centroid.norm()) + run.longest_row)) +
                                 std::numeric_limits<float>::min());
}

std::vector<Bits> Tiles::Hide(absl::FunctionRef<bool(uint32_t)> hide) const {
  std::vector<Bits> hidden = padding_;
  for (size_t place = 0; place < items_.size(); ++place) {
    uint64_t& word = hidden[place / kTileItems].words[place % kTileItems / 64];
    const uint64_t bit = uint64_t{1} << (place % 64);
    if ((word & bit) == 0 && hide(items_[place])) word |= bit;
  }
  return hidden;
}

}  // namespace genpin
