#include "gateway/admission.h"

#include <algorithm>

namespace genpin {
namespace {

using Seconds = std::chrono::duration<double>;
using std::chrono_literals::operator""ms;

constexpr Duration kWindow = 50ms;
// A queue stands once latency has been this many targets for this long.
constexpr int kSlowTargets = 4;
constexpr Duration kPatience = 400ms;
constexpr int kOverdueTargets = 8;  // the latency that an overdue request counts as
// A queue must be able to stand before it is as long as a request lives.
constexpr Duration kHighestTarget = 200ms;
constexpr Duration kCalm = 1000ms;

}  // namespace

bool Admission::Admit(size_t work, Instant now) {
  if (static_cast<double>(in_flight_) >= limit_.value_or(kMostWork)) {
    last_refusal_ = now;
    return false;
  }
  in_flight_ += work;
  return true;
}

void Admission::Finish(const Finished& finished, Instant now) {
  in_flight_ -= finished.work;
  window_.work += finished.work;
  window_.timed += finished.timed + finished.overdue;
  window_.total_latency += finished.total_latency + kOverdueTargets * target_ * finished.overdue;
  if (now - window_began_ < kWindow || window_.timed == 0) return;
  const Duration latency = window_.total_latency / static_cast<int64_t>(window_.timed);
  limit_ ? Steer(latency, now) : Watch(latency, now);
  window_ = {};
  window_began_ = now;
  backlog_ = limit_ && static_cast<double>(in_flight_) > 1.25 * *limit_;
}

void Admission::Watch(Duration latency, Instant now) {
  if (latency < target_ / 2) target_ = std::max(kTarget, target_ / 2);
  if (latency < kSlowTargets * target_ || in_flight_ < kLeastLimit) return slow_since_.reset();
  if (!slow_since_) {
    slow_since_ = now;
    work_since_slow_ = 0;
    return;
  }
  work_since_slow_ += window_.work;
  if (now - *slow_since_ < kPatience) return;
  // By Little's law, this much in flight gives the target latency at the present throughput.
  const double limit = static_cast<double>(work_since_slow_) * (Seconds(target_) / (now - *slow_since_));
  limit_ = std::clamp<double>(limit, kLeastLimit, kMostWork);
  last_refusal_ = now;
  slow_since_.reset();
}

void Admission::Steer(Duration latency, Instant now) {
  if (backlog_) return;
  if (now - last_refusal_ > kCalm) return limit_.reset();
  // Slow with next to no queue: the model or the network is the cause, and refusing cannot help.
  if (*limit_ <= kLeastLimit && latency > 2 * target_ && target_ < kHighestTarget) {
    target_ = std::min(latency * 3 / 2, kHighestTarget);
    return limit_.reset();
  }
  const double step = std::clamp(Seconds(target_) / latency, 0.9, 1.1);
  limit_ = std::clamp<double>(*limit_ * step, kLeastLimit, kMostWork);
}

}  // namespace genpin
