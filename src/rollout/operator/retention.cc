// The Operator's part in keeping and forgetting generations.
#include <algorithm>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/operator/operator.h"
#include "rollout/operator/reservation.h"
#include "rollout/operator/spares.h"
#include "rollout/record/store/backup_holds.h"
#include "rollout/record/store/rollback_targets.h"

namespace genpin {
namespace {

// Long enough for another controller to take over, and then to clean up.
constexpr std::chrono::seconds kPatienceWithSweep{45};

absl::StatusOr<GenerationKey> FindServed(const StoreLayout& catalog, const pb::Record& record, uint64_t id) {
  ASSIGN_OR_RETURN(const std::optional<GenerationKey> served, FindCommitted(catalog, record, id));
  if (served && id != 0) return *served;
  if (id != 0 && id == record.canary().generation().id())
    return absl::FailedPreconditionError(absl::StrCat("generation ", id, " is a canary; end that first"));
  if (const absl::StatusOr<pb::Claim> claim = catalog.ReadClaim(id); claim.ok() && !catalog.Owns(*claim)) {
    return absl::FailedPreconditionError(
        absl::StrCat("generation ", id, " is another model's; pass --model ",
                     claim->model().empty() ? ModelName().text() : claim->model()));
  }
  return absl::NotFoundError(
      absl::StrCat("generation ", id,
                   " has never served, or has been cleaned up; `genpin status` lists those in the store"));
}

absl::Status CheckUnused(const GenerationKey& generation, const pb::Record& record, const Fence& marked,
                         const std::vector<GenerationKey>& kept) {
  const auto refuse = [&](const GenerationKey& user, std::string_view why) {
    const std::string shared =
        user.id == generation.id ? "" : absl::StrCat(" has the files of generation ", user.id, ", which");
    return absl::FailedPreconditionError(absl::StrCat("generation ", generation.id, shared, " ", why));
  };
  std::vector serving = {KeyOf(record.floor()), marked.floor};
  if (record.acknowledged() < record.floor().id()) serving.push_back(KeyOf(record.predecessor()));
  for (const GenerationKey& user : serving) {
    if (user.manifest == generation.manifest)
      return refuse(user, "still serves; forget it once another is acknowledged");
  }
  if (record.staged().manifest() == generation.manifest)
    return refuse(KeyOf(record.staged()), "is staged; withdraw that first with `genpin abort`");
  for (const GenerationKey& user : kept) {
    if (user.manifest == generation.manifest)
      return refuse(user, absl::StrFormat("is kept; first run `genpin keep --undo %d`", user.id));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status Operator::CallForSweep() {
  const auto call = [&](pb::Record& record) {
    record.set_sweep_call(environment_->Random());
    return absl::OkStatus();
  };
  return Update(call).status();
}

absl::Status Operator::AwaitSweep(absl::FunctionRef<absl::StatusOr<bool>(const pb::GenerationIds&)> done) {
  absl::Status status = CallForSweep();
  const auto swept = [&](const pb::Record&) -> absl::StatusOr<bool> {
    ASSIGN_OR_RETURN(const ClusterState state, ReadState({keys::RollbackTargets(model_)}));
    const pb::GenerationIds& targets = state.Of(model_).rollback_targets;
    return targets.ids().empty() ? false : done(targets);
  };
  if (status.ok()) status = Await(swept, nullptr, environment_->Now() + kPatienceWithSweep);
  if (status.ok()) return status;
  return absl::UnknownError(absl::StrCat(
      "the change is stored, but whether it took effect is unknown: ", status.message(),
      ". Check `genpin status`, and that --store is the controllers'; then repeat this command"));
}

absl::Status Operator::Keep(uint64_t id) {
  RETURN_IF_ERROR(ReadConfig().status());
  RETURN_IF_ERROR(AwaitUpgrade("`keep`"));
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  ASSIGN_OR_RETURN(const GenerationKey generation, FindServed(catalog(), record, id));
  // It races with the clean-up just as a rollback does.
  const auto mark = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog().ReadManifest(generation.manifest));
    ASSIGN_OR_RETURN(const Reservation reservation, Reservation::Make(catalog(), manifest, *environment_));
    RETURN_IF_ERROR(StoreSpares(catalog(), manifest, generation.manifest, *environment_));
    RETURN_IF_ERROR(catalog().ReadManifest(generation.manifest).status());
    RETURN_IF_ERROR(catalog().CheckFilesStored(manifest));
    return MarkKept(catalog(), generation, true);
  };
  const absl::Status status = mark();
  if (absl::IsNotFound(status)) {
    return absl::NotFoundError(absl::StrCat("generation ", id, " has been cleaned up (", status.message(),
                                            "); publish its export again"));
  }
  RETURN_IF_ERROR(status);
  return AwaitSweep([&](const pb::GenerationIds& now) { return absl::c_linear_search(now.kept(), id); });
}

absl::Status Operator::StopKeeping(uint64_t id) {
  RETURN_IF_ERROR(ReadConfig().status());
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  ASSIGN_OR_RETURN(const GenerationKey generation, FindServed(catalog(), record, id));
  RETURN_IF_ERROR(MarkKept(catalog(), generation, false));
  return AwaitSweep([&](const pb::GenerationIds& now) { return !absl::c_linear_search(now.kept(), id); });
}

absl::StatusOr<std::vector<uint64_t>> Operator::Forget(uint64_t id) {
  RETURN_IF_ERROR(ReadConfig().status());
  RETURN_IF_ERROR(AwaitUpgrade("`forget`"));
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  ASSIGN_OR_RETURN(const GenerationKey generation, FindServed(catalog(), record, id));
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog().ListMarkers());
  ASSIGN_OR_RETURN(const std::vector<GenerationKey> kept, ListKept(catalog()));
  RETURN_IF_ERROR(CheckUnused(generation, record, markers.empty() ? Fence() : markers.back(), kept));
  std::set ids = {id};
  for (const Fence& marker : markers) {
    if (marker.floor.manifest == generation.manifest) ids.insert(marker.floor.id);
  }
  for (const uint64_t one : ids) RETURN_IF_ERROR(MarkForgotten(catalog(), one));

  const std::string manifest = StoreLayout::ManifestKey(generation.manifest);
  RETURN_IF_ERROR(AwaitSweep([&](const pb::GenerationIds& now) -> absl::StatusOr<bool> {
    if (absl::c_linear_search(now.ids(), id)) return false;
    ASSIGN_OR_RETURN(const bool copying, IsBackupUnderWay(catalog()));
    if (copying) return true;
    // The manifest goes first, and the clean-up's notice stays until the files have followed it.
    ASSIGN_OR_RETURN(const std::vector<StoredObject> left, store_->List(manifest));
    ASSIGN_OR_RETURN(const ArtifactKeys named, NamedBySweeps(*store_, kSweeps, {manifest}));
    return left.empty() && named.empty();
  }));
  return std::vector(ids.begin(), ids.end());
}

}  // namespace genpin
