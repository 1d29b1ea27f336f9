#include "search/dealt/lane_tiles.h"

#include <algorithm>
#include <cmath>

#include "base/parallel_try.h"
#include "base/status.h"
#include "search/codes/shapes.h"
#include "search/codes/tiles.h"
#include "search/format/groups.h"

namespace genpin {
namespace {

constexpr size_t kSpareTiles = 3;
// In depths. It is far more than any rounding adds.
constexpr double kMargin = 0.01;

// Zero for padding.
RowMajor<double> ResidualsOf(const Items& items, std::span<const uint32_t> some, auto list_of) {
  RowMajor<double> residuals = RowMajor<double>::Zero(std::ssize(some), static_cast<Eigen::Index>(items.dim));
  std::vector<float> room;
  for (Eigen::Index i = 0; i < residuals.rows(); ++i) {
    if (some[i] == Places::kPadded) continue;
    // Eigen's cast goes through the stack, which takes longer than the rotation.
    const float* const row = items.Row(some[i]).In(room).data();
    std::transform(row, row + items.dim, &items.centroids[size_t{list_of(some[i])} * items.dim],
                   residuals.row(i).data(), std::minus<double>());
  }
  return residuals;
}

RowMajor<double> MappedResiduals(const Items& items, std::span<const uint32_t> some,
                                 const Rotation& rotation) {
  return rotation.Map(ResidualsOf(items, some, [&](uint32_t item) { return items.runs[item]; }));
}

// By item.
absl::StatusOr<std::vector<Residual>> Measure(const Items& items, const Rotation& rotation) {
  std::vector<Residual> all(items.size());
  RETURN_IF_ERROR(ParallelTry((all.size() + kTileItems - 1) / kTileItems, [&](size_t chunk) {
    std::vector<uint32_t> some(std::min(kTileItems, all.size() - (chunk * kTileItems)));
    std::iota(some.begin(), some.end(), chunk * kTileItems);
    const RowMajor<double> mapped = MappedResiduals(items, some, rotation);
    for (Eigen::Index i = 0; const uint32_t item : some) {
      // A length that is not a number counts as the least, which keeps the order strict.
      const double radius = std::min(std::max(kLeastRadius, mapped.row(i++).norm()), 1e38);
      all[item] = {std::nextafter(static_cast<float>(radius), INFINITY),
                   static_cast<int16_t>(std::ceil((kLevelsPerE * std::log(radius)) + kMargin)),
                   static_cast<uint16_t>(items.runs[item]), item};
    }
    return absl::OkStatus();
  }));
  return all;
}

// The first list of the window of a tile whose first lane is from `list`.
size_t WindowOf(size_t list) { return list / (kWindow / 2) * (kWindow / 2); }

// Appends one group's places.
void Arrange(std::vector<uint32_t> members, size_t block_lists, std::span<const Residual> residuals,
             std::vector<uint32_t>& places) {
  std::ranges::stable_sort(
      members, {}, [&](uint32_t item) { return std::pair(residuals[item].list, -residuals[item].radius); });
  std::vector<std::span<const uint32_t>> lanes;
  for (const uint32_t& item : members) {
    const bool fits = !lanes.empty() && lanes.back().size() < kLaneItems &&
                      residuals[lanes.back().front()].list == residuals[item].list;
    if (!fits) lanes.emplace_back(&item, 0);
    lanes.back() = {lanes.back().data(), &item + 1};
  }
  // Blocks go down and up in length by turns, so that a tile which spans two is still of one length.
  std::ranges::stable_sort(lanes, {}, [&](std::span<const uint32_t> lane) {
    const Residual& longest = residuals[lane.front()];
    const size_t block = longest.list / block_lists;
    return std::pair(block, block % 2 == 1 ? longest.radius : -longest.radius);
  });
  const auto pad = [&](size_t unit) {
    places.resize((places.size() + unit - 1) / unit * unit, Places::kPadded);
  };
  for (size_t window = 0; const std::span lane : lanes) {
    const size_t list = residuals[lane.front()].list;
    if (list >= window + kWindow) pad(kTileItems);
    if (places.size() % kTileItems == 0) window = WindowOf(list);
    places.insert(places.end(), lane.begin(), lane.end());
    pad(kLaneItems);
  }
  pad(kTileItems);
}

// `own` are zero.
void SplitByItem(std::span<const Codes> codes, uint8_t* own) {
  const size_t bytes = CodeBytes(codes.size());
  for (size_t lane = 0; lane < kTileLanes; ++lane, own += kLaneItems * bytes) {
    for (size_t first = 0; first < codes.size(); first += kCodeRun) {
      std::array<uint8_t, kCodeRun> highs;
      std::array<uint8_t, kCodeRun> lows;
      for (size_t i = 0; i < kCodeRun; ++i) {
        highs[i] = reinterpret_cast<const uint8_t*>(&codes[first + i].high)[lane];
        lows[i] = reinterpret_cast<const uint8_t*>(&codes[first + i].low)[lane];
      }
      const uint8_t unit = 1U << CodeShift(first);
      for (size_t item = 0; item < kLaneItems; ++item) {
        uint8_t* const run = own + (item * bytes) + CodeByte(first);
        const uint8_t bit = 1U << item;
#pragma GCC unroll 1
        for (size_t i = 0; i < kCodeRun; ++i)
          run[i] |= ((highs[i] & bit) != 0 ? 2 * unit : 0) | ((lows[i] & bit) != 0 ? unit : 0);
      }
    }
  }
}

}  // namespace

absl::StatusOr<LaneTiles> LaneTiles::Build(const Items& items, std::span<const Rotation> rotations,
                                           size_t block_lists) {
  const size_t lists = items.centroids.size() / items.dim;
  if (lists > UINT16_MAX) return DamagedIndexFile("a shard");
  ASSIGN_OR_RETURN(const std::vector<Residual> residuals, Measure(items, rotations.front()));
  LaneTiles tiles;
  tiles.list_sizes_.assign(lists + kWindow, INT16_MIN);
  std::vector<std::vector<uint32_t>> members(rotations.size());
  for (uint32_t item = 0; const Residual& residual : residuals) {
    tiles.list_sizes_[residual.list] = std::max(tiles.list_sizes_[residual.list], residual.size);
    members[items.groups[item] % members.size()].push_back(item);
    ++item;
  }
  std::vector<uint32_t> places;
  tiles.firsts_.push_back(0);
  for (std::vector<uint32_t>& group : members) {
    Arrange(std::move(group), block_lists, residuals, places);
    tiles.firsts_.push_back(places.size() / kTileItems);
  }
  if (places.size() > kMaxItems)
    return absl::FailedPreconditionError("a shard is too large; build the index with more");

  const size_t count = tiles.firsts_.back();
  tiles.tile_rows_.resize(count);
  tiles.stride_ = sizeof(LaneTile) + (rotations.front().axes() * sizeof(Codes));
  tiles.width_ = ByteWidth(items.dim);
  tiles.code_bytes_ = CodeBytes(rotations.front().axes());
  const size_t tile_bytes = (count + kSpareTiles) * tiles.stride_;
  ASSIGN_OR_RETURN(
      tiles.memory_,
      Pages::Allocate(tile_bytes + (places.size() * (tiles.width_ + tiles.code_bytes_ + sizeof(Fit) +
                                                     sizeof(Residual) + sizeof(uint32_t)))));
  std::span memory = tiles.memory_.bytes();
  tiles.tiles_ = Carve<char>(memory, tile_bytes);
  tiles.rows_ = Carve<uint8_t>(memory, places.size() * tiles.width_);
  tiles.own_codes_ = Carve<uint8_t>(memory, places.size() * tiles.code_bytes_);
  tiles.fits_ = Carve<Fit>(memory, places.size());
  tiles.residuals_ = Carve<Residual>(memory, places.size());
  const std::span kept = Carve<uint32_t>(memory, places.size());
  std::ranges::copy(places, kept.begin());
  tiles.places_ = Places(kept);
  RETURN_IF_ERROR(ParallelTry(count, [&](size_t tile) {
    for (size_t place = tile * kTileItems; place < (tile + 1) * kTileItems; ++place) {
      if (places[place] != Places::kPadded) tiles.residuals_[place] = residuals[places[place]];
    }
    const std::span members = std::span(places).subspan(tile * kTileItems, kTileItems);
    tiles.DescribeLanes(tile, members);
    tiles.Fill(tile, members, items,
               rotations[std::ranges::upper_bound(tiles.firsts_, tile) - tiles.firsts_.begin() - 1]);
    return absl::OkStatus();
  }));
  return tiles;
}

void LaneTiles::DescribeLanes(size_t number, std::span<const uint32_t> members) {
  auto& tile = reinterpret_cast<LaneTile&>(tiles_[number * stride_]);
  struct Share {
    int lanes = 0;
    int least_class = kDepths;
    double passing = 0;  // as a share of what a whole tile of the list's longest passes
  };
  std::array<Share, kWindow> shares;
  tile.first_list = WindowOf(residuals_[number * kTileItems].list);
  for (size_t lane = 0, place = number * kTileItems; lane < kTileLanes; ++lane, place += kLaneItems) {
    if (members[lane * kLaneItems] == Places::kPadded) break;
    const Residual& longest = residuals_[place];
    tile.slots[lane] = longest.list - tile.first_list;
    tile.classes[lane] = std::min(kDepths - 1, list_sizes_[longest.list] - longest.size);
    tile.radius = std::max(tile.radius, longest.radius);
    Share& share = shares[tile.slots[lane]];
    ++share.lanes;
    share.least_class = std::min<int>(share.least_class, tile.classes[lane]);
    share.passing += std::exp(-tile.classes[lane] / kFade) / kTileLanes;
  }
  tile_rows_[number].list =
      tile.first_list + (std::ranges::max_element(shares, {}, &Share::lanes) - shares.begin());
  for (uint8_t slot = 0; slot < kWindow; ++slot) {
    if (shares[slot].lanes == 0) continue;
    tile.all_parts[tile.part_count++] = {
        slot, static_cast<uint8_t>(shares[slot].least_class),
        static_cast<uint8_t>(std::lround(-kFade * std::log(shares[slot].passing)))};
  }
}

void LaneTiles::Fill(size_t number, std::span<const uint32_t> members, const Items& items,
                     const Rotation& rotation) {
  auto& tile = reinterpret_cast<LaneTile&>(tiles_[number * stride_]);
  RowMajor<double> directions = MappedResiduals(items, members, rotation);
  for (auto direction : directions.rowwise()) direction.normalize();
  const std::vector<CodeSums> sums =
      rotation.Encode(directions, {reinterpret_cast<Codes*>(&tile + 1), rotation.axes()});
  SplitByItem({tile.codes(), rotation.axes()}, &own_codes_[number * kTileItems * code_bytes_]);
  for (size_t i = 0, first = number * kTileItems; i < kTileItems; ++i) {
    if (members[i] != Places::kPadded)
      fits_[first + SlotOf(i)] =
          FitOf(items.dim, sums[i], double{tile.radius} / residuals_[first + i].radius);
  }
  auto& [list, rounding] = tile_rows_[number];
  rounding = RoundRows(ResidualsOf(items, members, [&](uint32_t) { return list; }).cast<float>(),
                       &rows_[number * kTileItems * width_]);
  // For the residuals' cast to float32, and the sums that compare their products.
  rounding.error += static_cast<float>(items.dim + 32) * 0x1p-23F * rounding.longest;
}

}  // namespace genpin
