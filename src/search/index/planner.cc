#include "search/index/planner.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace genpin {
namespace {

constexpr size_t kPlannedAtOnce = 16;
constexpr size_t kLeastSample = 512;

// Standard deviations of rounding error that a shard allows for.
constexpr float kMargin = 2.5F;
constexpr float kPreciseMargin = 6;

// The share of an answer that the lists left out may be expected to hold. It falls with the
// depth as the misses themselves do.
float MissBudget(float depth) { return 0.005F * std::exp((3.8F - depth) / 0.375F); }

// The most that an item's tail is taken to add to its score, in standard deviations. A query that lies
// mostly in the tail finds its best items there, so it gets more.
float TailDepth(float depth, float tail_length) {
  return depth + std::lerp(-0.8F, 0.4F, std::clamp((tail_length * tail_length - 0.35F) / 0.3F, 0.F, 1.F));
}

// Lists lie in random order, and each shard's are a fair share, so any run of them is a sample.
ListSample SampleOf(const RoutingTable& table, std::span<const uint32_t> missing) {
  uint32_t shard = 0;
  while (shard < missing.size() && missing[shard] == shard) ++shard;
  const size_t count =
      std::min(table.places(), BlocksFor(std::max<size_t>(kLeastSample, table.lists() / 64)) * kBlockSize);
  const size_t first = std::min(table.first_lists[shard] / kBlockSize * kBlockSize, table.places() - count);
  const auto present = [&](size_t from, size_t to) {
    const auto within = [&](size_t list) { return std::clamp(list, from, to); };
    size_t lists = within(table.lists()) - from;
    for (const uint32_t lost : missing)
      lists -= within(table.first_lists[lost + 1]) - within(table.first_lists[lost]);
    return static_cast<float>(lists);
  };
  return {first, count, present(0, table.places()) / std::max(1.F, present(first, first + count))};
}

// The score that about `items` items are expected to reach, by Newton's method on the count's
// logarithm, with bisection when that leaves the bracket or takes long.
float EstimateThreshold(const Outlook& outlook, float items) {
  constexpr int kNewtonSteps = 6;
  constexpr int kSteps = 28;
  float low = outlook.lowest();
  float high = outlook.highest();
  float threshold = std::lerp(low, high, 0.87F);
  for (int step = 0; step < kSteps; ++step) {
    const Tail tail = outlook.Above(threshold);
    const float excess = std::log(tail.items / items);
    if (std::abs(excess) < 0.03F) return threshold;
    (excess > 0 ? low : high) = threshold;
    threshold += excess * tail.items / tail.density;
    if (step >= kNewtonSteps || !(threshold > low && threshold < high)) threshold = (low + high) / 2;
  }
  return low;
}

// From 0 to 1, how far a query's best items fill their lists. A user of a small topic wants most of it,
// and so also the few of its items that strayed into other lists, where nothing tells of them.
float Focus(const Tail& tail) {
  constexpr float kUsual = 0.07F;
  constexpr float kFull = 0.3F;
  return std::clamp((tail.inside / (tail.items + 1) - kUsual) / (kFull - kUsual), 0.F, 1.F);
}

// `depth`, or more if the lists beyond it would hold over `budget` hits.
float DepthWithin(const Outlook& outlook, float depth, float budget) {
  constexpr float kDeepest = 20;
  while (depth < kDeepest) {
    const float excess = outlook.Beyond(depth) / budget;
    if (!(excess > 1)) return depth;
    depth += std::max(0.04F, std::log(excess) / 5);  // the hits fall more slowly than that
  }
  return kEveryList;
}

void Write(const Search& search, uint32_t number, float depth, std::string& request) {
  const Effort& effort = search.effort;
  QueryHeader header = search.code.header;
  header.query = number;
  header.precise = effort.precise ? 1 : 0;
  header.limit = effort.limit;
  header.threshold = search.threshold;
  if (depth == kEveryList) {
    ScanEverything(header, search.unit.size());
  } else {
    header.depth = depth;
    header.tail_reach = TailDepth(effort.depth, header.tail_length) * header.tail_unit;
    header.margin = effort.precise ? kPreciseMargin : kMargin;
  }
  Append(request, &header);
  request.append(search.code.body, QueryBodyBytes(search.unit.size(), false));
  if (effort.precise) Append(request, search.unit.data(), search.unit.size());
}

}  // namespace

std::string Planner::Plan(const Searcher& searcher, std::span<Search> searches,
                          std::span<const uint32_t> missing) {
  const RoutingTable& table = searcher.table();
  float items_left = searcher.items();
  for (const uint32_t shard : missing) items_left -= searcher.items_in(shard);
  const ListSample sample = SampleOf(table, missing);
  // The lowest of the groups' tops is reached by about groups x ln(groups) lists.
  const size_t groups = kBlockSize * std::clamp<size_t>(table.lists() / 12'000, 2, 8);
  promises_.resize(kPlannedAtOnce * table.places());
  tops_.resize(kPlannedAtOnce * groups);
  std::string request;
  request.reserve(searches.size() * (sizeof(QueryHeader) + QueryBodyBytes(table.dim, false)));

  for (uint32_t next = 0; next < searches.size();) {
    std::array<uint32_t, kPlannedAtOnce> numbers{};
    std::array<const QueryCode*, kPlannedAtOnce> codes{};
    size_t count = 0;
    for (; next < searches.size() && count < kPlannedAtOnce; ++next) {
      if (!searches[next].open) continue;
      numbers[count] = next;
      codes[count++] = &searches[next].code;
    }
    RankLists(table, {codes.data(), count}, groups, promises_.data(), tops_.data());
    for (size_t i = 0; i < count; ++i) {
      Search& search = searches[numbers[i]];
      float depth = kEveryList;
      search.threshold = kNoThreshold;
      if (2 * search.effort.items <= items_left) {
        float* promises = &promises_[i * table.places()];
        std::fill(promises + table.lists(), promises + table.places(), kLeftOut);
        for (const uint32_t shard : missing) {
          std::fill(promises + table.first_lists[shard], promises + table.first_lists[shard + 1], kLeftOut);
        }
        const float cut = std::ranges::min(std::span(tops_).subspan(i * groups, groups));
        outlook_.Survey(table, search.code.header, promises, cut, sample);
        depth = Aim(searcher, search);
      }
      search.scanned_all = depth == kEveryList;
      Write(search, numbers[i], depth, request);
    }
  }
  return request;
}

float Planner::Aim(const Searcher& searcher, Search& search) {
  const Effort& effort = search.effort;
  const float threshold = EstimateThreshold(outlook_, effort.items);
  if (!std::isfinite(threshold)) return kEveryList;
  search.threshold = threshold;
  if (effort.depth == kEveryList) return kEveryList;

  outlook_.Sound(threshold);
  return DepthWithin(outlook_, effort.depth + searcher.settings().focus() * Focus(outlook_.Above(threshold)),
                     MissBudget(effort.depth) * static_cast<float>(search.wanted()));
}

}  // namespace genpin
