// The Operator's part in keeping and forgetting generations.
#include <algorithm>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/operator/operator.h"
#include "rollout/operator/reservation.h"
#include "rollout/record/store/backup_holds.h"
#include "rollout/record/store/keep_count.h"
#include "rollout/record/store/rollback_targets.h"
#include "rollout/record/store/store_room.h"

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

// The entry of a generation that FindServed has found.
absl::StatusOr<pb::InventoryEntry*> FindListed(pb::Inventory& inventory, uint64_t id) {
  pb::InventoryEntry* const entry = FindEntry(inventory, id);
  if (entry != nullptr && !IsReleased(*entry)) return entry;
  return absl::NotFoundError("it is no rollback target any more");
}

absl::Status InUseError(uint64_t id, uint64_t user, std::string_view why) {
  const std::string shared = user == id ? "" : absl::StrCat(" has the files of generation ", user, ", which");
  return absl::FailedPreconditionError(absl::StrCat("generation ", id, shared, " ", why));
}

constexpr std::string_view kServes = "still serves; forget it once another is acknowledged";
constexpr std::string_view kIsStaged = "is staged; withdraw that first with `genpin abort`";

absl::Status CheckUnused(const GenerationKey& generation, const pb::Record& record) {
  std::vector serving = {KeyOf(record.floor())};
  if (record.acknowledged() < record.floor().id()) serving.push_back(KeyOf(record.predecessor()));
  for (const GenerationKey& user : serving) {
    if (user.manifest == generation.manifest) return InUseError(generation.id, user.id, kServes);
  }
  if (record.staged().manifest() != generation.manifest) return absl::OkStatus();
  return InUseError(generation.id, record.staged().id(), kIsStaged);
}

// The same by the store, which also knows of a rollback that etcd has yet to hear of.
absl::Status CheckUnused(const StoreLayout& catalog, uint64_t id, const pb::InventoryEntry& user) {
  if (IsReleased(user)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const ModelName model, ModelName::Parse(user.model()));
  ASSIGN_OR_RETURN(const Fence marked, StoreLayout(catalog.store(), model).ReadFence());
  if (IdOf(user) == marked.floor.id) return InUseError(id, IdOf(user), kServes);
  if (IsKept(user))
    return InUseError(id, IdOf(user),
                      absl::StrFormat("is kept; first run `genpin keep --undo %d`", IdOf(user)));
  if (IdOf(user) < marked.floor.id || user.was_floor()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::optional<Verdict> verdict, catalog.ReadVerdict(IdOf(user)));
  return verdict == Verdict::kDead ? absl::OkStatus() : InUseError(id, IdOf(user), kIsStaged);
}

// One that has served, or any that is released: it may have been aborted, or its model deleted.
absl::StatusOr<GenerationKey> FindForgettable(const StoreLayout& catalog, const pb::Record& record,
                                              uint64_t id) {
  ASSIGN_OR_RETURN(const pb::Inventory inventory, ReadInventory(catalog.store()));
  const pb::InventoryEntry* const entry = FindEntry(inventory, id);
  const bool withdrawn = entry != nullptr && !entry->was_floor() &&
                         entry->model() == catalog.model().stored() &&
                         id != record.canary().generation().id();
  if (entry != nullptr && (IsReleased(*entry) || withdrawn) && !entry->generation().manifest().empty())
    return KeyOf(entry->generation());
  return FindServed(catalog, record, id);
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
  RETURN_IF_ERROR(AwaitUpgrade("`keep`", kNewestRecordFormat));
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  ASSIGN_OR_RETURN(const GenerationKey generation, FindServed(catalog(), record, id));
  ASSIGN_OR_RETURN(const uint64_t seen, ReadKeepCount(etcd()));
  const auto keep = [&](pb::Inventory& inventory) -> absl::Status {
    ASSIGN_OR_RETURN(pb::InventoryEntry* const entry, FindListed(inventory, id));
    ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog().ReadManifest(generation.manifest));
    RETURN_IF_ERROR(catalog().CheckFilesStored(manifest));
    // A count that has fallen stays so, or the leader would not notice the loss.
    if (entry->keeper() != pb::InventoryEntry::OPERATOR && inventory.keeps() >= seen)
      inventory.set_keeps(inventory.keeps() + 1);
    entry->set_keeper(pb::InventoryEntry::OPERATOR);
    return absl::OkStatus();
  };
  const absl::Status status = ChangeInventory(catalog(), keep).status();
  if (absl::IsNotFound(status)) {
    return absl::NotFoundError(absl::StrCat("generation ", id, " has been cleaned up (", status.message(),
                                            "); publish its export again"));
  }
  RETURN_IF_ERROR(status);
  return AwaitSweep([&](const pb::GenerationIds& now) { return absl::c_linear_search(now.kept(), id); });
}

absl::Status Operator::StopKeeping(uint64_t id) {
  RETURN_IF_ERROR(ReadConfig().status());
  RETURN_IF_ERROR(AwaitUpgrade("`keep --undo`", kNewestRecordFormat));
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  RETURN_IF_ERROR(FindServed(catalog(), record, id).status());
  const auto undo = [&](pb::Inventory& inventory) {
    if (pb::InventoryEntry* const entry = FindEntry(inventory, id)) entry->clear_keeper();
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(WithRoom(*store_, [&] { return ChangeInventory(catalog(), undo).status(); }));
  return AwaitSweep([&](const pb::GenerationIds& now) { return !absl::c_linear_search(now.kept(), id); });
}

absl::StatusOr<std::vector<uint64_t>> Operator::Forget(uint64_t id) {
  RETURN_IF_ERROR(ReadConfig().status());
  RETURN_IF_ERROR(AwaitUpgrade("`forget`", kNewestRecordFormat));
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  ASSIGN_OR_RETURN(const GenerationKey generation, FindForgettable(catalog(), record, id));
  RETURN_IF_ERROR(CheckUnused(generation, record));
  std::set ids = {id};
  const auto forget = [&](pb::Inventory& inventory) -> absl::Status {
    for (pb::InventoryEntry& entry : *inventory.mutable_generations()) {
      if (entry.generation().manifest() != generation.manifest) continue;
      RETURN_IF_ERROR(CheckUnused(catalog(), id, entry));
      entry.set_state(pb::InventoryEntry::RELEASED);
      entry.set_forgotten(true);
      if (entry.was_floor()) ids.insert(IdOf(entry));
    }
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(WithRoom(*store_, [&] { return ChangeInventory(catalog(), forget).status(); }));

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
