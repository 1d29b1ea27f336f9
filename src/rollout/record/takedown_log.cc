#include "rollout/record/takedown_log.h"

#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_map.h"
#include "base/json.h"
#include "base/status.h"
#include "genpin/internal/takedowns.pb.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWhole = 1;
constexpr uint32_t kChange = 2;
// Each attempt that fails has lost to another's success.
constexpr int kMostAttempts = 100;
// Writers that collide wait for a random part of a span that grows by this with each attempt.
constexpr Duration kBackoffStep = 50ms;
// A listing is not atomic. With two, it cannot miss one that is deleted and also its successor.
constexpr size_t kCheckpointsKept = 2;

bool MayBeDeleted(uint64_t version, uint64_t checkpoint) {
  return version + StoreLayout::kNumbersKept <= checkpoint;
}

std::string Seal(uint32_t format, const IdChanges& changes) {
  pb::TakedownEntry entry;
  entry.set_format(format);
  entry.mutable_added()->Assign(changes.added.begin(), changes.added.end());
  entry.mutable_removed()->Assign(changes.removed.begin(), changes.removed.end());
  return StoreLayout::Seal(entry);
}

absl::StatusOr<pb::TakedownEntry> ReadEntry(const StoreLayout& catalog, std::string_view prefix,
                                            uint64_t version) {
  const std::string key = StoreLayout::NumberedKey(prefix, version);
  pb::TakedownEntry entry;
  RETURN_IF_ERROR(catalog.Unseal(key, entry));
  if (entry.format() != kWhole) RETURN_IF_ERROR(CheckFormat(key, entry.format(), kChange));
  return entry;
}

Takedowns FromWhole(uint64_t version, const pb::TakedownEntry& entry) {
  return {version, std::make_shared<IdSet>(std::span(entry.added().data(), entry.added().size()))};
}

}  // namespace

absl::StatusOr<uint64_t> TakedownLog::Highest(std::string_view prefix) const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, catalog_.ListNumbers(prefix));
  return numbers.empty() ? 0 : numbers.back();
}

absl::StatusOr<uint64_t> TakedownLog::Append(const IdChanges& changes, Environment& environment) const {
  const std::string content = Seal(kChange, changes);
  for (int attempt = 1; attempt <= kMostAttempts; ++attempt) {
    ASSIGN_OR_RETURN(const uint64_t last, Highest(StoreLayout::kTakedowns));
    // A version that gateways cannot read would stop them all, once a later one is in force.
    if (attempt == 1 && last != 0)
      RETURN_IF_ERROR(ReadEntry(catalog_, StoreLayout::kTakedowns, last).status());
    const absl::Status status =
        catalog_.store().Create(StoreLayout::NumberedKey(StoreLayout::kTakedowns, last + 1), content);
    if (absl::IsAlreadyExists(status)) {
      environment.Sleep(Duration(environment.Random() % (attempt * kBackoffStep).count()));
      continue;
    }
    RETURN_IF_ERROR(status);
    ASSIGN_OR_RETURN(const uint64_t checkpoint, Highest(StoreLayout::kTakedownCheckpoints));
    if (!MayBeDeleted(last + 1, checkpoint)) return last + 1;
  }
  return absl::UnavailableError("too many are changing the takedown list at once; try again");
}

absl::StatusOr<Takedowns> TakedownLog::Replay(const Takedowns& from, uint64_t version) const {
  if (version <= from.version) return from;
  std::shared_ptr<const IdSet> base = from.ids;
  absl::flat_hash_map<int64_t, bool> taken_down;  // newest first, so an id's first mention is its last word
  uint64_t grown_since = from.version - from.subsets;
  for (uint64_t at = version; at > from.version; --at) {
    ASSIGN_OR_RETURN(const pb::TakedownEntry entry, ReadEntry(catalog_, StoreLayout::kTakedowns, at));
    if (entry.format() == kWhole || !entry.removed().empty()) grown_since = std::max(grown_since, at);
    if (entry.format() == kWhole) {
      base = FromWhole(at, entry).ids;
      break;
    }
    for (const int64_t id : entry.removed()) taken_down.try_emplace(id, false);
    for (const int64_t id : entry.added()) taken_down.try_emplace(id, true);
  }
  IdChanges changes;
  for (const auto& [id, added] : std::exchange(taken_down, {}))
    (added ? changes.added : changes.removed).push_back(id);
  return Takedowns{version, std::make_shared<IdSet>(base->With(changes)),
                   static_cast<uint32_t>(version - grown_since)};
}

absl::StatusOr<Takedowns> TakedownLog::Read(uint64_t version, const Takedowns& known) const {
  if (version <= known.version) return known;
  ASSIGN_OR_RETURN(uint64_t checkpoint, Highest(StoreLayout::kTakedownCheckpoints));
  for (;;) {
    const bool afresh = MayBeDeleted(known.version + 1, checkpoint);
    const absl::StatusOr<Takedowns> list = [&]() -> absl::StatusOr<Takedowns> {
      if (!afresh) return Replay(known, version);
      ASSIGN_OR_RETURN(const pb::TakedownEntry whole,
                       ReadEntry(catalog_, StoreLayout::kTakedownCheckpoints, checkpoint));
      return Replay(FromWhole(checkpoint, whole), version);
    }();
    const uint64_t first_read = (afresh ? checkpoint : known.version) + 1;
    ASSIGN_OR_RETURN(checkpoint, Highest(StoreLayout::kTakedownCheckpoints));
    if (!MayBeDeleted(first_read, checkpoint)) return list;
  }
}

absl::Status TakedownLog::Compact(uint64_t in_force) const {
  Store& store = catalog_.store();
  ASSIGN_OR_RETURN(std::vector<uint64_t> checkpoints,
                   catalog_.ListNumbers(StoreLayout::kTakedownCheckpoints));
  if (in_force >= (checkpoints.empty() ? 0 : checkpoints.back()) + StoreLayout::kNumbersKept) {
    ASSIGN_OR_RETURN(const Takedowns list, Read(in_force));
    const absl::Status status =
        store.Create(StoreLayout::NumberedKey(StoreLayout::kTakedownCheckpoints, list.version),
                     Seal(kWhole, {.added = list.ids->Sorted()}));
    if (!absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
    checkpoints.push_back(list.version);
  }
  if (checkpoints.empty()) return absl::OkStatus();
  for (const uint64_t old : checkpoints | std::views::reverse | std::views::drop(kCheckpointsKept)) {
    RETURN_IF_ERROR(store.Delete(StoreLayout::NumberedKey(StoreLayout::kTakedownCheckpoints, old)));
  }
  ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, catalog_.ListNumbers(StoreLayout::kTakedowns));
  for (const uint64_t version : versions) {
    if (!MayBeDeleted(version, checkpoints.back())) break;
    RETURN_IF_ERROR(store.Delete(StoreLayout::NumberedKey(StoreLayout::kTakedowns, version)));
  }
  return absl::OkStatus();
}

}  // namespace genpin
