#include "search/build/dealing.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>

#include "search/format/limits.h"

namespace genpin {

size_t RunItemsFor(size_t items, size_t shards) {
  constexpr size_t kLeastRuns = 8;
  const size_t share = std::max<size_t>(1, items / shards);
  return share < kTileItems ? share
                            : std::clamp(share / kLeastRuns / kTileItems * kTileItems, kTileItems, kRunItems);
}

std::vector<uint16_t> DealRuns(std::span<const Runs::Run> runs, size_t shards) {
  std::vector<uint32_t> order(runs.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](uint32_t run) { return runs[run].radius; });

  using Load = std::pair<double, uint16_t>;  // work, and the shard that has it
  std::priority_queue<Load, std::vector<Load>, std::greater<>> lightest;
  for (size_t shard = 0; shard < shards; ++shard) lightest.emplace(0, shard);
  std::vector<uint16_t> shard_of(runs.size());
  for (size_t rank = 0; rank < order.size(); ++rank) {
    // The widest runs take some times as long to scan as the rest.
    const double width = 1 - (static_cast<double>(rank) / static_cast<double>(order.size()));
    const auto [work, shard] = lightest.top();
    lightest.pop();
    shard_of[order[rank]] = shard;
    lightest.emplace(work + (runs[order[rank]].size * (1 + (2 * std::pow(width, 4)))), shard);
  }
  return shard_of;
}

}  // namespace genpin
