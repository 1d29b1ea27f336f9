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
#include "rollout/operator/reservation.h"
#include "rollout/operator/spares.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/backup_holds.h"
#include "rollout/record/store/store_room.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

using Keys = std::set<std::string>;

// A listing is not atomic. One that misses a deleted marker must be sure to meet its successor.
constexpr std::chrono::minutes kLongestListing{1};
// No sweep wakes after this.
constexpr std::chrono::days kLongestPause{30};

absl::StatusOr<Keys> ReadReserved(Store& store) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> reservations, store.List(kReservations));
  Keys reserved;
  for (const StoredObject& reservation : reservations) {
    const absl::StatusOr<std::string> json = store.Get(reservation.key);
    if (absl::IsNotFound(json.status())) continue;
    RETURN_IF_ERROR(json.status());
    pb::Manifest manifest;
    RETURN_IF_ERROR(Annotate(FromJson(*json, manifest), reservation.key));
    reserved.merge(KeysOf(manifest, Sha256Of(*json)));
  }
  return reserved;
}

// What a deletion goes by.
struct Holdings {
  Keys reserved;
  pb::Inventory inventory;
  absl::Status obstacle;  // to any deletion
};

// Reservations are read before the inventory, because a publisher lets go of the one only when the other has
// its generation.
absl::StatusOr<Holdings> ReadHoldings(Store& store) {
  Holdings holdings;
  ASSIGN_OR_RETURN(holdings.reserved, ReadReserved(store));
  ASSIGN_OR_RETURN(holdings.inventory, ReadInventory(store));
  RETURN_IF_ERROR(CatchUpWithAll(store, holdings.inventory, holdings.obstacle));
  return holdings;
}

// Stores the times that have passed, and the releases that are due.
absl::StatusOr<Holdings> RecordReleases(Store& store, Environment& environment,
                                        const std::vector<StoredObject>& all, Stopwatches& stopwatches,
                                        uint64_t keeps) {
  Holdings holdings;
  const absl::StatusOr<Keys> reserved = ReadReserved(store);
  holdings.reserved = reserved.value_or(Keys());
  const auto change = [&](pb::Inventory& inventory) -> absl::Status {
    RETURN_IF_ERROR(CatchUpWithAll(store, inventory, holdings.obstacle));
    holdings.obstacle.Update(reserved.status());
    RETURN_IF_ERROR(MakeUpForLoss(store, keeps, inventory));
    stopwatches.Write(inventory, environment.Now());
    if (!inventory.complete()) return absl::OkStatus();
    RETURN_IF_ERROR(ReleaseGenerations(store, environment, inventory));
    if (holdings.obstacle.ok()) ReleaseStrays(all, holdings.reserved, environment, inventory);
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(WithRoom(store, [&]() -> absl::Status {
    ASSIGN_OR_RETURN(holdings.inventory, ChangeInventory(store, change));
    return absl::OkStatus();
  }));
  stopwatches.Read(holdings.inventory, environment.Now());
  return holdings;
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
  absl::Status status = WithRoom(store, [&] { return create(absl::StrJoin(doomed, "\n")); });
  if (absl::IsResourceExhausted(status)) status = create("");
  RETURN_IF_ERROR(status);
  return notice;
}

// Leaves in `keys` those that may go. Returns false if none may.
absl::StatusOr<bool> KeepDeletable(const StoreLayout& catalog, const Holdings& holdings, Duration wait,
                                   std::vector<std::string>& keys) {
  RETURN_IF_ERROR(holdings.obstacle);
  const Keys deletable = Deletable(holdings.inventory, wait);
  std::erase_if(keys, [&](const std::string& key) {
    return !deletable.contains(OriginalOf(key)) || holdings.reserved.contains(OriginalOf(key));
  });
  ASSIGN_OR_RETURN(const bool copying, IsBackupUnderWay(catalog));
  return holdings.inventory.complete() && !copying;
}

// Returns whether it got through. It adds to `reserved` what it has found so since.
absl::StatusOr<bool> DeleteArtifacts(const StoreLayout& catalog, Environment& environment,
                                     std::vector<std::string> doomed, Duration wait, Keys& reserved) {
  Store& store = catalog.store();
  const Instant end = environment.Now() + kSweepLife / 4;
  ASSIGN_OR_RETURN(const std::string notice, Announce(store, environment, doomed));
  absl::StatusOr<Holdings> now = ReadHoldings(store);
  absl::StatusOr<bool> may_go = now.ok() ? KeepDeletable(catalog, *now, wait, doomed) : now.status();
  if (!may_go.value_or(false)) {
    store.Delete(notice).IgnoreError();
    return may_go;
  }
  reserved.merge(now->reserved);
  bool all_settled = true;
  size_t deleted = 0;
  for (; deleted < doomed.size() && environment.Now() < end; ++deleted) {
    // No retry may outlast the notice.
    const StoreDeadline deadline(kSweepLife / 4);
    // A try that failed may still arrive, so the notice then stays until it expires.
    ASSIGN_OR_RETURN(const bool settled, store.DeleteAndSettle(doomed[deleted]));
    all_settled = all_settled && settled;
  }
  if (all_settled) RETURN_IF_ERROR(store.Delete(notice));
  return deleted == doomed.size();
}

absl::Status SweepArtifacts(const StoreLayout& catalog, Environment& environment,
                            const std::vector<StoredObject>& all, Duration wait, Holdings& holdings) {
  // Spares go first, so that nothing is restored. Then manifests, so that none is left without its files.
  std::vector<std::string> doomed;
  for (const char* prefix : {kSpares, StoreLayout::kManifests, StoreLayout::kFiles}) {
    for (const StoredObject& object : all) {
      if (object.key.starts_with(prefix)) doomed.push_back(object.key);
    }
  }
  ASSIGN_OR_RETURN(bool done, KeepDeletable(catalog, holdings, wait, doomed));
  if (done && !doomed.empty()) {
    ASSIGN_OR_RETURN(done, DeleteArtifacts(catalog, environment, std::move(doomed), wait, holdings.reserved));
  }
  const auto has_waited = [&](const pb::InventoryEntry& entry) { return HasWaited(entry, wait); };
  if (!done || (std::ranges::none_of(holdings.inventory.generations(), has_waited) &&
                std::ranges::none_of(holdings.inventory.strays(), has_waited)))
    return absl::OkStatus();
  const auto note = [&](pb::Inventory& inventory) {
    NoteDeleted(holdings.inventory, wait, holdings.reserved, inventory);
    return absl::OkStatus();
  };
  ASSIGN_OR_RETURN(holdings.inventory, ChangeInventory(catalog.store(), note));
  return absl::OkStatus();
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
  Ages(const std::vector<StoredObject>& all, Instant began, Instant ended,
       std::map<std::string, Instant>& memory)
      : now_(began), first_seen_(memory) {
    std::map<std::string, Instant> present;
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
  const std::map<std::string, Instant>& first_seen_;
};

// Tells which of one model's claims, verdicts and markers have outlived their use.
class Bookkeeping {
 public:
  Bookkeeping(const StoreLayout& catalog, const std::vector<StoredObject>& all, const Ages& ages,
              const pb::Inventory& inventory, bool copying)
      : markers_(catalog.floors()) {
    for (const StoredObject& object : all) {
      const absl::StatusOr<Fence> marker = StoreLayout::ParseMarker(object.key);
      if (!marker.ok() || !object.key.starts_with(markers_)) continue;
      if (floors_.insert(marker->floor.id).second) firsts_.insert(object.key);
      if (ages.IsOlder(object.key, kLongestListing)) settled_.push_back(*marker);
    }
    if (copying) return;  // The backup may have begun under any of these floors.
    while (floors_.size() > StoreLayout::kNumbersKept) floors_.erase(floors_.begin());
    const uint64_t oldest_recent = floors_.size() == StoreLayout::kNumbersKept ? *floors_.begin() : 0;
    for (const pb::InventoryEntry& entry : inventory.generations()) {
      if (entry.model() != catalog.model().stored()) continue;
      if (entry.state() != pb::InventoryEntry::DELETED) floors_.insert(IdOf(entry));
      if (entry.state() == pb::InventoryEntry::DELETED && IdOf(entry) < oldest_recent)
        spent_.insert(IdOf(entry));
    }
  }

  bool IsSpent(const std::string& key) const {
    if (key.starts_with(markers_)) return IsSpentMarker(key);
    const bool about_an_id = key.starts_with(StoreLayout::kClaims) || key.starts_with(StoreLayout::kVerdicts);
    return about_an_id && spent_.contains(StoreLayout::NumberOf(key));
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
  std::set<uint64_t> floors_;  // the last few, and those whose files are not deleted
  std::set<uint64_t> spent_;   // the ids of deleted generations from before the last few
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
                              const Ages& ages, const pb::Inventory& inventory) {
  ASSIGN_OR_RETURN(const bool copying, IsBackupUnderWay(catalog));
  const Bookkeeping bookkeeping(catalog, all, ages, inventory, copying);
  return DeleteIf(catalog.store(), all, [&](const std::string& key) { return bookkeeping.IsSpent(key); });
}

absl::Status SweepVersions(const StoreLayout& catalog, const std::vector<StoredObject>& all,
                           const pb::Inventory& inventory) {
  ASSIGN_OR_RETURN(const bool copying, IsBackupUnderWay(catalog));
  if (copying || !inventory.complete()) return absl::OkStatus();
  RETURN_IF_ERROR(KeepBothCopies(catalog.store(), inventory));
  return DeleteIf(catalog.store(), all, [&](const std::string& key) {
    const uint64_t version = StoreLayout::NumberOf(key);
    return (key.starts_with(kInventory) || key.starts_with(kInventorySpares)) && version != 0 &&
           version + StoreLayout::kNumbersKept <= inventory.version();
  });
}

// An operator counts on these, and would else learn of the loss only from a rollback that fails.
absl::Status CheckKeptManifests(const StoreLayout& catalog, const pb::Inventory& inventory) {
  for (const pb::InventoryEntry& entry : inventory.generations() | std::views::filter(IsKept)) {
    const absl::Status read = catalog.ReadManifest(entry.generation().manifest()).status();
    if (!IsLost(read)) continue;
    return absl::DataLossError(NamingModel(
        absl::StrCat("the manifest of kept generation ", IdOf(entry), " is missing or damaged; restore ",
                     StoreLayout::ManifestKey(entry.generation().manifest()),
                     " from a backup, or run `genpin keep --undo ", IdOf(entry), "`"),
        ModelName::Parse(entry.model()).value_or(ModelName())));
  }
  return absl::OkStatus();
}

absl::Status SweepGenerations(const StoreLayout& catalog, Environment& environment,
                              const std::vector<StoredObject>& all, const std::vector<ModelName>& models,
                              const Ages& ages, SweepMemory& memory, const SweepCues& cues) {
  Store& store = catalog.store();
  const bool full = IsFull(store);
  if (full) RETURN_IF_ERROR(GiveUpBackups(catalog));
  absl::StatusOr<Holdings> holdings = RecordReleases(store, environment, all, memory.stopwatches, cues.keeps);
  absl::Status status = holdings.status();
  if (status.ok()) cues.on_recorded(holdings->inventory);
  // With no room for a version, what earlier ones have released must make some.
  if (absl::IsResourceExhausted(status)) holdings = ReadHoldings(store);
  RETURN_IF_ERROR(holdings.status());
  const bool recorded = status.ok();
  status.Update(CheckKeptManifests(catalog, holdings->inventory));
  status.Update(
      SweepArtifacts(catalog, environment, all, full || !recorded ? Duration() : memory.wait, *holdings));
  if (full) status.Update(store.Delete(StoreLayout::kFull));
  if (!recorded) return status;
  for (const ModelName& model : models)
    status.Update(SweepBookkeeping(StoreLayout(store, model), all, ages, holdings->inventory));
  status.Update(SweepVersions(catalog, all, holdings->inventory));
  return status;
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
                        const SweepCues& cues) {
  for (const std::string& digest : cues.queued)
    memory.first_seen.erase(StoreLayout::kTakedownChanges + digest);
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
  const Ages ages(all, began, environment.Now(), memory.first_seen);
  absl::Status status = DeleteIf(store, all, [&](const std::string& key) { return ages.HasExpired(key); });
  status.Update(LapseNotices(store, all, ages));
  status.Update(RestoreFromSpares(store));
  for (const ModelName& model : models) status.Update(CheckFloorIsWhole(StoreLayout(store, model)));
  status.Update(SweepGenerations(catalog, environment, all, models, ages, memory, cues));
  // This one may have been taken for dead.
  if (environment.Now() - began > kSweepLife / 2) status.Update(RestoreFromSpares(store));
  status.Update(SweepUploads(store, all, ages));
  status.Update(CompactTakedowns(catalog, all, ages));
  status.Update(KeepBallast(store));
  status.Update(CheckNoBackupIsOverdue(catalog, all, ages));
  return status;
}

}  // namespace genpin
