// A look takes the same time however few of a tile's items its query may get, and so does a sweep. With a
// filter it can be cheaper to test those few rows at once, which loses nothing.
#pragma once

#include <array>
#include <cstdint>

#include "search/codes/look_plan.h"
#include "search/filter/tiled/pass_masks.h"
#include "search/scan/itinerary.h"

namespace genpin {

// One thread's working memory.
class SparseVisits {
 public:
  // Both costs are in reads of a line: of one row, and of a tile for one query of a full block.
  void Price(const LookPlan& plan, float row_cost, float sweep_cost);

  // Leaves in `stop` the visitors that a sweep might suit, and drops those that may get nothing.
  void TakeFrom(Stop& stop, const Tiles::Tile& tile, const PassMasks& masks);
  // Returns the others, behind the first `swept`. Those that had better take no look get keys that say so.
  void GiveBack(Stop& stop, size_t swept);

 private:
  // In eligible items of a tile.
  struct Limits {
    uint16_t most_blind;
    uint16_t least_swept;
  };

  const LookPlan* plan_ = nullptr;
  std::array<Limits, kLevels> limits_;  // by level
  size_t blind_count_ = 0;
  size_t looking_count_ = 0;
  ByQuery<Key> blind_;
  ByQuery<Key> looking_;
  ByQuery<Key> unswept_;
};

}  // namespace genpin
