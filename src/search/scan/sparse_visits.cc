#include "search/scan/sparse_visits.h"

#include <algorithm>
#include <utility>

namespace genpin {

void SparseVisits::Price(const LookPlan& plan, float row_cost, float sweep_cost) {
  if (std::exchange(plan_, &plan) == &plan) return;
  for (int level = 0; level < kLevels; ++level) {
    const size_t look = plan.For(level, 0);
    const float lines = look == LookPlan::kNoLook ? 0 : static_cast<float>(kLooks[look].Lines());
    const float each = std::max(0.F, plan.Cost(level) - lines) / kTileItems;  // after the look
    const auto items = [](float cost, float cost_each) {
      constexpr float kLeastCost = 1e-3F;
      return static_cast<uint16_t>(
          std::clamp<float>(cost / std::max(kLeastCost, cost_each), 0, kTileItems - 1));
    };
    const uint16_t least_swept = std::max(items(sweep_cost, row_cost), items(sweep_cost - lines, each));
    limits_[level] = {std::min(least_swept, items(lines, row_cost - each)), least_swept};
  }
}

void SparseVisits::TakeFrom(Stop& stop, const Tiles::Tile& tile, const PassMasks& masks) {
  // A tile's key has no bits of a query, and this is below any level that takes a look.
  const Key blind_key = tile.key - (kClasses << kLevelBits);
  const uint16_t* const shown_by_query = masks.ShownByQuery(stop.tile);
  size_t dense = 0;
  size_t blind = 0;
  size_t looking = 0;
  for (const Key key : stop.visitors()) {
    const uint16_t shown = shown_by_query[QueryOf(key)];
    const auto [most_blind, least_swept] =
        limits_[std::clamp(LevelOf(key, tile.key) + tile.usual_class, 0, kLevels - 1)];
    stop.keys[dense] = looking_[looking] = key;
    blind_[blind] = blind_key + static_cast<Key>(QueryOf(key));
    dense += static_cast<size_t>(shown > least_swept);
    looking += static_cast<size_t>(shown > most_blind) - static_cast<size_t>(shown > least_swept);
    blind += static_cast<size_t>(shown > 0) - static_cast<size_t>(shown > most_blind);
  }
  stop.count = dense;
  blind_count_ = blind;
  looking_count_ = looking;
}

void SparseVisits::GiveBack(Stop& stop, size_t swept) {
  const auto unswept_end = std::ranges::copy(stop.visitors().subspan(swept), unswept_.begin()).out;
  const auto blind_end = std::copy_n(blind_.begin(), blind_count_, stop.keys.begin() + swept);
  stop.count = std::merge(unswept_.begin(), unswept_end, looking_.begin(), looking_.begin() + looking_count_,
                          blind_end) -
               stop.keys.begin();
}

}  // namespace genpin
