#include "roles/gateway/overload/admission.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace genpin {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr Duration kTarget = QueueingTarget::kUsual;
// Of the window, in a step, for each millisecond off the target. News of a change takes about 30 ms to come
// back, and twice this would swing.
constexpr double kGain = 0.005;
constexpr double kFastestChange = 1.25;
constexpr int kStepsOfGoodNews = 2;
constexpr int kMostStepsForOneNews = 20;
// A gateway that admits a smaller share than the others allows a longer queue, so they end up alike.
constexpr double kMillisecondsForEachHalving = 1.5;

// The costly part holds so few requests that chance often fills it. Refusing those would prolong an overload
// for ever.
constexpr size_t kMostCostlyHeld = 256;

// The constants that count requests suit a gateway that plans one in this time or less.
constexpr double kSecondsForRequest = 250e-6;

constexpr int kStepsInPeriod = 5;
// It is overload once a queue has grown in so many more periods than it has shrunk, and by so much. That
// outlasts a stall. A period counts threefold if more came than has lately ever started, which no stall
// explains.
constexpr int kPeriodsBehind = 6;
constexpr double kSurge = 1.2;
constexpr double kBestKept = 0.99;
constexpr double kLeastExcess = 512;

}  // namespace

bool Admission::HasRoom(Claim claim) const {
  const double stretch = claim.light ? 2 : 1;
  const auto all = static_cast<double>(in_flight());
  if (all >= most_in_flight_ + (claim.light ? kLeastWindow : 0)) return false;
  if (!claim.costly) return static_cast<double>(ordinary_.in_flight) < stretch * ordinary_.window;
  const double left = ordinary_.window - static_cast<double>(ordinary_.in_flight);
  return static_cast<double>(costly_.in_flight) <
         stretch * std::clamp(left, kLeastCostlyPart, costly_.window);
}

bool Admission::WouldAdmit(Claim claim) const {
  return (overloaded_ ? claim.costly && costly_.held < kMostCostlyHeld : in_flight() + held() < kMostWork) ||
         HasRoom(claim);
}

bool Admission::Admit(size_t work, Duration age, Claim claim) {
  youngest_ = std::min(youngest_, age);
  if (age < kStepsInPeriod * kStep || overloaded_) period_.came += work;
  if (!WouldAdmit(claim)) {
    period_.refused += work;
    Of(claim.costly).refusing_for = kPeriodsBehind * kStepsInPeriod;
    return false;
  }
  Of(claim.costly).held += work;
  return true;
}

void Admission::Start(size_t work, bool costly) {
  Of(costly).held -= work;
  Of(costly).in_flight += work;
  period_.started += work;
}

void Admission::Observe(Duration queueing, bool costly, Duration took) {
  Of(costly).observed += queueing;
  Of(costly).unqueued += std::max(took - queueing, Duration());
  ++Of(costly).observations;
}

void Admission::Step(const Signs& signs) {
  if (const int rounds = ordinary_.observations; rounds > 0) {
    const bool at_floor = static_cast<double>(ordinary_.in_flight) <= kFastestChange * Floor();
    // The news stands for the steps that waited for it too.
    for (int step = 0; step <= std::min(ordinary_.steps_without_news, kMostStepsForOneNews); ++step)
      target_.Observe(ordinary_.observed / rounds, ordinary_.unqueued / rounds, at_floor && pressure_ > 1);
  }
  for (Class* one : {&ordinary_, &costly_}) {
    one->unqueued = {};
    const bool news = one->observations > 0 || one->in_flight == 0 || signs.stalled;
    if (news)
      one->queueing = std::exchange(one->observed, {}) / std::max(1, std::exchange(one->observations, 0));
    one->steps_without_news = news ? 0 : one->steps_without_news + 1;
    one->refusing_for = std::max(one->refusing_for - 1, 0);
  }
  // If even the youngest request was old when it was read, the ports are behind.
  const Duration youngest = std::exchange(youngest_, Duration::max());
  in_ports_ = youngest == Duration::max() ? Duration() : youngest;
  most_in_flight_ = std::clamp<double>(static_cast<double>(signs.most_in_flight), kLeastWindow, kMostWork);
  scale_ = signs.usual_work / std::max(1., signs.usual_work * signs.seconds_for_work / kSecondsForRequest);
  pressure_ = Milliseconds(kTarget) / target_.For(signs.life, overloaded_);
  const auto as_usual = [&](Duration queueing) {
    return std::chrono::duration_cast<Duration>(queueing * pressure_);
  };
  Steer(as_usual(ordinary_.queueing + in_ports_));
  ordinary_.window = std::min(ordinary_.window, most_in_flight_);
  SteerCostlyPart(as_usual(ordinary_.queueing), as_usual(costly_.queueing));
  Judge(signs.waiting);
}

// A slow cluster would finish even kLeastWindow requests too late, so the floor sinks to what starts in half
// a period. It sinks only by the share that is refused, or it could itself keep an overload going. A short
// target lowers it further.
double Admission::Floor() const {
  const double most = kLeastWindow * scale_;
  return std::clamp(std::max(usually_started_ / 2, most * (1 - refused_share_)), most / 4, most) /
         std::max(pressure_, 1.);
}

void Admission::Steer(Duration queueing) {
  const auto in_flight = static_cast<double>(ordinary_.in_flight);
  double& window = ordinary_.window;
  const double slack = Milliseconds(kTarget - queueing).count() -
                       (kMillisecondsForEachHalving * std::log2(std::max(1 - refused_share_, 1. / 16)));
  steps_over_ = slack < 0 ? steps_over_ + 1 : 0;
  // A hiccup is no reason for a cut, and nor is a queue that the last cut has yet to shorten.
  if (slack < 0 && ((!overloaded_ && steps_over_ < kStepsInPeriod) || in_flight > kFastestChange * window))
    return;
  // A shared scan that is swamped finishes nothing at all, so no news is not good news.
  // But long passes end their frames together, and far apart.
  if (slack >= 0 && ordinary_.steps_without_news * std::min(pressure_, 1.) > kStepsOfGoodNews) return;
  // Work that waits for a silent shard or a distant one needs room, and is no load.
  const bool idle = !overloaded_ && queueing < kTarget / 2;
  const double gain = kGain * target_.Responsiveness();
  window *= idle ? kFastestChange : std::max(1 + (gain * slack), 1 / kFastestChange);
  const double used = in_flight + static_cast<double>(costly_.in_flight);
  window = std::clamp(window, Floor(), std::max(2 * used, kIdleWindow * scale_));
}

// It makes way at half of the others' target, and may itself queue for twice that target.
void Admission::SteerCostlyPart(Duration ordinary_queueing, Duration own_queueing) {
  const Duration queueing = std::max(2 * ordinary_queueing, own_queueing / 2);
  if (queueing < kTarget && costly_.steps_without_news > kStepsOfGoodNews) return;
  const double change =
      queueing < kTarget / 2 ? kFastestChange : 1 + (kGain * Milliseconds(kTarget - queueing).count());
  const double most = std::max(2 * static_cast<double>(costly_.in_flight), kLeastWindow);
  costly_.window = std::clamp(costly_.window * std::max(change, 1 / kFastestChange), kLeastCostlyPart,
                              std::min(most, most_in_flight_ / 3));
}

void Admission::Judge(bool waiting) {
  period_.waited_throughout &= waiting;
  if (++period_.steps < kStepsInPeriod) return;
  const Period period = std::exchange(period_, {});
  usually_started_ = std::lerp(usually_started_, static_cast<double>(period.started), 0.25);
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
                            : periods_behind_ >= kPeriodsBehind && excess_ >= kLeastExcess * scale_;
}

}  // namespace genpin
