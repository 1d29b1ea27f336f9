#include "search/plan/tile_order.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {

std::vector<TileOrder::Tile> TileOrder::TilesOf(const Tiles& tiles) {
  std::vector<Tile> all;
  for (const Tiles::Tile& tile : tiles.all()) all.push_back({tile.run, tile.radius});
  return all;
}

void TileOrder::Start(std::span<const Tile> tiles, std::span<const float> run_scores, float lead,
                      const Eligibility* eligible) {
  number_mask_ = std::bit_ceil(tiles.size()) - 1;
  // A key has few bits, so it must not spend them on what all scores share.
  float best = std::numeric_limits<float>::lowest();
  for (const float score : run_scores) best = std::max(best, score);
  keys_.resize(tiles.size());
  const uint32_t mask = number_mask_;
  uint32_t* const keys = keys_.data();
  for (uint32_t number = 0; number < tiles.size(); ++number) {
    const float lag = best - run_scores[tiles[number].run] - (lead * tiles[number].radius);
    keys[number] = (OrderedBits(lag) & ~mask) | number;
  }
  if (eligible != nullptr)
    std::erase_if(keys_, [&](uint32_t key) { return eligible->HidesAllOf(key & number_mask_); });
  sorted_ = 0;
}

void TileOrder::SortPast(size_t rank) {
  constexpr size_t kLeastSorted = 32;
  constexpr size_t kGrowth = 12;
  const std::span rest = std::span(keys_).subspan(sorted_);
  const size_t more = std::min(rest.size(), kLeastSorted + (kGrowth * rank));
  if (more < rest.size()) hwy::VQSelect(rest.data(), rest.size(), more, hwy::SortAscending());
  hwy::VQSort(rest.data(), more, hwy::SortAscending());
  sorted_ += more;
}

}  // namespace genpin
