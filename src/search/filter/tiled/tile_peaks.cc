#include "search/filter/tiled/tile_peaks.h"

#include <algorithm>

#include "search/format/limits.h"

namespace genpin {

void TilePeaks::Raise(const Column& values, std::span<const uint32_t> places) {
  constexpr size_t kAhead = 24;
  for (size_t item = 0; item < places.size(); ++item) {
    __builtin_prefetch(values[std::min(item + kAhead, places.size() - 1)].data());
    const size_t tile = places[item] / kTileItems;
    for (const Value value : values[item]) tiles_[tile] = std::max(tiles_[tile], value);
  }
  for (size_t tile = 0; tile < tiles_.size(); ++tile)
    blocks_[tile / kBlock] = std::max(blocks_[tile / kBlock], tiles_[tile]);
}

size_t TilePeaks::Next(Value min, size_t tile, size_t end) const {
  while (tile < end) {
    if (blocks_[tile / kBlock] < min) {
      tile += kBlock - (tile % kBlock);
    } else if (tiles_[tile] < min) {
      ++tile;
    } else {
      return tile;
    }
  }
  return end;
}

}  // namespace genpin
