#include "search/filter/tiled/mask_fetcher.h"

#include <bit>

namespace genpin {

void MaskFetcher::Clear() {
  sources_.clear();
  slots_.fill(0);
  tile_ = SIZE_MAX;
  left_ = 0;
}

void MaskFetcher::Add(std::span<const MaskProgram::Step> steps, Blocks blocks) {
  for (const MaskProgram::Step& step : steps) {
    step.ForEachMask([&](const Bits* masks) {
      uint32_t& slot = slots_[(std::bit_cast<uintptr_t>(masks) * 0x9e37'79b9'7f4a'7c15) >> (64 - kSlotBits)];
      if (slot == 0 || sources_[slot - 1].masks != masks) {
        sources_.emplace_back(masks, 0);
        slot = sources_.size();
      }
      sources_[slot - 1].blocks |= blocks & step.blocks;
    });
  }
}

void MaskFetcher::Begin(size_t tile) {
  tile_ = tile;
  wanted_.resize(sources_.size());
  left_ = 0;
  for (const auto [masks, blocks] : sources_) {
    wanted_[left_] = masks + tile;
    left_ += (blocks & BlockOf(tile)) != 0 ? 1 : 0;
  }
  share_ = (left_ + kBlockTiles - 1) / kBlockTiles;
}

void MaskFetcher::Finish(size_t tile) {
  if (tile != tile_) Begin(tile);
  Fetch(left_);
}

}  // namespace genpin
