#include "rollout/record/store/stored_drains.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/crc/crc32c.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr char kDrains[] = "default/drains/";
constexpr int kBlindDrainsKept = 1000;
// The rest of a token stands for the name.
constexpr uint64_t kRandomBits = UINT32_MAX;

uint64_t NameBits(std::string_view name) {
  return uint64_t{static_cast<uint32_t>(absl::ComputeCrc32c(name))} << 32;
}

void AddToken(uint64_t token, pb::Record& record) {
  auto& tokens = *record.mutable_blind_drains();
  if (tokens.size() >= kBlindDrainsKept) tokens.erase(tokens.begin());
  tokens.Add(token);
}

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

void NoteBlindDrain(std::string_view name, uint64_t random, pb::Record& record) {
  AddToken(NameBits(name) | (random & kRandomBits), record);
}

bool HaveSameDrains(const pb::Record& one, const pb::Record& other) {
  return std::ranges::equal(one.drained(), other.drained()) &&
         std::ranges::equal(one.blind_drains(), other.blind_drains());
}

void ReconcileDrains(const pb::Record& stored, pb::Record& record) {
  auto& drained = *record.mutable_drained();
  if (stored.drains_version() < record.drains_version()) return;
  absl::flat_hash_set<uint64_t> unseen;
  for (const uint64_t token : std::exchange(*record.mutable_blind_drains(), stored.blind_drains())) {
    if (std::ranges::count(stored.blind_drains(), token) > 0) continue;
    unseen.insert(token & ~kRandomBits);
    AddToken(token, record);
  }
  if (stored.drains_version() > record.drains_version()) {
    const absl::flat_hash_set<std::string_view> names(stored.drained().begin(), stored.drained().end());
    const auto undone = [&](const std::string& name) {
      return !names.contains(name) && !unseen.contains(NameBits(name));
    };
    drained.erase(std::remove_if(drained.begin(), drained.end(), undone), drained.end());
  }
  record.set_drains_version(stored.drains_version() + (HaveSameDrains(record, stored) ? 0 : 1));
}

absl::Status StoreDrains(const StoreLayout& catalog, const pb::Record& record) {
  pb::Record stored;
  *stored.mutable_drained() = record.drained();
  *stored.mutable_blind_drains() = record.blind_drains();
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
