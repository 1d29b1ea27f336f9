#include "search/index/dealing.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "search/index/formats.h"

namespace genpin {

std::vector<Lists> DealLists(const Lists& lists, size_t shards) {
  size_t items = 0;
  for (const auto& list : lists) items += list.size();
  // A small catalog is cut finely enough to reach every shard.
  const size_t longest = std::clamp<size_t>(items / shards / 2, 1, kMaxListSize);
  std::vector<std::span<const uint32_t>> pieces;
  for (const auto& list : lists) {
    const size_t count = (list.size() + longest - 1) / longest;
    for (size_t i = 0; i < count; ++i) {
      pieces.emplace_back(list.data() + i * list.size() / count, list.data() + (i + 1) * list.size() / count);
    }
  }

  // In each round every shard gets one list, and the emptiest gets the longest.
  std::vector<Lists> dealt(shards);
  std::vector<size_t> sizes(shards);
  std::vector<size_t> order(shards);
  std::iota(order.begin(), order.end(), 0);
  for (size_t first = 0; first < pieces.size(); first += shards) {
    const auto round = std::span(pieces).subspan(first, std::min(shards, pieces.size() - first));
    std::ranges::stable_sort(round, std::greater(), &std::span<const uint32_t>::size);
    std::ranges::stable_sort(order, std::less(), [&](size_t shard) { return sizes[shard]; });
    for (size_t i = 0; i < round.size(); ++i) {
      dealt[order[i]].emplace_back(round[i].begin(), round[i].end());
      sizes[order[i]] += round[i].size();
    }
  }
  return dealt;
}

}  // namespace genpin
