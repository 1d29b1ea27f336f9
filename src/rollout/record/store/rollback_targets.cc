#include "rollout/record/store/rollback_targets.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>
#include <vector>

#include "base/status.h"
#include "rollout/record/store/past.h"

namespace genpin {
namespace {

using Entry = pb::InventoryEntry;
using Clock = int64_t (Entry::*)() const;

// One that is not released.
struct Floor {
  const Entry* entry = nullptr;
  size_t place = 0;  // how many floors came after it
  bool undone = false;
  bool chosen = false;  // by an operator's rollback
  std::chrono::seconds served{};
  std::chrono::seconds run_served{};  // its training run, when it retired
};

// The newest first.
std::vector<Floor> FloorsOf(const pb::Inventory& inventory, std::vector<PastGeneration> past, Clock clock) {
  std::erase_if(past, [&](const PastGeneration& one) { return !FindEntry(inventory, one.id)->was_floor(); });
  std::vector<Floor> floors;
  std::map<std::string_view, std::chrono::seconds> by_run;
  std::chrono::seconds unbroken{};
  uint64_t previous = 0;
  for (size_t place = past.size(); const PastGeneration& one : past | std::views::reverse) {
    const Entry& entry = *FindEntry(inventory, one.id);
    // A canary's retreat is a rollback to what served anyway. It is no break, and says nothing in its favour.
    const bool retreat = entry.rollback_of() == std::exchange(previous, one.id);
    const std::chrono::seconds own((entry.*clock)());
    unbroken = retreat ? unbroken + own : own;
    std::chrono::seconds& total = by_run[entry.training_run()];
    if (!entry.training_run().empty() && one.undone_by == 0) total += own;
    --place;
    if (IsReleased(entry)) continue;
    floors.push_back({.entry = &entry,
                      .place = place,
                      .undone = one.undone_by != 0,
                      .chosen = entry.rollback_of() != 0 && !retreat,
                      .served = unbroken,
                      .run_served = std::max(total, unbroken)});
  }
  std::ranges::reverse(floors);
  return floors;
}

// Those that are kept however many came after them.
void AddProven(const std::vector<Floor>& floors, std::set<uint64_t>& ids) {
  const auto keep_last = [&](const auto& test) {
    const auto found = std::ranges::find_if(
        floors, [&](const Floor& one) { return one.place > 0 && !one.undone && test(one); });
    if (found != floors.end()) ids.insert(IdOf(*found->entry));
  };
  keep_last([](const Floor& one) { return one.chosen || one.served >= kProvenAge; });
  keep_last([&](const Floor& one) { return one.entry->training_run() != floors[0].entry->training_run(); });
  for (const std::chrono::minutes least : kServicesKept) {
    keep_last([&](const Floor& one) { return one.served >= least; });
    keep_last([&](const Floor& one) { return one.run_served >= least; });
  }
}

}  // namespace

std::set<uint64_t> WorthKeeping(const pb::Inventory& inventory, const ModelName& model, uint64_t floor) {
  const std::vector<PastGeneration> past = PastOf(inventory, model, floor);
  const std::vector<Floor> floors = FloorsOf(inventory, past, &Entry::measured_seconds);
  std::set<uint64_t> ids;
  AddProven(floors, ids);
  AddProven(FloorsOf(inventory, past, &Entry::dated_seconds), ids);
  std::set<std::set<std::string>> sets;
  std::set<std::set<std::string>> published;  // those that came by no rollback
  std::set<std::string_view> runs;
  for (const Floor& one : floors) {
    const Entry& entry = *one.entry;
    std::set<std::string> files = KeysOf(entry);
    if (entry.has_index()) files.erase(StoreLayout::ManifestKey(entry.generation().manifest()));
    const bool recent =
        sets.contains(files) ? one.place < StoreLayout::kNumbersKept : sets.size() < kModelsKept;
    const bool last_of_run = runs.size() < kModelsKept && runs.insert(entry.training_run()).second;
    const bool lately_published =
        entry.rollback_of() == 0 && published.size() < kModelsKept && published.insert(files).second;
    if (recent || lately_published || last_of_run || IsKept(entry)) ids.insert(IdOf(entry));
    if (ids.contains(IdOf(entry))) sets.insert(std::move(files));
  }
  return ids;
}

absl::Status CheckListed(const pb::Inventory& inventory, const GenerationKey& target) {
  const auto holds_it = [&](const Entry& entry) {
    return entry.generation().manifest() == target.manifest &&
           (entry.state() == Entry::SERVED || (entry.state() == Entry::STAGED && IdOf(entry) == target.id));
  };
  if (std::ranges::any_of(inventory.generations(), holds_it)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("generation ", target.id,
                   " has been cleaned up, or soon will be; publish its export again, or choose one that "
                   "`genpin status` lists"));
}

absl::StatusOr<std::optional<GenerationKey>> FindCommitted(const StoreLayout& catalog,
                                                           const pb::Record& record, uint64_t id) {
  if (record.floor().id() == id) return KeyOf(record.floor());
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  const auto marker = std::ranges::find(markers, id, [](const Fence& one) { return one.floor.id; });
  if (marker != markers.end()) return marker->floor;
  if (markers.empty() || id > markers.back().floor.id) return std::nullopt;
  ASSIGN_OR_RETURN(const pb::Inventory inventory, ReadInventory(catalog.store()));
  const Entry* const entry = FindEntry(inventory, id);
  const bool found = entry != nullptr && entry->was_floor() && entry->model() == catalog.model().stored() &&
                     !entry->generation().manifest().empty();
  return found ? std::optional(KeyOf(entry->generation())) : std::nullopt;
}

}  // namespace genpin
