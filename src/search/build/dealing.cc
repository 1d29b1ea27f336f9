#include "search/build/dealing.h"

#include <algorithm>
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

  using Load = std::pair<size_t, uint16_t>;  // items, and the shard that has them
  std::priority_queue<Load, std::vector<Load>, std::greater<>> lightest;
  for (size_t shard = 0; shard < shards; ++shard) lightest.emplace(0, shard);
  std::vector<uint16_t> shard_of(runs.size());
  for (const uint32_t run : order) {
    const auto [items, shard] = lightest.top();
    lightest.pop();
    shard_of[run] = shard;
    lightest.emplace(items + runs[run].size, shard);
  }
  return shard_of;
}

}  // namespace genpin
