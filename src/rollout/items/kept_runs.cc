#include "rollout/items/kept_runs.h"

#include <algorithm>
#include <ranges>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/keys.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{10};

absl::Status AddKept(const StoreLayout& catalog, const pb::Record& record, bool for_trimming,
                     std::vector<KeptGeneration>& kept) {
  using enum KeptGeneration::Role;
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  ASSIGN_OR_RETURN(const pb::Inventory inventory, ReadInventory(catalog, markers));
  if (for_trimming && !inventory.complete())
    return absl::UnavailableError("the leader has yet to complete the store's inventory");
  const auto add = [&](const pb::GenerationRef& generation, KeptGeneration::Role role) -> absl::Status {
    const uint64_t id = generation.id();
    if (id == 0 || std::ranges::count(kept, id, &KeptGeneration::id) > 0) return absl::OkStatus();
    ASSIGN_OR_RETURN(KeptGeneration one, KeptAs(catalog, inventory, record, generation));
    one.role = one.lost && role == kStaged && !record.has_canary() ? kRollbackTarget : role;
    if (one.lost && one.index.training_run().empty())
      return role == kServing ? LostManifest(one) : absl::OkStatus();
    kept.push_back(std::move(one));
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(add(record.staged(), kStaged));
  RETURN_IF_ERROR(add(record.floor(), kServing));
  RETURN_IF_ERROR(add(record.canary().generation(), kRollbackTarget));  // while it retreats
  for (const pb::InventoryEntry& entry : inventory.generations() | std::views::reverse) {
    const bool counts = for_trimming ? !IsReleased(entry) : entry.state() == pb::InventoryEntry::SERVED;
    if (counts && entry.model() == catalog.model().stored())
      RETURN_IF_ERROR(add(entry.generation(), kRollbackTarget));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<KeptGeneration>> ReadKept(Etcd& etcd, const StoreLayout& catalog,
                                                     const pb::Record& record, bool for_trimming) {
  std::vector<KeptGeneration> kept;
  RETURN_IF_ERROR(AddKept(catalog, record, for_trimming, kept));
  // A restored etcd may lack a model, and the store may have lost a lineup.
  ASSIGN_OR_RETURN(const pb::Lineup stored, catalog.ReadLineup());
  const pb::Lineup& lineup = std::ranges::max(stored, record.lineup(), {}, &pb::Lineup::version);
  ASSIGN_OR_RETURN(auto records, ReadOtherRecords(etcd, lineup));
  std::vector<ModelName> models = OtherModels(lineup);
  if (for_trimming) {
    // Both may have lost a model. Its generations are released if it was deleted.
    ASSIGN_OR_RETURN(const pb::Inventory inventory, ReadInventory(catalog.store()));
    for (const pb::InventoryEntry& entry : inventory.generations()) {
      ASSIGN_OR_RETURN(const ModelName model, ModelName::Parse(entry.model()));
      if (!IsReleased(entry) && !model.is_default() && std::ranges::count(models, model) == 0 &&
          std::ranges::count(lineup.deleted(), entry.model()) == 0)
        models.push_back(model);
    }
  }
  for (const ModelName& model : models)
    RETURN_IF_ERROR(AddKept(StoreLayout(catalog.store(), model), records[model], for_trimming, kept));
  std::ranges::stable_sort(kept, {}, &KeptGeneration::lost);
  return kept;
}

absl::StatusOr<pb::Record> ReadRecord(Etcd& etcd) {
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd.Run({.reads = {keys::kRecord}}, kEtcdTimeout));
  const std::optional<std::string> value = found.Find(keys::kRecord);
  return value ? ParseRecord(*value) : NoRecordError();
}

}  // namespace

absl::StatusOr<KeptGeneration> KeptAs(const StoreLayout& catalog, const pb::Inventory& inventory,
                                      const pb::Record& record, const pb::GenerationRef& generation) {
  pb::InventoryEntry entry;
  *entry.mutable_generation() = generation;
  entry.set_training_run(ClaimInHistory(record, generation).training_run());
  const pb::InventoryEntry* const entered = FindEntry(inventory, generation.id());
  if (entered != nullptr && entered->generation().manifest() == generation.manifest())
    entry.MergeFrom(*entered);
  if (!entry.has_index()) RETURN_IF_ERROR(Describe(catalog, entry));
  KeptGeneration kept{
      .id = generation.id(), .index = entry.index(), .model = catalog.model(), .lost = !entry.has_index()};
  if (kept.lost) kept.index.set_training_run(entry.training_run());
  return kept;
}

absl::Status LostManifest(const KeptGeneration& generation) {
  return absl::DataLossError(
      absl::StrFormat("the manifest of generation %d, of training run \"%s\", is missing or damaged",
                      generation.id, generation.index.training_run()));
}

absl::StatusOr<std::vector<KeptGeneration>> ReadKeptGenerations(Etcd& etcd, const StoreLayout& catalog,
                                                                const pb::Record& record) {
  return ReadKept(etcd, catalog, record, /*for_trimming=*/false);
}

absl::StatusOr<std::vector<KeptGeneration>> ReadKeptGenerations(Etcd& etcd, Store& store) {
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord(etcd));
  return ReadKeptGenerations(etcd, StoreLayout(store), record);
}

absl::StatusOr<std::vector<KeptGeneration>> ReadUnreleased(Etcd& etcd, Store& store) {
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord(etcd));
  RETURN_IF_ERROR(CheckCurrentStore(StoreLayout(store), record));
  return ReadKept(etcd, StoreLayout(store), record, /*for_trimming=*/true);
}

absl::StatusOr<const KeptGeneration*> FindRun(const std::vector<KeptGeneration>& kept,
                                              std::string_view training_run) {
  std::vector<std::string> runs;
  for (const KeptGeneration& one : kept) {
    if (one.index.training_run() == training_run) {
      if (one.lost) return LostManifest(one);
      return &one;
    }
    const std::string quoted = absl::StrCat("\"", one.index.training_run(), "\"");
    if (std::ranges::count(runs, quoted) == 0) runs.push_back(quoted);
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "training run \"%s\" is not staged, serving or a rollback target; %s", training_run,
      runs.empty() ? "nothing has been published yet" : "those are " + absl::StrJoin(runs, ", ")));
}

}  // namespace genpin
