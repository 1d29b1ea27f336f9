#include "search/dealt/single_sieve.h"

#include "search/dealt/query_kernels.h"

namespace genpin {

void SingleSieve::Add(size_t tile, const Crowds::Placed& crowd, const TilePlan& plan,
                      std::span<const uint32_t> pairs) {
  constexpr size_t kBurst = 64;
  for (const uint32_t pair : pairs) {
    const size_t item = pair % kTileItems;
    const uint8_t query = plan.order[pair / kTileItems];
    waiting_.emplace_back(
        &crowd, (tile * kTileItems) + item, query,
        crowd.rules->table.cuts[DepthOf(tiles_->At(tile), item / kLaneItems, crowd, query)]);
  }
  if (waiting_.size() >= kBurst) Finish();
}

void SingleSieve::Finish() {
  for (const Waiting& pair : waiting_)
    FetchSoon(tiles_->OwnCodes(pair.place), static_cast<ptrdiff_t>(CodeBytes(pair.crowd->axes)));
  for (const auto [crowd, place, query, cut] : waiting_) {
    const int sum =
        crowd->picks[query].sieve_start +
        WeighCodes(tiles_->OwnCodes(place), {&crowd->weight_rows[query * crowd->axes], crowd->axes});
    if (cut == 0 || 2 * sum >= cut * CutUnit(crowd->axes)) next_.Test(place, crowd->first + query);
  }
  waiting_.clear();
}

}  // namespace genpin
