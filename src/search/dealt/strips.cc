#include "search/dealt/strips.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/parallel_try.h"
#include "base/status.h"
#include "search/codes/tiles.h"

namespace genpin {
namespace {

// A query that reads a list lies towards its centroid, so an item that leans the same way scores more. Each
// unit of that cosine counts for so much size. See journal/probes.md.
constexpr float kWorthOfLeaning = 56;

}  // namespace

absl::StatusOr<Strips> Strips::Build(const LaneTiles& tiles, const Items& items) {
  Matrix directions = ViewOf(items.centroids, items.dim);
  directions.rowwise() -= directions.colwise().mean().eval();
  for (auto row : directions.rowwise()) Normalise(Flat(row), row.data());
  std::vector<std::vector<uint32_t>> places(directions.rows());  // by list
  for (size_t place = 0; place < tiles.places().items().size(); ++place) {
    if (tiles.places().every_item().Admits(place / kTileItems, place % kTileItems))
      places[tiles.ResidualAt(place).list].push_back(place);
  }
  Strips strips;
  size_t count = 0;
  for (uint32_t tile = 0; const std::vector<uint32_t>& own : places) {
    if (!own.empty()) tile = own.front() / kTileItems;
    count += strips.lists_.emplace_back(count, (own.size() + kStripItems - 1) / kStripItems, tile).strips;
  }
  strips.list_worths_.assign(places.size() + kWindow, INT16_MIN);
  strips.worths_.resize(count + kWindow);
  strips.stride_ = kStripItems * BytesForAnItem(items.dim);
  ASSIGN_OR_RETURN(strips.memory_, Pages::Allocate(count * strips.stride_));
  std::span memory = strips.memory_.bytes();
  strips.strips_ = Carve<uint8_t>(memory, count * strips.stride_);
  RETURN_IF_ERROR(ParallelTry(places.size(), [&](size_t list) {
    if (places[list].empty()) return absl::OkStatus();
    return strips.Fill(tiles, items, list, places[list], RowOf(directions, list));
  }));
  return strips;
}

absl::Status Strips::Fill(const LaneTiles& tiles, const Items& items, size_t number,
                          std::span<const uint32_t> places, std::span<const float> direction) {
  List& list = lists_[number];
  list.middle_size = tiles.ResidualAt(places[places.size() / 2]).size;
  Eigen::RowVectorXf unit(items.dim);
  std::vector<std::pair<float, uint32_t>> ranked;  // worths and places
  for (const uint32_t place : places) {
    const Residual& residual = tiles.ResidualAt(place);
    items.Row(residual.item).CopyTo(unit.data());
    unit -= ViewOf(items.centroids, items.dim).row(residual.list);
    Normalise(Flat(unit), unit.data());
    ranked.emplace_back(
        static_cast<float>(residual.size) + (kWorthOfLeaning * Dot(unit.data(), direction.data(), items.dim)),
        place);
  }
  std::ranges::sort(ranked, std::greater());
  const auto worth_at = [&](size_t rank) { return static_cast<int16_t>(std::lround(ranked[rank].first)); };
  // One long item does not pay for a trip to the list.
  list_worths_[number] = worth_at(std::min<size_t>(kStripItems, ranked.size() / 4));
  for (size_t i = 0; i < list.strips; ++i) worths_[list.first + i] = worth_at(i * kStripItems);
  const double middle = Strip::kRatioUnit * std::exp(list.middle_size / double{kLevelsPerE});
  for (size_t slot = list.first * kStripItems; const auto& [worth, place] : ranked) {
    auto& strip = reinterpret_cast<Strip&>(strips_[slot / kStripItems * stride_]);
    const size_t item = slot % kStripItems;
    if (item == 0) strip.ratios.fill(Strip::kPadded);
    strip.ratios[item] =
        std::lround(std::min<double>(middle / tiles.ResidualAt(place).radius, Strip::kPadded - 1));
    strip.low_shifts[item] = place - slot;
    strip.high_shifts[item] = static_cast<int16_t>((place - slot) >> 8U);
    // The two differ by at most a list and the padding before it.
    if (PlaceOf(slot / kStripItems, item) != place)
      return absl::FailedPreconditionError("a shard has millions of like items; build the index with more");
    FillSigns(tiles.OwnCodes(place), slot++);
  }
  return absl::OkStatus();
}

void Strips::FillSigns(const uint8_t* codes, size_t slot) {
  const size_t first = (slot / kStripItems * stride_) + (slot % kStripItems);
  for (size_t at = sizeof(Strip), axis = 0; at < stride_; at += kStripItems, axis += 8) {
    uint64_t eight = 0;
    std::memcpy(&eight, codes + CodeByte(axis), sizeof eight);
    // The product gathers the lowest bit of each byte in the highest byte.
    strips_[first + at] =
        (((eight >> (CodeShift(axis) + 1)) & 0x0101010101010101U) * 0x0102040810204080U) >> 56U;
  }
}

size_t Strips::ListFrom(size_t tile) const {
  return std::ranges::lower_bound(lists_, tile, {}, &List::first_tile) - lists_.begin();
}

}  // namespace genpin
