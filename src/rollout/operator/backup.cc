#include "rollout/operator/backup.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <set>
#include <utility>

#include "absl/strings/strip.h"
#include "base/parallel_try.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/backup_holds.h"
#include "rollout/record/store/inventory.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

using Keys = std::vector<std::string>;

// It has the id of the backup that is writing.
constexpr char kUnfinished[] = "default/unfinished-backup";
constexpr size_t kFilesAtOnce = 4;
constexpr size_t kObjectsAtOnce = 16;
constexpr int kMostLooks = 20;

// Each of these refers only to what is in a later one, or in neither this list nor the next.
constexpr std::array kInOrder = {"takedown-heads/", "takedowns/", "takedown-checkpoints/", "items/entries/"};
// The first are part of a Moment or follow from it, and the others serve only the running cluster.
constexpr std::array kSetAside = {
    "cluster.json",   "floors/",    "lineups/",   "claims/",       "inventory",
    "files/",         "manifests/", "backups/",   "reservations/", "sweeps/",
    "lapsed-sweeps/", "spares/",    "rosters/",   "tokens/",       "takedown-changes/",
    "items/changes/", "ballast",    "room-check", "full",          "unfinished-backup"};

absl::StatusOr<Keys> ListKeys(Store& store, std::string_view prefix) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, store.List(prefix));
  Keys keys;
  for (const StoredObject& object : objects) keys.push_back(object.key);
  return keys;
}

std::string DigestOfArtifact(const std::string& key) { return key.substr(key.rfind('/') + 1); }

// What serves, and what the inventory says then.
struct Moment {
  pb::Lineup lineup;
  std::map<ModelName, std::vector<Fence>> markers;
  std::map<ModelName, Fence> fences;
  pb::Inventory inventory;
};

absl::StatusOr<Moment> Look(Store& store) {
  Moment moment;
  ASSIGN_OR_RETURN(moment.lineup, StoreLayout(store).ReadLineup());
  ASSIGN_OR_RETURN(moment.inventory, ReadInventory(store));
  std::vector<ModelName> models = OtherModels(moment.lineup);
  models.push_back(ModelName::Default());
  for (const ModelName& model : models) {
    const StoreLayout catalog(store, model);
    ASSIGN_OR_RETURN(moment.markers[model], catalog.ListMarkers());
    for (Fence& fence = moment.fences[model]; const Fence& marker : moment.markers[model])
      fence.Raise(marker);
    RETURN_IF_ERROR(CatchUp(catalog, moment.markers[model], moment.inventory));
  }
  return moment;
}

// Listings are not atomic, but nothing in them ever falls. So what two looks agree on was so between them.
absl::StatusOr<Moment> FindMoment(Store& store) {
  ASSIGN_OR_RETURN(Moment before, Look(store));
  for (int looks = 1; looks < kMostLooks; ++looks) {
    ASSIGN_OR_RETURN(Moment after, Look(store));
    const auto is_same = [&](const auto& fence) {
      const Fence& earlier = before.fences[fence.first];
      return earlier.floor == fence.second.floor && earlier.canary == fence.second.canary;
    };
    if (after.lineup.version() == before.lineup.version() && std::ranges::all_of(after.fences, is_same))
      return after;
    before = std::move(after);
  }
  return absl::UnavailableError("the cluster's generations and routes change without a pause; try again");
}

class Copier {
 public:
  Copier(Store& from, Store& to, std::string id) : from_(from), to_(to), id_(std::move(id)) {}

  absl::Status Prepare() {
    ASSIGN_OR_RETURN(const Keys left, ListKeys(to_, ""));
    const auto has = [&](std::string_view key) { return std::ranges::count(left, key) > 0; };
    if (has(StoreLayout::kConfig) || (!left.empty() && !has(kUnfinished))) {
      return absl::FailedPreconditionError(absl::StrCat("--to is not empty, as it has ", left.front(),
                                                        "; give each backup a place of its own"));
    }
    // One that was killed has not ended its hold.
    if (const absl::StatusOr<std::string> earlier = to_.Get(kUnfinished); earlier.ok())
      EndBackup(StoreLayout(from_), *earlier).IgnoreError();
    RETURN_IF_ERROR(to_.Replace(kUnfinished, id_));
    for (const std::string& key : left) {
      if (key.starts_with(StoreLayout::kFiles)) unclaimed_files_.insert(key);
      if (!unclaimed_files_.contains(key) && key != kUnfinished) RETURN_IF_ERROR(to_.Delete(key));
    }
    return absl::OkStatus();
  }

  // All but the generations' files and manifests.
  absl::Status CopyRecords(const Moment& moment) {
    ASSIGN_OR_RETURN(const pb::ClusterConfig config, StoreLayout(from_).ReadConfig());
    for (const auto& [model, markers] : moment.markers) {
      for (const Fence& marker : markers)
        RETURN_IF_ERROR(StoreLayout(to_, model).WriteMarker(marker, config.cluster_id()));
    }
    ASSIGN_OR_RETURN(Keys keys, ListKeys(from_, StoreLayout::kLineups));
    std::erase_if(keys,
                  [&](const auto& key) { return StoreLayout::NumberOf(key) > moment.lineup.version(); });
    ASSIGN_OR_RETURN(const Keys claims, ListKeys(from_, StoreLayout::kClaims));
    std::ranges::copy_if(claims, std::back_inserter(keys), [&](const std::string& key) {
      return FindEntry(moment.inventory, StoreLayout::NumberOf(key)) != nullptr;
    });
    for (const char* folder : kInOrder) {
      ASSIGN_OR_RETURN(const Keys more, ListKeys(from_, absl::StrCat(StoreLayout::kRoot, folder)));
      keys.insert(keys.end(), more.begin(), more.end());
    }
    for (const auto& [model, markers] : moment.markers) {
      const std::string root = absl::StrCat(model.text(), "/");
      ASSIGN_OR_RETURN(const Keys all, ListKeys(from_, root));
      std::ranges::copy_if(all, std::back_inserter(keys), [&](std::string_view key) {
        const auto is_under = [&](const char* prefix) {
          return absl::StripPrefix(key, root).starts_with(prefix);
        };
        return std::ranges::none_of(kInOrder, is_under) && std::ranges::none_of(kSetAside, is_under);
      });
    }
    // Under a backup's hold, only what nothing needs can go meanwhile.
    const auto copy = [&](size_t i) {
      const absl::Status copied = CopyObject(keys[i]);
      return absl::IsNotFound(copied) ? absl::OkStatus() : copied;
    };
    return ParallelTry(keys.size(), copy, kObjectsAtOnce);
  }

  // NOT_FOUND or DATA_LOSS if the store lacks a part of it. The other parts are copied all the same.
  absl::Status CopyGeneration(const pb::InventoryEntry& entry) {
    Keys keys;
    for (const std::string& key : KeysOf(entry)) {
      if (unclaimed_files_.erase(key) > 0 && IsWholeInCopy(key)) copied_.insert(key);
      if (!copied_.contains(key)) keys.push_back(key);
    }
    std::vector<absl::Status> outcomes(keys.size());
    const auto copy = [&](size_t i) {
      outcomes[i] = CopyArtifact(keys[i]);
      return IsLost(outcomes[i]) ? absl::OkStatus() : outcomes[i];
    };
    RETURN_IF_ERROR(ParallelTry(keys.size(), copy, kFilesAtOnce));
    absl::Status status;
    for (size_t i = 0; i < keys.size(); ++i) {
      if (outcomes[i].ok()) copied_.insert(keys[i]);
      status.Update(outcomes[i]);
    }
    return status;
  }

  // Makes the copy a store.
  absl::Status Finish() {
    for (const std::string& key : unclaimed_files_) RETURN_IF_ERROR(to_.Delete(key));
    ASSIGN_OR_RETURN(const std::string writer, to_.Get(kUnfinished));
    if (writer != id_) return absl::AbortedError("another backup has begun to write to --to");
    RETURN_IF_ERROR(CopyObject(StoreLayout::kConfig));
    return to_.Delete(kUnfinished);
  }

  uint64_t bytes() const { return bytes_; }

 private:
  absl::Status CopyObject(const std::string& key) {
    ASSIGN_OR_RETURN(const std::string content, from_.Get(key));
    bytes_ += content.size();
    return to_.Replace(key, content);
  }

  bool IsWholeInCopy(const std::string& key) {
    Sha256 digest;
    const absl::Status read = to_.Read(key, 0, [&](std::string_view piece) {
      digest.Update(piece);
      return absl::OkStatus();
    });
    return read.ok() && digest.Finish() == DigestOfArtifact(key);
  }

  absl::Status CopyArtifact(const std::string& key) {
    const std::string digest = DigestOfArtifact(key);
    std::error_code error;
    ASSIGN_OR_RETURN(const File file,
                     File::Open(std::filesystem::temp_directory_path(error), O_TMPFILE | O_RDWR));
    uint64_t size = 0;
    RETURN_IF_ERROR(from_.Read(key, 0, [&](std::string_view piece) {
      return file.Write(std::exchange(size, size + piece.size()), piece.data(), piece.size());
    }));
    bytes_ += size;
    const absl::Status uploaded = to_.Upload(key, absl::StrCat("/proc/self/fd/", file.descriptor()), digest);
    return absl::IsDataLoss(uploaded) ? absl::DataLossError(absl::StrCat(key, " in the store is damaged"))
                                      : uploaded;
  }

  Store& from_;
  Store& to_;
  const std::string id_;
  std::set<std::string> unclaimed_files_;  // of a backup that has failed
  std::set<std::string> copied_;
  std::atomic<uint64_t> bytes_ = 0;
};

absl::StatusOr<Backup> CopyUnderHold(Store& from, Store& to, Copier& copier) {
  ASSIGN_OR_RETURN(Moment moment, FindMoment(from));
  if (!moment.inventory.complete()) {
    return absl::FailedPreconditionError(
        "the store's inventory is missing or damaged; let a controller of this release lead for a minute");
  }
  RETURN_IF_ERROR(copier.CopyRecords(moment));
  Backup backup{.takedowns = moment.fences[ModelName::Default()].takedowns};
  RETURN_IF_ERROR(
      Annotate(TakedownLog(StoreLayout(to)).Read({backup.takedowns}).status(), "the takedown list"));
  for (const auto& [model, fence] : moment.fences) {
    backup.serving[model] = fence.floor.id;
    for (const GenerationKey& serving : {fence.floor, fence.canary}) {
      const pb::InventoryEntry* const entry = FindEntry(moment.inventory, serving.id);
      if (serving.id == 0) continue;
      const absl::Status copied = entry != nullptr && entry->has_index()
                                      ? copier.CopyGeneration(*entry)
                                      : absl::DataLossError("its manifest is missing or damaged");
      RETURN_IF_ERROR(Annotate(copied, absl::StrCat("generation ", serving.id)));
    }
  }
  moment.inventory.clear_strays();
  for (pb::InventoryEntry& entry : *moment.inventory.mutable_generations()) {
    if (IsReleased(entry)) MarkDeleted(entry);
    const absl::Status copied = IsReleased(entry) ? absl::OkStatus() : copier.CopyGeneration(entry);
    if (!IsLost(copied)) RETURN_IF_ERROR(copied);
    if (!copied.ok())
      backup.problems.push_back(
          absl::StrCat("Generation ", IdOf(entry), " is not whole: ", copied.message()));
  }
  const auto copy = [&](pb::Inventory& inventory) {
    inventory = moment.inventory;
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(ChangeInventory(to, copy).status());
  return backup;
}

}  // namespace

absl::StatusOr<Backup> BackUp(Store& from, Store& to, Environment& environment,
                              absl::FunctionRef<absl::Status(const StoreLayout&)> check_items) {
  const StoreLayout catalog(from);
  RETURN_IF_ERROR(catalog.ReadConfig().status());
  const uint64_t random = environment.Random();
  Copier copier(from, to, BackupId(random));
  RETURN_IF_ERROR(copier.Prepare());
  ASSIGN_OR_RETURN(const std::string hold, BeginBackup(catalog, random));
  absl::StatusOr<Backup> backup = CopyUnderHold(from, to, copier);
  const absl::Status held = EndBackup(catalog, hold);
  if (absl::IsFailedPrecondition(held))
    return absl::AbortedError(
        "the store became full or was recovered meanwhile, or a day has passed; try again");
  RETURN_IF_ERROR(backup.status());
  RETURN_IF_ERROR(held);
  RETURN_IF_ERROR(check_items(StoreLayout(to)));
  RETURN_IF_ERROR(copier.Finish());
  backup->bytes = copier.bytes();
  return backup;
}

}  // namespace genpin
