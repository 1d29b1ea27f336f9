#include "roles/gateway/metrics/request_timing.h"

#include <algorithm>
#include <utility>

#include "absl/log/log.h"
#include "absl/strings/str_cat.h"

namespace genpin {
namespace {

uint32_t Micros(Duration time) {
  return static_cast<uint32_t>(std::clamp<int64_t>(time / std::chrono::microseconds(1), 0, UINT32_MAX));
}

}  // namespace

Trail Trail::After(const Trail* earlier, Instant began, Instant planned, const RoundResult& result,
                   Instant ended) {
  const bool answered = !result.answers.empty();
  const Duration took = answered ? result.last_answered - result.last_sent : Duration();
  const Duration in_replica = std::min(result.last_in_replica, took);  // Its clock may run faster.
  Trail trail = earlier != nullptr ? *earlier : Trail();
  if (earlier == nullptr) {
    trail.began = began;
    trail.planned = planned;
    trail.departed = answered ? result.departed : planned;
    trail.last_sent = answered ? result.last_sent : planned;
    trail.last_answered = trail.last_sent + took;
    trail.in_replica = in_replica;
    trail.first_ended = ended;
    trail.gave_up = !answered || !result.missing.empty();
  }
  trail.ended = ended;
  ++trail.rounds;
  if (took > trail.slowest) {
    trail.slowest_replica = result.last_replica;
    trail.slowest = took;
    trail.in_slowest = in_replica;
  }
  return trail;
}

void RequestTimings::Configure(std::string gateway, Duration slow) {
  gateway_ = std::move(gateway);
  slow_ = slow;
}

v1::Timing RequestTimings::TimingOf(const Ticket& ticket, Instant arrived, Instant now) const {
  v1::Timing timing;
  timing.set_gateway(gateway_);
  timing.set_total_micros(Micros(now - arrived));
  Instant reached = arrived;
  const auto add_step = [&](std::string_view name, Instant end) {
    end = std::max(reached, std::min(end, now));
    v1::Timing::Step& step = *timing.add_steps();
    step.set_name(name);
    step.set_micros(Micros(end - std::exchange(reached, end)));
  };
  const Trail* const trail = ticket.trail.get();
  add_step("gather", trail != nullptr ? trail->began : now);
  if (trail == nullptr) return timing;

  add_step("plan", trail->planned);
  add_step("join", trail->departed);
  add_step("hedge", trail->last_sent);
  add_step("network", trail->last_answered - trail->in_replica);
  add_step("replica", trail->last_answered);
  if (trail->gave_up) add_step("missing_shards", trail->first_ended);
  if (trail->rounds > 1) add_step("later_rounds", trail->ended);
  add_step("merge", now);
  timing.set_rounds(trail->rounds);
  timing.set_slowest_replica(trail->slowest_replica);
  timing.set_slowest_replica_micros(Micros(trail->slowest));
  timing.set_in_replica_micros(Micros(trail->in_slowest));
  return timing;
}

// Nothing of the request itself may go in, nor a refusal's message, which may quote it.
void RequestTimings::Log(const Ticket& ticket, const Call& call, absl::StatusCode outcome, Instant now) {
  uint64_t skipped = 0;
  {
    const absl::MutexLock lock(mutex_);
    if (paid_until_ > now + (kInterval * (kBurst - 1))) {
      ++skipped_;
      return;
    }
    paid_until_ = std::max(paid_until_, now) + kInterval;
    skipped = std::exchange(skipped_, 0);
  }
  const v1::Timing timing = TimingOf(ticket, call.arrived, now);
  std::string line = absl::StrCat("slow request: outcome=", absl::StatusCodeToString(outcome),
                                  " total_us=", timing.total_micros());
  for (const v1::Timing::Step& step : timing.steps())
    absl::StrAppend(&line, " ", step.name(), "_us=", step.micros());
  absl::StrAppend(&line, " rounds=", timing.rounds());
  if (!timing.slowest_replica().empty()) {
    absl::StrAppend(&line, " slowest_replica=", timing.slowest_replica(),
                    " slowest_replica_us=", timing.slowest_replica_micros(),
                    " in_replica_us=", timing.in_replica_micros());
  }
  if (!call.trace_parent.text().empty()) absl::StrAppend(&line, " traceparent=", call.trace_parent.text());
  if (skipped > 0) absl::StrAppend(&line, " skipped_before=", skipped);
  LOG(INFO) << line;
}

}  // namespace genpin
