#include "client/balancer.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "absl/container/inlined_vector.h"

namespace genpin {
namespace {

constexpr Duration kShortestAvoidance = std::chrono::milliseconds(500);
constexpr Duration kLongestAvoidance = std::chrono::seconds(8);
// About the time in which a gateway answers what it has admitted.
constexpr Duration kFullFor = std::chrono::milliseconds(20);
// A request that gave a gateway less than this to answer says nothing of the gateway.
constexpr Duration kShortestSilence = std::chrono::milliseconds(25);
// A slow gateway still gets a send this often, to show whether it has recovered.
constexpr Duration kSlowFor = std::chrono::milliseconds(250);
// A latency is remembered for so many responses, which is a few batches, or for this long. No gateway is
// judged on less time than that, since first responses include the connecting.
constexpr double kResponsesRemembered = 128;
constexpr std::chrono::duration<double> kRememberedFor(1);
// An outlier takes twice the median and this much more. One pause makes none, or its load would swamp the
// others.
constexpr Duration kOutlierMargin = std::chrono::milliseconds(10);
constexpr Duration kOutlierAfter = std::chrono::milliseconds(250);

}  // namespace

size_t Balancer::Add(Kind kind) {
  const size_t index =
      std::ranges::find(gateways_, Gateway::State::kFree, &Gateway::state) - gateways_.begin();
  if (index == gateways_.size()) gateways_.emplace_back();
  gateways_[index] = {.kind = kind};
  return index;
}

bool Balancer::Remove(size_t index) {
  Gateway& gateway = gateways_[index];
  gateway.state = gateway.unanswered == 0 ? Gateway::State::kFree : Gateway::State::kLeaving;
  return gateway.unanswered == 0;
}

Duration Balancer::SlowAbove() const {
  Duration sum{};
  int count = 0;
  for (const Gateway& gateway : gateways_) {
    if (gateway.listed() && gateway.latency > Duration()) sum += gateway.latency, ++count;
  }
  return (sum / std::max(count, 1) * 21 / 20) + std::chrono::microseconds(500);
}

bool Balancer::Gateway::outlier() const {
  return far_slower_since && last_response >= *far_slower_since + kOutlierAfter;
}

void Balancer::FindOutliers(Instant now) {
  absl::InlinedVector<Duration, 32> latencies;
  for (const Gateway& gateway : gateways_) {
    if (gateway.listed() && now < gateway.last_response + kRememberedFor)
      latencies.push_back(gateway.latency);
  }
  Duration limit = Duration::max();
  if (!latencies.empty()) {
    auto* const median = latencies.begin() + ((latencies.size() - 1) / 2);
    std::ranges::nth_element(latencies, median);
    limit = (2 * *median) + kOutlierMargin;
  }
  for (Gateway& gateway : gateways_) {
    gateway.far_slower_since =
        gateway.latency > limit ? std::optional(gateway.far_slower_since.value_or(now)) : std::nullopt;
  }
}

void Balancer::Took(size_t index, Instant sent, Instant now) {
  Gateway& gateway = gateways_[index];
  const bool first = gateway.latency == Duration();
  if (first) gateway.first_response = now;
  const double elapsed = (now - std::exchange(gateway.last_response, now)) / kRememberedFor;
  const double weight = first ? 1 : std::clamp(elapsed, 1 / kResponsesRemembered, 1.);
  gateway.latency += std::chrono::duration_cast<Duration>((now - sent - gateway.latency) * weight);
}

size_t Balancer::Choose(std::span<const size_t> tried, Instant now) {
  FindOutliers(now);
  const Duration slow_above = SlowAbove();
  const auto rank = [&](size_t index) {
    const Gateway& gateway = gateways_[index];
    const bool failed = now < gateway.avoid_until || gateway.avoid_for > Duration::zero();
    const bool hopeless = gateway.kind == Kind::kReserve ? gateway.silent : gateway.kind == Kind::kBehindName;
    const bool full = now < gateway.full_until;
    const bool judged = gateway.last_response - gateway.first_response >= kRememberedFor;
    const bool slow = judged && gateway.latency > slow_above && now < gateway.last_response + kSlowFor;
    return std::tuple(failed && hopeless, std::ranges::count(tried, index), failed,
                      gateway.kind == Kind::kReserve, full, gateway.outlier(), gateway.unanswered, slow);
  };
  std::optional<size_t> best;
  for (size_t step = 1; step <= gateways_.size(); ++step) {
    const size_t index = (last_choice_ + step) % gateways_.size();
    if (gateways_[index].listed() && (!best || rank(index) < rank(*best))) best = index;
  }
  return last_choice_ = best.value();
}

std::optional<size_t> Balancer::ToProbe(Instant now) const {
  for (size_t index = 0; index < gateways_.size(); ++index) {
    const Gateway& gateway = gateways_[index];
    const bool due = gateway.avoid_for > Duration::zero()
                         ? now >= gateway.avoid_until
                         : gateway.outlier() && now >= gateway.last_answer + kSlowFor;
    if (gateway.listed() && due && gateway.unanswered == 0) return index;
  }
  return std::nullopt;
}

void Balancer::Answered(size_t index, Instant now) {
  Gateway& gateway = gateways_[index];
  --gateway.unanswered;
  gateway.last_answer = now;
  gateway.avoid_for = {};
}

// It refuses at once, so it would otherwise seem the least busy, and draw everyone's requests.
void Balancer::Full(size_t index, Instant now) {
  Answered(index, now);
  gateways_[index].full_until = now + kFullFor;
}

void Balancer::Failed(size_t index, Instant now) {
  Gateway& gateway = gateways_[index];
  --gateway.unanswered;
  gateway.silent = false;
  // One fault fails many requests, and counts once.
  if (now < gateway.avoid_until) return;
  gateway.avoid_for = std::clamp(2 * gateway.avoid_for, kShortestAvoidance, kLongestAvoidance);
  gateway.avoid_until = now + gateway.avoid_for;
}

void Balancer::TimedOut(size_t index, Instant sent, Instant now) {
  // Avoiding a gateway that is merely slow would overload the others in turn.
  Gateway& gateway = gateways_[index];
  if (gateway.last_answer < sent) {
    if (gateway.silent_since <= gateway.last_answer) gateway.silent_since = sent;
    if (now - gateway.silent_since >= kShortestSilence) {
      Failed(index, now);
      gateway.silent = true;
      return;
    }
  }
  --gateway.unanswered;
}

}  // namespace genpin
