#include "search/plan/leaders.h"

namespace genpin {
namespace {

// Of the goal. Less weight than this would raise the least score by too little to pay for a sort.
constexpr double kWorthSorting = 0.2;
// Scores err independently, except that copies of one item all err alike. So the goal must also be met if all
// of them are too high, though with so many deviations less.
constexpr double kSparedIfAllErr = 0.6;

}  // namespace

void Leaders::Reset(HeadCount::Goal goal, float known) {
  goal_ = goal;
  least_ = known;
  unsorted_ = 0;
  entries_.clear();
}

void Leaders::Tighten() {
  if (unsorted_ > (least_ == kNoThreshold ? 0 : kWorthSorting * goal_.items)) Sort();
}

float Leaders::Finish() {
  if (unsorted_ > 0) Sort();
  if (least_ == kNoThreshold || entries_.empty()) return least_;
  const Entry* last = LastFor({goal_.items, std::max(0., goal_.deviations - kSparedIfAllErr)});
  return last == nullptr ? least_ - entries_.back().slack : std::min(least_, last->score - last->slack);
}

void Leaders::Sort() {
  unsorted_ = 0;
  const std::span order = ranking_.Of(entries_, &Entry::score);
  sorted_.resize(order.size());
  for (size_t i = 0; i < order.size(); ++i) sorted_[i] = entries_[order[i]];
  std::swap(entries_, sorted_);
  if (const Entry* last = LastFor(goal_)) {
    least_ = last->score;
    entries_.resize(last + 1 - entries_.data());
  }
}

const Leaders::Entry* Leaders::LastFor(HeadCount::Goal goal) const {
  HeadCount count;
  for (const Entry& entry : entries_) {
    count.Add(entry.weight);
    if (count.Meets(goal)) return &entry;
  }
  return nullptr;
}

}  // namespace genpin
