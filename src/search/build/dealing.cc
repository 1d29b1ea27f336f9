#include "search/build/dealing.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <random>

#include "search/format/groups.h"
#include "search/format/limits.h"
#include "search/format/runs.h"

namespace genpin {
namespace {

// The most items of a run, such that each shard gets several runs.
size_t RunItemsFor(size_t items, size_t shards) {
  constexpr size_t kLeastRuns = 8;
  const size_t share = std::max<size_t>(1, items / shards);
  return share < kTileItems ? share
                            : std::clamp(share / kLeastRuns / kTileItems * kTileItems, kTileItems, kRunItems);
}

std::vector<uint16_t> ShardsOf(std::span<const Runs::Run> runs, size_t shards) {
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

}  // namespace

Deal DealByRuns(std::span<const Nearest> items, uint32_t shards) {
  const Runs runs(items, RunItemsFor(items.size(), shards));
  const std::vector<uint16_t> shard_of_run = ShardsOf(runs.all, shards);
  Deal deal;
  deal.lists.resize(shards);
  std::vector<uint32_t> run_in_shard;
  for (size_t run = 0; run < runs.all.size(); ++run) {
    run_in_shard.push_back(deal.lists[shard_of_run[run]].size());
    deal.lists[shard_of_run[run]].push_back(runs.all[run].centroid);
  }
  for (const uint32_t run : runs.of_item) {
    deal.shards.push_back(shard_of_run[run]);
    deal.runs.push_back(run_in_shard[run]);
  }
  return deal;
}

Deal DealAtRandom(std::span<const Nearest> items, size_t lists, uint32_t shards, uint64_t seed) {
  std::vector<uint32_t> all_lists(lists);
  std::iota(all_lists.begin(), all_lists.end(), 0);
  const uint32_t each = GroupsFor(items.size(), shards) / shards;
  std::vector<uint32_t> groups(size_t{each} * shards);
  std::iota(groups.begin(), groups.end(), 0);
  const Runs stretches(items, groups.size());
  std::vector<std::vector<uint32_t>> members(stretches.all.size());
  for (uint32_t item = 0; const uint32_t stretch : stretches.of_item) members[stretch].push_back(item++);

  Deal deal{.shards = std::vector<uint16_t>(items.size()),
            .runs = std::vector<uint32_t>(items.size()),
            .groups = std::vector<uint8_t>(items.size()),
            .lists = std::vector(shards, all_lists)};
  std::mt19937_64 random(ShuffleSeed(seed));
  for (const std::vector<uint32_t>& stretch : members) {
    std::ranges::shuffle(groups, random);
    for (size_t i = 0; const uint32_t item : stretch) {
      const uint32_t group = groups[i++];
      deal.shards[item] = group / each;
      deal.groups[item] = group % each;
      deal.runs[item] = items[item].centroid;
    }
  }
  return deal;
}

}  // namespace genpin
