#include "roles/gateway/overload/admission.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace genpin {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

// Of the window, in a step, for each millisecond off the target. News of a change takes about 30 ms to come
// back, and twice this would swing.
constexpr double kGain = 0.005;
constexpr double kFastestChange = 1.25;
constexpr int kStepsOfGoodNews = 2;
// A gateway that admits a smaller share than the others allows a longer queue, so they end up alike.
constexpr double kMillisecondsForEachHalving = 1.5;

constexpr int kStepsInPeriod = 5;
// It is overload once a queue has grown in so many more periods than it has shrunk, and by so much. That
// outlasts a stall. A period counts threefold if more came than has lately ever started, which no stall
// explains.
constexpr int kPeriodsBehind = 6;
constexpr double kSurge = 1.2;
constexpr double kBestKept = 0.99;
constexpr double kLeastExcess = 512;

}  // namespace

bool Admission::WouldAdmit(bool within_share) const {
  const double most_held = within_share ? kMostWork + wide_window_ : kMostWork;
  return static_cast<double>(in_flight_ + held_) < (overloaded_ ? Limit(within_share) : most_held);
}

bool Admission::Admit(size_t work, Duration age, bool within_share) {
  youngest_ = std::min(youngest_, age);
  if (age < kStepsInPeriod * kStep || overloaded_) period_.came += work;
  if (!WouldAdmit(within_share)) {
    period_.refused += work;
    return false;
  }
  held_ += work;
  return true;
}

void Admission::Start(size_t work) {
  held_ -= work;
  in_flight_ += work;
  period_.started += work;
}

void Admission::Observe(Duration queueing) {
  observed_ += queueing;
  ++observations_;
}

void Admission::Step(const Signs& signs) {
  const bool news = observations_ > 0 || in_flight_ == 0 || signs.stalled;
  if (news) inside_ = std::exchange(observed_, {}) / std::max(1, std::exchange(observations_, 0));
  // If even the youngest request was old when it was read, the ports are behind.
  const Duration youngest = std::exchange(youngest_, Duration::max());
  queueing_ = inside_ + (youngest == Duration::max() ? Duration() : youngest);
  steps_without_news_ = news ? 0 : steps_without_news_ + 1;
  Steer(std::max(signs.least, queueing_));
  const double most = std::max(kLeastWindow, static_cast<double>(signs.most_in_flight));
  window_ = std::min(window_, most);
  wide_window_ = std::min(2 * window_, most + kLeastWindow);
  Judge(signs.waiting);
}

void Admission::Steer(Duration queueing) {
  const auto in_flight = static_cast<double>(in_flight_);
  const double slack = Milliseconds(kTarget - queueing).count() -
                       (kMillisecondsForEachHalving * std::log2(std::max(1 - refused_share_, 1. / 16)));
  steps_over_ = slack < 0 ? steps_over_ + 1 : 0;
  // A hiccup is no reason for a cut, and nor is a queue that the last cut has yet to shorten.
  if (slack < 0 && ((!overloaded_ && steps_over_ < kStepsInPeriod) || in_flight > kFastestChange * window_))
    return;
  // A shared scan that is swamped finishes nothing at all, so no news is not good news.
  if (slack >= 0 && steps_without_news_ > kStepsOfGoodNews) return;
  // Work that waits for a silent shard or a distant one needs room, and is no load.
  const bool idle = !overloaded_ && queueing < kTarget / 2;
  window_ *= idle ? kFastestChange : std::max(1 + (kGain * slack), 1 / kFastestChange);
  window_ = std::clamp(window_, kLeastWindow, std::clamp<double>(2 * in_flight, idle_window_, kMostWork));
}

void Admission::Judge(bool waiting) {
  period_.waited_throughout &= waiting;
  if (++period_.steps < kStepsInPeriod) return;
  const Period period = std::exchange(period_, {});
  most_started_ = std::max(kBestKept * most_started_, static_cast<double>(period.started));
  const bool surge = static_cast<double>(period.came) > kSurge * most_started_;
  const double excess = static_cast<double>(period.came) - static_cast<double>(period.started);
  periods_behind_ = period.waited_throughout ? std::max(0, periods_behind_ + (excess <= 0 ? -1
                                                                              : surge     ? 3
                                                                                          : 1))
                                             : 0;
  excess_ = period.waited_throughout ? excess_ + excess : 0;
  const double share =
      overloaded_ ? static_cast<double>(period.refused) / static_cast<double>(period.came + 1) : 0;
  refused_share_ = (refused_share_ + share) / 2;
  constexpr double kNegligible = 0.01;
  overloaded_ = overloaded_ ? refused_share_ > kNegligible
                            : periods_behind_ >= kPeriodsBehind && excess_ >= kLeastExcess;
}

}  // namespace genpin
