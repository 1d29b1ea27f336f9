#include "search/codes/tiles.h"

#include <algorithm>
#include <numeric>

#include "base/parallel_try.h"
#include "base/status.h"
#include "search/codes/exact_rows.h"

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
  std::vector<uint32_t> order(members.size());
  std::iota(order.begin(), order.end(), 0);
  ItemCodes coded(items, members.size());
  coded.Add(members, order, rotation);
  std::ranges::stable_sort(order, std::greater(), [&](uint32_t i) { return coded.Radius(i); });
  Run& run = runs_[run_number];
  const auto centroid = centroids_.row(static_cast<Eigen::Index>(run_number));
  float longest_row = 0;
  for (size_t tile = run.first_tile, first = 0; first < members.size(); ++tile, first += kTileItems) {
    const std::span own = std::span(order).subspan(first, std::min(kTileItems, order.size() - first));
    uint32_t* const placed = &items_[tile * kTileItems];
    std::ranges::transform(own, placed, [&](uint32_t i) { return members[i]; });
    Eigen::VectorXd radii(own.size());
    std::ranges::transform(own, radii.begin(), [&](uint32_t i) { return coded.Radius(i); });
    all_[tile].run = run_number;
    FillClasses(tile, radii);
    const std::span block = codes_.subspan(tile * stride(), stride());
    coded.Fill(own, all_[tile].radius, block.first(axes_), reinterpret_cast<Fit*>(&block[axes_]));
    Bits padding;
    for (size_t i = own.size(); i < kTileItems; ++i) padding.words[i / 64] |= uint64_t{1} << (i % 64);
    const TileResiduals residuals{items, placed, padding, centroid.data()};
    all_[tile].rounding = MeasureRounding(residuals);
    RoundRows(residuals, all_[tile].rounding.scale, &rows_[tile * kTileItems * ByteWidth(dim())]);
    longest_row = std::max(longest_row, all_[tile].rounding.longest);
  }
  run.score_error = ScoreError(dim(), static_cast<float>(centroid.cast<double>().norm()) + longest_row);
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
