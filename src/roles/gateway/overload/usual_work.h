// The work of a typical request of the present traffic, against which a request is judged costly.
// No I/O and no clock. journal/usual-work.md has the reasons and the rivals.
#pragma once

#include <algorithm>
#include <cstddef>

namespace genpin {

// It is the mean of the ordinary requests. Costly ones count only if next to nothing else comes, and the
// lightest twentieth keep it within bounds. So one client's flood stays costly, even if it was there first.
// One thread at a time.
class UsualWork {
 public:
  // A costly request gets a pass of its own on the replicas, which for a smaller one costs the others more
  // than taking it along.
  static constexpr double kCostlyTimes = 8;
  // Some requests are so dear that any newcomer needs shelter from them, however usual they are.
  static constexpr double kMost = 16;

  double operator*() const { return std::min({size_ + surcharge_, kMostTimesLightest * lightest_, kMost}); }
  bool IsCostly(size_t work) const { return static_cast<double>(work) >= kCostlyTimes * **this; }

  // A request starts, whose fields show that `size`, and which is expected to take that `work`.
  void Observe(size_t size, size_t work) {
    const auto price = static_cast<double>(work);
    // These steps come to rest where one request in twenty is lighter.
    lightest_ = observed_ == 0 ? price : lightest_ * (price >= lightest_ ? 1 + kStep : 1 - (19 * kStep));
    lightest_ = std::max(lightest_, 1.);
    observed_ = std::min(observed_ + 1, kRemembered);
    if (IsCostly(work) && lightest_ < kCostlyTimes * **this) return;
    const double most = kCostlyTimes * **this;
    size_ += (std::min(static_cast<double>(size), most) - size_) / observed_;
    surcharge_ += (std::min(static_cast<double>(work - size), most) - surcharge_) / kSurchargesRemembered;
  }

 private:
  static constexpr double kRemembered = 1024;  // requests
  // A sender's price rises step by step (CpuLedger), and must outrun this mean.
  static constexpr double kSurchargesRemembered = 4096;
  static constexpr double kStep = 1. / 256;
  // Beside plain requests, only the very largest of a feed are then costly.
  static constexpr double kMostTimesLightest = 4.5;

  double size_ = 1;
  double surcharge_ = 0;
  double lightest_ = 1;
  double observed_ = 0;
};

}  // namespace genpin
