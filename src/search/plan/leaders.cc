#include "search/plan/leaders.h"

#include <array>
#include <bit>

namespace genpin {
namespace {

// Of the goal. Less weight than this would raise the least score by too little to pay for a pass.
constexpr double kWorthDropping = 0.2;
// Scores err independently, except that copies of one item all err alike. So the goal must also be met if all
// of them are too high, though with so many deviations less.
constexpr double kSparedIfAllErr = 0.6;

}  // namespace

void Leaders::Reset(HeadCount::Goal goal, float known) {
  goal_ = goal;
  least_ = known;
  all_ = lately_ = 0;
  lowest_ = INFINITY;
  highest_ = -INFINITY;
  entries_.clear();
}

void Leaders::Tighten() {
  if (all_ >= goal_.items && lately_ > (least_ == kNoThreshold ? 0 : kWorthDropping * goal_.items))
    DropMost();
}

float Leaders::Finish() {
  Sort();
  if (least_ == kNoThreshold || entries_.empty()) return least_;
  const Entry* last = LastFor({goal_.items, std::max(0., goal_.deviations - kSparedIfAllErr)});
  return last == nullptr ? least_ - entries_.back().slack : std::min(least_, last->score - last->slack);
}

// Of those that the goal can do without. It goes by bins, whose width grows with their distance from the
// lowest score, so that a few outliers leave enough for the others.
void Leaders::DropMost() {
  constexpr uint32_t kBins = 128;
  constexpr uint32_t kDroppedBits = 20;  // which leaves 8 bins for each doubling
  lately_ = 0;
  const auto step_of = [lowest = lowest_](float score) {
    return std::bit_cast<uint32_t>(score - lowest) >> kDroppedBits;
  };
  const auto bin_of = [&, top = step_of(highest_)](float score) {
    return std::min(kBins - 1, top - step_of(score));
  };
  std::array<HeadCount, kBins> bins;
  bins_.resize(std::max(bins_.size(), entries_.size()));
  for (uint8_t* bin = bins_.data(); const Entry entry : entries_)
    bins[*bin++ = bin_of(entry.score)].Add(entry.weight);
  uint32_t last = 0;
  for (HeadCount count = bins[0]; count.estimate() == 0 || !count.Meets(goal_); count.Add(bins[last], 1)) {
    if (++last == kBins) return;
  }
  Entry* kept = entries_.data();
  for (const uint8_t* bin = bins_.data(); const Entry& entry : entries_) {
    *kept = entry;
    kept += *bin++ <= last ? 1 : 0;
  }
  entries_.resize(kept - entries_.data());
  least_ = lowest_ = std::ranges::min(entries_, {}, &Entry::score).score;
}

void Leaders::Sort() {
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
    if (count.estimate() >= goal.items && count.Meets(goal)) return &entry;
  }
  return nullptr;
}

}  // namespace genpin
