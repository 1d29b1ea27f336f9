// The store's list of every generation of every model, and of what has become of it. The clean-up goes by
// nothing else: it deletes only what this records as released, and only hours later.
//
// Versions are sealed and create-only, and each is stored twice. Whoever changes the list takes the next
// number, so a `rollback`, a `keep` and a release of one generation happen in some order, and the later one
// sees the earlier. A release is final, unless the store is set back to a time when that generation served.
//
// Claims remain the source of ids, and markers the fence. What they know and the list lacks is entered by
// CatchUp, which never releases anything. So a lost claim, marker, manifest or version costs no file.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "genpin/internal/inventory.pb.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

inline constexpr char kInventory[] = "default/inventory/";
inline constexpr char kInventorySpares[] = "default/inventory-spares/";

// The newest version. If both its copies are damaged, the last before it that is not, and if there is none,
// an empty list. Neither of those is `complete`.
absl::StatusOr<pb::Inventory> ReadInventory(Store& store);
// The same, caught up with the catalog's model, whose `markers` these are.
absl::StatusOr<pb::Inventory> ReadInventory(const StoreLayout& catalog, const std::vector<Fence>& markers);
// Stores and returns what `change` makes of the newest, unless that is the same. It may be called several
// times, also on its own result.
absl::StatusOr<pb::Inventory> ChangeInventory(Store& store,
                                              absl::FunctionRef<absl::Status(pb::Inventory&)> change);
// The same, on a list that is caught up with the catalog's model.
absl::StatusOr<pb::Inventory> ChangeInventory(
    const StoreLayout& catalog,
    absl::FunctionRef<absl::Status(pb::Inventory&)> change = [](pb::Inventory&) { return absl::OkStatus(); });
// For a store that has no past.
absl::Status FoundInventory(Store& store);
// Stores a lost copy of this version again.
absl::Status KeepBothCopies(Store& store, const pb::Inventory& inventory);

// Enters the claims of all models, and what the markers of the catalog's say. To store the result, list
// `markers` after reading the inventory.
absl::Status CatchUp(const StoreLayout& catalog, const std::vector<Fence>& markers, pb::Inventory& inventory);
// Gives an entry what its manifest says. Does nothing if that is lost.
absl::Status Describe(const StoreLayout& catalog, pb::InventoryEntry& entry);

// Null if there is none.
const pb::InventoryEntry* FindEntry(const pb::Inventory& inventory, uint64_t id);
pb::InventoryEntry* FindEntry(pb::Inventory& inventory, uint64_t id);
// Adds a staged one if there is none.
pb::InventoryEntry& EntryFor(pb::Inventory& inventory, uint64_t id);

inline uint64_t IdOf(const pb::InventoryEntry& entry) { return entry.generation().id(); }
inline bool IsReleased(const pb::InventoryEntry& entry) {
  return entry.state() >= pb::InventoryEntry::RELEASED;
}
inline bool IsKept(const pb::InventoryEntry& entry) { return entry.keeper() != pb::InventoryEntry::NOBODY; }
// For one that is released. It keeps what tells its past.
void MarkDeleted(pb::InventoryEntry& entry);
// Of its manifest and its files.
std::set<std::string> KeysOf(const pb::InventoryEntry& entry);
// Empty for an empty text.
std::string ShortDigest(std::string_view text);

}  // namespace genpin
