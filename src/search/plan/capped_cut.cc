#include "search/plan/capped_cut.h"

#include <algorithm>
#include <cfloat>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "search/math/ranking.h"
#include "search/plan/by_value.h"

namespace genpin {
namespace {

// Each search of the sample goes so many times deeper than the last, or than a query without a cap.
constexpr double kFirstDepth = 2;
constexpr double kGrowth = 4;
constexpr double kGrowthAfterTier = 1.3;
// Any one of a tier's values can cause a second round. Finds are items of the catalog, so they also prove it
// outright, but for those that are excluded.
constexpr double kSurelyFull = 3.2;
constexpr double kLeastSpared = 0.25;
// A floor lies so many items down the ranking. Hits just above it have the highest chances of being lost,
// which the first few of an answer may not have.
constexpr double kLeastAboveAFloor = 100;

// What some finds say of the number of items that a cap leaves.
class CappedCount {
 public:
  // A thread has one at a time.
  CappedCount(uint32_t most, Earlier earlier, size_t finds) : most_(most), earlier_(earlier) {
    groups_.Reset(finds);
  }

  void Add(std::span<const Value> values, double weight) {
    if (values.empty()) return uncapped_.Add(weight);
    const double room = most_ - earlier_.WithValue(values[0]);
    if (room <= 0) return;
    Group& group = groups_[values[0]];
    Count(group, room, -1);
    ++group.finds;
    group.weight += weight;
    Count(group, room, 1);
  }

  double AtLeast(double deviations) const {
    // By Good and Turing, a find that is alone with its value has so many fellows in the catalog, on average.
    const double fellows = 2 * twice_ / std::max(1., once_);
    const double kept = std::min(1., most_ / (1 + fellows));
    HeadCount all = uncapped_;
    all.Add(open_, kept);
    return full_ + all.AtLeast(deviations);
  }

 private:
  struct Group {
    uint32_t finds = 0;
    double weight = 0;
  };

  void Count(const Group& group, double room, int sign) {
    if (group.finds == 0) return;
    if (group.finds == 1) once_ += sign;
    if (group.finds == 2) twice_ += sign * group.weight / 2;
    if (group.finds > 1 && group.weight >= room) {
      full_ += sign * room;
    } else if (sign > 0) {
      open_.Add(group.weight);
    } else {
      open_.Remove(group.weight);
    }
  }

  static ByValue<Group>& Groups() {
    thread_local ByValue<Group> groups;
    return groups;
  }

  const double most_;
  const Earlier earlier_;
  ByValue<Group>& groups_ = Groups();
  double once_ = 0;   // values with one find
  double twice_ = 0;  // those with two, each times the weight of a find
  double full_ = 0;   // the items of values that have several finds, and reach the cap
  HeadCount open_;    // the finds of other values
  HeadCount uncapped_;
};

// Of the values that the finds, best first, show to fill their cap, the first so many whose floor spares the
// most. None unless that is a good part of the finds.
Tier FullValues(std::span<const Sample::Find> finds, const Column& column, const CappedGoal& wanted,
                double& hits) {
  const double most = wanted.margin * wanted.cap.most;
  const double spare_finds = wanted.exclusions ? 1 : 0;
  struct Group {
    HeadCount above;
    double finds = 0;
    double weight = 0;  // of all its finds
    bool full = false;
  };
  absl::flat_hash_map<Value, Group> groups;
  double weight = 0;
  for (const Sample::Find& find : finds) {
    weight += find.weight;
    for (const Value value : column[find.item]) groups[value].weight += find.weight;
  }
  Tier tier{};
  size_t size = 0;
  double above = 0;  // of the full values' finds
  double below = 0;
  double most_spared = kLeastSpared * weight;
  double its_hits = 0;
  for (double depth = 0; const Sample::Find& find : finds) {
    depth += find.weight;
    if (column[find.item].empty()) continue;
    const Value value = column[find.item][0];
    Group& group = groups[value];
    if (group.full) {
      above += find.weight;
      below -= find.weight;
      continue;
    }
    group.above.Add(find.weight);
    group.full = std::max(++group.finds - spare_finds, group.above.AtLeast(kSurelyFull)) >= most &&
                 depth >= kLeastAboveAFloor;
    if (!group.full) continue;
    tier.values.push_back(value);
    above += group.above.estimate();
    below += group.weight - group.above.estimate();
    if (below <= most_spared) continue;
    most_spared = below;
    its_hits = above;
    size = tier.values.size();
    tier.floor = find.score;
  }
  hits += its_hits;
  tier.values.resize(size);
  std::ranges::sort(tier.values);
  return tier;
}

}  // namespace

std::optional<size_t> FindsUnderCap(std::span<const Sample::Find> finds, HeadCount::Goal goal, Cap cap,
                                    const Attributes& attributes, std::span<const uint8_t> excluded,
                                    Earlier earlier) {
  const Column& column = attributes.columns[cap.attribute];
  thread_local std::vector<uint32_t> room;
  room.resize(finds.size());
  size_t size = 0;
  for (uint32_t i = 0; i < finds.size(); ++i) {
    room[size] = i;
    size += i < excluded.size() && excluded[i] != 0 ? 0 : 1;
  }
  const std::span eligible = std::span(room).first(size);
  for (const uint32_t i : eligible) __builtin_prefetch(column.AddressOf(finds[i].item));
  for (const uint32_t i : eligible) __builtin_prefetch(column[finds[i].item].data());
  CappedCount count(cap.most, earlier, eligible.size());
  double uncapped = 0;
  for (const uint32_t i : eligible) {
    count.Add(column[finds[i].item], finds[i].weight);
    uncapped += finds[i].weight;
    if (uncapped >= goal.items && count.AtLeast(goal.deviations) >= goal.items) return i + 1;
  }
  return std::nullopt;
}

CappedCut FindCappedCut(const CappedGoal& wanted, const Attributes& attributes, CutSearch cut_at) {
  const auto& [cap, goal, margin, tier_items, exclusions, earlier] = wanted;
  const Column& column = attributes.columns[cap.attribute];
  thread_local std::vector<Sample::Find> finds;
  thread_local Ranking ranking;
  CappedCut found;
  double in_tiers = 0;  // of the goal
  std::span<const Value> full;
  for (double items = kFirstDepth * goal.items;;) {
    const Sample::Cut deep = cut_at({{items, goal.deviations}}, std::exchange(full, {}));
    finds.clear();
    for (const uint32_t i : ranking.Of(deep.best, &Sample::Find::score)) finds.push_back(deep.best[i]);
    if (const auto size =
            FindsUnderCap(finds, {goal.items - in_tiers, goal.deviations}, cap, attributes, {}, earlier)) {
      found.cut = {.threshold = finds[*size - 1].score, .best = std::span(finds).first(*size)};
      // A gateway drops every hit under the threshold.
      for (const Tier& tier : found.tiers) found.cut.threshold = std::min(found.cut.threshold, tier.floor);
      return found;
    }
    // The values that earlier sources have filled need no hits at all.
    const bool is_deep = items >= tier_items || deep.threshold == kNoThreshold;
    Tier tier{FLT_MAX, is_deep && found.tiers.empty() ? earlier.FullValues(cap.most) : std::vector<Value>()};
    if (tier.values.empty() && deep.threshold == kNoThreshold) return found;
    if (tier.values.empty() && is_deep && found.tiers.size() < kMostTiers)
      tier = FullValues(finds, column, wanted, found.tier_hits);
    if (tier.values.empty()) {
      items *= kGrowth;
      continue;
    }
    for (const Value value : tier.values) in_tiers += cap.most - earlier.WithValue(value);
    full = found.tiers.emplace_back(std::move(tier)).values;
    items *= kGrowthAfterTier;
  }
}

}  // namespace genpin
