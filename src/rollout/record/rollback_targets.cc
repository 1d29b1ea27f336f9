#include "rollout/record/rollback_targets.h"

#include <ranges>
#include <set>

#include "base/status.h"
#include "rollout/manifest/manifest.h"

namespace genpin {

absl::StatusOr<std::vector<GenerationKey>> RollbackTargets(const StoreLayout& catalog,
                                                           const std::vector<Fence>& markers) {
  std::vector<GenerationKey> targets;
  std::set<uint64_t> seen;
  std::set<std::set<std::string>> models;
  for (const Fence& marker : markers | std::views::reverse) {
    if (marker.floor.id == 0 || !seen.insert(marker.floor.id).second) continue;
    const bool room = models.size() < kModelsKept;
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(marker.floor.manifest);
    const bool cleaned_up = absl::IsNotFound(manifest.status()) && !targets.empty();
    if (cleaned_up || (absl::IsDataLoss(manifest.status()) && !room)) continue;
    RETURN_IF_ERROR(manifest.status());
    std::set<std::string> files;
    for (const pb::FileRef& file : AllFiles(*manifest)) files.insert(file.sha256());
    const bool kept = models.contains(files) ? seen.size() <= StoreLayout::kNumbersKept : room;
    if (!kept) continue;
    models.insert(std::move(files));
    targets.push_back(marker.floor);
  }
  return targets;
}

}  // namespace genpin
