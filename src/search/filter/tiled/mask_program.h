// A filter as steps over the masks of one shard. All values are looked up once, so running it takes a few
// instructions for a tile.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/rotation.h"
#include "search/filter/filter.h"
#include "search/filter/tiled/tile_set.h"

namespace genpin {

class FoundLists;

class MaskProgram {
 public:
  // It runs on so many tiles at once. What a step points to must have that many to spare at its end.
  static constexpr size_t kTogether = kBlockTiles;

  struct Step {
    enum class Kind : uint8_t {
      kHide,          // `items`
      kList,          // adds `items` to those that are listed
      kHideUnlisted,  // of `items`, and empties the list
      kHideListed,    // likewise
      kHideOutside,   // those of `items` whose rank is under `first`, or from `end` on
      // These three have no items. They hide the items that every branch hides.
      kFirstBranch,
      kNextBranch,
      kEndBranches,
    };
    bool operator==(const Step&) const = default;
    // Visits all that it reads.
    void ForEachMask(const auto& visit) const {
      if (items != nullptr) visit(items);
      for (size_t digit = 0; digit < digits; ++digit) visit(ranks + (digit * stride));
    }

    Kind kind;
    uint8_t digits = 0;
    // Both are under 2^digits, and 0 is no bound.
    uint32_t first = 0;
    uint32_t end = 0;
    uint32_t stride = 0;  // from one digit's masks to the next one's
    // Both begin at the program's first tile.
    const Bits* items = nullptr;  // For the three steps that empty the list, null stands for all.
    const Bits* ranks = nullptr;  // bit-sliced, from the lowest digit up
    Blocks blocks = kAllBlocks;   // It changes nothing in the others, and is skipped there.
  };

  // Forgets its steps. The next are for these tiles, and may be made from `found_lists`.
  void Start(size_t first_tile, size_t tiles, const FoundLists* found_lists = nullptr);
  const FoundLists* found_lists() const { return found_lists_; }
  size_t first_tile() const { return first_tile_; }
  size_t tiles() const { return tiles_; }

  void Add(const Step& step) { steps_.push_back(step); }
  std::span<const Step> steps() const { return steps_; }
  // Adds a step without items. Branches nest at most kMostNesting deep.
  void Control(Step::Kind kind) { steps_.push_back({.kind = kind}); }
  // Adds a step of kHideOutside whose bounds are the condition's. The ranks are among `values`, which ascend.
  void AddRange(const Step& step, const Condition& condition, std::span<const Value> values);
  // Empty masks for its tiles and the spare ones, which a step may point to.
  Bits* NewMasks();
  // If it has more than a few of those, it runs now, and keeps only the result.
  void Shrink();

  // Looks up the bounds of all their ranges side by side, so that the trips to memory overlap. Run does it
  // for one program if nobody has.
  static void FindBounds(std::span<MaskProgram> programs);
  // In place of that, for a search that only estimates. A range of mostly distinct values, such as times,
  // then reads far fewer digits, and may hide a sixty-fourth of them at each end.
  void FindRoughBounds();

  // Where the results for consecutive tiles go.
  struct Output {
    Bits* hidden;
    uint16_t* shown;  // how many items are not hidden
    size_t stride;
  };
  // Adds to `base` the items that fail, for as many of its tiles from `tile` on. `base` may be the output.
  void Run(size_t tile, std::span<const Bits> base, const Output& out);

 private:
  // A binary search for how many of `all` are less than `value`.
  struct Bound {
    std::span<const Value> all;
    std::span<const Value> left;
    Value value;
    uint32_t step;
    bool is_end;
  };

  bool HalveBounds();
  void SetBounds();

  size_t first_tile_ = 0;
  size_t tiles_ = 0;
  const FoundLists* found_lists_ = nullptr;
  std::vector<Step> steps_;
  std::vector<Bound> bounds_;  // that the steps still lack
  std::vector<std::vector<Bits>> masks_;
  size_t masks_used_ = 0;
};

using MaskBlock = std::array<Bits, kBlockTiles>;

// The items that these steps hide, in the block from `tile` on. That counts from their program's first.
void HideBy(std::span<const MaskProgram::Step> steps, size_t tile, MaskBlock& hidden);
// The items that any of the `blocks` hides, for their first so many tiles. There is one at least.
void JoinMasks(std::span<const Bits* const> blocks, size_t tiles, const MaskProgram::Output& out);

// The first of `masks`, or a copy in `spare` if they are less than a block.
inline const Bits* WholeBlock(std::span<const Bits> masks, MaskBlock& spare) {
  if (masks.size() >= kBlockTiles) return masks.data();
  std::fill(std::ranges::copy(masks, spare.begin()).out, spare.end(), Bits{});
  return spare.data();
}

inline void FetchBlock(const Bits* masks) {
#pragma GCC unroll 8
  for (size_t i = 0; i < kBlockTiles; ++i) __builtin_prefetch(masks + i);
}

}  // namespace genpin
