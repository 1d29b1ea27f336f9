#include "search/plan/capped_cut.h"

#include <algorithm>
#include <vector>

#include "absl/container/flat_hash_map.h"

namespace genpin {
namespace {

// Each search of the sample goes so many times deeper than the last, or than a query without a cap.
constexpr double kFirstDepth = 2;
constexpr double kGrowth = 4;

// What some finds say of the number of items that a cap leaves.
class CappedCount {
 public:
  explicit CappedCount(uint32_t most) : most_(most) {}

  void Add(std::span<const Value> values, double weight) {
    if (values.empty()) return uncapped_.Add(weight);
    Group& group = groups_[values[0]];
    Count(group, -1);
    ++group.finds;
    group.weight += weight;
    Count(group, 1);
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

  void Count(const Group& group, int sign) {
    if (group.finds == 0) return;
    if (group.finds == 1) once_ += sign;
    if (group.finds == 2) twice_ += sign * group.weight / 2;
    if (group.finds > 1 && group.weight >= most_) {
      full_ += sign * most_;
    } else if (sign > 0) {
      open_.Add(group.weight);
    } else {
      open_.Remove(group.weight);
    }
  }

  const double most_;
  absl::flat_hash_map<Value, Group> groups_;
  double once_ = 0;   // values with one find
  double twice_ = 0;  // those with two, each times the weight of a find
  double full_ = 0;   // the items of values that have several finds, and reach the cap
  HeadCount open_;    // the finds of other values
  HeadCount uncapped_;
};

}  // namespace

Sample::Cut CappedCut(const Cap& cap, const Attributes& attributes, Sample::Goal goal,
                      absl::FunctionRef<Sample::Cut(Sample::Goal)> cut_at) {
  const Column& column = attributes.columns[cap.attribute];
  thread_local std::vector<Sample::Find> finds;
  for (double depth = kFirstDepth;; depth *= kGrowth) {
    const Sample::Cut deep = cut_at({depth * goal.items, goal.deviations});
    finds.assign(deep.best.begin(), deep.best.end());
    for (const Sample::Find& find : finds) __builtin_prefetch(column.AddressOf(find.item));
    std::ranges::sort(finds, std::greater(), &Sample::Find::score);
    CappedCount count(cap.most);
    for (size_t size = 0; const Sample::Find& find : finds) {
      count.Add(column[find.item], find.weight);
      ++size;
      if (count.AtLeast(goal.deviations) >= goal.items)
        return {.threshold = find.score, .best = std::span(finds).first(size)};
    }
    if (deep.threshold == kNoThreshold) return {};
  }
}

}  // namespace genpin
