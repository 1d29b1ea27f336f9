#include "rollout/record/store/inventory.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/strings/strip.h"
#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/manifest/choices.h"

namespace genpin {
namespace {

using Entry = pb::InventoryEntry;

constexpr uint32_t kInventoryFormat = 1;

// NOT_FOUND or DATA_LOSS if both copies are lost.
absl::Status ReadVersion(const StoreLayout& catalog, uint64_t version, pb::Inventory& inventory) {
  const std::string key = StoreLayout::NumberedKey(kInventory, version);
  absl::Status read = catalog.Unseal(key, inventory);
  if (IsLost(read)) read = catalog.Unseal(StoreLayout::NumberedKey(kInventorySpares, version), inventory);
  RETURN_IF_ERROR(read);
  return CheckFormat(key, inventory.format(), kInventoryFormat);
}

absl::Status Enter(const StoreLayout& catalog, const pb::Claim& claim, pb::Inventory& inventory) {
  Entry& entry = EntryFor(inventory, claim.generation().id()) = Entry();
  *entry.mutable_generation() = claim.generation();
  entry.set_model(claim.model());
  entry.set_training_run(claim.training_run());
  entry.set_rollback_of(claim.rollback_of());
  entry.set_ended_canary(claim.ended_canary());
  entry.set_retreat_reason(claim.retreat_reason());
  return Describe(catalog, entry);
}

bool IsEntryOf(const Entry* entry, const GenerationKey& generation) {
  return entry != nullptr && entry->generation().manifest() == generation.manifest;
}

// Null if nothing else in the store bears the marker out, as when it is another cluster's.
absl::StatusOr<Entry*> EnterMarked(const StoreLayout& catalog, const GenerationKey& marked, uint64_t floor,
                                   pb::Inventory& inventory) {
  Entry* const known = FindEntry(inventory, marked.id);
  if (IsEntryOf(known, marked)) return known;
  if (known != nullptr && known->answered()) return nullptr;
  const absl::Status manifest = catalog.ReadManifest(marked.manifest).status();
  if (!IsLost(manifest)) RETURN_IF_ERROR(manifest);
  if (!manifest.ok() && (known != nullptr || marked.id >= floor)) return nullptr;
  pb::Claim claim;
  *claim.mutable_generation() = RefOf(marked);
  claim.set_model(catalog.model().stored());
  RETURN_IF_ERROR(Enter(catalog, claim, inventory));
  return FindEntry(inventory, marked.id);
}

// A copy of a running store may have a later inventory than markers.
absl::Status Revive(const StoreLayout& catalog, Entry& entry) {
  if (!entry.has_index()) RETURN_IF_ERROR(Describe(catalog, entry));
  if (!entry.has_index()) return absl::OkStatus();
  entry.set_state(entry.was_floor() ? Entry::SERVED : Entry::STAGED);
  entry.clear_release();
  entry.clear_waited_seconds();
  entry.clear_forgotten();
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<pb::Inventory> ReadInventory(Store& store) {
  const StoreLayout catalog(store);
  // This lists both folders.
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers,
                   catalog.ListNumbers(absl::StripSuffix(kInventory, "/")));
  const std::set<uint64_t> versions(numbers.begin(), numbers.end());
  for (const uint64_t version : versions | std::views::reverse) {
    pb::Inventory inventory;
    const absl::Status read = ReadVersion(catalog, version, inventory);
    if (IsLost(read)) continue;
    RETURN_IF_ERROR(read);
    if (version != *versions.rbegin()) inventory.clear_complete();
    return inventory;
  }
  return pb::Inventory();
}

absl::StatusOr<pb::Inventory> ReadInventory(const StoreLayout& catalog, const std::vector<Fence>& markers) {
  ASSIGN_OR_RETURN(pb::Inventory inventory, ReadInventory(catalog.store()));
  RETURN_IF_ERROR(CatchUp(catalog, markers, inventory));
  return inventory;
}

absl::StatusOr<pb::Inventory> ChangeInventory(Store& store,
                                              absl::FunctionRef<absl::Status(pb::Inventory&)> change) {
  const StoreLayout catalog(store);
  pb::Inventory inventory;
  bool same = false;
  bool taken = false;  // by another writer, or by a version of which only the spare is left
  std::string sealed;
  const auto content = [&](uint64_t version) -> absl::StatusOr<std::string> {
    ASSIGN_OR_RETURN(inventory, ReadInventory(store));
    taken = inventory.version() >= version;
    if (taken) return absl::CancelledError();
    const std::string before = inventory.SerializeAsString();
    RETURN_IF_ERROR(change(inventory));
    same = inventory.SerializeAsString() == before;
    if (same) return absl::CancelledError();
    inventory.set_format(kInventoryFormat);
    inventory.set_version(version);
    return sealed = StoreLayout::Seal(inventory);
  };
  absl::Status appended = catalog.Append(kInventory, content).status();
  while (std::exchange(taken, false))
    appended = catalog.Append(kInventory, content, inventory.version()).status();
  if (same) {
    const absl::Status synced = store.Sync(StoreLayout::NumberedKey(kInventory, inventory.version()));
    if (!absl::IsNotFound(synced)) RETURN_IF_ERROR(synced);
    return inventory;
  }
  RETURN_IF_ERROR(appended);
  // The change has happened. The next clean-up stores a spare that is missing.
  store.Create(StoreLayout::NumberedKey(kInventorySpares, inventory.version()), sealed).IgnoreError();
  return inventory;
}

absl::StatusOr<pb::Inventory> ChangeInventory(const StoreLayout& catalog,
                                              absl::FunctionRef<absl::Status(pb::Inventory&)> change) {
  return ChangeInventory(catalog.store(), [&](pb::Inventory& inventory) -> absl::Status {
    ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
    RETURN_IF_ERROR(CatchUp(catalog, markers, inventory));
    return change(inventory);
  });
}

absl::Status FoundInventory(Store& store) {
  const auto found = [](pb::Inventory& inventory) {
    if (inventory.version() == 0) inventory.set_complete(true);
    return absl::OkStatus();
  };
  return ChangeInventory(store, found).status();
}

absl::Status KeepBothCopies(Store& store, const pb::Inventory& inventory) {
  if (inventory.version() == 0 || !inventory.complete()) return absl::OkStatus();
  for (const char* prefix : {kInventory, kInventorySpares}) {
    const std::string key = StoreLayout::NumberedKey(prefix, inventory.version());
    pb::Inventory stored;
    const absl::Status read = StoreLayout(store).Unseal(key, stored);
    RETURN_IF_ERROR(IsLost(read) ? store.Replace(key, StoreLayout::Seal(inventory)) : read);
  }
  return absl::OkStatus();
}

absl::Status CatchUp(const StoreLayout& catalog, const std::vector<Fence>& markers,
                     pb::Inventory& inventory) {
  for (Entry& entry : *inventory.mutable_generations()) {
    if (!IsReleased(entry) && !entry.has_index()) RETURN_IF_ERROR(Describe(catalog, entry));
  }
  ASSIGN_OR_RETURN(const std::vector<uint64_t> claimed, catalog.ListNumbers(StoreLayout::kClaims));
  for (const uint64_t id : claimed) {
    if (FindEntry(inventory, id) != nullptr) continue;
    const absl::StatusOr<pb::Claim> claim = catalog.ReadClaim(id);
    if (!IsLost(claim.status())) RETURN_IF_ERROR(claim.status());
    if (claim.ok() && claim->generation().id() == id) RETURN_IF_ERROR(Enter(catalog, *claim, inventory));
  }
  const uint64_t floor = markers.empty() ? 0 : markers.back().floor.id;
  for (const Fence& marker : markers) {
    const bool as_floor = marker.canary.id == 0;
    const GenerationKey& marked = as_floor ? marker.floor : marker.canary;
    if (marked.id == 0) continue;
    ASSIGN_OR_RETURN(Entry* const entry, EnterMarked(catalog, marked, floor, inventory));
    if (entry == nullptr) continue;
    entry->set_answered(true);
    if (as_floor) entry->set_was_floor(true);
    // Before there was an inventory, a marker outlasted its generation's manifest.
    if (as_floor && entry->state() == Entry::STAGED)
      entry->set_state(entry->has_index() || marked.id == floor ? Entry::SERVED : Entry::DELETED);
    if (IsReleased(*entry) && marked.id >= floor) RETURN_IF_ERROR(Revive(catalog, *entry));
  }
  return absl::OkStatus();
}

absl::Status Describe(const StoreLayout& catalog, Entry& entry) {
  if (entry.generation().manifest().empty()) return absl::OkStatus();
  const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(entry.generation().manifest());
  if (!manifest.ok()) return IsLost(manifest.status()) ? absl::OkStatus() : manifest.status();
  if (entry.training_run().empty()) entry.set_training_run(manifest->training_run());
  entry.set_pair(ShortDigest(manifest->pair_digest()));
  entry.set_weights(ShortDigest(manifest->model_digest()));
  entry.set_attributes(absl::StrCat(manifest->index().attributes_digest()));
  entry.set_choices(ShortDigest(ChoicesDigest(*manifest)));
  *entry.mutable_index() = manifest->index();
  entry.clear_other_keys();
  for (const pb::FileRef& file : manifest->tower_files())
    entry.add_other_keys(StoreLayout::FileKey(file.sha256()));
  return absl::OkStatus();
}

const Entry* FindEntry(const pb::Inventory& inventory, uint64_t id) {
  const auto found = std::ranges::lower_bound(inventory.generations(), id, {}, IdOf);
  return found != inventory.generations().end() && IdOf(*found) == id ? &*found : nullptr;
}

Entry* FindEntry(pb::Inventory& inventory, uint64_t id) {
  return FindEntry(std::as_const(inventory), id) == nullptr ? nullptr : &EntryFor(inventory, id);
}

Entry& EntryFor(pb::Inventory& inventory, uint64_t id) {
  auto& entries = *inventory.mutable_generations();
  const auto place = static_cast<int>(std::ranges::lower_bound(entries, id, {}, IdOf) - entries.begin());
  if (place == entries.size() || IdOf(entries[place]) != id) {
    entries.Add()->mutable_generation()->set_id(id);
    std::rotate(entries.pointer_begin() + place, entries.pointer_end() - 1, entries.pointer_end());
  }
  return entries[place];
}

void MarkDeleted(Entry& entry) {
  entry.set_state(Entry::DELETED);
  entry.clear_index();
  entry.clear_other_keys();
  entry.clear_release();
  entry.clear_waited_seconds();
}

std::set<std::string> KeysOf(const Entry& entry) {
  std::set<std::string> keys(entry.other_keys().begin(), entry.other_keys().end());
  if (!entry.generation().manifest().empty())
    keys.insert(StoreLayout::ManifestKey(entry.generation().manifest()));
  if (entry.has_index()) keys.insert(StoreLayout::FileKey(entry.index().routing().sha256()));
  for (const pb::FileRef& shard : entry.index().shards()) keys.insert(StoreLayout::FileKey(shard.sha256()));
  return keys;
}

std::string ShortDigest(std::string_view text) { return text.empty() ? "" : Sha256Of(text).substr(0, 16); }

}  // namespace genpin
