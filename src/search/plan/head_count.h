#pragma once

#include <algorithm>
#include <cmath>

namespace genpin {

// What some finds in the sample say of the number of items in the catalog that are as good. A find that was
// drawn with a chance of 1 / w has the weight w. See journal/thresholds.md.
class HeadCount {
 public:
  // A second round doubles a request's latency, so it must be much rarer than one in a hundred.
  static constexpr double kNearlyAlways = 2.7;
  // That so many items of the catalog reach a threshold, with a margin of so many standard deviations.
  struct Goal {
    double items = 0;
    double deviations = kNearlyAlways;
  };

  void Add(double weight) {
    sum_ += weight;
    variance_ += weight * (weight - 1);
  }
  void Remove(double weight) {
    sum_ -= weight;
    variance_ -= weight * (weight - 1);
  }
  // Of whose items only this share counts.
  void Add(const HeadCount& other, double share) {
    sum_ += share * other.sum_;
    variance_ += share * share * other.variance_;
  }

  // Right on average.
  double estimate() const { return sum_; }
  // The root of a count of chance draws is nearly normal, and deviates by half the root of their weight.
  double AtLeast(double deviations) const {
    if (sum_ <= 0) return 0;
    const double root = std::sqrt(sum_) - (deviations / 2 * std::sqrt(std::max(0., variance_) / sum_));
    return root > 0 ? root * root : 0;
  }
  bool Meets(Goal goal) const {
    // The same as AtLeast, without its roots.
    const double lead = sum_ - goal.items;
    const double skew = goal.deviations * goal.deviations * variance_ / 4;
    const double spare = (lead * sum_) - skew;
    return spare >= 0 && spare * spare >= 4 * skew * goal.items * sum_;
  }

 private:
  double sum_ = 0;
  double variance_ = 0;
};

}  // namespace genpin
