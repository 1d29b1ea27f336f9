#include "roles/gateway/overload/queueing_target.h"

#include <algorithm>

namespace genpin {
namespace {

using std::chrono::milliseconds;

// At this mean, nine answers in ten reach their client within 40 ms.
constexpr Duration kMeanLatency = milliseconds(26);
// A shorter queue cannot be told from noise.
constexpr Duration kLeast = milliseconds(3);
// Where a request takes longer without any queue, no refusal brings the others within 40 ms.
constexpr Duration kOutOfReach = milliseconds(30);
// Queueing of so many times the rest fills a pass with 128 queries. More would gain little.
constexpr int kQueueingForLongPasses = 4;
// The least latency doubles in about 2 s at most, so a stall hardly moves it.
constexpr int kRisesByOnePartIn = 256;
// A replica counts only a part of a full pass as queueing. The rest is up to so many times an empty pass.
constexpr int kMostOverstated = 3;

}  // namespace

void QueueingTarget::Observe(Duration queueing, Duration unqueued, bool least) {
  latest_ = unqueued;
  const bool nearly_idle = least || queueing <= std::max(kLeast, unqueued / 8);
  const Duration proven = nearly_idle ? unqueued : unqueued / kMostOverstated;
  const Duration most = least_ == Duration() ? proven : least_ + (least_ / kRisesByOnePartIn);
  least_ = std::min(unqueued, std::clamp(proven, least_, most));
}

Duration QueueingTarget::For(Duration life, bool overloaded) const {
  if (least_ > kOutOfReach) return std::max(kUsual, std::min(kQueueingForLongPasses * latest_, life / 4));
  // Until something is refused anyway, a late answer is better than none.
  return overloaded ? std::clamp(kMeanLatency - latest_, kLeast, kUsual) : kUsual;
}

double QueueingTarget::Responsiveness() const {
  return std::chrono::duration<double>(kOutOfReach) / std::max(least_, kOutOfReach);
}

}  // namespace genpin
