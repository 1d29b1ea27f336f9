// Fetches what the clauses of a pass will read of the next block. Most of it is read by several of them, so
// it asks for each line once, and spreads that over the present block's tiles.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "search/filter/tiled/mask_program.h"

namespace genpin {

// One thread's working memory. Tiles count from the programs' first.
class MaskFetcher {
 public:
  void Clear();
  // They will be taken in those blocks.
  void Add(std::span<const MaskProgram::Step> steps, Blocks blocks);

  // For the block that starts at `tile`.
  void Begin(size_t tile);
  // Call for each tile of the block before it.
  void FetchSome() { Fetch(share_); }
  // All that is left for that block, whether or not it was begun.
  void Finish(size_t tile);

 private:
  struct Source {
    const Bits* masks;
    Blocks blocks;
  };
  static constexpr int kSlotBits = 9;

  void Fetch(size_t count) {
    for (; count > 0 && left_ > 0; --count) FetchBlock(wanted_[--left_]);
  }

  std::vector<Source> sources_;
  // By hash, the latest such source plus 1. A collision only repeats some fetches.
  std::array<uint32_t, 1 << kSlotBits> slots_{};
  size_t tile_ = SIZE_MAX;
  std::vector<const Bits*> wanted_;
  size_t left_ = 0;  // of those
  size_t share_ = 0;
};

}  // namespace genpin
