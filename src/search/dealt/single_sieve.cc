#include "search/dealt/single_sieve.h"

namespace genpin {
namespace {

// The sum of weight times code.
int WeighCodes(const Codes* codes, size_t item, std::span<const int8_t> weights) {
  const auto bit = [&](const Bits& bits) {
    return static_cast<int>(bits.words[item / 64] >> (item % 64) & 1U);
  };
  int sum = 0;
  for (const int8_t weight : weights) {
    sum += weight * ((2 * bit(codes->high)) + bit(codes->low));
    ++codes;
  }
  return sum;
}

}  // namespace

void SingleSieve::Add(size_t tile, const Crowds::Placed& crowd, const TilePlan& plan,
                      std::span<const uint32_t> pairs) {
  for (const uint32_t pair : pairs) {
    const size_t item = pair % kTileItems;
    const uint8_t query = plan.order[pair / kTileItems];
    queue_.Add((tile * kTileItems) + item, crowd.first + query);
    waiting_.emplace_back(
        &crowd, crowd.rules->table.cuts[DepthOf(tiles_->At(tile), item / kLaneItems, crowd, query)]);
  }
  if (queue_.full()) Finish();
}

void SingleSieve::Finish() {
  queue_.Test([&](size_t i, PlacedPair pair) {
    const auto [place, member] = pair;
    const auto [crowd, cut] = waiting_[i];
    const size_t query = member - crowd->first;
    const auto sum = [&] {
      return crowd->picks[query].sieve_start +
             WeighCodes(tiles_->At(place / kTileItems).codes(), place % kTileItems,
                        {&crowd->weight_rows[query * crowd->axes], crowd->axes});
    };
    if (cut == 0 || 2 * sum() >= cut * CutUnit(crowd->axes)) next_.Test(place, member);
  });
  waiting_.clear();
}

}  // namespace genpin
