#include "roles/gateway/admission.h"

#include <algorithm>

namespace genpin {
namespace {

using Seconds = std::chrono::duration<double>;
using std::chrono_literals::operator""ms;

constexpr Duration kWindow = 25ms;
constexpr double kLeastQueue = 256;  // with less in flight, load is not why requests are slow
constexpr size_t kLeastLimit = 32;
constexpr int kOverdueTargets = 8;  // the latency that an overdue request counts as
// A queue must be able to stand before it is as long as a request lives.
constexpr Duration kHighestTarget = 200ms;
// For each window, so that a lasting change of the model or the network is learnt in some seconds.
constexpr double kUnloadedRise = 1.002;

// Requests are slow beyond this many targets. Then the limit comes on if the queue stands for so long,
constexpr int kSlowTargets = 2;
constexpr Duration kPatience = 600ms;
// or at once if it would take so much longer to work off. Shards are given up after 600 ms.
constexpr Duration kLongestQueue = 200ms;

// If a limit has fallen for this long to no avail, the model or the network is why requests are slow.
constexpr Duration kFutile = 1000ms;

// A limit may be its own cause, since it makes batches smaller. So one that refuses less than this
// share is lifted for a trial, and stays twice as long each time that it is soon needed again.
constexpr double kSmallShare = 0.25;
constexpr Duration kTrial = 2000ms;
constexpr Duration kPatienceOnTrial = 50ms;
constexpr Duration kShortestHold = 250ms;
constexpr Duration kLongestHold = 8000ms;

// A shard goes from silent to given up within this time.
constexpr Duration kStall = 1000ms;

Duration Scaled(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

bool Admission::Admit(size_t work, Instant now) {
  if (limit_ && static_cast<double>(in_flight_) < *limit_) Question(now);
  if (static_cast<double>(in_flight_) >= limit_.value_or(kMostWork)) {
    if (period_) period_->refused += work;
    return false;
  }
  in_flight_ += work;
  return true;
}

void Admission::Finish(const Finished& finished, Instant now) {
  in_flight_ -= finished.work;
  if (finished.stalled) {
    stalled_at_ = now;
    // At first, a silent shard cannot be told from one that is behind.
    if (limit_ && now - limited_at_ < kStall) Lift(now);
  }
  if (period_) period_->finished += finished.work;
  window_.work += finished.work;
  window_.timed += finished.timed + finished.overdue;
  window_.total_latency += finished.total_latency + kOverdueTargets * Target() * finished.overdue;
  if (now - window_began_ < kWindow || window_.timed == 0) return;
  const Duration latency = window_.total_latency / static_cast<int64_t>(window_.timed);
  limit_ ? Steer(latency, now) : Watch(latency, now);
  window_ = {};
  window_began_ = now;
  backlog_ = limit_ && static_cast<double>(in_flight_) > 1.25 * *limit_;
}

// Refusing cannot make requests faster than they are without a queue.
Duration Admission::Target() const { return std::clamp(Scaled(unloaded_, 1.3), kTarget, kHighestTarget); }

void Admission::Watch(Duration latency, Instant now) {
  unloaded_ = std::min(latency, std::max(kTarget / 2, Scaled(unloaded_, kUnloadedRise)));
  const Duration slow = kSlowTargets * Target();
  if (latency < slow) {
    const double elapsed = Seconds(now - window_began_).count();
    usual_rate_ += (static_cast<double>(window_.work) / elapsed - usual_rate_) * std::min(1.0, elapsed);
  }
  // Slow answers without a queue are not load: clients may have turned to other gateways already.
  const auto queue = static_cast<double>(in_flight_);
  if (latency < slow || now - stalled_at_ < kStall / 2 ||
      queue < std::max(kLeastQueue, usual_rate_ * Seconds(slow).count())) {
    return period_.reset();
  }
  if (!period_) {
    period_ = Period{.began = now};
    return;
  }
  // There has been a queue throughout, so this is all that the cluster can do, unless it was stalled.
  const double capacity = static_cast<double>(period_->finished) / Seconds(now - period_->began).count();
  const bool too_long = queue > std::max(capacity, usual_rate_) * Seconds(Target() + kLongestQueue).count();
  const bool on_trial = now - lifted_at_ < kTrial;
  if (!too_long && now - period_->began < (on_trial ? kPatienceOnTrial : kPatience)) return;
  // By Little's law, this much in flight gives the target latency.
  limit_ = std::clamp<double>(capacity * Seconds(Target()).count(), kLeastLimit, kMostWork);
  hold_ = on_trial ? std::min(2 * hold_, kLongestHold) : kShortestHold;
  limited_at_ = on_target_at_ = now;
  period_ = Period{.began = now};
}

void Admission::Steer(Duration latency, Instant now) {
  if (backlog_) period_ = Period{.began = now};
  if (backlog_ || latency <= Target()) on_target_at_ = now;
  if (backlog_) return;
  if (now - on_target_at_ > kFutile) {
    unloaded_ = latency;
    return Lift(now);
  }
  unloaded_ = std::min(unloaded_, latency);
  const double step = std::clamp(Seconds(Target()) / latency, 0.95, 1.05);
  limit_ = std::clamp<double>(*limit_ * step, kLeastLimit, kMostWork);
}

void Admission::Question(Instant now) {
  if (now - period_->began < kShortestHold) return;
  const auto refused = static_cast<double>(period_->refused);
  const bool few = refused < kSmallShare * (refused + static_cast<double>(period_->finished));
  period_ = Period{.began = now};
  if (refused == 0 || (few && now - limited_at_ >= hold_)) Lift(now);
}

void Admission::Lift(Instant now) {
  limit_.reset();
  period_.reset();
  lifted_at_ = now;
}

}  // namespace genpin
