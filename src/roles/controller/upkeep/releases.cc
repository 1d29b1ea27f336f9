#include "roles/controller/upkeep/releases.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "absl/log/log.h"
#include "base/status.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/rollback_targets.h"

namespace genpin {
namespace {

using Entry = pb::InventoryEntry;
using Keys = std::set<std::string>;

void Release(Entry& entry, Environment& environment) {
  entry.set_state(Entry::RELEASED);
  entry.set_release(environment.Random() | uint64_t{1} << 63);
  entry.clear_keeper();
}

// The time from each floor's first marker to its successor's. It counts the hours that no controller saw.
absl::Status DateServices(const StoreLayout& catalog, pb::Inventory& inventory) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(catalog.floors()));
  std::map<uint64_t, absl::Time> marked;
  for (const StoredObject& object : objects)
    marked.try_emplace(StoreLayout::ParseMarker(object.key).value_or(Fence()).floor.id, object.modified);
  Entry* previous = nullptr;
  for (Entry& entry : *inventory.mutable_generations()) {
    if (!entry.was_floor() || entry.model() != catalog.model().stored()) continue;
    Entry* const retired = std::exchange(previous, &entry);
    if (retired == nullptr || IsReleased(*retired) || retired->has_dated_seconds()) continue;
    if (!marked.contains(IdOf(*retired)) || !marked.contains(IdOf(entry))) continue;
    const absl::Duration served = marked[IdOf(entry)] - marked[IdOf(*retired)];
    retired->set_dated_seconds(std::max<int64_t>(0, absl::ToInt64Seconds(served)));
  }
  return absl::OkStatus();
}

absl::Status ReleaseOfModel(const StoreLayout& catalog, Environment& environment, pb::Inventory& inventory) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  // The newest that is entered, which another cluster's never is.
  uint64_t floor = 0;
  for (const Fence& marker : markers) {
    const Entry* const entry = FindEntry(inventory, marker.floor.id);
    if (entry != nullptr && entry->was_floor() && KeyOf(entry->generation()) == marker.floor)
      floor = marker.floor.id;
  }
  RETURN_IF_ERROR(DateServices(catalog, inventory));
  const std::set<uint64_t> worth_keeping = WorthKeeping(inventory, catalog.model(), floor);
  for (Entry& entry : *inventory.mutable_generations()) {
    if (entry.model() != catalog.model().stored() || IsReleased(entry) || IsKept(entry)) continue;
    bool spent = IdOf(entry) < floor && !worth_keeping.contains(IdOf(entry));
    if (!spent && !entry.answered()) {
      const absl::StatusOr<std::optional<Verdict>> verdict = catalog.ReadVerdict(IdOf(entry));
      if (!IsLost(verdict.status())) RETURN_IF_ERROR(verdict.status());
      spent = verdict.value_or(std::nullopt) == Verdict::kDead;
    }
    if (spent) Release(entry, environment);
  }
  return absl::OkStatus();
}

struct Models {
  std::set<ModelName> live = {ModelName()};
  std::set<std::string> deleted;
};

absl::StatusOr<Models> ReadModels(Store& store, const pb::Inventory& inventory) {
  ASSIGN_OR_RETURN(const pb::Lineup lineup, StoreLayout(store).ReadLineup());
  Models models{.deleted = {lineup.deleted().begin(), lineup.deleted().end()}};
  for (const ModelName& model : OtherModels(lineup)) models.live.insert(model);
  for (const Entry& entry : inventory.generations()) {
    if (IsReleased(entry) || models.deleted.contains(entry.model())) continue;
    ASSIGN_OR_RETURN(const ModelName model, ModelName::Parse(entry.model()));
    models.live.insert(model);
  }
  return models;
}

absl::Status UnknownFiles(const GenerationKey& generation) {
  return absl::DataLossError(absl::StrCat(
      "the manifest of generation ", generation.id, " is missing or damaged, so no file is deleted; restore ",
      StoreLayout::ManifestKey(generation.manifest), " from a backup, or publish again"));
}

}  // namespace

absl::Status CatchUpWithAll(Store& store, pb::Inventory& inventory, absl::Status& obstacle) {
  ASSIGN_OR_RETURN(const Models models, ReadModels(store, inventory));
  obstacle = absl::OkStatus();
  for (const ModelName& model : models.live) {
    const StoreLayout catalog(store, model);
    ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
    RETURN_IF_ERROR(CatchUp(catalog, markers, inventory));
    const GenerationKey floor = markers.empty() ? GenerationKey() : markers.back().floor;
    const Entry* const serving = FindEntry(inventory, floor.id);
    if (floor.id != 0 &&
        (serving == nullptr || KeyOf(serving->generation()) != floor || !serving->has_index()))
      obstacle.Update(UnknownFiles(floor));
    for (const Entry& entry : inventory.generations()) {
      const bool in_use = IsKept(entry) || IdOf(entry) > floor.id;
      if (entry.model() == model.stored() && in_use && !IsReleased(entry) && !entry.has_index())
        obstacle.Update(UnknownFiles(KeyOf(entry.generation())));
    }
  }
  return absl::OkStatus();
}

absl::Status MakeUpForLoss(Store& store, uint64_t keeps, pb::Inventory& inventory) {
  if (inventory.complete() && inventory.keeps() >= keeps) return absl::OkStatus();
  ASSIGN_OR_RETURN(const bool converted, StoreLayout(store).HasReached(Milestone::kConverted));
  if (!inventory.complete() && !converted) return absl::OkStatus();
  LOG(WARNING) << "the store has lost a version in " << kInventory
               << ", and with it perhaps a `genpin keep`. "
               << "So all rollback targets are kept now; run `genpin keep --undo` for those that need not be";
  for (Entry& entry : *inventory.mutable_generations()) {
    if (entry.state() == Entry::SERVED) entry.set_keeper(Entry::OPERATOR);
  }
  inventory.set_complete(true);
  inventory.set_keeps(std::max(inventory.keeps(), keeps));
  return absl::OkStatus();
}

absl::Status ReleaseGenerations(Store& store, Environment& environment, pb::Inventory& inventory) {
  ASSIGN_OR_RETURN(const Models models, ReadModels(store, inventory));
  for (const ModelName& model : models.live)
    RETURN_IF_ERROR(ReleaseOfModel(StoreLayout(store, model), environment, inventory));
  for (Entry& entry : *inventory.mutable_generations()) {
    if (!IsReleased(entry) && models.deleted.contains(entry.model())) Release(entry, environment);
  }
  return absl::OkStatus();
}

void ReleaseStrays(const std::vector<StoredObject>& stored, const Keys& reserved, Environment& environment,
                   pb::Inventory& inventory) {
  Keys known = reserved;
  for (const auto* entries : {&inventory.generations(), &inventory.strays()}) {
    for (const Entry& entry : *entries) {
      if (entry.state() != Entry::DELETED) known.merge(KeysOf(entry));
    }
  }
  Entry strays;
  for (const StoredObject& object : stored) {
    const bool artifact =
        object.key.starts_with(StoreLayout::kFiles) || object.key.starts_with(StoreLayout::kManifests);
    if (artifact && !known.contains(object.key)) strays.add_other_keys(object.key);
  }
  if (strays.other_keys().empty()) return;
  Release(strays, environment);
  *inventory.add_strays() = std::move(strays);
}

bool HasWaited(const Entry& entry, Duration wait) {
  return entry.state() == Entry::RELEASED &&
         (entry.forgotten() || std::chrono::seconds(entry.waited_seconds()) >= wait);
}

Keys Deletable(const pb::Inventory& inventory, Duration wait) {
  Keys waited;
  Keys forgotten;
  Keys waiting;
  Keys in_use;
  for (const auto* entries : {&inventory.generations(), &inventory.strays()}) {
    for (const Entry& entry : *entries) {
      if (entry.state() == Entry::DELETED) continue;
      Keys& released = entry.forgotten() ? forgotten : HasWaited(entry, wait) ? waited : waiting;
      (IsReleased(entry) ? released : in_use).merge(KeysOf(entry));
    }
  }
  std::erase_if(waited, [&](const std::string& key) { return waiting.contains(key); });
  waited.merge(forgotten);
  std::erase_if(waited, [&](const std::string& key) { return in_use.contains(key); });
  return waited;
}

void NoteDeleted(const pb::Inventory& swept, Duration wait, const Keys& reserved, pb::Inventory& inventory) {
  const Keys deletable = Deletable(swept, wait);
  const auto is_gone = [&](const Entry& entry) {
    const auto is_left = [&](const std::string& key) {
      return deletable.contains(key) && reserved.contains(key);
    };
    return HasWaited(entry, wait) && std::ranges::none_of(KeysOf(entry), is_left);
  };
  for (const Entry& was : swept.generations() | std::views::filter(is_gone)) {
    Entry* const entry = FindEntry(inventory, IdOf(was));
    if (entry != nullptr && entry->state() == Entry::RELEASED && entry->forgotten() == was.forgotten())
      MarkDeleted(*entry);
  }
  for (const Entry& was : swept.strays() | std::views::filter(is_gone)) {
    auto& strays = *inventory.mutable_strays();
    if (const auto found = std::ranges::find(strays, was.release(), &Entry::release); found != strays.end())
      strays.erase(found);
  }
}

}  // namespace genpin
