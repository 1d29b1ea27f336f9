#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/messages.h"
#include "search/math/ranking.h"
#include "search/plan/head_count.h"

namespace genpin {

// The best finds of a search of the sample: as few as meet a goal. They are sorted only at the end.
class Leaders {
 public:
  struct Entry {
    uint32_t place;
    float score;
    float slack;  // its true score is nearly always within this
    float weight;
  };

  // `known` is a score that is already known to meet the goal.
  void Reset(HeadCount::Goal goal, float known = kNoThreshold);

  // A find must score above this to matter.
  float least() const { return least_; }
  void Add(const Entry& entry) {
    entries_.push_back(entry);
    lowest_ = std::min(lowest_, entry.score);
    highest_ = std::max(highest_, entry.score);
    all_ += entry.weight;
    lately_ += entry.weight;
  }
  // Raises least(), if enough has been added for that to pay.
  void Tighten();

  // Returns a score that meets the goal, if any does, and leaves entries() best first.
  float Finish();
  std::span<const Entry> entries() const { return entries_; }

 private:
  void DropMost();
  void Sort();
  // The last of the fewest entries that meet `goal`, or null.
  const Entry* LastFor(HeadCount::Goal goal) const;

  HeadCount::Goal goal_;
  float least_ = kNoThreshold;
  float lowest_ = INFINITY;  // of the entries
  float highest_ = -INFINITY;
  double all_ = 0;     // the weight of all that have come
  double lately_ = 0;  // the weight of the entries that have come since any were dropped
  std::vector<Entry> entries_;
  std::vector<Entry> sorted_;
  std::vector<uint8_t> bins_;  // by entry
  Ranking ranking_;
};

}  // namespace genpin
