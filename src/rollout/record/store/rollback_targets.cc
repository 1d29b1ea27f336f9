#include "rollout/record/store/rollback_targets.h"

#include <ranges>
#include <set>
#include <utility>

#include "base/status.h"
#include "rollout/manifest/manifest.h"
#include "rollout/record/store/past.h"

namespace genpin {
namespace {

// The ids of the two that are kept however many came after them.
std::set<uint64_t> Spares(const std::vector<PastGeneration>& marked) {
  uint64_t good = 0;
  uint64_t of_another_run = 0;
  for (const PastGeneration& one : marked | std::views::drop(1)) {
    if (one.undone_by != 0) continue;
    if (good == 0 && (one.rollback_of != 0 || one.service == PastGeneration::Service::kLong)) good = one.id;
    if (of_another_run == 0 && one.run != marked.front().run) of_another_run = one.id;
  }
  return {good, of_another_run};
}

}  // namespace

absl::StatusOr<std::vector<GenerationKey>> RollbackTargets(const StoreLayout& catalog,
                                                           const std::vector<Fence>& markers) {
  ASSIGN_OR_RETURN(std::vector<PastGeneration> all, ReadPast(catalog, markers));
  std::erase_if(all, [](const PastGeneration& one) { return !one.marked; });
  const std::set<uint64_t> spares = Spares(all);
  std::vector<GenerationKey> targets;
  std::set<std::set<std::string>> models;
  for (size_t i = 0; i < all.size(); ++i) {
    const GenerationKey& key = *all[i].marked;
    const bool room = models.size() < kModelsKept;
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(key.manifest);
    if (absl::IsNotFound(manifest.status()) || (absl::IsDataLoss(manifest.status()) && !room)) continue;
    RETURN_IF_ERROR(manifest.status());
    std::set<std::string> files;
    for (const pb::FileRef& file : AllFiles(*manifest)) files.insert(file.sha256());
    const bool recent = models.contains(files) ? i < StoreLayout::kNumbersKept : room;
    if (!recent && !spares.contains(key.id)) continue;
    models.insert(std::move(files));
    targets.push_back(key);
  }
  return targets;
}

}  // namespace genpin
