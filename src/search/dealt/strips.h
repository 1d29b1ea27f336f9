// The items of a dealt shard once more, for a generation that promises only a mean recall. A query then wants
// the best items of a few lists. A shard has so little of each list that a look at a tile would mostly
// read others, so here a list's items lie end to end, the most promising first.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "search/dealt/lane_tiles.h"

namespace genpin {

inline constexpr size_t kStripItems = 2 * kLaneItems;

// The high bits of its items' codes follow it in memory. For each eight axes, they have a byte for each item.
struct alignas(64) Strip {
  static constexpr int kRatioUnit = 64;
  static constexpr uint8_t kPadded = UINT8_MAX;

  const uint8_t* signs() const { return reinterpret_cast<const uint8_t*>(this + 1); }

  // By item, the length that its list's middle size stands for over its own.
  std::array<uint8_t, kStripItems> ratios;
  // And its place in the tiles less its place in the strips, in 24 bits.
  std::array<uint8_t, kStripItems> low_shifts;
  std::array<int16_t, kStripItems> high_shifts;
};

// Immutable and thread-safe.
class Strips {
 public:
  Strips() = default;
  // `tiles` are of one group, and their blocks of one list. Uses all cores.
  static absl::StatusOr<Strips> Build(const LaneTiles& tiles, const Items& items);
  static constexpr size_t BytesForAnItem(size_t dim) {
    return (CodeAxes(dim) / 8) + (sizeof(Strip) / kStripItems);
  }

  struct List {
    uint32_t first;
    uint32_t strips;
    uint32_t first_tile;
    int middle_size;  // as in Residual
  };
  const List& ListAt(size_t list) const { return lists_[list]; }
  // Of the strips of one or more lists.
  size_t CountIn(size_t first, size_t end) const {
    return lists_[end - 1].first + lists_[end - 1].strips - lists_[first].first;
  }
  // The first list that begins in this tile or later.
  size_t ListFrom(size_t tile) const;

  // Sizes that decide which lists a query reads, and which of their strips. Those of a list's strips descend.
  // A window's worth of padding follows each.
  const int16_t* list_worths() const { return list_worths_.data(); }
  const int16_t* worths() const { return worths_.data(); }
  // Strips are this far apart, with their signs.
  size_t stride() const { return stride_; }
  const Strip& At(size_t strip) const { return reinterpret_cast<const Strip&>(strips_[strip * stride_]); }
  uint32_t PlaceOf(size_t strip, size_t item) const {
    return (strip * kStripItems) + item + (int64_t{At(strip).high_shifts[item]} * 256) +
           At(strip).low_shifts[item];
  }

 private:
  absl::Status Fill(const LaneTiles& tiles, const Items& items, size_t number,
                    std::span<const uint32_t> places, std::span<const float> direction);
  void FillSigns(const uint8_t* codes, size_t slot);

  size_t stride_ = 0;
  std::vector<List> lists_;
  std::vector<int16_t> list_worths_;
  std::vector<int16_t> worths_;
  Pages memory_;
  std::span<uint8_t> strips_;
};

}  // namespace genpin
