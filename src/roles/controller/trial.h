// The course of the trial on live traffic: one gateway first, then all. No I/O and no clock.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "absl/functional/function_ref.h"
#include "base/clock.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// The trial would risk the only gateway that is left.
struct LastGateway {
  std::string stopped;  // the other one
};

// The trial as it should now be recorded, or else what it waits for.
using TrialStep = std::variant<pb::Trial, std::string, LastGateway>;

// Nothing once the trial is over, or if there is no traffic to try. The record has had its epoch for
// `epoch_age`. `fails` judges the figures so far.
std::optional<TrialStep> NextTrialStep(const pb::Record& record, const LiveNodes& nodes, Duration epoch_age,
                                       absl::FunctionRef<bool(const pb::TrialReport&)> fails);

// A rollback's model has served, so all gateways try it at once, and briefly. Unless `overdue`, it begins
// only when all are ready. It has been under way for `age`.
std::optional<TrialStep> NextRollbackTrialStep(const pb::Record& record, const LiveNodes& nodes, bool overdue,
                                               Duration age);

// Empty unless gateways keep stopping during the trial. Otherwise words that complete "generation 7 ...".
std::string StopsGateways(const pb::Trial& trial, const LiveNodes& nodes);

}  // namespace genpin
