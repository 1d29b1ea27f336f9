#include "rollout/items/kept_runs.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/record/store/rollback_targets.h"

namespace genpin {

absl::StatusOr<std::vector<KeptGeneration>> ReadKeptGenerations(const StoreLayout& catalog,
                                                                const pb::Record& record) {
  using enum KeptGeneration::Role;
  std::vector<KeptGeneration> kept;
  const auto add = [&](const GenerationKey& key, KeptGeneration::Role role) -> absl::Status {
    if (key.id == 0 || std::ranges::count(kept, key.id, &KeptGeneration::id) > 0) return absl::OkStatus();
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(key.manifest);
    if (manifest.ok()) kept.emplace_back(key.id, role, manifest->index());
    return role == kRollbackTarget && IsLost(manifest.status()) ? absl::OkStatus() : manifest.status();
  };
  RETURN_IF_ERROR(add(KeyOf(record.staged()), kStaged));
  RETURN_IF_ERROR(add(KeyOf(record.floor()), kServing));
  ASSIGN_OR_RETURN(std::vector<Fence> markers, catalog.ListMarkers());
  ASSIGN_OR_RETURN(const std::vector<RollbackTarget> targets, RollbackTargets(catalog, std::move(markers)));
  for (const RollbackTarget& target : targets) RETURN_IF_ERROR(add(target, kRollbackTarget));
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

const KeptGeneration* FindRole(const std::vector<KeptGeneration>& kept, KeptGeneration::Role role) {
  const auto found = std::ranges::find(kept, role, &KeptGeneration::role);
  return found == kept.end() ? nullptr : &*found;
}

}  // namespace genpin
