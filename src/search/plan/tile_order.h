#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/tiles.h"

namespace genpin {

// The sample's tiles for one query, the most promising first. Few are visited, so they are sorted as they are
// wanted. It keeps its memory for the next query.
class TileOrder {
 public:
  // What it needs of each tile, in a few lines.
  struct Tile {
    uint32_t run;
    float radius;
  };
  static std::vector<Tile> TilesOf(const Tiles& tiles);

  // A tile's best item is taken to score its run's score, plus `lead` times its radius. It leaves out the
  // tiles of which `eligible`, if not null, hides all.
  void Start(std::span<const Tile> tiles, std::span<const float> run_scores, float lead,
             const Eligibility* eligible);

  size_t size() const { return keys_.size(); }
  uint32_t operator[](size_t rank) {
    if (rank >= sorted_) SortPast(rank);
    return keys_[rank] & number_mask_;
  }

 private:
  void SortPast(size_t rank);

  uint32_t number_mask_ = 0;
  std::vector<uint32_t> keys_;  // the leading bits of how far a tile lags, and then its number
  size_t sorted_ = 0;           // of the first
};

}  // namespace genpin
