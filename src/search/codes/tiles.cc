#include "search/codes/tiles.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>

#include "base/parallel_try.h"
#include "base/status.h"

namespace genpin {
namespace {

// Shorter residuals count as this long, so that the logarithm is finite.
constexpr double kLeastRadius = 1e-30;

template <class T>
std::span<T> Take(std::span<std::byte>& memory, size_t count) {
  const std::span taken(reinterpret_cast<T*>(memory.data()), count);
  memory = memory.subspan(taken.size_bytes());
  return taken;
}

}  // namespace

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
  tiles.codes_ = Take<Codes>(memory, codes);
  tiles.rows_ = Take<uint8_t>(memory, places * width);
  tiles.items_ = Take<uint32_t>(memory, places);
  tiles.all_.resize(count);
  tiles.classes_.resize(count);
  std::vector<Bits> padding(count);
  for (size_t run = 0; run < members.size(); ++run) {
    for (size_t place = members[run].size(); place % kTileItems != 0; ++place) {
      Bits& last = padding[tiles.runs_[run].first_tile + (place / kTileItems)];
      last.words[place % kTileItems / 64] |= uint64_t{1} << (place % 64);
    }
  }
  tiles.every_item_ = Eligibility(std::move(padding));
  RETURN_IF_ERROR(ParallelTry(members.size(), [&](size_t run) {
    tiles.Fill(run, members[run], items, rotation);
    return absl::OkStatus();
  }));
  return tiles;
}

void Tiles::Fill(size_t run_number, std::span<const uint32_t> members, const Items& items,
                 const Rotation& rotation) {
  Run& run = runs_[run_number];
  const Eigen::RowVectorXd centroid = centroids_.row(static_cast<Eigen::Index>(run_number)).cast<double>();
  const RowMajor<double> residuals =
      ViewOf(items.rows, items.dim)(members, Eigen::placeholders::all).cast<double>().rowwise() - centroid;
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
    FillRows(tile, rows);
    FillClasses(tile, radii(own));
    longest_row = std::max(longest_row, all_[tile].rounding.longest);
  }
  // A product errs by at most `dim` roundings of the item's length. The rest is for the sums that compare
  // scores.
  const auto roundings = static_cast<float>((2 * dim()) + 32);
  run.score_error = roundings * ((0x1p-24F * (static_cast<float>(centroid.norm()) + longest_row)) +
                                 std::numeric_limits<float>::min());
}

void Tiles::FillRows(size_t tile, const Matrix& residuals) {
  const size_t width = ByteWidth(dim());
  TileRounding& rounding = all_[tile].rounding;
  rounding.scale = ByteScale(Flat(residuals));
  for (Eigen::Index lane = 0; lane < residuals.rows(); ++lane) {
    const std::span row = rows_.subspan(((tile * kTileItems) + lane) * width, width);
    auto* const bytes = reinterpret_cast<int8_t*>(row.data());
    const float error = RoundToBytes(RowOf(residuals, lane), rounding.scale, bytes).error;
    int32_t squares = 0;
    for (const int8_t byte : std::span(bytes, width)) squares += byte * byte;
    for (uint8_t& byte : row) byte ^= kRowBias;
    rounding.error = std::max(rounding.error, error);
    rounding.longest = std::max(rounding.longest, rounding.scale * std::sqrt(static_cast<float>(squares)));
  }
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

Eligibility Tiles::Hide(absl::FunctionRef<bool(uint32_t)> hide) const {
  std::vector<Bits> hidden(all_.size());
  for (size_t place = 0; place < items_.size(); ++place) {
    if (!every_item_.Admits(place / kTileItems, place % kTileItems) || hide(items_[place]))
      hidden[place / kTileItems].words[place % kTileItems / 64] |= uint64_t{1} << (place % 64);
  }
  return Eligibility(std::move(hidden));
}

Eligibility Tiles::Show(const Eligibility& before, absl::FunctionRef<bool(uint32_t)> show) const {
  std::vector<Bits> hidden(all_.size());
  for (size_t first = 0; first < items_.size(); first += 64) {
    const size_t tile = first / kTileItems;
    const size_t index = first % kTileItems / 64;
    uint64_t& word = hidden[tile].words[index] = before.HiddenIn(tile).words[index];
    for (uint64_t rest = word & ~every_item_.HiddenIn(tile).words[index]; rest != 0; rest &= rest - 1) {
      const int lane = std::countr_zero(rest);
      if (show(items_[first + lane])) word &= ~(uint64_t{1} << lane);
    }
  }
  return Eligibility(std::move(hidden));
}

}  // namespace genpin
