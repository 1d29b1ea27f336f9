// Summaries of masks, by which a scan passes over tiles without reading them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <vector>

namespace genpin {

// Masks are made for a block of so many tiles at once.
inline constexpr size_t kBlockTiles = 8;

// A bit for each block of a stretch of tiles. The last bit also stands for all later blocks.
using Blocks = uint64_t;
inline constexpr Blocks kAllBlocks = UINT64_MAX;
// `tile` counts from the first of the stretch.
constexpr Blocks BlockOf(size_t tile) { return Blocks{1} << std::min<size_t>(63, tile / kBlockTiles); }

// Some of a shard's tiles.
class TileSet {
 public:
  explicit TileSet(size_t tiles) : bytes_((tiles / 8) + sizeof(uint64_t)) {}

  void Add(size_t tile) { bytes_[tile / 8] |= 1U << (tile % 8); }

  // Those blocks of a stretch that have one of them, and perhaps others after its end.
  Blocks BlocksOf(size_t first_tile, size_t tiles) const {
    static_assert(kBlockTiles == 8);
    constexpr uint64_t kLow = 0x7f7f'7f7f'7f7f'7f7f;
    Blocks blocks = BlockOf(SIZE_MAX);
    for (size_t block = 0; block < 63 && block * kBlockTiles < tiles; block += 7) {
      uint64_t bits = 0;
      std::memcpy(&bits, &bytes_[(first_tile / 8) + block], sizeof bits);
      bits >>= first_tile % 8;
      // The product gathers, for seven bytes, whether each has a bit.
      const uint64_t some = (((bits & kLow) + kLow) | bits) & ~kLow;
      blocks |= (((some * 0x0002'0408'1020'4081) >> 56U) & 0x7fU) << block;
    }
    return blocks;
  }

 private:
  std::vector<uint8_t> bytes_;
};

}  // namespace genpin
