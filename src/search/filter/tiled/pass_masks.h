// Which items each query of a pass may get, over the tiles of that pass. Takedowns and filters meet here, so
// queries with any filters share the pass. No look or bar depends on a mask, so none changes the chance that
// an item is lost.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/tiled/attribute_index.h"

namespace genpin {

// One thread's working memory. It takes 66 bytes for each tile and filtered query.
class PassMasks {
 public:
  void Start(size_t first_tile, size_t tiles, size_t queries);
  // Once for each query. `base` must outlive the pass.
  void Set(size_t query, const Eligibility& base, const Filter& filter, const AttributeIndex& index);

  bool any_filtered() const { return any_filtered_; }
  // By query, the masks of the tiles from first_tile() on.
  const Bits* const* hidden() const { return hidden_.data(); }
  size_t first_tile() const { return first_tile_; }

  bool Admits(size_t query, size_t tile, size_t item) const {
    return ((hidden_[query][tile - first_tile_].words[item / 64] >> (item % 64)) & 1U) == 0;
  }
  // How many of a tile's items a filtered query may get. kTileItems for any other query.
  uint16_t Shown(size_t query, size_t tile) const { return shown_[query][tile - first_tile_]; }

 private:
  struct Own {
    std::vector<Bits> hidden;
    std::vector<uint16_t> shown;
  };

  size_t first_tile_ = 0;
  size_t tiles_ = 0;
  bool any_filtered_ = false;
  std::vector<const Bits*> hidden_;
  std::vector<const uint16_t*> shown_;
  std::vector<uint16_t> all_shown_;
  std::vector<Own> own_;  // by query
};

}  // namespace genpin
