#include "rollout/record/store/past.h"

#include <algorithm>
#include <ranges>

#include "base/status.h"
#include "rollout/record/canary.h"

namespace genpin {
namespace {

void FindUndone(std::vector<PastGeneration>& past) {
  std::vector<const PastGeneration*> rollbacks;  // later ones
  for (PastGeneration& one : past) {
    if (!one.answered) continue;
    std::erase_if(rollbacks, [&](const PastGeneration* later) { return later->rollback_of >= one.id; });
    if (!rollbacks.empty()) one.undone_by = rollbacks.back()->id;
    if (one.rollback_of != 0) rollbacks.push_back(&one);
  }
}

}  // namespace

std::vector<PastGeneration> PastOf(const pb::Inventory& inventory, const ModelName& model, uint64_t floor) {
  std::vector<PastGeneration> past;
  for (const pb::InventoryEntry& entry : inventory.generations() | std::views::reverse) {
    if (entry.model() != model.stored() || IdOf(entry) > floor) continue;
    past.push_back({.id = IdOf(entry),
                    .answered = entry.answered(),
                    .was_floor = entry.was_floor(),
                    .rollback_of = entry.rollback_of(),
                    .automatic = IsAutomaticRetreat(entry.retreat_reason()),
                    .training_run = entry.training_run(),
                    .run = ShortDigest(entry.training_run())});
    // An export that never answered is no precedent for its retry. Only its run has had its turn.
    if (!entry.answered()) continue;
    PastGeneration& one = past.back();
    one.pair = entry.pair();
    one.model = entry.weights();
    one.choices = entry.choices();
    one.attributes = entry.attributes();
  }
  FindUndone(past);
  return past;
}

absl::StatusOr<std::vector<PastGeneration>> ReadPast(const StoreLayout& catalog,
                                                     const std::vector<Fence>& markers) {
  const uint64_t floor = markers.empty() ? 0 : markers.back().floor.id;
  if (floor == 0) return std::vector<PastGeneration>();
  ASSIGN_OR_RETURN(pb::Inventory inventory, ReadInventory(catalog.store()));
  // Whoever entered the floor as such entered all that came before it.
  const pb::InventoryEntry* const serving = FindEntry(inventory, floor);
  if (serving == nullptr || !serving->was_floor() || KeyOf(serving->generation()) != markers.back().floor)
    RETURN_IF_ERROR(CatchUp(catalog, markers, inventory));
  ASSIGN_OR_RETURN(const auto unconverted, inventory.complete() ? std::vector<StoredObject>()
                                                                : catalog.store().List(catalog.Own("past")));
  if (!unconverted.empty()) {
    return absl::UnavailableError(
        "no controller of this release has led this store yet; upgrade the controllers, and try again");
  }
  std::vector<PastGeneration> past = PastOf(inventory, catalog.model(), floor);
  // The store may have nothing of it but its marker.
  if (past.empty() || past.front().id != floor)
    past.insert(past.begin(), {.id = floor, .answered = true, .was_floor = true});
  return past;
}

bool HadPair(const PastGeneration& one, std::string_view pair_digest) {
  return one.pair == ShortDigest(pair_digest);
}

std::optional<uint64_t> FirstOfRun(const std::vector<PastGeneration>& past, std::string_view training_run) {
  const auto first =
      std::ranges::find(past.rbegin(), past.rend(), training_run, &PastGeneration::training_run);
  return first == past.rend() ? std::nullopt : std::optional(first->id);
}

}  // namespace genpin
