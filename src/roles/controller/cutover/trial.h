// The course of the trial on live traffic: one gateway first, then all. No I/O and no clock.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/clock.h"
#include "genpin/internal/leader.pb.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// What a controller has seen of one generation's trial.
class TrialWatch {
 public:
  TrialWatch() = default;
  // What earlier leaders have waited counts while the trial is at the same attempt.
  explicit TrialWatch(pb::Waited earlier) : earlier_(std::move(earlier)) {}

  // Call with each record that is read.
  void Observe(const pb::Record& record, const LiveNodes& nodes, Instant now);

  // Whether the gateway has read a record of the trial, and has not fallen behind since. A status outlives
  // its gateway by a lease, and a cut may be one way. Neither echoes a new epoch. All must echo anew once
  // a gateway has stopped, as others may have gone with it, and the trial's age counts from then.
  bool InTouch(const pb::NodeStatus& gateway) const;
  Duration age() const { return now_ - began_.value_or(now_); }
  // The part of that since no gateway was there to try the generation.
  Duration age_since_outage() const {
    return std::min(age(), now_ - outage_.value_or(began_.value_or(now_))) +
           std::chrono::seconds(earlier_.for_traffic());
  }
  // Whether that process, while it was asked, said that it had been told to stop.
  bool WasToldToStop(uint64_t incarnation) const { return told_to_stop_.contains(incarnation); }
  // Whether that process appeared after a gateway had gone. Its zone was then not going down.
  bool CameAfterAStop(uint64_t incarnation) const {
    return came_after_a_stop_.contains(incarnation) && came_after_a_stop_.at(incarnation);
  }
  // For how long the gateways that are asked have all been in etcd, with the newest epoch there to be read.
  Duration time_to_echo() const {
    return epochs_.empty() ? Duration() : now_ - std::max(epochs_.back().seen, missed_at_);
  }
  // Since the gateways that are asked last changed.
  Duration waited() const {
    return began_ ? now_ - asked_at_ + std::chrono::seconds(earlier_.for_reports()) : Duration();
  }
  // Changes with those gateways, and when one has stopped.
  uint64_t attempt() const {
    return std::accumulate(asked_.begin(), asked_.end(), static_cast<uint64_t>(stopped_));
  }
  // For how long on end some gateway has had too little time to show its traffic.
  Duration unsure_for() const { return now_ - unsure_since_.value_or(now_); }
  // By incarnation. A gateway's report counts whatever becomes of the gateway.
  const std::map<uint64_t, pb::TrialReport>& reports() const { return reports_; }

 private:
  struct Epoch {
    uint64_t value;
    Instant seen;
  };

  pb::Waited earlier_;
  Instant now_;
  std::optional<Instant> began_;
  std::deque<Epoch> epochs_;  // the newest last
  std::vector<uint64_t> asked_;
  Instant asked_at_;
  Instant missed_at_ = Instant::min();  // one of them
  std::optional<Instant> unsure_since_;
  std::optional<Instant> outage_;  // its end, or the present
  bool in_outage_ = false;
  std::set<uint64_t> told_to_stop_;
  std::map<uint64_t, bool> came_after_a_stop_;  // of all gateways, by incarnation
  int stopped_ = 0;
  std::map<uint64_t, pb::TrialReport> reports_;
};

// A wait that an operator may end.
struct Obstacle {
  std::string_view objection;
  std::string what;
};

// The trial as it should now be recorded, or else what it waits for.
using TrialStep = std::variant<pb::Trial, std::string, Obstacle>;

// Nothing once the trial is over, or if there is no traffic to try. `fails` judges the figures so far.
std::optional<TrialStep> NextTrialStep(const pb::Record& record, const LiveNodes& nodes,
                                       const pb::Traffic& peak, const TrialWatch& watch,
                                       absl::FunctionRef<bool(const pb::TrialReport&)> fails);

// A rollback's model has served, so all gateways try it at once, and briefly. Unless `overdue`, it begins
// only when all are ready.
std::optional<TrialStep> NextRollbackTrialStep(const pb::Record& record, const LiveNodes& nodes, bool overdue,
                                               const TrialWatch& watch);

// Empty unless gateways keep stopping during the trial. Otherwise words that complete "generation 7 ...".
std::string StopsGateways(const pb::Trial& trial, const LiveNodes& nodes);

}  // namespace genpin
