#include "rollout/items/kept_runs.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/keys.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/rollback_targets.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{10};

// Whether too few generations have come after it for the clean-up to have deleted its manifest.
bool IsRecent(uint64_t id, std::string_view run, const std::vector<RollbackTarget>& targets) {
  std::set<std::string_view> manifests;
  std::set<std::string_view> runs;
  for (const RollbackTarget& target : targets) {
    if (target.id < id) continue;
    manifests.insert(target.manifest);
    runs.insert(target.training_run);
  }
  return manifests.size() < kModelsKept || (runs.size() < kModelsKept && !runs.contains(run));
}

// Empty if its claim is lost.
absl::StatusOr<std::string> ClaimedRun(const StoreLayout& catalog, const pb::Record& record, uint64_t id) {
  if (const pb::HistoryEntry* const entry = FindInHistory(record, id)) return entry->claim().training_run();
  const absl::StatusOr<pb::Claim> claim = catalog.ReadClaim(id);
  if (!IsLost(claim.status())) RETURN_IF_ERROR(claim.status());
  return claim.value_or(pb::Claim()).training_run();
}

// The rollback targets, and then the generations that may be none only because a manifest is lost.
absl::StatusOr<std::vector<GenerationKey>> PossibleTargets(const StoreLayout& catalog,
                                                           const pb::Record& record) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  const absl::StatusOr<std::vector<RollbackTarget>> read = RollbackTargets(catalog, markers);
  if (!IsLost(read.status())) RETURN_IF_ERROR(read.status());
  const std::vector<RollbackTarget> targets = read.value_or(std::vector<RollbackTarget>());
  std::vector<GenerationKey> keys(targets.begin(), targets.end());
  ASSIGN_OR_RETURN(const std::vector<uint64_t> forgotten, ListForgotten(catalog));
  std::set<uint64_t> settled(forgotten.begin(), forgotten.end());
  for (const GenerationKey& key : keys) settled.insert(key.id);
  for (const Fence& marker : markers | std::views::reverse) {
    if (marker.floor.id == 0 || !settled.insert(marker.floor.id).second) continue;
    ASSIGN_OR_RETURN(const std::string run, ClaimedRun(catalog, record, marker.floor.id));
    if (IsRecent(marker.floor.id, run, targets)) keys.push_back(marker.floor);
  }
  ASSIGN_OR_RETURN(const std::vector<GenerationKey> by_operator, ListKept(catalog));
  keys.insert(keys.end(), by_operator.begin(), by_operator.end());
  return keys;
}

absl::Status AddKept(const StoreLayout& catalog, const pb::Record& record,
                     std::vector<KeptGeneration>& kept) {
  using enum KeptGeneration::Role;
  const auto add = [&](const GenerationKey& key, KeptGeneration::Role role) -> absl::Status {
    if (key.id == 0 || std::ranges::count(kept, key.id, &KeptGeneration::id) > 0) return absl::OkStatus();
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(key.manifest);
    if (manifest.ok()) kept.emplace_back(key.id, role, manifest->index(), catalog.model());
    if (!IsLost(manifest.status())) return manifest.status();
    if (role == kStaged && !record.has_canary()) role = kRollbackTarget;
    KeptGeneration one{.id = key.id, .role = role, .model = catalog.model(), .lost = true};
    ASSIGN_OR_RETURN(*one.index.mutable_training_run(), ClaimedRun(catalog, record, key.id));
    if (one.index.training_run().empty()) return role == kServing ? manifest.status() : absl::OkStatus();
    kept.push_back(std::move(one));
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(add(KeyOf(record.staged()), kStaged));
  RETURN_IF_ERROR(add(KeyOf(record.floor()), kServing));
  RETURN_IF_ERROR(add(KeyOf(record.canary().generation()), kRollbackTarget));  // while it retreats
  ASSIGN_OR_RETURN(const std::vector<GenerationKey> targets, PossibleTargets(catalog, record));
  for (const GenerationKey& target : targets) RETURN_IF_ERROR(add(target, kRollbackTarget));
  return absl::OkStatus();
}

}  // namespace

absl::Status LostManifest(const KeptGeneration& generation) {
  return absl::DataLossError(
      absl::StrFormat("the manifest of generation %d, of training run \"%s\", is missing or damaged",
                      generation.id, generation.index.training_run()));
}

absl::StatusOr<std::vector<KeptGeneration>> ReadKeptGenerations(Etcd& etcd, const StoreLayout& catalog,
                                                                const pb::Record& record) {
  std::vector<KeptGeneration> kept;
  RETURN_IF_ERROR(AddKept(catalog, record, kept));
  // The log is trimmed by these. A restored etcd may lack a model, and the store may have lost a lineup.
  ASSIGN_OR_RETURN(const pb::Lineup stored, catalog.ReadLineup());
  const pb::Lineup& lineup = std::ranges::max(stored, record.lineup(), {}, &pb::Lineup::version);
  ASSIGN_OR_RETURN(auto records, ReadOtherRecords(etcd, lineup));
  for (const ModelName& model : OtherModels(lineup))
    RETURN_IF_ERROR(AddKept(StoreLayout(catalog.store(), model), records[model], kept));
  std::ranges::stable_sort(kept, {}, &KeptGeneration::lost);
  return kept;
}

absl::StatusOr<std::vector<KeptGeneration>> ReadKeptGenerations(Etcd& etcd, Store& store) {
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd.Run({.reads = {keys::kRecord}}, kEtcdTimeout));
  const std::optional<std::string> value = found.Find(keys::kRecord);
  ASSIGN_OR_RETURN(const pb::Record record, value ? ParseRecord(*value) : NoRecordError());
  return ReadKeptGenerations(etcd, StoreLayout(store), record);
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
