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

uint64_t IdOf(const pb::HistoryEntry& entry) { return entry.claim().generation().id(); }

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

// The clean-up soon deletes their markers.
absl::Status AddEndedCanaries(const StoreLayout& catalog, std::vector<pb::HistoryEntry>& history) {
  std::set<uint64_t> ended;
  for (const pb::HistoryEntry& entry : history) ended.insert(entry.claim().ended_canary());
  for (const pb::HistoryEntry& entry : history) ended.erase(IdOf(entry));
  ended.erase(0);
  for (const uint64_t id : ended) {
    const absl::StatusOr<pb::Claim> claim = catalog.ReadClaim(id);
    if (IsLost(claim.status())) continue;
    pb::HistoryEntry& entry = history.emplace_back();
    ASSIGN_OR_RETURN(*entry.mutable_claim(), claim);
    entry.set_outcome(pb::HistoryEntry::CANARY);
  }
  std::ranges::sort(history, {}, IdOf);
  return absl::OkStatus();
}

void Correct(const pb::HistoryEntry& stored, pb::HistoryEntry& entry) {
  const bool same = KeyOf(stored.claim().generation()) == KeyOf(entry.claim().generation());
  if (stored.outcome() == pb::HistoryEntry::COMMITTED) {
    if (!HasServed(entry)) entry = stored;
  } else if (stored.outcome() == pb::HistoryEntry::CANARY) {
    if (same && !HasServed(entry)) entry.set_outcome(pb::HistoryEntry::CANARY);
  } else if (same && entry.outcome() == pb::HistoryEntry::UNKNOWN) {
    entry.set_outcome(pb::HistoryEntry::SUPERSEDED);
  }
}

// The store marks no end of a canary, so the floor tells. The claim of a retreat has its reason.
void EndCanaries(pb::Record& record) {
  for (pb::HistoryEntry& entry : *record.mutable_history()) {
    const uint64_t id = entry.claim().generation().id();
    if (entry.outcome() != pb::HistoryEntry::CANARY || id > record.floor().id()) continue;
    entry.set_outcome(id == record.floor().id() ? pb::HistoryEntry::COMMITTED : pb::HistoryEntry::RETREATED);
    if (HasServed(entry) || !entry.retreat_reason().empty()) continue;
    const auto retreat =
        std::ranges::find(record.history(), id, [](const auto& one) { return one.claim().ended_canary(); });
    entry.set_retreat_reason(retreat == record.history().end()
                                 ? "it was told to, for a reason that etcd has lost"
                                 : retreat->claim().retreat_reason());
  }
}

}  // namespace

absl::StatusOr<std::vector<pb::HistoryEntry>> ReadStoredHistory(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> claimed, catalog.ListNumbers(StoreLayout::kClaims));
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(catalog.floors()));
  std::set<uint64_t> ids(claimed.begin(), claimed.end());
  std::map<uint64_t, Marked> marked;
  std::map<uint64_t, Marked> canaries;
  for (const StoredObject& object : objects) {
    const Fence fence = StoreLayout::ParseMarker(object.key).value_or(Fence());
    const GenerationKey& floor = fence.floor;
    if (fence.canary.id != 0) canaries.try_emplace(fence.canary.id, fence.canary, object.modified);
    if (floor.id == 0) continue;
    marked.try_emplace(floor.id, floor, object.modified);
    ids.insert(floor.id);
  }
  while (std::cmp_greater(ids.size(), kHistoryLength)) ids.erase(ids.begin());
  const uint64_t floor = marked.empty() ? 0 : marked.rbegin()->first;
  if (floor != 0) ids.insert(floor);

  std::vector<pb::HistoryEntry> history;
  for (const uint64_t id : ids) {
    if (const bool served = marked.contains(id); served || canaries.contains(id)) {
      pb::HistoryEntry& entry = history.emplace_back();
      ASSIGN_OR_RETURN(*entry.mutable_claim(), ClaimOf(catalog, (served ? marked : canaries).at(id)));
      entry.set_outcome(served ? pb::HistoryEntry::COMMITTED : pb::HistoryEntry::CANARY);
      continue;
    }
    const absl::StatusOr<pb::HistoryEntry> entry = ReadUnmarked(catalog, id, floor);
    if (!IsLost(entry.status())) RETURN_IF_ERROR(entry.status());
    if (entry.ok()) history.push_back(*entry);
  }
  RETURN_IF_ERROR(AddEndedCanaries(catalog, history));
  return history;
}

bool LacksHistory(const pb::Record& record) {
  return record.history_stale() ||
         (record.floor().id() != 0 && FindInHistory(record, record.floor().id()) == nullptr);
}

void MergeHistory(const std::vector<pb::HistoryEntry>& stored, pb::Record& record) {
  auto& history = *record.mutable_history();
  for (const pb::HistoryEntry& entry : stored) {
    const auto known = std::ranges::find(history, IdOf(entry), IdOf);
    if (known == history.end()) {
      *history.Add() = entry;
    } else if (IdOf(entry) != record.staged().id()) {
      Correct(entry, *known);
    }
  }
  std::ranges::sort(history, {}, IdOf);
  EndCanaries(record);
  TrimHistory(record);
  // A floor that the store has yet to mark will be looked for again, as the history lacks it.
  record.clear_history_stale();
}

}  // namespace genpin
