#include "search/codes/tiles.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/parallel_try.h"
#include "base/status.h"

namespace genpin {

absl::StatusOr<Tiles> Tiles::Build(const Items& items, const Rotation& rotation) {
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
  tiles.axes_ = rotation.axes();
  const size_t codes = (count * tiles.stride()) + kPieceAxes;
  ASSIGN_OR_RETURN(tiles.memory_,
                   Pages::Allocate((codes * sizeof(Codes)) + (places * (width + sizeof(uint32_t)))));
  std::span memory = tiles.memory_.bytes();
  tiles.codes_ = Carve<Codes>(memory, codes);
  tiles.rows_ = Carve<uint8_t>(memory, places * width);
  tiles.items_ = Carve<uint32_t>(memory, places);
  tiles.all_.resize(count);
  tiles.classes_.resize(count);
  std::ranges::fill(tiles.items_, Places::kPadded);
  RETURN_IF_ERROR(ParallelTry(members.size(), [&](size_t run) {
    tiles.Fill(run, members[run], items, rotation);
    return absl::OkStatus();
  }));
  tiles.places_ = Places(tiles.items_);
  return tiles;
}

void Tiles::Fill(size_t run_number, std::span<const uint32_t> members, const Items& items,
                 const Rotation& rotation) {
  Run& run = runs_[run_number];
  const Eigen::RowVectorXd centroid = centroids_.row(static_cast<Eigen::Index>(run_number)).cast<double>();
  Matrix vectors(members.size(), dim());
  for (Eigen::Index i = 0; const uint32_t item : members) items.Row(item).CopyTo(vectors.row(i++).data());
  const RowMajor<double> residuals = vectors.cast<double>().rowwise() - centroid;
  const RowMajor<double> mapped = rotation.Map(residuals);
  // A length that is not a number counts as the least, which keeps the order strict.
  const Eigen::VectorXd radii =
      mapped.rowwise().norm().unaryExpr([](double r) { return std::max(kLeastRadius, r); });
  std::vector<uint32_t> order(members.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](uint32_t i) { return radii[i]; });

  float longest_row = 0;
  for (size_t tile = run.first_tile, first = 0; first < order.size(); ++tile, first += kTileItems) {
    const std::span own = std::span(order).subspan(first, std::min(kTileItems, order.size() - first));
    RowMajor<double> directions(own.size(), dim());
    Matrix rows(own.size(), dim());
    for (Eigen::Index lane = 0; const uint32_t i : own) {
      directions.row(lane) = mapped.row(i).normalized();
      rows.row(lane) = residuals.row(i).cast<float>();
      items_[(tile * kTileItems) + lane++] = members[i];
    }
    all_[tile].run = run_number;
    const std::span block = codes_.subspan(tile * stride(), stride());
    auto* const fits = reinterpret_cast<Fit*>(&block[axes_]);
    for (size_t lane = 0; const CodeSums& sums : rotation.Encode(directions, block.first(axes_))) {
      fits[SlotOf(lane)] = FitOf(dim(), sums, radii[own[0]] / radii[own[lane]]);
      ++lane;
    }
    all_[tile].rounding = RoundRows(rows, &rows_[tile * kTileItems * ByteWidth(dim())]);
    FillClasses(tile, radii(own));
    longest_row = std::max(longest_row, all_[tile].rounding.longest);
  }
  // A product errs by at most `dim` roundings of the item's length. The rest is for the sums that compare
  // scores.
  const auto roundings = static_cast<float>((2 * dim()) + 32);
  run.score_error = roundings * ((0x1p-24F * (static_cast<float>(centroid.norm()) + longest_row)) +
                                 std::numeric_limits<float>::min());
}

void Tiles::FillClasses(size_t tile, const Eigen::VectorXd& radii) {
  all_[tile].radius = static_cast<float>(radii[0]);
  all_[tile].key = TileKey(radii[0]);
  auto* const classes = reinterpret_cast<uint8_t*>(classes_[tile].words.data());
  constexpr double kLevelsToFade = 8;  // over which an item's chance of being a hit falls by a factor of e
  double chance = 0;
  for (Eigen::Index first = 0; first < radii.size(); first += 8) {
    const double levels = kLevelsPerE * std::log(radii[0] / radii[first]);
    chance += std::exp(-levels / kLevelsToFade) * 8 / kTileItems;
    classes[first / 8] = static_cast<uint8_t>(std::min<double>(kClasses - 1, levels));
  }
  all_[tile].lag = chance > 0 ? static_cast<int>(-kLevelsToFade * std::log(chance)) : 0;
  // The longer items pass more often, so they count for more in the choice of a look.
  all_[tile].usual_class = std::min<int>(kLevelsBelow, classes[radii.size() * 2 / 5 / 8]);
}

}  // namespace genpin
