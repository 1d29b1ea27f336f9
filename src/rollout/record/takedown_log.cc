#include "rollout/record/takedown_log.h"

#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_map.h"
#include "base/json.h"
#include "base/status.h"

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

pb::TakedownEntry EntryOf(uint32_t format, const IdChanges& changes) {
  pb::TakedownEntry entry;
  entry.set_format(format);
  entry.mutable_added()->Assign(changes.added.begin(), changes.added.end());
  entry.mutable_removed()->Assign(changes.removed.begin(), changes.removed.end());
  return entry;
}

TakedownStep StepOf(TakedownKey key, const pb::TakedownEntry& entry) {
  return {std::move(key),
          entry.format() == kWhole,
          {{entry.added().begin(), entry.added().end()}, {entry.removed().begin(), entry.removed().end()}}};
}

absl::Status CheckSame(const TakedownKey& stored, const TakedownKey& expected) {
  if (!stored.Contradicts(expected)) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrCat("version ", stored.version, " of the takedown list in this store is not the cluster's"));
}

absl::Status LacksError(uint64_t version) {
  return absl::DataLossError(absl::StrCat("this store lacks version ", version, " of the takedown list"));
}

absl::StatusOr<pb::TakedownEntry> ReadEntry(const StoreLayout& catalog, std::string_view prefix,
                                            uint64_t version, std::string* digest = nullptr) {
  const std::string key = StoreLayout::NumberedKey(prefix, version);
  pb::TakedownEntry entry;
  RETURN_IF_ERROR(catalog.Unseal(key, entry, digest));
  if (entry.format() != kWhole) RETURN_IF_ERROR(CheckFormat(key, entry.format(), kChange));
  return entry;
}

}  // namespace

Takedowns Takedowns::After(std::span<const TakedownStep> steps) const {
  if (steps.empty()) return *this;
  std::shared_ptr<const IdSet> base = ids;
  absl::flat_hash_map<int64_t, bool> taken_down;  // newest first, so an id's first mention is its last word
  uint64_t grown_since = version - subsets;
  for (const TakedownStep& step : steps | std::views::reverse) {
    if (step.whole || !step.changes.removed.empty()) grown_since = std::max(grown_since, step.key.version);
    if (step.whole) {
      base = std::make_shared<IdSet>(step.changes.added);
      break;
    }
    for (const int64_t id : step.changes.removed) taken_down.try_emplace(id, false);
    for (const int64_t id : step.changes.added) taken_down.try_emplace(id, true);
  }
  IdChanges changes;
  for (const auto& [id, added] : std::exchange(taken_down, {}))
    (added ? changes.added : changes.removed).push_back(id);
  const TakedownKey& last = steps.back().key;
  return {last.version, std::make_shared<IdSet>(base->With(changes)),
          static_cast<uint32_t>(last.version - grown_since), last.digest};
}

absl::StatusOr<uint64_t> TakedownLog::Highest(std::string_view prefix) const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, catalog_.ListNumbers(prefix));
  return numbers.empty() ? 0 : numbers.back();
}

absl::StatusOr<uint64_t> TakedownLog::Newest() const {
  ASSIGN_OR_RETURN(const uint64_t entry, Highest(StoreLayout::kTakedowns));
  ASSIGN_OR_RETURN(const uint64_t checkpoint, Highest(StoreLayout::kTakedownCheckpoints));
  return std::max(entry, checkpoint);
}

absl::StatusOr<TakedownKey> TakedownLog::KeyAt(uint64_t version) const {
  if (version == 0) return TakedownKey();
  TakedownKey key{version};
  const absl::StatusOr<pb::TakedownEntry> entry =
      ReadEntry(catalog_, StoreLayout::kTakedowns, version, &key.digest);
  if (entry.ok()) return key;
  const absl::StatusOr<pb::TakedownEntry> whole =
      ReadEntry(catalog_, StoreLayout::kTakedownCheckpoints, version);
  if (whole.ok()) return TakedownKey{version, whole->checkpoint_of()};
  return absl::IsNotFound(entry.status()) ? LacksError(version) : entry.status();
}

absl::Status TakedownLog::CheckHolds(const TakedownKey& key) const {
  // The entry may be megabytes long, and every command of a burst asks.
  const absl::StatusOr<std::string> digest =
      catalog_.ReadChecksum(StoreLayout::NumberedKey(StoreLayout::kTakedowns, key.version));
  if (digest.ok() && !key.Contradicts({key.version, *digest})) return absl::OkStatus();
  ASSIGN_OR_RETURN(const TakedownKey stored, KeyAt(key.version));
  return CheckSame(stored, key);
}

absl::Status TakedownLog::CheckComplete(uint64_t version) const {
  // In this order, since a version is deleted only after its checkpoint is written.
  ASSIGN_OR_RETURN(const std::vector<uint64_t> stored, catalog_.ListNumbers(StoreLayout::kTakedowns));
  ASSIGN_OR_RETURN(const uint64_t checkpoint, Highest(StoreLayout::kTakedownCheckpoints));
  uint64_t missing = version;
  while (missing > checkpoint && std::ranges::binary_search(stored, missing)) --missing;
  if (missing <= checkpoint) return absl::OkStatus();
  for (uint64_t at = missing + 1; at <= version; ++at) {
    ASSIGN_OR_RETURN(const pb::TakedownEntry entry, ReadEntry(catalog_, StoreLayout::kTakedowns, at));
    if (entry.format() == kWhole) return absl::OkStatus();
  }
  return LacksError(missing);
}

absl::StatusOr<TakedownKey> TakedownLog::Append(const IdChanges& changes, Environment& environment) const {
  return Add(EntryOf(kChange, changes), 0, environment);
}

absl::StatusOr<TakedownKey> TakedownLog::Replace(const std::vector<int64_t>& ids, uint64_t in_force,
                                                 Environment& environment) const {
  return Add(EntryOf(kWhole, {.added = ids}), in_force, environment);
}

absl::StatusOr<TakedownKey> TakedownLog::Add(pb::TakedownEntry entry, uint64_t above,
                                             Environment& environment) const {
  for (int attempt = 1; attempt <= kMostAttempts; ++attempt) {
    ASSIGN_OR_RETURN(const uint64_t newest, Newest());
    const uint64_t last = std::max(newest, above);
    if (entry.format() == kChange) {
      ASSIGN_OR_RETURN(const TakedownKey parent, KeyAt(last));
      entry.set_parent(parent.digest);
    }
    const std::string sealed = StoreLayout::Seal(entry);
    const absl::Status status =
        catalog_.store().Create(StoreLayout::NumberedKey(StoreLayout::kTakedowns, last + 1), sealed);
    if (absl::IsAlreadyExists(status)) {
      environment.Sleep(Duration(environment.Random() % (attempt * kBackoffStep).count()));
      continue;
    }
    RETURN_IF_ERROR(status);
    ASSIGN_OR_RETURN(const uint64_t checkpoint, Highest(StoreLayout::kTakedownCheckpoints));
    if (!MayBeDeleted(last + 1, checkpoint))
      return TakedownKey{last + 1, sealed.substr(0, sealed.find('\n'))};
  }
  return absl::UnavailableError("too many are changing the takedown list at once; try again");
}

absl::StatusOr<std::vector<TakedownStep>> TakedownLog::Replay(const TakedownKey& from, TakedownKey to) const {
  std::vector<TakedownStep> steps;
  while (to.version > from.version && (steps.empty() || !steps.back().whole)) {
    TakedownKey key{to.version};
    ASSIGN_OR_RETURN(const pb::TakedownEntry entry,
                     ReadEntry(catalog_, StoreLayout::kTakedowns, to.version, &key.digest));
    steps.push_back(StepOf(std::move(key), entry));
    RETURN_IF_ERROR(CheckSame(steps.back().key, to));
    to = {to.version - 1, entry.parent()};
  }
  RETURN_IF_ERROR(CheckSame(from, to));
  std::ranges::reverse(steps);
  return steps;
}

absl::StatusOr<std::vector<TakedownStep>> TakedownLog::ReplayFromCheckpoint(uint64_t checkpoint,
                                                                            const TakedownKey& to) const {
  ASSIGN_OR_RETURN(const pb::TakedownEntry whole,
                   ReadEntry(catalog_, StoreLayout::kTakedownCheckpoints, checkpoint));
  const TakedownKey key{checkpoint, whole.checkpoint_of()};
  ASSIGN_OR_RETURN(std::vector<TakedownStep> steps, Replay(key, to));
  steps.insert(steps.begin(), StepOf(key, whole));
  return steps;
}

absl::StatusOr<std::vector<TakedownStep>> TakedownLog::ReadSteps(const TakedownKey& wanted,
                                                                 const TakedownKey& known) const {
  if (wanted.version <= known.version) return std::vector<TakedownStep>();
  ASSIGN_OR_RETURN(uint64_t checkpoint, Highest(StoreLayout::kTakedownCheckpoints));
  for (;;) {
    bool afresh = MayBeDeleted(known.version + 1, checkpoint);
    absl::StatusOr<std::vector<TakedownStep>> steps;
    if (!afresh) {
      steps = Replay(known, wanted);
      afresh = !steps.ok() && checkpoint > known.version;
    }
    if (afresh) steps = ReplayFromCheckpoint(checkpoint, wanted);
    if (afresh && !steps.ok()) {
      // A whole list since a damaged checkpoint needs nothing of it.
      absl::StatusOr<std::vector<TakedownStep>> later = Replay({checkpoint}, wanted);
      if (later.ok() && !later->empty() && later->front().whole) steps = std::move(later);
    }
    const uint64_t first_read = (afresh ? checkpoint : known.version) + 1;
    ASSIGN_OR_RETURN(checkpoint, Highest(StoreLayout::kTakedownCheckpoints));
    if (!MayBeDeleted(first_read, checkpoint)) return steps;
  }
}

absl::StatusOr<Takedowns> TakedownLog::Read(const TakedownKey& wanted, const Takedowns& known) const {
  if (known.key().Contradicts(wanted)) return Read(wanted);
  ASSIGN_OR_RETURN(const std::vector<TakedownStep> steps, ReadSteps(wanted, known.key()));
  return known.After(steps);
}

absl::Status TakedownLog::WriteCheckpoint(const Takedowns& list) const {
  const std::string key = StoreLayout::NumberedKey(StoreLayout::kTakedownCheckpoints, list.version);
  if (absl::IsDataLoss(ReadEntry(catalog_, StoreLayout::kTakedownCheckpoints, list.version).status()))
    RETURN_IF_ERROR(catalog_.store().Delete(key));
  pb::TakedownEntry whole = EntryOf(kWhole, {.added = list.ids->Sorted()});
  whole.set_checkpoint_of(list.digest);
  const absl::Status status = catalog_.store().Create(key, StoreLayout::Seal(whole));
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

absl::Status TakedownLog::Compact(uint64_t in_force) const {
  Store& store = catalog_.store();
  ASSIGN_OR_RETURN(std::vector<uint64_t> checkpoints,
                   catalog_.ListNumbers(StoreLayout::kTakedownCheckpoints));
  if (in_force >= (checkpoints.empty() ? 0 : checkpoints.back()) + StoreLayout::kNumbersKept) {
    ASSIGN_OR_RETURN(const Takedowns list, Read({in_force}));
    RETURN_IF_ERROR(WriteCheckpoint(list));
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
