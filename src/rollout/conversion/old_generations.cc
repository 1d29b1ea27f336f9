#include "rollout/conversion/old_generations.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "rollout/items/trimmed_ids.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/rollback_targets.h"

namespace genpin {
namespace {

using Entry = pb::InventoryEntry;

// An object's name, cut at its hyphens.
struct Name {
  std::string key;
  uint64_t id = 0;
  std::vector<std::string> parts;
};

// It passes over other programs' objects.
absl::StatusOr<std::vector<Name>> ListNames(const StoreLayout& catalog, std::string_view folder) {
  const std::string prefix = catalog.Own(folder);
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(prefix));
  std::vector<Name> names;
  for (const StoredObject& object : objects) {
    Name name{.key = object.key, .parts = absl::StrSplit(absl::StripPrefix(object.key, prefix), '-')};
    if (absl::SimpleAtoi(name.parts[0], &name.id) && name.id != 0) names.push_back(std::move(name));
  }
  return names;
}

// Two controllers may have logged a generation, and one of them after the other had begun to delete. So each
// name adds what it knows.
absl::Status MergeLogged(const StoreLayout& catalog, const Name& name, pb::Inventory& inventory) {
  uint64_t rollback_of = 0;
  if (name.parts.size() < 6 || !absl::SimpleAtoi(name.parts[2], &rollback_of)) return absl::OkStatus();
  const std::string& service = name.parts[1];
  const bool known = FindEntry(inventory, name.id) != nullptr;
  Entry& entry = EntryFor(inventory, name.id);
  if (!known) {
    entry.set_state(Entry::DELETED);
    entry.set_model(catalog.model().stored());
  }
  // A store that was set back may have used the id twice.
  if (!entry.pair().empty() && !name.parts[4].empty() && entry.pair() != name.parts[4])
    return absl::OkStatus();
  if (entry.training_run().empty() && !name.parts[3].empty()) {
    const absl::StatusOr<std::string> run = catalog.store().Get(name.key);
    if (!IsLost(run.status())) RETURN_IF_ERROR(run.status());
    entry.set_training_run(run.value_or(""));
  }
  entry.set_rollback_of(std::max(entry.rollback_of(), rollback_of));
  if (entry.pair().empty()) entry.set_pair(name.parts[4]);
  if (entry.weights().empty()) entry.set_weights(name.parts[5]);
  if (service != "never") entry.set_answered(true);
  if (service == "long") entry.set_measured_seconds(std::chrono::seconds(kProvenAge).count());
  return absl::OkStatus();
}

void MergeDetail(const Name& name, pb::Inventory& inventory) {
  Entry* const entry = FindEntry(inventory, name.id);
  if (entry == nullptr || name.parts.size() < 3 || !entry->answered()) return;
  if (int64_t seconds = 0; name.parts[1] == "seconds" && absl::SimpleAtoi(name.parts[2], &seconds)) {
    entry->set_measured_seconds(std::max(entry->measured_seconds(), seconds));
    entry->set_was_floor(true);
    if (entry->state() == Entry::STAGED && entry->has_index()) entry->set_state(Entry::SERVED);
  } else if (name.parts[1] == "variant" && entry->choices().empty()) {
    std::vector<std::string> digests = absl::StrSplit(name.parts[2], '.');
    digests.resize(2);
    entry->set_attributes(digests[0]);
    entry->set_choices(digests[1]);
  }
}

absl::Status MergeKept(const StoreLayout& catalog, bool last, pb::Inventory& inventory) {
  for (Entry& entry : *inventory.mutable_generations()) {
    if (entry.keeper() == Entry::OLD_MARK && entry.model() == catalog.model().stored()) entry.clear_keeper();
  }
  ASSIGN_OR_RETURN(const std::vector<Name> marks, ListNames(catalog, "kept"));
  for (const Name& mark : marks) {
    GenerationKey generation{mark.id};
    if (mark.parts.size() < 3 || !absl::SimpleAtoi(mark.parts[1], &generation.shards)) continue;
    generation.manifest = mark.parts[2];
    Entry& entry = EntryFor(inventory, mark.id);
    // Until it is complete, the inventory has released nothing. It has only found no files.
    if (IsKept(entry) || (IsReleased(entry) && inventory.complete())) continue;
    *entry.mutable_generation() = RefOf(generation);
    entry.set_model(catalog.model().stored());
    entry.set_state(Entry::SERVED);
    entry.set_answered(true);
    entry.set_was_floor(true);
    entry.set_keeper(last ? Entry::OPERATOR : Entry::OLD_MARK);
    if (last) inventory.set_keeps(inventory.keeps() + 1);
    if (!entry.has_index()) RETURN_IF_ERROR(Describe(catalog, entry));
  }
  return absl::OkStatus();
}

absl::Status MergeForgotten(const StoreLayout& catalog, uint64_t floor, pb::Inventory& inventory) {
  ASSIGN_OR_RETURN(const std::vector<Name> marks, ListNames(catalog, "forgotten"));
  for (const Name& mark : marks) {
    Entry* const entry = FindEntry(inventory, mark.id);
    if (entry == nullptr || IsKept(*entry) || mark.id >= floor) continue;
    entry->set_state(std::max(entry->state(), Entry::RELEASED));
    entry->set_forgotten(true);
  }
  return absl::OkStatus();
}

// 0.4.0 was the first release to count an index's zero rows, and 0.5.0 to describe a tower's weights.
absl::Status NoteSamples(const StoreLayout& catalog, pb::Inventory& inventory) {
  for (Entry& entry : *inventory.mutable_generations()) {
    if (!entry.has_index() || entry.index().has_zero_rows() || entry.has_samples()) continue;
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(entry.generation().manifest());
    if (!IsLost(manifest.status())) RETURN_IF_ERROR(manifest.status());
    entry.set_has_samples(manifest.ok() && manifest->tower_weights().empty() &&
                          !manifest->tower_answers().empty());
  }
  return absl::OkStatus();
}

absl::Status MergeModel(const StoreLayout& catalog, bool last, pb::Inventory& inventory) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  RETURN_IF_ERROR(CatchUp(catalog, markers, inventory));
  ASSIGN_OR_RETURN(const std::vector<Name> logged, ListNames(catalog, "past"));
  for (const Name& name : logged) RETURN_IF_ERROR(MergeLogged(catalog, name, inventory));
  for (const Name& name : logged) MergeDetail(name, inventory);
  RETURN_IF_ERROR(MergeKept(catalog, last, inventory));
  return MergeForgotten(catalog, markers.empty() ? 0 : markers.back().floor.id, inventory);
}

absl::Status DeleteOldFolders(const StoreLayout& catalog) {
  for (const char* folder : {"kept", "forgotten", "past"}) {
    ASSIGN_OR_RETURN(const std::vector<Name> names, ListNames(catalog, folder));
    for (const Name& name : names) RETURN_IF_ERROR(catalog.store().Delete(name.key));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ConvertGenerations(const Conversion& conversion) {
  Store& store = conversion.catalog.store();
  ASSIGN_OR_RETURN(const pb::Lineup stored, conversion.catalog.ReadLineup());
  std::vector<ModelName> models =
      OtherModels(std::ranges::max(stored, conversion.state.record->lineup(), {}, &pb::Lineup::version));
  models.push_back(ModelName::Default());
  const auto merge = [&](pb::Inventory& inventory) -> absl::Status {
    for (const ModelName& model : models)
      RETURN_IF_ERROR(MergeModel(StoreLayout(store, model), conversion.last, inventory));
    RETURN_IF_ERROR(NoteSamples(conversion.catalog, inventory));
    inventory.set_complete(true);
    return absl::OkStatus();
  };
  // Once the marks are gone, only the inventory has them.
  ASSIGN_OR_RETURN(const pb::Inventory inventory, ChangeInventory(store, merge));
  if (!conversion.last) return absl::OkStatus();
  RETURN_IF_ERROR(KeepBothCopies(store, inventory));
  for (const ModelName& model : models) RETURN_IF_ERROR(DeleteOldFolders(StoreLayout(store, model)));
  return absl::OkStatus();
}

absl::Status BarForgottenRuns(const Conversion& conversion) {
  const ItemLog log(conversion.catalog);
  ASSIGN_OR_RETURN(const pb::Inventory inventory, ReadInventory(conversion.catalog.store()));
  // 0.6.0 logged no choices. It forgot a run only after logging all its generations, and deleting them.
  std::map<std::string, bool> suspect;
  for (const Entry& entry : inventory.generations()) {
    if (entry.training_run().empty()) continue;
    suspect.try_emplace(entry.training_run(), true).first->second &= entry.choices().empty();
  }
  std::erase_if(suspect, [](const auto& run) { return !run.second; });
  if (suspect.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, log.ReadHead(conversion.etcd));
  // It forgot only those whose additions end before the place to which another is trimmed.
  pb::ItemStream forgotten;
  for (const pb::ItemStream& stream : head.entry().streams()) {
    if (stream.training_run().empty()) continue;
    forgotten.set_trimmed(std::max(forgotten.trimmed(), stream.trimmed()));
    suspect.erase(stream.training_run());
  }
  if (forgotten.trimmed() == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<TrimmedIds> records, ListTrimmedIds(log));
  for (const std::string& run : std::views::keys(suspect)) {
    forgotten.set_training_run(run);
    if (RecordedThrough(records, run) == 0)
      RETURN_IF_ERROR(RecordTrimmedIds(log, forgotten, forgotten.trimmed()));
  }
  return absl::OkStatus();
}

}  // namespace genpin
