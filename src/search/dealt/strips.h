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

// By item of a strip, the length that its list's middle size stands for over its own. It is 0 for padding.
struct alignas(32) Ratios : std::array<uint16_t, kStripItems> {
  static constexpr int kUnit = 4096;
};

// Immutable and thread-safe.
class Strips {
 public:
  Strips() = default;
  // `tiles` are of one group, and their blocks of one list. Uses all cores.
  static absl::StatusOr<Strips> Build(const LaneTiles& tiles, const Items& items);
  static size_t BytesForAnItem(size_t dim) {
    return (CodeAxes(dim) / 4) + sizeof(uint32_t) + sizeof(uint16_t);
  }

  struct List {
    uint32_t first;
    uint32_t strips;
    uint32_t first_tile;
    int middle_size;  // as in Residual
  };
  const List& ListAt(size_t list) const { return lists_[list]; }
  // The first list that begins in this tile or later.
  size_t ListFrom(size_t tile) const;

  // Sizes that decide which lists a query reads, and which of their strips. Those of a list's strips descend.
  // A window's worth of padding follows each.
  const int16_t* list_worths() const { return list_worths_.data(); }
  const int16_t* worths() const { return worths_.data(); }
  const Ratios* ratios() const { return ratios_.data(); }
  const uint32_t* PlacesOf(size_t strip) const { return &places_[strip * kStripItems]; }
  // The high bits of all codes, and the low ones. For each eight axes, a strip has a byte for each item.
  std::array<const uint8_t*, 2> planes() const { return {planes_[0].data(), planes_[1].data()}; }
  size_t sign_bytes() const { return sign_bytes_; }

 private:
  void Fill(const LaneTiles& tiles, const Items& items, size_t number, std::span<const uint32_t> places,
            std::span<const float> direction);
  void FillPlanes(const uint8_t* codes, size_t slot);

  size_t sign_bytes_ = 0;
  std::vector<List> lists_;
  std::vector<int16_t> list_worths_;
  std::vector<int16_t> worths_;
  Pages memory_;
  std::array<std::span<uint8_t>, 2> planes_;
  std::span<Ratios> ratios_;
  std::span<uint32_t> places_;
};

}  // namespace genpin
