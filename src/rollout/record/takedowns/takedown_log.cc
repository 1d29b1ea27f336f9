#include "rollout/record/takedowns/takedown_log.h"

#include <algorithm>
#include <bit>
#include <map>
#include <ranges>
#include <set>

#include "absl/crc/crc32c.h"
#include "base/json.h"
#include "base/sha256.h"
#include "base/status.h"

namespace genpin {
namespace {

// A listing is not atomic. With two, it cannot miss one that is deleted and also its successor.
constexpr size_t kCheckpointsKept = 2;
// Fewer are not worth a checkpoint.
constexpr size_t kLeastSurplusIds = 1'000'000;
constexpr size_t kChecksumLineBytes = 65;
// Each holds a sealed TakedownRef.
constexpr char kHeads[] = "default/takedown-heads/";

bool MayBeDeleted(uint64_t version, uint64_t checkpoint) {
  return version + StoreLayout::kNumbersKept <= checkpoint;
}

absl::Status CheckEntryFormat(std::string_view what, const pb::TakedownEntry& entry) {
  if (entry.format() == kWholeTakedownList || entry.format() == kTakedownChange) return absl::OkStatus();
  return CheckFormat(what, entry.format(), kTakedownChangeToEarlier);
}

uint64_t BaseOf(const pb::TakedownEntry& entry, uint64_t version) {
  return entry.has_base() ? std::min(entry.base(), version - 1) : version - 1;
}

absl::Status OtherListError(uint64_t version) {
  return absl::DataLossError(
      absl::StrCat("version ", version, " of the takedown list in this store is not the cluster's"));
}

absl::Status CheckSame(const TakedownKey& stored, const TakedownKey& expected) {
  return stored.Contradicts(expected) ? OtherListError(stored.version) : absl::OkStatus();
}

absl::Status LacksError(uint64_t version) {
  return absl::DataLossError(absl::StrCat("this store lacks version ", version, " of the takedown list"));
}

std::string EntryKey(uint64_t version) { return StoreLayout::NumberedKey(StoreLayout::kTakedowns, version); }

// What seems wrong may only have been misread, so it is never deleted first.
absl::Status Put(Store& store, std::string_view key, std::string_view content, bool taken) {
  const absl::Status status = taken ? store.Replace(key, content) : store.Create(key, content);
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

std::shared_ptr<const Restored> RestoredAfter(const Takedowns& list, std::span<const TakedownStep> steps) {
  Restored restored = list.restored ? *list.restored : Restored{.since = list.version - list.subsets};
  for (const TakedownStep& step : steps) {
    const std::vector<int64_t>& removed = step.changes.removed;
    if (step.whole || removed.size() > Restored::kMost) {
      restored = {.since = step.key.version};
      continue;
    }
    restored.ids.insert(restored.ids.end(), removed.begin(), removed.end());
    restored.versions.resize(restored.ids.size(), step.key.version);
    if (restored.ids.size() <= Restored::kMost) continue;
    restored.since = restored.versions[restored.ids.size() - Restored::kMost - 1];
    const auto forgotten =
        std::ranges::upper_bound(restored.versions, restored.since) - restored.versions.begin();
    restored.ids.erase(restored.ids.begin(), restored.ids.begin() + forgotten);
    restored.versions.erase(restored.versions.begin(), restored.versions.begin() + forgotten);
  }
  return restored.ids.empty() ? nullptr : std::make_shared<const Restored>(std::move(restored));
}

std::shared_ptr<const std::vector<RecentStep>> RecentAfter(const Takedowns& list,
                                                           std::span<const TakedownStep> steps) {
  std::vector<RecentStep> newest_first;
  size_t ids = 0;
  const auto fits = [&](const TakedownStep& step) {
    ids += step.changes.added.size() + step.changes.removed.size();
    return ids <= RecentStep::kMostIds && newest_first.size() < RecentStep::kMost;
  };
  while (!steps.empty() && fits(steps.back())) {
    auto step = std::make_shared<TakedownStep>(steps.back());
    steps = steps.first(steps.size() - 1);
    newest_first.push_back({steps.empty() ? list.key() : steps.back().key, std::move(step)});
  }
  if (list.recent) {
    for (const RecentStep& earlier : *list.recent | std::views::reverse) {
      if (fits(*earlier.step)) newest_first.push_back(earlier);
    }
  }
  return std::make_shared<std::vector<RecentStep>>(newest_first.rbegin(), newest_first.rend());
}

}  // namespace

absl::Status CheckTakedownCount(std::string_view what, size_t ids) {
  if (ids <= kMostTakedowns) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(what, " ", ids, " ids, and the most is ", kMostTakedowns,
                                                 "; leave so many items out of the next export instead"));
}

pb::TakedownEntry TakedownEntryOf(uint32_t format, const IdChanges& changes) {
  pb::TakedownEntry entry;
  entry.set_format(format);
  entry.mutable_added()->Assign(changes.added.begin(), changes.added.end());
  entry.mutable_removed()->Assign(changes.removed.begin(), changes.removed.end());
  return entry;
}

pb::TakedownTerms Takedowns::Terms() const {
  pb::TakedownTerms terms;
  terms.set_version(version);
  terms.set_item_position(item_position);
  terms.set_lease_until(lease.until);
  return terms;
}

TakedownStep TakedownStepOf(TakedownKey key, const pb::TakedownEntry& entry) {
  return {std::move(key),
          entry.format() == kWholeTakedownList,
          {{entry.added().begin(), entry.added().end()}, {entry.removed().begin(), entry.removed().end()}},
          entry.item_position(),
          entry.has_lease_until() ? std::optional(TakedownLease{entry.lease_until()}) : std::nullopt};
}

uint64_t TakedownMemory(size_t ids) {
  // A table is at most 7/8 full, and has a byte beside each id.
  return 2 * std::bit_ceil(ids + (ids / 7)) * (sizeof(int64_t) + 1);
}

uint32_t Takedowns::Check() const { return static_cast<uint32_t>(absl::ComputeCrc32c(digest)); }

Takedowns Takedowns::After(std::span<const TakedownStep> steps) const {
  if (steps.empty()) return *this;
  const IdSet empty;
  const IdSet* base = ids.get();
  std::vector<const IdChanges*> changes;
  uint64_t grown_since = version - subsets;
  for (const TakedownStep& step : steps) {
    if (step.whole || !step.changes.removed.empty()) grown_since = step.key.version;
    if (step.whole) {
      base = &empty;
      changes.clear();
    }
    changes.push_back(&step.changes);
  }
  const TakedownKey& last = steps.back().key;
  return {last.version,
          std::make_shared<IdSet>(base->WithEach(changes)),
          static_cast<uint32_t>(last.version - grown_since),
          last.digest,
          RestoredAfter(*this, steps),
          steps.back().item_position,
          steps.back().lease.value_or(TakedownLease()),
          /*vouched=*/true,
          RecentAfter(*this, steps)};
}

std::vector<std::shared_ptr<const TakedownStep>> Takedowns::StepsBetween(const TakedownKey& from,
                                                                         const TakedownKey& to) const {
  if (!recent) return {};
  std::vector<std::shared_ptr<const TakedownStep>> steps;
  for (auto one = std::ranges::find(*recent, from, &RecentStep::base); one != recent->end(); ++one) {
    steps.push_back(one->step);
    if (one->step->key == to) return steps;
  }
  return {};
}

struct TakedownLog::Listing {
  std::vector<uint64_t> entries;  // ascending, without place holders
  uint64_t highest_entry = 0;     // with them
  uint64_t checkpoint = 0;
  size_t most_ids = 0;                 // in the newest version, by the objects' sizes
  std::map<uint64_t, size_t> changes;  // how many ids each entry above the checkpoint names, likewise

  uint64_t newest() const { return std::max(highest_entry, checkpoint); }
};

absl::StatusOr<TakedownLog::Listing> TakedownLog::List() const {
  // In this order, since a version is deleted only after its checkpoint is written.
  ASSIGN_OR_RETURN(const std::vector<StoredObject> entries, catalog_.store().List(StoreLayout::kTakedowns));
  ASSIGN_OR_RETURN(const std::vector<StoredObject> checkpoints,
                   catalog_.store().List(StoreLayout::kTakedownCheckpoints));
  Listing listing;
  for (const StoredObject& object : checkpoints) {
    if (const uint64_t version = StoreLayout::NumberOf(object.key); version > listing.checkpoint)
      listing = {.checkpoint = version, .most_ids = object.bytes / sizeof(int64_t)};
  }
  for (const StoredObject& object : entries) {
    const uint64_t version = StoreLayout::NumberOf(object.key);
    if (version == 0) continue;
    listing.highest_entry = std::max(listing.highest_entry, version);
    if (object.bytes > kChecksumLineBytes) listing.entries.push_back(version);
    if (version <= listing.checkpoint) continue;
    listing.changes[version] = object.bytes / sizeof(int64_t);
    listing.most_ids += listing.changes[version];
  }
  return listing;
}

absl::StatusOr<uint64_t> TakedownLog::NewestCheckpoint() const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers,
                   catalog_.ListNumbers(StoreLayout::kTakedownCheckpoints));
  return numbers.empty() ? 0 : numbers.back();
}

absl::StatusOr<pb::TakedownEntry> TakedownLog::ReadEntry(std::string_view prefix, uint64_t version,
                                                         std::string* digest) const {
  const std::string key = StoreLayout::NumberedKey(prefix, version);
  pb::TakedownEntry entry;
  RETURN_IF_ERROR(catalog_.Unseal(key, entry, digest));
  RETURN_IF_ERROR(CheckEntryFormat(key, entry));
  if (digest != nullptr && prefix == StoreLayout::kTakedownCheckpoints) *digest = entry.checkpoint_of();
  if (cluster_id_.empty() || entry.cluster().empty() || entry.cluster() == cluster_id_) return entry;
  return absl::DataLossError(absl::StrCat(key, " in the store belongs to cluster ", entry.cluster()));
}

absl::StatusOr<uint64_t> TakedownLog::Newest() const {
  ASSIGN_OR_RETURN(const Listing listing, List());
  return listing.newest();
}

absl::StatusOr<std::map<uint64_t, std::string>> TakedownLog::FindWhole() const {
  std::map<uint64_t, std::string> whole = {{0, ""}};
  for (const char* prefix : {StoreLayout::kTakedownCheckpoints, StoreLayout::kTakedowns}) {
    ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, catalog_.ListNumbers(prefix));
    for (const uint64_t version : versions) {
      std::string digest;
      const absl::StatusOr<pb::TakedownEntry> entry = ReadEntry(prefix, version, &digest);
      if (IsLost(entry.status())) continue;
      RETURN_IF_ERROR(entry.status());
      const TakedownKey base{BaseOf(*entry, version), entry->parent()};
      const bool follows =
          whole.contains(base.version) && !base.Contradicts({base.version, whole[base.version]});
      if (follows || entry->format() == kWholeTakedownList) whole.try_emplace(version, digest);
    }
  }
  return whole;
}

absl::StatusOr<TakedownKey> TakedownLog::NewestWhole() const {
  std::set<uint64_t> been_in_force = {0};
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog_.ListMarkers());
  for (const Fence& marker : markers) been_in_force.insert(marker.takedowns);
  for (const char* prefix : {kHeads, StoreLayout::kTakedownCheckpoints}) {
    ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, catalog_.ListNumbers(prefix));
    been_in_force.insert(versions.begin(), versions.end());
  }
  ASSIGN_OR_RETURN(TakedownKey key, Identify({*been_in_force.rbegin()}));
  const absl::Status newest = ReadSteps(key, {}).status();
  if (newest.ok()) return key;
  if (!IsLost(newest)) return newest;
  ASSIGN_OR_RETURN(const auto whole, FindWhole());
  for (const auto& [version, digest] : whole | std::views::reverse) {
    if (!been_in_force.contains(version)) continue;
    ASSIGN_OR_RETURN(key, Identify({version}));
    if (!key.Contradicts({version, digest})) return TakedownKey{version, digest};
  }
  return TakedownKey();
}

absl::StatusOr<pb::TakedownTerms> TakedownLog::NewestTerms(const TakedownKey& in_force) const {
  pb::TakedownTerms terms;
  for (const char* prefix : {StoreLayout::kTakedowns, StoreLayout::kTakedownCheckpoints}) {
    ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, catalog_.ListNumbers(prefix));
    for (const uint64_t version : versions | std::views::reverse) {
      if (version > in_force.version || version <= terms.version()) continue;
      TakedownKey key{version};
      const absl::StatusOr<pb::TakedownEntry> entry = ReadEntry(prefix, version, &key.digest);
      if (IsLost(entry.status()) || key.Contradicts(in_force)) continue;
      RETURN_IF_ERROR(entry.status());
      terms =
          Takedowns{
              .version = version, .item_position = entry->item_position(), .lease = {entry->lease_until()}}
              .Terms();
    }
  }
  return terms;
}

absl::StatusOr<TakedownKey> TakedownLog::Identify(const TakedownKey& key) const {
  if (key.version == 0 || !key.digest.empty()) return key;
  pb::TakedownRef head;
  const absl::Status read = catalog_.Unseal(StoreLayout::NumberedKey(kHeads, key.version), head);
  // Earlier releases wrote none.
  if (absl::IsNotFound(read) || absl::IsDataLoss(read)) return key;
  RETURN_IF_ERROR(read);
  return TakedownKey{key.version, head.digest()};
}

absl::StatusOr<TakedownKey> TakedownLog::KeyAt(uint64_t version) const {
  if (version == 0) return TakedownKey();
  TakedownKey key{version};
  const absl::StatusOr<pb::TakedownEntry> entry = ReadEntry(StoreLayout::kTakedowns, version, &key.digest);
  if (entry.ok()) return key;
  const absl::StatusOr<pb::TakedownEntry> whole = ReadEntry(StoreLayout::kTakedownCheckpoints, version);
  if (whole.ok()) return TakedownKey{version, whole->checkpoint_of()};
  return absl::IsNotFound(entry.status()) ? LacksError(version) : entry.status();
}

absl::Status TakedownLog::CheckHolds(const TakedownKey& key) const {
  // The entry may be megabytes long, and every command of a burst asks.
  const absl::StatusOr<std::string> digest = catalog_.ReadChecksum(EntryKey(key.version));
  if (digest.ok() && !key.Contradicts({key.version, *digest})) return absl::OkStatus();
  ASSIGN_OR_RETURN(const TakedownKey stored, KeyAt(key.version));
  return CheckSame(stored, key);
}

absl::Status TakedownLog::CheckComplete(uint64_t version) const {
  ASSIGN_OR_RETURN(const Listing listing, List());
  uint64_t missing = version;
  while (missing > listing.checkpoint && std::ranges::binary_search(listing.entries, missing)) --missing;
  if (missing <= listing.checkpoint) return absl::OkStatus();
  // A whole list needs nothing before it, and a change may pass over what is missing.
  uint64_t at = version;
  while (at > missing) {
    ASSIGN_OR_RETURN(const pb::TakedownEntry entry, ReadEntry(StoreLayout::kTakedowns, at));
    if (entry.format() == kWholeTakedownList) return absl::OkStatus();
    at = BaseOf(entry, at);
  }
  if (at < missing) return CheckComplete(at);
  return LacksError(missing);
}

absl::Status TakedownLog::CheckStored(const TakedownKey& key) const {
  ASSIGN_OR_RETURN(const Listing listing, List());
  if (listing.checkpoint > key.version) return absl::OkStatus();
  if (listing.highest_entry < key.version) return LacksError(key.version);
  RETURN_IF_ERROR(CheckComplete(key.version));
  return CheckHolds(key);
}

absl::StatusOr<std::vector<TakedownStep>> TakedownLog::Replay(const TakedownKey& from, TakedownKey to,
                                                              TakedownKey* parent) const {
  std::vector<TakedownStep> steps;
  while (to.version > from.version && (steps.empty() || !steps.back().whole)) {
    TakedownKey key{to.version};
    const absl::StatusOr<pb::TakedownEntry> entry =
        ReadEntry(StoreLayout::kTakedowns, to.version, &key.digest);
    if (absl::IsNotFound(entry.status())) return LacksError(to.version);
    RETURN_IF_ERROR(entry.status());
    steps.push_back(TakedownStepOf(std::move(key), *entry));
    RETURN_IF_ERROR(CheckSame(steps.back().key, to));
    to = {BaseOf(*entry, to.version), entry->parent()};
  }
  if (steps.empty() || !steps.back().whole) {
    if (!steps.empty() && to.version < from.version) return OtherListError(from.version);
    RETURN_IF_ERROR(CheckSame(from, to));
  }
  if (parent != nullptr) *parent = std::move(to);
  std::ranges::reverse(steps);
  return steps;
}

absl::StatusOr<std::vector<TakedownStep>> TakedownLog::ReplayFromCheckpoint(uint64_t checkpoint,
                                                                            const TakedownKey& to) const {
  TakedownKey parent;
  ASSIGN_OR_RETURN(std::vector<TakedownStep> steps, Replay({checkpoint}, to, &parent));
  // A later whole list needs nothing of the checkpoint, which may be large or damaged.
  if (!steps.empty() && steps.front().whole) return steps;
  ASSIGN_OR_RETURN(const pb::TakedownEntry whole, ReadEntry(StoreLayout::kTakedownCheckpoints, checkpoint));
  const TakedownKey key{checkpoint, whole.checkpoint_of()};
  RETURN_IF_ERROR(CheckSame(key, parent));
  steps.insert(steps.begin(), TakedownStepOf(key, whole));
  return steps;
}

absl::StatusOr<std::vector<TakedownStep>> TakedownLog::ReadByNewestCheckpoint(
    const TakedownKey& wanted, const TakedownKey& known) const {
  if (wanted.version <= known.version) return std::vector<TakedownStep>();
  ASSIGN_OR_RETURN(uint64_t checkpoint, NewestCheckpoint());
  for (;;) {
    bool afresh = MayBeDeleted(known.version + 1, checkpoint);
    absl::StatusOr<std::vector<TakedownStep>> steps;
    // The versions before a checkpoint may name many times the ids that it has.
    if (!afresh && known.version == 0 && checkpoint > 0 && checkpoint <= wanted.version)
      steps = ReplayFromCheckpoint(checkpoint, wanted);
    if (!afresh && !steps.ok()) {
      steps = Replay(known, wanted);
      afresh = !steps.ok() && checkpoint > known.version;
    }
    if (afresh) steps = ReplayFromCheckpoint(checkpoint, wanted);
    const uint64_t first_read = (afresh ? checkpoint : known.version) + 1;
    ASSIGN_OR_RETURN(checkpoint, NewestCheckpoint());
    if (!MayBeDeleted(first_read, checkpoint)) return steps;
  }
}

absl::Status TakedownLog::CheckUndamaged(const TakedownKey& key) const {
  return ReadByNewestCheckpoint(key, {}).status();
}

absl::StatusOr<std::vector<TakedownStep>> TakedownLog::ReadSteps(const TakedownKey& wanted,
                                                                 const TakedownKey& known) const {
  absl::StatusOr<std::vector<TakedownStep>> usual = ReadByNewestCheckpoint(wanted, known);
  // What lies far below a checkpoint may be a paused writer's, so only a digest can vouch for it.
  if (!IsLost(usual.status()) || wanted.digest.empty()) return usual;
  ASSIGN_OR_RETURN(std::vector<uint64_t> older, catalog_.ListNumbers(StoreLayout::kTakedownCheckpoints));
  if (older.empty()) return usual;
  older.pop_back();
  for (const uint64_t checkpoint : older | std::views::reverse) {
    absl::StatusOr<std::vector<TakedownStep>> steps = ReplayFromCheckpoint(checkpoint, wanted);
    if (!IsLost(steps.status())) return steps;
  }
  absl::StatusOr<std::vector<TakedownStep>> steps = Replay(known, wanted);
  if (IsLost(steps.status())) return usual;
  return steps;
}

absl::StatusOr<std::vector<TakedownStep>> TakedownLog::ReadStepsFromAny(const TakedownKey& wanted,
                                                                        const TakedownKey& known) const {
  if (!known.Contradicts(wanted)) {
    absl::StatusOr<std::vector<TakedownStep>> steps = ReadSteps(wanted, known);
    // `known` may be of a branch that the store has lost. Only a digest shows which branch is the cluster's.
    if (known.version == 0 || wanted.digest.empty() || !absl::IsDataLoss(steps.status())) return steps;
  }
  ASSIGN_OR_RETURN(std::vector<TakedownStep> steps, ReadSteps(wanted, {}));
  if (!steps.empty()) steps.front().whole = true;
  return steps;
}

absl::StatusOr<Takedowns> TakedownLog::Read(const TakedownKey& wanted, const Takedowns& known) const {
  ASSIGN_OR_RETURN(const std::vector<TakedownStep> steps, ReadStepsFromAny(wanted, known.key()));
  return known.After(steps);
}

absl::Status TakedownLog::WriteHead(const TakedownKey& key) const {
  ASSIGN_OR_RETURN(const TakedownKey head, Identify({key.version}));
  RETURN_IF_ERROR(CheckHolds(key.digest.empty() ? head : key));
  if (key.digest.empty() || head == key) return absl::OkStatus();
  const std::string name = StoreLayout::NumberedKey(kHeads, key.version);
  const std::string sealed = StoreLayout::Seal(TakedownRefOf(key));
  return Put(catalog_.store(), name, sealed, /*taken=*/!head.digest.empty());
}

absl::Status TakedownLog::WriteCheckpoint(const Takedowns& list) const {
  const std::string key = StoreLayout::NumberedKey(StoreLayout::kTakedownCheckpoints, list.version);
  const absl::Status found = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const pb::TakedownEntry stored,
                     ReadEntry(StoreLayout::kTakedownCheckpoints, list.version));
    return CheckSame({list.version, stored.checkpoint_of()}, list.key());
  }();
  if (found.ok()) return catalog_.store().Sync(key);
  if (!IsLost(found)) return found;
  // In a scope of its own, since each copy of a long list is large.
  const std::string sealed = [&] {
    pb::TakedownEntry whole = TakedownEntryOf(kWholeTakedownList, {.added = list.ids->Sorted()});
    whole.set_item_position(list.item_position);
    if (list.lease.until != 0) whole.set_lease_until(list.lease.until);
    whole.set_checkpoint_of(list.digest);
    whole.set_cluster(cluster_id_);
    return StoreLayout::Seal(whole);
  }();
  return Put(catalog_.store(), key, sealed, /*taken=*/absl::IsDataLoss(found));
}

absl::Status TakedownLog::Restore(const Takedowns& list) const {
  // First, since the entry that is about to be replaced may be sound after all.
  RETURN_IF_ERROR(WriteCheckpoint(list));
  // A checksum line without a message keeps a writer that was paused from taking the number, and sends
  // readers to the checkpoint.
  const absl::StatusOr<std::string> digest = catalog_.ReadChecksum(EntryKey(list.version));
  if (!absl::IsNotFound(digest.status())) RETURN_IF_ERROR(digest.status());
  if (digest.ok() && !list.key().Contradicts({list.version, *digest})) return absl::OkStatus();
  return Put(catalog_.store(), EntryKey(list.version), list.digest + "\n", /*taken=*/digest.ok());
}

absl::StatusOr<bool> TakedownLog::IsBloated(const Takedowns& list) const {
  ASSIGN_OR_RETURN(const Listing listing, List());
  if (list.version <= listing.checkpoint) return false;
  size_t named = listing.most_ids;
  for (const auto& [version, ids] : listing.changes) {
    if (version > list.version) named -= ids;
  }
  return named > list.ids->size() + std::max(list.ids->size() / 2, kLeastSurplusIds);
}

absl::Status TakedownLog::Shorten(const Takedowns& list, uint64_t distance) const {
  ASSIGN_OR_RETURN(const uint64_t checkpoint, NewestCheckpoint());
  if (list.version < checkpoint + distance) return absl::OkStatus();
  RETURN_IF_ERROR(WriteCheckpoint(list));
  return DropOldCheckpoints(/*aged=*/0).status();
}

absl::StatusOr<uint64_t> TakedownLog::DropOldCheckpoints(uint64_t aged) const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> checkpoints,
                   catalog_.ListNumbers(StoreLayout::kTakedownCheckpoints));
  uint64_t copied = 0;
  for (const uint64_t version : checkpoints) {
    if (version <= aged || version + kMostVersionsForCopies <= checkpoints.back()) copied = version;
  }
  for (const uint64_t old : checkpoints | std::views::reverse | std::views::drop(kCheckpointsKept)) {
    if (old >= copied) continue;
    RETURN_IF_ERROR(
        catalog_.store().Delete(StoreLayout::NumberedKey(StoreLayout::kTakedownCheckpoints, old)));
  }
  return copied;
}

absl::Status TakedownLog::Compact(uint64_t in_force, uint64_t aged) const {
  ASSIGN_OR_RETURN(const uint64_t newest, NewestCheckpoint());
  if (in_force >= newest + StoreLayout::kNumbersKept) {
    ASSIGN_OR_RETURN(const TakedownKey key, Identify({in_force}));
    ASSIGN_OR_RETURN(const Takedowns list, Read(key));
    RETURN_IF_ERROR(WriteCheckpoint(list));
  } else if (newest == 0) {
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const uint64_t checkpoint, DropOldCheckpoints(aged));
  for (const char* prefix : {StoreLayout::kTakedowns, kHeads}) {
    ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, catalog_.ListNumbers(prefix));
    for (const uint64_t version : versions) {
      if (!MayBeDeleted(version, checkpoint)) break;
      RETURN_IF_ERROR(catalog_.store().Delete(StoreLayout::NumberedKey(prefix, version)));
    }
  }
  return absl::OkStatus();
}

}  // namespace genpin
