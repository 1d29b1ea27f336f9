// The Operator's part in changing the models and the routes.
#include <algorithm>
#include <optional>

#include "base/status.h"
#include "rollout/operator/operator.h"
#include "rollout/record/lineup.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kPatienceWithLeader{20};

// A gateway without etcd reads the stored lineup for each permit.
constexpr size_t kMostStoredBytes = 4 << 20;

int CountStretches(const pb::Lineup& lineup) {
  int stretches = 0;
  for (const pb::Route& route : lineup.routes()) stretches += route.stretches_size();
  return stretches;
}

absl::Status CheckFitsRecord(const pb::Lineup& last, const pb::Lineup& next) {
  const size_t most = CountStretches(next) > CountStretches(last) ? kRoomyLineupBytes : kMostLineupBytes;
  if (ForRecord(next).ByteSizeLong() <= std::max(most, ForRecord(last).ByteSizeLong()) &&
      next.ByteSizeLong() <= std::max(kMostStoredBytes, last.ByteSizeLong()))
    return absl::OkStatus();
  return absl::ResourceExhaustedError(
      "nothing was changed: so many changes have cut the routes' keys too finely for etcd to hold. Make room "
      "with `genpin route delete`; a route that is then set again deals its keys anew");
}

}  // namespace

absl::Status Operator::ChangeLineup(absl::FunctionRef<absl::Status(pb::Lineup&)> change) {
  RETURN_IF_ERROR(ReadConfig().status());
  RETURN_IF_ERROR(CheckNoCopy());
  RETURN_IF_ERROR(AwaitUpgrade("a model or a route"));
  ASSIGN_OR_RETURN(const pb::Record before, ReadRecord());
  ASSIGN_OR_RETURN(const ClusterState state, ReadState());
  const auto checked = [&](pb::Lineup& next) -> absl::Status {
    if (next.version() < before.lineup().version())
      return absl::FailedPreconditionError(
          "this store lacks the cluster's newest models and routes; check --store");
    const pb::Lineup last = next;
    RETURN_IF_ERROR(change(next));
    RETURN_IF_ERROR(CheckFitsRecord(last, next));
    for (const ModelName& model : OtherModels(next))
      RETURN_IF_ERROR(StoreLayout(*store_, model).RegisterModel());
    return absl::OkStatus();
  };
  ASSIGN_OR_RETURN(const pb::Lineup lineup,
                   catalog().ChangeLineup(checked, HighestLineupHeard(state, before.config())));

  // Each permit from then on comes with the lineup, whether etcd or the store gives it.
  std::optional<Instant> in_both;
  const Duration wait = AcknowledgementWait(before.config());
  const auto in_force = [&](const pb::Record& record) -> absl::StatusOr<bool> {
    if (record.lineup().version() < lineup.version()) {
      in_both.reset();
      RETURN_IF_ERROR(Update([&](pb::Record& next) { return RecordLineup(lineup, next); }).status());
      return false;
    }
    if (!in_both) in_both = environment_->Now();
    if (environment_->Now() < *in_both + wait) return false;
    ASSIGN_OR_RETURN(const auto records, ReadOtherRecords(*etcd_, record.lineup()));
    return std::ssize(records) == record.lineup().models_size();
  };
  const absl::Status status = Await(in_force, nullptr, environment_->Now() + wait + kPatienceWithLeader);
  if (status.ok()) return status;
  return absl::UnknownError(absl::StrCat(
      "the change is stored, and takes effect once etcd and a controller work: ", status.message()));
}

}  // namespace genpin
