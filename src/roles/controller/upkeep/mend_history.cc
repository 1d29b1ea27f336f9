#include "roles/controller/upkeep/mend_history.h"

#include <algorithm>
#include <ranges>

#include "base/status.h"
#include "rollout/record/keys.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/own_store.h"
#include "rollout/record/store/stored_drains.h"
#include "rollout/record/store/stored_history.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};
constexpr int kMostSwaps = 10;

// Keeps the epoch, so the rollout's waits go on. `change` returns false if it no longer applies.
absl::Status Amend(Etcd& etcd, const std::string& key, const pb::Record& seen,
                   absl::FunctionRef<bool(pb::Record&)> change) {
  ASSIGN_OR_RETURN(Etcd::Result result, etcd.Run({.reads = {key}}, kEtcdTimeout));
  for (int swaps = 0; swaps < kMostSwaps; ++swaps) {
    const std::optional<std::string> value = result.Find(key);
    ASSIGN_OR_RETURN(pb::Record record, ParseRecord(value.value_or("")));
    RETURN_IF_ERROR(CheckSameCluster(record, seen.config()));
    if (!change(record)) break;
    ASSIGN_OR_RETURN(
        result,
        etcd.Run({.expect = {{key, value}}, .writes = {{key, record.SerializeAsString()}}, .reads = {key}},
                 kEtcdTimeout));
    if (result.applied) return absl::OkStatus();
  }
  return absl::UnavailableError("the record changed meanwhile");
}

}  // namespace

absl::Status MendHistory(Etcd& etcd, const StoreLayout& catalog, const pb::Record& seen) {
  ASSIGN_OR_RETURN(const std::vector<pb::HistoryEntry> stored, ReadStoredHistory(catalog));
  RETURN_IF_ERROR(CheckCurrentStore(catalog, seen));
  return Amend(etcd, keys::Record(catalog.model()), seen, [&](pb::Record& record) {
    MergeHistory(stored, record);
    // What was read says nothing of a floor that has come since.
    return record.floor().id() == seen.floor().id();
  });
}

absl::Status AnnounceForgotten(Etcd& etcd, const pb::Inventory& inventory, const ModelName& model,
                               const pb::Record& seen) {
  uint64_t forgotten = 0;
  for (const pb::InventoryEntry& entry : inventory.generations()) {
    if (entry.forgotten() && entry.model() == model.stored()) forgotten = IdOf(entry);
  }
  if (forgotten <= seen.forgotten()) return absl::OkStatus();
  return Amend(etcd, keys::Record(model), seen, [&](pb::Record& record) {
    record.set_forgotten(std::max(record.forgotten(), forgotten));
    return true;
  });
}

absl::Status MendLineup(Etcd& etcd, const StoreLayout& catalog, const pb::Record& seen) {
  // 0.6.0 let the record grow until etcd took no swap but one that shrinks it.
  if (ForRecord(seen.lineup()).ByteSizeLong() < seen.lineup().ByteSizeLong()) {
    RETURN_IF_ERROR(Amend(etcd, keys::kRecord, seen, [](pb::Record& record) {
      *record.mutable_lineup() = ForRecord(record.lineup());
      return true;
    }));
  }
  const absl::StatusOr<pb::Lineup> lineup = catalog.ReadLineup();
  if (!IsLost(lineup.status())) RETURN_IF_ERROR(lineup.status());
  if (lineup.ok() && lineup->version() == seen.lineup().version()) return absl::OkStatus();
  RETURN_IF_ERROR(CheckCurrentStore(catalog, seen));
  if (!lineup.ok() || lineup->version() < seen.lineup().version()) {
    RETURN_IF_ERROR(catalog.RestoreLineup(seen.lineup()));
    return lineup.status();
  }
  RETURN_IF_ERROR(catalog.store().Sync(StoreLayout::NumberedKey(StoreLayout::kLineups, lineup->version())));
  absl::Status recorded;
  const absl::Status amended = Amend(etcd, keys::kRecord, seen, [&](pb::Record& record) {
    record.set_format(std::max(record.format(), kRecordFormat));
    recorded = RecordLineup(*lineup, record);
    return recorded.ok();
  });
  return recorded.ok() ? amended : recorded;
}

absl::Status MendDrains(Etcd& etcd, const StoreLayout& catalog, const ClusterState& state) {
  const pb::Record& seen = *state.record;
  ASSIGN_OR_RETURN(const pb::Record stored, ReadStoredDrains(catalog));
  if (stored.drains_version() == seen.drains_version() && HaveSameDrains(stored, seen))
    return absl::OkStatus();
  RETURN_IF_ERROR(CheckCurrentStore(catalog, state));
  pb::Record mended;
  RETURN_IF_ERROR(Amend(etcd, keys::kRecord, seen, [&](pb::Record& record) {
    ReconcileDrains(stored, record);
    mended = record;
    return true;
  }));
  return StoreDrains(catalog, mended);
}

absl::Status MendFormat(Etcd& etcd, const StoreLayout& catalog, const pb::Record& seen) {
  ASSIGN_OR_RETURN(const uint32_t stored, catalog.ReadRecordFormat());
  if (stored == seen.format()) return absl::OkStatus();
  RETURN_IF_ERROR(CheckCurrentStore(catalog, seen));
  if (stored < seen.format()) return catalog.NoteRecordFormat(seen.format());
  return Amend(etcd, keys::kRecord, seen, [&](pb::Record& record) {
    record.set_format(std::max(record.format(), stored));
    return true;
  });
}

pb::GenerationIds DescribeRollbackTargets(const pb::Inventory& inventory, const ModelName& model) {
  pb::GenerationIds described;
  for (const pb::InventoryEntry& entry : inventory.generations() | std::views::reverse) {
    if (entry.state() != pb::InventoryEntry::SERVED || entry.model() != model.stored()) continue;
    described.add_ids(IdOf(entry));
    if (IsKept(entry)) described.add_kept(IdOf(entry));
    (*described.mutable_runs())[IdOf(entry)] = entry.training_run();
  }
  return described;
}

}  // namespace genpin
