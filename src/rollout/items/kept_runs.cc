#include "rollout/items/kept_runs.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/rollback_targets.h"

namespace genpin {
namespace {

absl::Status AddKept(const StoreLayout& catalog, const pb::Record& record,
                     std::vector<KeptGeneration>& kept) {
  using enum KeptGeneration::Role;
  const auto add = [&](const GenerationKey& key, KeptGeneration::Role role) -> absl::Status {
    if (key.id == 0 || std::ranges::count(kept, key.id, &KeptGeneration::id) > 0) return absl::OkStatus();
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(key.manifest);
    if (manifest.ok()) kept.emplace_back(key.id, role, manifest->index(), catalog.model());
    return role == kRollbackTarget && IsLost(manifest.status()) ? absl::OkStatus() : manifest.status();
  };
  RETURN_IF_ERROR(add(KeyOf(record.staged()), kStaged));
  RETURN_IF_ERROR(add(KeyOf(record.floor()), kServing));
  RETURN_IF_ERROR(add(KeyOf(record.canary().generation()), kRollbackTarget));  // while it retreats
  ASSIGN_OR_RETURN(std::vector<Fence> markers, catalog.ListMarkers());
  ASSIGN_OR_RETURN(const std::vector<RollbackTarget> targets, RollbackTargets(catalog, std::move(markers)));
  for (const RollbackTarget& target : targets) RETURN_IF_ERROR(add(target, kRollbackTarget));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<KeptGeneration>> ReadKeptGenerations(Etcd& etcd, const StoreLayout& catalog,
                                                                const pb::Record& record) {
  std::vector<KeptGeneration> kept;
  RETURN_IF_ERROR(AddKept(catalog, record, kept));
  // The store's, since the log is trimmed by these, and a restored etcd may lack a model.
  ASSIGN_OR_RETURN(const pb::Lineup lineup, catalog.ReadLineup());
  ASSIGN_OR_RETURN(auto records, ReadOtherRecords(etcd, lineup));
  for (const ModelName& model : OtherModels(lineup))
    RETURN_IF_ERROR(AddKept(StoreLayout(catalog.store(), model), records[model], kept));
  return kept;
}

absl::StatusOr<const KeptGeneration*> FindRun(const std::vector<KeptGeneration>& kept,
                                              std::string_view training_run) {
  std::vector<std::string> runs;
  for (const KeptGeneration& one : kept) {
    if (one.index.training_run() == training_run) return &one;
    const std::string quoted = absl::StrCat("\"", one.index.training_run(), "\"");
    if (std::ranges::count(runs, quoted) == 0) runs.push_back(quoted);
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "training run \"%s\" is not staged, serving or a rollback target; %s", training_run,
      runs.empty() ? "nothing has been published yet" : "those are " + absl::StrJoin(runs, ", ")));
}

Schema AttributesOf(const std::vector<KeptGeneration>& kept) {
  Schema all;
  for (const KeptGeneration& one : kept) {
    for (const pb::Attribute& attribute : one.index.attributes()) {
      if (!FindAttribute(all, attribute.name())) *all.Add() = attribute;
    }
  }
  return all;
}

absl::StatusOr<const pb::Attribute*> FindKnownAttribute(const Schema& known, std::string_view name) {
  if (const std::optional<uint32_t> found = FindAttribute(known, name))
    return &known[static_cast<int>(*found)];
  const auto named = [](std::string* out, const pb::Attribute& attribute) { *out += attribute.name(); };
  return absl::InvalidArgumentError(absl::StrFormat(
      "no generation has the attribute \"%s\"; %s", name,
      known.empty() ? "give `index build` --attributes" : "they have " + absl::StrJoin(known, ", ", named)));
}

const KeptGeneration* FindRole(const std::vector<KeptGeneration>& kept, KeptGeneration::Role role,
                               const ModelName& model) {
  const auto found = std::ranges::find_if(
      kept, [&](const KeptGeneration& one) { return one.role == role && one.model == model; });
  return found == kept.end() ? nullptr : &*found;
}

}  // namespace genpin
