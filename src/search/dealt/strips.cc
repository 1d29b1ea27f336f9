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
  strips.sign_bytes_ = kStripItems * CodeAxes(items.dim) / 8;
  ASSIGN_OR_RETURN(strips.memory_, Pages::Allocate(count * kStripItems * BytesForAnItem(items.dim)));
  std::span memory = strips.memory_.bytes();
  for (std::span<uint8_t>& plane : strips.planes_) plane = Carve<uint8_t>(memory, count * strips.sign_bytes_);
  strips.places_ = Carve<uint32_t>(memory, count * kStripItems);
  strips.ratios_ = Carve<Ratios>(memory, count);
  RETURN_IF_ERROR(ParallelTry(places.size(), [&](size_t list) {
    if (!places[list].empty()) strips.Fill(tiles, items, list, places[list], RowOf(directions, list));
    return absl::OkStatus();
  }));
  return strips;
}

void Strips::Fill(const LaneTiles& tiles, const Items& items, size_t number, std::span<const uint32_t> places,
                  std::span<const float> direction) {
  List& list = lists_[number];
  list.middle_size = tiles.ResidualAt(places[places.size() / 2]).size;
  const MatrixView rows = ViewOf(items.rows, items.dim);
  Eigen::RowVectorXf unit(items.dim);
  std::vector<std::pair<float, uint32_t>> ranked;  // worths and places
  for (const uint32_t place : places) {
    const Residual& residual = tiles.ResidualAt(place);
    unit = rows.row(residual.item) - ViewOf(items.centroids, items.dim).row(residual.list);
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
  const double middle = Ratios::kUnit * std::exp(list.middle_size / double{kLevelsPerE});
  for (size_t slot = list.first * kStripItems; const auto& [worth, place] : ranked) {
    places_[slot] = place;
    ratios_[slot / kStripItems][slot % kStripItems] =
        static_cast<uint16_t>(std::clamp<double>(middle / tiles.ResidualAt(place).radius, 1, UINT16_MAX));
    FillPlanes(tiles.OwnCodes(place), slot++);
  }
}

void Strips::FillPlanes(const uint8_t* codes, size_t slot) {
  const size_t first = (slot / kStripItems * sign_bytes_) + (slot % kStripItems);
  for (size_t at = 0, axis = 0; at < sign_bytes_; at += kStripItems, axis += 8) {
    uint64_t eight = 0;
    std::memcpy(&eight, codes + CodeByte(axis), sizeof eight);
    // The product gathers the lowest bit of each byte in the highest byte.
    const auto gather = [&](int shift) {
      return (((eight >> shift) & 0x0101010101010101U) * 0x0102040810204080U) >> 56U;
    };
    planes_[0][first + at] = gather(CodeShift(axis) + 1);
    planes_[1][first + at] = gather(CodeShift(axis));
  }
}

size_t Strips::ListFrom(size_t tile) const {
  return std::ranges::lower_bound(lists_, tile, {}, &List::first_tile) - lists_.begin();
}

}  // namespace genpin
