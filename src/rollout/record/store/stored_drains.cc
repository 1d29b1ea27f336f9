#include "rollout/record/store/stored_drains.h"

#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_set.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr char kDrains[] = "default/drains/";

}  // namespace

absl::StatusOr<pb::Record> ReadStoredDrains(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, catalog.ListNumbers(kDrains));
  for (const uint64_t version : versions | std::views::reverse) {
    pb::Record stored;
    const absl::Status read = catalog.Unseal(StoreLayout::NumberedKey(kDrains, version), stored);
    if (read.ok()) return stored;
    if (!IsLost(read)) return read;
  }
  return pb::Record();
}

void ReconcileDrains(const pb::Record& stored, pb::Record& record) {
  auto& drained = *record.mutable_drained();
  if (stored.drains_version() < record.drains_version()) return;
  if (stored.drains_version() > record.drains_version()) {
    const absl::flat_hash_set<std::string_view> names(stored.drained().begin(), stored.drained().end());
    const auto undone = [&](const std::string& name) { return !names.contains(name); };
    drained.erase(std::remove_if(drained.begin(), drained.end(), undone), drained.end());
  }
  record.set_drains_version(stored.drains_version() +
                            (std::ranges::equal(drained, stored.drained()) ? 0 : 1));
}

absl::Status StoreDrains(const StoreLayout& catalog, const pb::Record& record) {
  pb::Record stored;
  *stored.mutable_drained() = record.drained();
  stored.set_drains_version(record.drains_version());
  RETURN_IF_ERROR(catalog.store().Replace(StoreLayout::NumberedKey(kDrains, record.drains_version()),
                                          StoreLayout::Seal(stored)));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, catalog.ListNumbers(kDrains));
  for (const uint64_t version : versions) {
    if (version < record.drains_version())
      RETURN_IF_ERROR(catalog.store().Delete(StoreLayout::NumberedKey(kDrains, version)));
  }
  return absl::OkStatus();
}

}  // namespace genpin
