#include "roles/controller/sweep.h"

#include <algorithm>
#include <set>

#include "absl/strings/str_join.h"
#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/manifest/manifest.h"
#include "rollout/operator/reservation.h"
#include "rollout/record/takedown_log.h"

namespace genpin {
namespace {

using Keys = std::set<std::string>;

// A listing is not atomic. One that misses a deleted marker must be sure to meet its successor.
constexpr absl::Duration kLongestListing = absl::Minutes(1);

void Keep(const pb::Manifest& manifest, std::string_view digest, Keys& kept) {
  kept.insert(StoreLayout::ManifestKey(digest));
  for (const pb::FileRef& file : AllFiles(manifest)) kept.insert(StoreLayout::FileKey(file.sha256()));
}

absl::Status KeepReserved(Store& store, Keys& kept) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> reservations, store.List(kReservations));
  for (const StoredObject& reservation : reservations) {
    const absl::StatusOr<std::string> json = store.Get(reservation.key);
    if (absl::IsNotFound(json.status())) continue;
    RETURN_IF_ERROR(json.status());
    pb::Manifest manifest;
    RETURN_IF_ERROR(Annotate(FromJson(*json, manifest), reservation.key));
    Keep(manifest, Sha256Of(*json), kept);
  }
  return absl::OkStatus();
}

// The last few that served, and every later one that may yet.
absl::StatusOr<Keys> ManifestsInUse(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  ASSIGN_OR_RETURN(const std::vector<GenerationKey> targets, RollbackTargets(catalog, markers));
  Keys digests;
  for (const GenerationKey& target : targets) digests.insert(target.manifest);
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, catalog.ListNumbers(StoreLayout::kClaims));
  for (const uint64_t id : ids) {
    if (!markers.empty() && id <= markers.back().floor.id) continue;
    ASSIGN_OR_RETURN(const std::optional<Verdict> verdict, catalog.ReadVerdict(id));
    if (verdict == Verdict::kDead) continue;
    ASSIGN_OR_RETURN(const pb::Claim claim, catalog.ReadClaim(id));
    digests.insert(claim.generation().manifest());
  }
  return digests;
}

// Any doubt is an error, so that nothing is deleted.
absl::Status DropInUse(const StoreLayout& catalog, std::vector<std::string>& keys) {
  Keys kept;
  // Reservations before claims, because a publisher lets go of the one only when it has the other.
  RETURN_IF_ERROR(KeepReserved(catalog.store(), kept));
  ASSIGN_OR_RETURN(const Keys digests, ManifestsInUse(catalog));
  for (const std::string& digest : digests) {
    ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog.ReadManifest(digest));
    Keep(manifest, digest, kept);
  }
  std::erase_if(keys, [&](const std::string& key) { return kept.contains(key); });
  return absl::OkStatus();
}

absl::Status SweepArtifacts(const StoreLayout& catalog, Environment& environment,
                            const std::vector<StoredObject>& all) {
  // Manifests go first, so that none is left without its files.
  std::vector<std::string> doomed;
  for (const char* prefix : {StoreLayout::kManifests, StoreLayout::kFiles}) {
    for (const StoredObject& object : all) {
      if (object.key.starts_with(prefix)) doomed.push_back(object.key);
    }
  }
  RETURN_IF_ERROR(DropInUse(catalog, doomed));
  if (doomed.empty()) return absl::OkStatus();

  Store& store = catalog.store();
  const Instant end = environment.Now() + kSweepLife / 4;
  const std::string notice = absl::StrCat(kSweeps, absl::Hex(environment.Random()));
  RETURN_IF_ERROR(store.Create(notice, absl::StrJoin(doomed, "\n")));
  if (const absl::Status status = DropInUse(catalog, doomed); !status.ok()) {
    store.Delete(notice).IgnoreError();
    return status;
  }
  for (const std::string& key : doomed) {
    // A deletion that failed may still happen, so the notice then stays until it expires.
    if (environment.Now() < end) RETURN_IF_ERROR(store.Delete(key));
  }
  return store.Delete(notice);
}

// Tells which of the store's small objects have outlived their use.
class Bookkeeping {
 public:
  Bookkeeping(const std::vector<StoredObject>& all, const std::vector<GenerationKey>& targets) {
    for (const StoredObject& object : all) now_ = std::max(now_, object.modified);
    for (const StoredObject& object : all) {
      if (!object.key.starts_with(StoreLayout::kFloors)) continue;
      const Fence marker = StoreLayout::ParseMarker(object.key).value_or(Fence());
      marked_.Raise(marker);
      floors_.insert(marker.floor.id);
      if (now_ - object.modified > kLongestListing) settled_.push_back(marker);
    }
    while (floors_.size() > StoreLayout::kNumbersKept) floors_.erase(floors_.begin());
    if (floors_.size() == StoreLayout::kNumbersKept) oldest_recent_ = *floors_.begin();
    for (const GenerationKey& target : targets) floors_.insert(target.id);
  }

  // The time of the store's last write, which is never ahead of its clock.
  absl::Time now() const { return now_; }
  const Fence& marked() const { return marked_; }

  bool IsSpent(const StoredObject& object) const {
    const std::string& key = object.key;
    if (key.starts_with(kReservations)) return now_ - object.modified > absl::FromChrono(kAbandonedAge);
    if (key.starts_with(kSweeps)) return now_ - object.modified > absl::FromChrono(kSweepLife);
    if (key.starts_with(StoreLayout::kFloors)) return IsSpentMarker(key);
    const uint64_t number = StoreLayout::NumberOf(key);
    const bool about_an_id = key.starts_with(StoreLayout::kClaims) || key.starts_with(StoreLayout::kVerdicts);
    return about_an_id && number < oldest_recent_ && !floors_.contains(number);
  }

 private:
  bool IsSpentMarker(const std::string& key) const {
    const absl::StatusOr<Fence> marker = StoreLayout::ParseMarker(key);
    return marker.ok() && std::ranges::any_of(settled_, [&](const Fence& later) {
             const bool tells_nothing = later.floor == marker->floor || !floors_.contains(marker->floor.id);
             return later != *marker && later.Covers(*marker) && tells_nothing;
           });
  }

  absl::Time now_ = absl::InfinitePast();
  Fence marked_;
  std::set<uint64_t> floors_;   // the last few, and those that can be rolled back to
  uint64_t oldest_recent_ = 0;  // the first of the last few
  std::vector<Fence> settled_;
};

}  // namespace

absl::Status SweepStore(const StoreLayout& catalog, Environment& environment) {
  Store& store = catalog.store();
  ASSIGN_OR_RETURN(const std::vector<StoredObject> all, store.List(StoreLayout::kRoot));
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  ASSIGN_OR_RETURN(const std::vector<GenerationKey> targets, RollbackTargets(catalog, markers));
  const Bookkeeping bookkeeping(all, targets);
  for (const StoredObject& object : all) {
    if (bookkeeping.IsSpent(object)) RETURN_IF_ERROR(store.Delete(object.key));
  }
  RETURN_IF_ERROR(SweepArtifacts(catalog, environment, all));
  RETURN_IF_ERROR(
      store.DropAbandonedUploads(StoreLayout::kRoot, bookkeeping.now() - absl::FromChrono(kAbandonedAge)));
  return TakedownLog(catalog).Compact(bookkeeping.marked().takedowns);
}

}  // namespace genpin
