#include "rollout/record/rollback_targets.h"

#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "base/status.h"
#include "rollout/manifest/manifest.h"

namespace genpin {
namespace {

struct Served {
  GenerationKey key;
  pb::Claim claim;         // empty if it is lost
  uint64_t undone_by = 0;  // a later rollback to an earlier generation
};

// The newest first.
absl::StatusOr<std::vector<Served>> ReadServed(const StoreLayout& catalog,
                                               const std::vector<Fence>& markers) {
  std::vector<Served> all;
  for (const Fence& marker : markers | std::views::reverse) {
    if (marker.floor.id == 0 || (!all.empty() && all.back().key.id <= marker.floor.id)) continue;
    const absl::StatusOr<pb::Claim> claim = catalog.ReadClaim(marker.floor.id);
    if (!IsLost(claim.status())) RETURN_IF_ERROR(claim.status());
    Served served{.key = marker.floor, .claim = claim.value_or(pb::Claim())};
    for (const Served& later : all) {
      if (later.claim.rollback_of() != 0 && later.claim.rollback_of() < served.key.id)
        served.undone_by = later.key.id;
    }
    all.push_back(std::move(served));
  }
  return all;
}

// The ids of the two that are kept however many came after them.
absl::StatusOr<std::set<uint64_t>> Spares(const StoreLayout& catalog, const std::vector<Served>& all) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> claims, catalog.store().List(StoreLayout::kClaims));
  std::map<uint64_t, absl::Time> claimed;
  for (const StoredObject& claim : claims) claimed[StoreLayout::NumberOf(claim.key)] = claim.modified;
  uint64_t good = 0;
  uint64_t of_another_run = 0;
  for (size_t i = 1; i < all.size(); ++i) {
    const Served& one = all[i];
    if (one.undone_by != 0) continue;
    const bool proven = one.claim.rollback_of() != 0 ||
                        claimed[all[i - 1].key.id] - claimed[one.key.id] >= absl::FromChrono(kProvenAge);
    if (good == 0 && proven && i < StoreLayout::kNumbersKept) good = one.key.id;
    if (of_another_run == 0 && one.claim.training_run() != all[0].claim.training_run())
      of_another_run = one.key.id;
  }
  return std::set{good, of_another_run};
}

}  // namespace

absl::StatusOr<std::vector<GenerationKey>> RollbackTargets(const StoreLayout& catalog,
                                                           const std::vector<Fence>& markers) {
  ASSIGN_OR_RETURN(const std::vector<Served> all, ReadServed(catalog, markers));
  ASSIGN_OR_RETURN(const std::set<uint64_t> spares, Spares(catalog, all));
  std::vector<GenerationKey> targets;
  std::set<std::set<std::string>> models;
  for (size_t i = 0; i < all.size(); ++i) {
    const GenerationKey& key = all[i].key;
    const bool room = models.size() < kModelsKept;
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(key.manifest);
    const bool cleaned_up = absl::IsNotFound(manifest.status()) && !targets.empty();
    if (cleaned_up || (absl::IsDataLoss(manifest.status()) && !room)) continue;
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

absl::StatusOr<uint64_t> UndoneBy(const StoreLayout& catalog, const std::vector<Fence>& markers,
                                  const pb::Manifest& manifest) {
  ASSIGN_OR_RETURN(std::vector<Served> all, ReadServed(catalog, markers));
  std::erase_if(all, [&](const Served& one) { return one.claim.training_run() != manifest.training_run(); });
  for (const Served& one : all) {
    const absl::StatusOr<pb::Manifest> earlier = catalog.ReadManifest(one.key.manifest);
    if (!IsLost(earlier.status())) RETURN_IF_ERROR(earlier.status());
    if (earlier.ok() && earlier->pair_digest() == manifest.pair_digest()) return one.undone_by;
  }
  return all.empty() ? 0 : all.front().undone_by;
}

}  // namespace genpin
