#include "roles/controller/upkeep/sweep.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>

#include "absl/strings/str_join.h"
#include "absl/strings/strip.h"
#include "absl/time/clock.h"
#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "rollout/manifest/manifest.h"
#include "rollout/operator/reservation.h"
#include "rollout/operator/spares.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/backup_holds.h"
#include "rollout/record/store/past.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

using Keys = std::set<std::string>;

// A listing is not atomic. One that misses a deleted marker must be sure to meet its successor.
constexpr std::chrono::minutes kLongestListing{1};
// No sweep wakes after this.
constexpr std::chrono::days kLongestPause{30};
// A sweep must write before it deletes. In a full store, it deletes this first.
constexpr char kBallast[] = "default/ballast";
constexpr size_t kBallastBytes = 128 << 10;
constexpr char kRoomCheck[] = "default/room-check";

absl::Status KeepReserved(Store& store, Keys& kept) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> reservations, store.List(kReservations));
  for (const StoredObject& reservation : reservations) {
    const absl::StatusOr<std::string> json = store.Get(reservation.key);
    if (absl::IsNotFound(json.status())) continue;
    RETURN_IF_ERROR(json.status());
    pb::Manifest manifest;
    RETURN_IF_ERROR(Annotate(FromJson(*json, manifest), reservation.key));
    kept.merge(KeysOf(manifest, Sha256Of(*json)));
  }
  return absl::OkStatus();
}

// Of each model the last few that served, and every later one that may yet.
absl::StatusOr<Keys> ManifestsInUse(const StoreLayout& catalog, const std::vector<ModelName>& models) {
  Keys digests;
  std::map<std::string, uint64_t> floors;
  ASSIGN_OR_RETURN(const pb::Lineup lineup, models.size() > 1 ? catalog.ReadLineup() : pb::Lineup());
  for (const std::string& name : lineup.deleted()) floors[name] = UINT64_MAX;
  for (const ModelName& model : models) {
    if (floors.contains(std::string(model.stored()))) continue;
    const StoreLayout own(catalog.store(), model);
    ASSIGN_OR_RETURN(const std::vector<Fence> markers, own.ListMarkers());
    ASSIGN_OR_RETURN(const std::vector<RollbackTarget> targets, RollbackTargets(own, markers));
    const GenerationKey floor = markers.empty() ? GenerationKey() : markers.back().floor;
    floors[std::string(model.stored())] = floor.id;
    if (floor.id != 0) digests.insert(floor.manifest);
    for (const GenerationKey& target : targets) digests.insert(target.manifest);
    // A backup may have one that is above its floor, and so no target yet.
    ASSIGN_OR_RETURN(std::vector<GenerationKey> kept, ListKept(own));
    for (const Fence& marker : markers) kept.push_back(marker.canary);  // Its claim may be lost.
    for (const GenerationKey& one : kept) {
      if (one.id > floor.id && !IsLost(own.ReadManifest(one.manifest).status())) digests.insert(one.manifest);
    }
  }
  const uint64_t lowest_floor = std::ranges::min(std::views::values(floors));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, catalog.ListNumbers(StoreLayout::kClaims));
  for (const uint64_t id : ids) {
    if (id <= lowest_floor) continue;
    const absl::StatusOr<std::optional<Verdict>> verdict = catalog.ReadVerdict(id);
    if (!absl::IsDataLoss(verdict.status())) RETURN_IF_ERROR(verdict.status());
    if (verdict.ok() && *verdict == Verdict::kDead) continue;
    ASSIGN_OR_RETURN(const pb::Claim claim, catalog.ReadClaim(id));
    if (id > floors[claim.model()]) digests.insert(claim.generation().manifest());
  }
  return digests;
}

// Any doubt is an error, so that nothing is deleted.
absl::Status DropInUse(const StoreLayout& catalog, const std::vector<ModelName>& models,
                       std::vector<std::string>& keys) {
  Keys kept;
  // Reservations before claims, because a publisher lets go of the one only when it has the other.
  RETURN_IF_ERROR(KeepReserved(catalog.store(), kept));
  ASSIGN_OR_RETURN(const Keys digests, ManifestsInUse(catalog, models));
  for (const std::string& digest : digests) {
    ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog.ReadManifest(digest));
    kept.merge(KeysOf(manifest, digest));
  }
  std::erase_if(keys, [&](const std::string& key) { return kept.contains(OriginalOf(key)); });
  ASSIGN_OR_RETURN(const bool copying, IsBackupUnderWay(catalog));
  if (copying) keys.clear();
  return absl::OkStatus();
}

// Returns the notice's key.
absl::StatusOr<std::string> Announce(Store& store, Environment& environment,
                                     const std::vector<std::string>& doomed) {
  const std::string notice = absl::StrCat(kSweeps, absl::Hex(environment.Random()));
  // The name is ours alone, so if it is taken, it was by an attempt whose reply was lost.
  const auto create = [&](std::string_view content) {
    const absl::Status status = store.Create(notice, content);
    return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
  };
  const std::string keys = absl::StrJoin(doomed, "\n");
  absl::Status status = create(keys);
  if (!status.ok() && store.Delete(kBallast).ok()) status = create(keys);
  if (absl::IsResourceExhausted(status)) status = create("");
  RETURN_IF_ERROR(status);
  return notice;
}

absl::Status SweepArtifacts(const StoreLayout& catalog, Environment& environment,
                            const std::vector<StoredObject>& all, const std::vector<ModelName>& models) {
  // Spares go first, so that nothing is restored. Then manifests, so that none is left without its files.
  std::vector<std::string> doomed;
  for (const char* prefix : {kSpares, StoreLayout::kManifests, StoreLayout::kFiles}) {
    for (const StoredObject& object : all) {
      if (object.key.starts_with(prefix)) doomed.push_back(object.key);
    }
  }
  RETURN_IF_ERROR(DropInUse(catalog, models, doomed));
  if (doomed.empty()) return absl::OkStatus();

  Store& store = catalog.store();
  const Instant end = environment.Now() + kSweepLife / 4;
  ASSIGN_OR_RETURN(const std::string notice, Announce(store, environment, doomed));
  if (const absl::Status status = DropInUse(catalog, models, doomed); !status.ok()) {
    store.Delete(notice).IgnoreError();
    return status;
  }
  bool all_settled = true;
  for (const std::string& key : doomed) {
    if (environment.Now() >= end) break;
    // No retry may outlast the notice.
    const StoreDeadline deadline(kSweepLife / 4);
    // A try that failed may still arrive, so the notice then stays until it expires.
    ASSIGN_OR_RETURN(const bool settled, store.DeleteAndSettle(key));
    all_settled = all_settled && settled;
  }
  return all_settled ? store.Delete(notice) : absl::OkStatus();
}

// A time that has passed both on the store's clock and on ours.
absl::Time LastWritten(const std::vector<StoredObject>& all) {
  absl::Time newest = absl::InfinitePast();
  for (const StoredObject& object : all) newest = std::max(newest, object.modified);
  return std::min(newest, absl::Now());
}

// How long this process has known the objects that expire.
class Ages {
 public:
  // `all` was listed between `began` and `ended`.
  Ages(const std::vector<StoredObject>& all, Instant began, Instant ended, SweepMemory& memory)
      : now_(began), first_seen_(memory) {
    SweepMemory present;
    const absl::Time last_written = LastWritten(all);
    for (const StoredObject& object : all) {
      const std::string& key = object.key;
      const auto is_under = [&](const char* prefix) { return key.starts_with(prefix); };
      if (StoreLayout::ParseMarker(key).ok() ||
          std::ranges::any_of(std::array{kReservations, kSweeps, kLapsedSweeps, kBackupHolds,
                                         StoreLayout::kTakedownCheckpoints, StoreLayout::kTakedownChanges},
                              is_under)) {
        present[key] = memory.contains(key) ? memory[key] : ended;
      }
      // A hold stops all clean-up, so it must end however often the lead changes. A wrong date only fails its
      // backup.
      if (is_under(kBackupHolds)) {
        const absl::Duration age = std::clamp(last_written - object.modified, absl::ZeroDuration(),
                                              absl::FromChrono(2 * kLongestBackup));
        present[key] = std::min(present[key], ended - absl::ToChronoSeconds(age));
      }
    }
    memory = std::move(present);
  }

  bool IsOlder(const std::string& key, Duration age) const { return now_ - first_seen_.at(key) > age; }
  bool HasExpired(const std::string& key) const {
    const bool of_command = key.starts_with(kReservations) || key.starts_with(StoreLayout::kTakedownChanges);
    return (of_command && IsOlder(key, kAbandonedAge)) ||
           (key.starts_with(kBackupHolds) && IsOlder(key, kLongestBackup)) ||
           (key.starts_with(kLapsedSweeps) && IsOlder(key, kLongestPause));
  }

 private:
  const Instant now_;
  const SweepMemory& first_seen_;
};

// Tells which of one model's claims, verdicts and markers have outlived their use.
class Bookkeeping {
 public:
  Bookkeeping(const StoreLayout& catalog, const std::vector<StoredObject>& all, const Ages& ages,
              const std::vector<RollbackTarget>& targets, std::set<uint64_t> of_other_models, bool copying)
      : markers_(catalog.floors()), of_other_models_(std::move(of_other_models)) {
    for (const StoredObject& object : all) {
      const absl::StatusOr<Fence> marker = StoreLayout::ParseMarker(object.key);
      if (!marker.ok() || !object.key.starts_with(markers_)) continue;
      if (floors_.insert(marker->floor.id).second) firsts_.insert(object.key);
      if (ages.IsOlder(object.key, kLongestListing)) settled_.push_back(*marker);
    }
    if (copying) return;  // The backup may have begun under any of these floors.
    while (floors_.size() > StoreLayout::kNumbersKept) floors_.erase(floors_.begin());
    if (floors_.size() == StoreLayout::kNumbersKept) oldest_recent_ = *floors_.begin();
    for (const GenerationKey& target : targets) floors_.insert(target.id);
  }

  bool IsSpent(const std::string& key) const {
    if (key.starts_with(markers_)) return IsSpentMarker(key);
    const uint64_t number = StoreLayout::NumberOf(key);
    const bool about_an_id = key.starts_with(StoreLayout::kClaims) || key.starts_with(StoreLayout::kVerdicts);
    return about_an_id && number < oldest_recent_ && !floors_.contains(number) &&
           !of_other_models_.contains(number);
  }

 private:
  bool IsSpentMarker(const std::string& key) const {
    const absl::StatusOr<Fence> marker = StoreLayout::ParseMarker(key);
    if (!marker.ok()) return false;
    const bool kept = floors_.contains(marker->floor.id);
    // A copy of the store may list a floor's markers long before it reads them, so the first one stays.
    if (kept && firsts_.contains(key)) return false;
    return std::ranges::any_of(settled_, [&](const Fence& later) {
      return later != *marker && later.Covers(*marker) && (later.floor == marker->floor || !kept);
    });
  }

  const std::string markers_;  // their prefix
  const std::set<uint64_t> of_other_models_;
  std::set<uint64_t> floors_;   // the last few, and those that can be rolled back to
  uint64_t oldest_recent_ = 0;  // the first of the last few
  std::vector<Fence> settled_;
  Keys firsts_;  // the first marker of each floor
};

// In the order of their keys, and no further than the first failure: a claim must go before its verdict.
absl::Status DeleteIf(Store& store, const std::vector<StoredObject>& all,
                      absl::FunctionRef<bool(const std::string&)> spent) {
  for (const StoredObject& object : all) {
    if (spent(object.key)) RETURN_IF_ERROR(store.Delete(object.key));
  }
  return absl::OkStatus();
}

absl::Status LapseNotices(Store& store, const std::vector<StoredObject>& all, const Ages& ages) {
  for (const StoredObject& notice : all) {
    if (!notice.key.starts_with(kSweeps) || !ages.IsOlder(notice.key, kSweepLife)) continue;
    const absl::Status copied =
        store.Copy(notice, absl::StrCat(kLapsedSweeps, absl::StripPrefix(notice.key, kSweeps)));
    if (!absl::IsNotFound(copied)) RETURN_IF_ERROR(copied);
    RETURN_IF_ERROR(store.Delete(notice.key));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::set<uint64_t>> IdsOfOtherModels(const StoreLayout& catalog,
                                                    const std::vector<StoredObject>& all) {
  std::set<uint64_t> ids;
  for (const StoredObject& object : all) {
    if (!object.key.starts_with(StoreLayout::kClaims)) continue;
    const absl::StatusOr<pb::Claim> claim = catalog.ReadClaim(StoreLayout::NumberOf(object.key));
    if (!IsLost(claim.status())) RETURN_IF_ERROR(claim.status());
    if (claim.ok() && !catalog.Owns(*claim)) ids.insert(claim->generation().id());
  }
  return ids;
}

bool HasAnyUnder(const std::vector<StoredObject>& all, std::string_view prefix) {
  return std::ranges::any_of(all, [&](const StoredObject& object) { return object.key.starts_with(prefix); });
}

// `default` first. Nodes go by the lineup, and a copy of the store may lack a model's registration.
std::vector<ModelName> KnownModels(const std::vector<StoredObject>& all, const pb::Lineup& lineup) {
  std::vector<ModelName> models = StoreLayout::ModelsIn(all);
  for (const ModelName& model : OtherModels(lineup)) {
    if (std::ranges::count(models, model) == 0) models.push_back(model);
  }
  return models;
}

absl::Status AddOtherMarkers(Store& store, const std::vector<ModelName>& models,
                             std::vector<StoredObject>& all) {
  for (const ModelName& model : models | std::views::drop(1)) {
    ASSIGN_OR_RETURN(const std::vector<StoredObject> markers, store.List(StoreLayout(store, model).floors()));
    all.insert(all.end(), markers.begin(), markers.end());
  }
  return absl::OkStatus();
}

absl::Status SweepBookkeeping(const StoreLayout& catalog, const std::vector<StoredObject>& all,
                              const Ages& ages, bool alone) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  ASSIGN_OR_RETURN(const std::vector<PastGeneration> past, ReadPast(catalog, markers));
  RETURN_IF_ERROR(LogPast(catalog, past));
  ASSIGN_OR_RETURN(const std::vector<RollbackTarget> targets, RollbackTargets(catalog, markers));
  ASSIGN_OR_RETURN(std::set<uint64_t> others, alone ? std::set<uint64_t>() : IdsOfOtherModels(catalog, all));
  ASSIGN_OR_RETURN(const bool copying, IsBackupUnderWay(catalog));
  const Bookkeeping bookkeeping(catalog, all, ages, targets, std::move(others), copying);
  return DeleteIf(catalog.store(), all, [&](const std::string& key) { return bookkeeping.IsSpent(key); });
}

// Only dates tell an upload's age, and any of them may be wrong. But every large one is under a reservation.
absl::Status SweepUploads(Store& store, const std::vector<StoredObject>& all, const Ages& ages) {
  for (const StoredObject& object : all) {
    if (object.key.starts_with(kReservations) && !ages.HasExpired(object.key)) return absl::OkStatus();
  }
  return store.DropAbandonedUploads(StoreLayout::kRoot, LastWritten(all) - absl::FromChrono(kAbandonedAge));
}

absl::Status CompactTakedowns(const StoreLayout& catalog, const std::vector<StoredObject>& all,
                              const Ages& ages) {
  ASSIGN_OR_RETURN(const bool copying, IsBackupUnderWay(catalog));
  if (copying) return absl::OkStatus();
  Fence marked;
  uint64_t aged = 0;
  for (const StoredObject& object : all) {
    marked.Raise(StoreLayout::ParseMarker(object.key).value_or(Fence()));
    if (object.key.starts_with(StoreLayout::kTakedownCheckpoints) && ages.IsOlder(object.key, kLongestCopy))
      aged = std::max(aged, StoreLayout::NumberOf(object.key));
  }
  return TakedownLog(catalog).Compact(marked.takedowns, aged);
}

// Nodes that run have them, so nothing else shows this before one of those loses its disk.
absl::Status CheckFloorIsWhole(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  if (markers.empty() || markers.back().floor.id == 0) return absl::OkStatus();
  const GenerationKey& floor = markers.back().floor;
  const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(floor.manifest);
  const absl::Status status = manifest.ok() ? catalog.CheckFilesStored(*manifest) : manifest.status();
  if (!IsLost(status)) return status;
  return absl::DataLossError(absl::StrCat("generation ", floor.id, " is not whole in the store (",
                                          status.message(), "); publish it again, or roll back"));
}

absl::Status KeepBallast(Store& store) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> found, store.List(kBallast));
  // Only a write shows that the store is full, and a sweep may have had nothing to announce.
  const absl::Status status =
      found.empty() ? store.Create(kBallast, std::string(kBallastBytes, 'x')) : store.Create(kRoomCheck, "x");
  if (!status.ok() && !absl::IsAlreadyExists(status)) return Annotate(status, "the store may be full");
  return store.Delete(kRoomCheck);
}

absl::Status KeepRoom(const StoreLayout& catalog) {
  const absl::Status room = KeepBallast(catalog.store());
  if (absl::IsResourceExhausted(room)) RETURN_IF_ERROR(GiveUpBackups(catalog));
  return room;
}

absl::Status CheckNoBackupIsOverdue(const StoreLayout& catalog, const std::vector<StoredObject>& all,
                                    const Ages& ages) {
  ASSIGN_OR_RETURN(const bool copying, IsBackupUnderWay(catalog));
  const auto overdue = [&](const StoredObject& object) {
    return object.key.starts_with(kBackupHolds) && ages.IsOlder(object.key, kLongestCopy);
  };
  const auto hold = std::ranges::find_if(all, overdue);
  if (!copying || hold == all.end()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("it has waited over ", kLongestCopy.count(),
                   " hours for a backup; if that no longer runs, run `genpin backup end ",
                   hold->key.substr(hold->key.rfind('-') + 1), "`"));
}

}  // namespace

absl::Status SweepStore(const StoreLayout& catalog, Environment& environment, SweepMemory& memory,
                        const std::set<std::string>& queued) {
  for (const std::string& digest : queued) memory.erase(StoreLayout::kTakedownChanges + digest);
  Store& store = catalog.store();
  const Instant began = environment.Now();
  ASSIGN_OR_RETURN(std::vector<StoredObject> all, store.List(StoreLayout::kRoot));
  ASSIGN_OR_RETURN(const pb::Lineup lineup,
                   HasAnyUnder(all, StoreLayout::kLineups) ? catalog.ReadLineup() : pb::Lineup());
  const std::vector<ModelName> known = KnownModels(all, lineup);
  RETURN_IF_ERROR(AddOtherMarkers(store, known, all));
  std::vector<ModelName> models = known;
  std::erase_if(models,
                [&](const ModelName& one) { return std::ranges::count(lineup.deleted(), one.text()) > 0; });
  const Ages ages(all, began, environment.Now(), memory);
  absl::Status status = DeleteIf(store, all, [&](const std::string& key) { return ages.HasExpired(key); });
  status.Update(LapseNotices(store, all, ages));
  const absl::Status restored = RestoreFromSpares(store);
  status.Update(restored);
  for (const ModelName& model : models) status.Update(CheckFloorIsWhole(StoreLayout(store, model)));
  // A generation that lacks its manifest would count as gone. But a full store must be cleaned.
  if (restored.ok() || absl::IsResourceExhausted(restored)) {
    // Before the artifacts, as it reads manifests that are about to go.
    for (const ModelName& model : models)
      status.Update(SweepBookkeeping(StoreLayout(store, model), all, ages, /*alone=*/known.size() == 1));
    status.Update(SweepArtifacts(catalog, environment, all, known));
  }
  // This one may have been taken for dead.
  if (environment.Now() - began > kSweepLife / 2) status.Update(RestoreFromSpares(store));
  status.Update(SweepUploads(store, all, ages));
  status.Update(CompactTakedowns(catalog, all, ages));
  if (HasAnyUnder(all, StoreLayout::kFiles)) status.Update(KeepRoom(catalog));
  status.Update(CheckNoBackupIsOverdue(catalog, all, ages));
  return status;
}

}  // namespace genpin
