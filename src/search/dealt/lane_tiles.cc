#include "search/dealt/lane_tiles.h"

#include <algorithm>
#include <cmath>

#include "base/parallel_try.h"
#include "base/status.h"
#include "hwy/contrib/sort/vqsort.h"
#include "search/codes/exact_rows.h"
#include "search/codes/shapes.h"
#include "search/codes/tiles.h"
#include "search/format/groups.h"

namespace genpin {
namespace {

constexpr size_t kSpareTiles = 3;
// In depths. It is far more than any rounding adds.
constexpr double kMargin = 0.01;

// Codes each item with the rotation of its group. `members` are by group, and the result is by item.
absl::StatusOr<std::vector<Residual>> Measure(const Items& items,
                                              std::span<const std::vector<uint32_t>> members,
                                              std::span<const Rotation> rotations, ItemCodes& coded) {
  std::vector<std::pair<size_t, std::span<const uint32_t>>> chunks;
  for (size_t group = 0; const std::span<const uint32_t> own : members) {
    for (size_t first = 0; first < own.size(); first += kRunItems)
      chunks.emplace_back(group, own.subspan(first, std::min(kRunItems, own.size() - first)));
    ++group;
  }
  std::vector<Residual> all(items.size());
  RETURN_IF_ERROR(ParallelTry(chunks.size(), [&](size_t chunk) {
    const auto [group, some] = chunks[chunk];
    coded.Add(some, some, rotations[group]);
    for (const uint32_t item : some) {
      const float radius = coded.Radius(item);
      all[item] = {radius,
                   static_cast<int16_t>(std::ceil((kLevelsPerE * std::log(double{radius})) + kMargin)),
                   static_cast<uint16_t>(items.runs[item]), item};
    }
    return absl::OkStatus();
  }));
  return all;
}

// The first list of the window of a tile whose first lane is from `list`.
size_t WindowOf(size_t list) { return list / (kWindow / 2) * (kWindow / 2); }

// The longest come first in a list, and of equal ones the first items.
void SortByListAndLength(std::span<uint32_t> items, std::span<const Residual> residuals) {
  std::vector<hwy::uint128_t> keys(items.size());
  std::ranges::transform(items, keys.begin(), [&](uint32_t item) {
    return hwy::uint128_t{
        .lo = item, .hi = (uint64_t{residuals[item].list} << 32U) | OrderedBits(-residuals[item].radius)};
  });
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  std::ranges::transform(keys, items.begin(),
                         [](hwy::uint128_t key) { return static_cast<uint32_t>(key.lo); });
}

// Appends one group's places.
void Arrange(std::vector<uint32_t> members, size_t block_lists, std::span<const Residual> residuals,
             std::vector<uint32_t>& places) {
  SortByListAndLength(members, residuals);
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
  std::vector<std::vector<uint32_t>> members(rotations.size());
  for (uint32_t item = 0; item < items.size(); ++item)
    members[items.groups[item] % members.size()].push_back(item);
  ItemCodes coded(items, items.size());
  ASSIGN_OR_RETURN(const std::vector<Residual> residuals, Measure(items, members, rotations, coded));
  LaneTiles tiles;
  tiles.list_sizes_.assign(lists + kWindow, INT16_MIN);
  for (const Residual& residual : residuals)
    tiles.list_sizes_[residual.list] = std::max(tiles.list_sizes_[residual.list], residual.size);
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
    tiles.Fill(tile, members, items, coded);
    return absl::OkStatus();
  }));
  return tiles;
}

std::vector<uint32_t> LaneTiles::Renumber() {
  std::vector<uint32_t> before = places_.Renumber();
  for (size_t place = 0; place < residuals_.size(); ++place) residuals_[place].item = places_.items()[place];
  return before;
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
                     const ItemCodes& coded) {
  auto& tile = reinterpret_cast<LaneTile&>(tiles_[number * stride_]);
  coded.Fill(members, tile.radius, {reinterpret_cast<Codes*>(&tile + 1), CodeAxes(items.dim)},
             &fits_[number * kTileItems]);
  SplitByItem({tile.codes(), CodeAxes(items.dim)}, &own_codes_[number * kTileItems * code_bytes_]);
  auto& [list, rounding] = tile_rows_[number];
  const TileResiduals residuals{items, members.data(), places_.every_item().HiddenIn(number),
                                &items.centroids[list * items.dim]};
  rounding = MeasureRounding(residuals);
  RoundRows(residuals, rounding.scale, &rows_[number * kTileItems * width_]);
  // For the residuals' cast to float32, and the sums that compare their products.
  rounding.error += static_cast<float>(items.dim + 32) * 0x1p-23F * rounding.longest;
}

}  // namespace genpin
