// The Operator's part in ending a canary. It only gives the order, which the leader carries out.
#include <algorithm>

#include "base/status.h"
#include "io/store/deadline.h"
#include "rollout/operator/operator.h"
#include "rollout/record/canary.h"
#include "rollout/record/store/rollback_targets.h"

namespace genpin {
namespace {

// Long enough for another controller to take over, and for a dead node's lease to end.
constexpr std::chrono::seconds kPatienceWithRetreat{60};

}  // namespace

absl::StatusOr<pb::Claim> Operator::Promote(uint64_t id) {
  RETURN_IF_ERROR(CheckNoOtherCluster());
  const auto order = [&](pb::Record& record) {
    if (record.floor().id() == id) return absl::OkStatus();
    const uint64_t canary = record.canary().generation().id();
    if (canary == id) return OrderPromotion(record);
    const pb::HistoryEntry* entry = FindInHistory(record, id);
    if (entry != nullptr && !entry->retreat_reason().empty()) {
      return absl::FailedPreconditionError(
          absl::StrCat("generation ", id, " has retreated, since ", entry->retreat_reason()));
    }
    return absl::FailedPreconditionError(
        absl::StrCat("generation ", id, " is not a canary; ",
                     canary == 0 ? "there is none" : absl::StrCat("generation ", canary, " is")));
  };
  ASSIGN_OR_RETURN(const pb::Record record, Update(order));
  return ClaimInHistory(record, record.floor().id() == id ? record.floor() : record.canary().generation());
}

absl::StatusOr<pb::Record> Operator::Retreat(uint64_t id, std::string_view reason) {
  return Update([&](pb::Record& record) {
    if (record.canary().generation().id() == id) OrderRetreat(record, reason);
    return absl::OkStatus();
  });
}

absl::StatusOr<std::optional<pb::Claim>> Operator::RetreatFor(uint64_t to, uint64_t above,
                                                              const pb::Record& before) {
  const uint64_t id = before.canary().generation().id();
  // A store that is not mounted looks empty, and must not keep a bad canary open.
  const absl::Status own = CheckNoOtherCluster();
  if (!absl::IsNotFound(own) || to != before.floor().id()) RETURN_IF_ERROR(own);
  ASSIGN_OR_RETURN(const std::optional<GenerationKey> target, FindCommitted(catalog(), before, to));
  if (!target) {
    return absl::FailedPreconditionError(absl::StrCat(
        "generation ", to, " cannot be rolled back to. To end the canary, run `genpin rollback --to ",
        before.floor().id(), "` or `genpin promote ", id, "`"));
  }
  std::optional<pb::Claim> retreat;
  const auto done = [&](const pb::Record& record) -> absl::StatusOr<bool> {
    if (record.canary().generation().id() == id && record.canary().course() != pb::Canary::RETREAT) {
      RETURN_IF_ERROR(Retreat(id, kOperatorsRetreat).status());
      return false;
    }
    const pb::GenerationRef& next = StagedIsRetreat(record) ? record.staged() : record.floor();
    if (next.id() > std::max(id, above) && next.manifest() == target->manifest)
      retreat = ClaimInHistory(record, next);
    if (retreat || record.floor().id() >= id) return true;
    if (!StoreDeadline::Check().ok()) return absl::DeadlineExceededError("--timeout ran out");
    return false;
  };
  const absl::Status status = Await(done, nullptr, environment_->Now() + kPatienceWithRetreat);
  if (!absl::IsDeadlineExceeded(status)) RETURN_IF_ERROR(status);
  // The floor may be what is broken, so a rollback to another model takes the place of a retreat that is
  // stuck.
  if (status.ok() || target->manifest != before.floor().manifest()) return retreat;
  return absl::UnknownError(absl::StrCat(
      "the retreat from generation ", id, " has not begun: ", status.message(),
      ". If `genpin status` shows it as retreating, it ends once a controller reaches the store"));
}

}  // namespace genpin
