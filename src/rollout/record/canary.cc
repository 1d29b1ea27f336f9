#include "rollout/record/canary.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace genpin {
namespace {

void AddArm(const pb::ArmCounts& more, pb::ArmCounts& sum, double times) {
  sum.set_answered(sum.answered() + (times * more.answered()));
  sum.set_partial(sum.partial() + (times * more.partial()));
  sum.set_refused(sum.refused() + (times * more.refused()));
  sum.set_seconds(sum.seconds() + (times * more.seconds()));
  while (sum.late_size() < kLateBounds) sum.add_late(0);
  for (int bound = 0; bound < std::min(kLateBounds, more.late_size()); ++bound)
    sum.set_late(bound, sum.late(bound) + (times * more.late(bound)));
}

}  // namespace

bool StagedIsCanary(const pb::Record& record) {
  return record.has_canary() && record.staged().id() == record.canary().generation().id();
}

bool StagedIsRetreat(const pb::Record& record) {
  return record.has_staged() && record.staged().id() == record.canary().retreat();
}

CanaryShare ShareOf(const pb::Record& record) {
  const pb::Canary& canary = record.canary();
  if (canary.course() == pb::Canary::RETREAT) return {pb::Canary::CLOSED};
  if (!record.has_canary() || record.announced_canary() < canary.generation().id()) return {};
  return {pb::Canary::OPEN, canary.terms().percent()};
}

bool IsOpenEverywhere(const pb::Record& record) {
  return ShareOf(record).phase == pb::Canary::OPEN && record.announced_phase() == pb::Canary::OPEN;
}

void OrderRetreat(pb::Record& record, std::string_view reason) {
  if (record.canary().course() == pb::Canary::RETREAT) return;
  record.mutable_canary()->set_course(pb::Canary::RETREAT);
  record.mutable_canary()->set_retreat_reason(reason);
}

absl::Status OrderPromotion(pb::Record& record) {
  if (record.canary().course() == pb::Canary::RETREAT) {
    return absl::FailedPreconditionError(absl::StrCat("generation ", record.canary().generation().id(),
                                                      " is retreating, since ",
                                                      record.canary().retreat_reason()));
  }
  record.mutable_canary()->set_course(pb::Canary::PROMOTION);
  return absl::OkStatus();
}

absl::Status StageRetreat(pb::Record& record, const pb::Claim& claim) {
  RETURN_IF_ERROR(StageIn(record, claim, /*cost_accepted=*/true));
  record.mutable_canary()->set_retreat(claim.generation().id());
  return absl::OkStatus();
}

void AddCounts(const pb::CanaryReport& more, pb::CanaryReport& sum, double times) {
  AddArm(more.canary(), *sum.mutable_canary(), times);
  AddArm(more.stable(), *sum.mutable_stable(), times);
  sum.set_failed_alone(sum.failed_alone() + (times * more.failed_alone()));
  if (sum.failure().empty()) sum.set_failure(more.failure());
}

}  // namespace genpin
