// The record's canary: a generation above the floor that answers a share of routing keys. No I/O.
//
// It has passed the whole commit rule, and so can never be reported dead. It is part of the fence, and its
// share opens with that fence's acknowledgement, when every gateway can honour it as `min_generation`. The
// share is part of the fence too, so its opening and closing reach gateways that go by the store alone.
//
// Both ways out raise the floor. A promotion commits it. A retreat commits the floor's manifest under a
// higher id. Until the retreat is staged, the canary is also the staged generation, so nodes place, fetch and
// load it as such. See journal/canary-commit-rule.md.
#pragma once

#include <string_view>

#include "absl/status/status.h"
#include "genpin/internal/control.pb.h"
#include "rollout/record/record.h"

namespace genpin {

// The first bound of ArmCounts.late, and how many there are. Each is twice the last.
inline constexpr int kLateMs = 40;
inline constexpr int kLateBounds = 5;

// The reason of a retreat that `genpin rollback` has ordered. Claims store it, so it must not change.
inline constexpr std::string_view kOperatorsRetreat = "an operator rolled back";

inline bool IsAutomaticRetreat(std::string_view reason) {
  return !reason.empty() && reason != kOperatorsRetreat;
}

bool StagedIsCanary(const pb::Record& record);
bool StagedIsRetreat(const pb::Record& record);
// What gateways are to give the canary now.
CanaryShare ShareOf(const pb::Record& record);
inline double OpenPercent(const pb::Record& record) { return ShareOf(record).percent; }
// Whether the share is open, and every gateway with a permit knows that.
bool IsOpenEverywhere(const pb::Record& record);

// These need a canary. A retreat closes the share at once, overrides a promotion that is not committed, and
// keeps its first reason, which completes "since ...".
void OrderRetreat(pb::Record& record, std::string_view reason);
absl::Status OrderPromotion(pb::Record& record);
// `claim` is a rollback to the floor.
absl::Status StageRetreat(pb::Record& record, const pb::Claim& claim);

// Adds `times` the counts of `more` to `sum`.
void AddCounts(const pb::CanaryReport& more, pb::CanaryReport& sum, double times = 1);

}  // namespace genpin
