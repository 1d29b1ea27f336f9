#include "rollout/record/store/stored_history.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/status.h"

namespace genpin {
namespace {

struct Marked {
  GenerationKey generation;
  absl::Time time;
};

absl::StatusOr<pb::Claim> ClaimOf(const StoreLayout& catalog, const Marked& marked) {
  absl::StatusOr<pb::Claim> stored = catalog.ReadClaim(marked.generation.id);
  if (stored.ok() ? KeyOf(stored->generation()) == marked.generation : !IsLost(stored.status()))
    return stored;
  const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(marked.generation.manifest);
  if (!IsLost(manifest.status())) RETURN_IF_ERROR(manifest.status());
  pb::Claim claim;
  claim.set_format(kControlFormat);
  claim.set_model(catalog.model().stored());
  *claim.mutable_generation() = RefOf(marked.generation);
  claim.mutable_time()->set_seconds(absl::ToUnixSeconds(marked.time));
  if (manifest.ok()) {
    claim.set_training_run(manifest->training_run());
    claim.set_index_format(manifest->index().format());
  }
  return claim;
}

// Of a generation without a marker. NOT_FOUND if the store cannot tell.
absl::StatusOr<pb::HistoryEntry> ReadUnmarked(const StoreLayout& catalog, uint64_t id, uint64_t floor) {
  ASSIGN_OR_RETURN(const std::optional<Verdict> verdict, catalog.ReadVerdict(id));
  if (verdict ? *verdict == Verdict::kCleared : id > floor) return absl::NotFoundError("it may serve");
  pb::HistoryEntry entry;
  ASSIGN_OR_RETURN(*entry.mutable_claim(), catalog.ReadClaim(id));
  if (!catalog.Owns(entry.claim())) return absl::NotFoundError("it is another model's");
  entry.set_outcome(verdict ? pb::HistoryEntry::ABORTED : pb::HistoryEntry::SUPERSEDED);
  return entry;
}

void Correct(const pb::HistoryEntry& stored, pb::HistoryEntry& entry) {
  const bool same = KeyOf(stored.claim().generation()) == KeyOf(entry.claim().generation());
  if (stored.outcome() == pb::HistoryEntry::COMMITTED) {
    if (!HasServed(entry)) entry = stored;
  } else if (same && entry.outcome() == pb::HistoryEntry::UNKNOWN) {
    entry.set_outcome(pb::HistoryEntry::SUPERSEDED);
  }
}

}  // namespace

absl::StatusOr<std::vector<pb::HistoryEntry>> ReadStoredHistory(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> claimed, catalog.ListNumbers(StoreLayout::kClaims));
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(catalog.floors()));
  std::set<uint64_t> ids(claimed.begin(), claimed.end());
  std::map<uint64_t, Marked> marked;
  for (const StoredObject& object : objects) {
    const GenerationKey floor = StoreLayout::ParseMarker(object.key).value_or(Fence()).floor;
    if (floor.id == 0) continue;
    marked.try_emplace(floor.id, floor, object.modified);
    ids.insert(floor.id);
  }
  while (std::cmp_greater(ids.size(), kHistoryLength)) ids.erase(ids.begin());
  const uint64_t floor = marked.empty() ? 0 : marked.rbegin()->first;
  if (floor != 0) ids.insert(floor);

  std::vector<pb::HistoryEntry> history;
  for (const uint64_t id : ids) {
    if (const auto found = marked.find(id); found != marked.end()) {
      pb::HistoryEntry& entry = history.emplace_back();
      ASSIGN_OR_RETURN(*entry.mutable_claim(), ClaimOf(catalog, found->second));
      entry.set_outcome(pb::HistoryEntry::COMMITTED);
      continue;
    }
    const absl::StatusOr<pb::HistoryEntry> entry = ReadUnmarked(catalog, id, floor);
    if (!IsLost(entry.status())) RETURN_IF_ERROR(entry.status());
    if (entry.ok()) history.push_back(*entry);
  }
  return history;
}

bool LacksHistory(const pb::Record& record) {
  return record.history_stale() ||
         (record.floor().id() != 0 && FindInHistory(record, record.floor().id()) == nullptr);
}

void MergeHistory(const std::vector<pb::HistoryEntry>& stored, pb::Record& record) {
  const auto id_of = [](const pb::HistoryEntry& entry) { return entry.claim().generation().id(); };
  auto& history = *record.mutable_history();
  for (const pb::HistoryEntry& entry : stored) {
    const auto known = std::ranges::find(history, id_of(entry), id_of);
    if (known == history.end()) {
      *history.Add() = entry;
    } else if (id_of(entry) != record.staged().id()) {
      Correct(entry, *known);
    }
  }
  std::ranges::sort(history, {}, id_of);
  TrimHistory(record);
  // A floor that the store has yet to mark will be looked for again, as the history lacks it.
  record.clear_history_stale();
}

}  // namespace genpin
