// A filter as steps over the masks of one shard. All values are looked up when it is made, so running it
// takes a few instructions for a tile.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/rotation.h"

namespace genpin {

class MaskProgram {
 public:
  // It runs on so many tiles at once. What a step points to must have that many to spare at its end.
  static constexpr size_t kTogether = 8;

  struct Step {
    enum class Kind : uint8_t {
      kHide,          // `items`
      kList,          // adds `items` to those that are listed
      kHideUnlisted,  // of `items`, and empties the list
      kHideBelow,     // those of `items` whose number is under `bound`
      kHideFrom,      // or is not
    };
    Kind kind;
    uint8_t digits = 0;
    uint32_t bound = 0;  // from 1, and under 2^digits
    // Both begin at the program's first tile.
    const Bits* items;
    const Bits* numbers = nullptr;  // bit-sliced: for each tile, `digits` masks from the lowest digit up
  };

  // Forgets its steps. The next are for these tiles.
  void Start(size_t first_tile, size_t tiles);
  size_t first_tile() const { return first_tile_; }
  size_t tiles() const { return tiles_; }

  void Add(const Step& step) {
    for (size_t i = 0; i < kTogether; ++i) __builtin_prefetch(step.items + i);
    steps_.push_back(step);
  }
  // Empty masks for its tiles and the spare ones, which a step may point to.
  Bits* NewMasks();

  // Where the results for consecutive tiles go.
  struct Output {
    Bits* hidden;
    uint16_t* shown;  // how many items are not hidden
    size_t stride;
  };
  // Adds to `base` the items that fail, for as many of its tiles from `tile` on. `base` may be the output.
  void Run(size_t tile, std::span<const Bits> base, const Output& out) const;

 private:
  size_t first_tile_ = 0;
  size_t tiles_ = 0;
  std::vector<Step> steps_;
  std::vector<std::vector<Bits>> masks_;
  size_t masks_used_ = 0;
};

}  // namespace genpin
