#include "roles/controller/upkeep/model_records.h"

#include "absl/algorithm/container.h"
#include "absl/log/log.h"
#include "base/status.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};

absl::Status CreateRecord(Etcd& etcd, const StoreLayout& catalog, const pb::ClusterConfig& config) {
  ASSIGN_OR_RETURN(const Fence fence, catalog.ReadFence(config.cluster_id()));
  pb::Record record = NewRecord(config);
  CatchUp(record, fence);
  const std::string key = keys::Record(catalog.model());
  return etcd.Run({.expect = {{key}}, .writes = {{key, record.SerializeAsString()}}}, kEtcdTimeout).status();
}

// A command with `--model` reads only that model's record, so each must lock earlier releases out.
absl::Status RaiseFormat(Etcd& etcd, const ModelName& model, uint32_t format) {
  const std::string key = keys::Record(model);
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd.Run({.reads = {key}}, kEtcdTimeout));
  const std::optional<std::string> value = found.Find(key);
  ASSIGN_OR_RETURN(pb::Record record, value ? ParseRecord(*value) : NoRecordError());
  if (record.format() >= format) return absl::OkStatus();
  record.set_format(format);
  return etcd.Run({.expect = {{key, value}}, .writes = {{key, record.SerializeAsString()}}}, kEtcdTimeout)
      .status();
}

absl::Status DeleteForeignMarkers(const StoreLayout& catalog, const pb::Record& record) {
  std::vector<std::string> foreign;
  RETURN_IF_ERROR(catalog.ReadFence(record.config().cluster_id(), FenceOf(record), &foreign).status());
  for (const std::string& key : foreign) {
    RETURN_IF_ERROR(CheckCurrentStore(catalog, record));
    LOG(WARNING) << key << " was written by another cluster's controller; deleting it";
    RETURN_IF_ERROR(catalog.store().Delete(key));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status KeepModelRecords(Etcd& etcd, const StoreLayout& catalog, const ClusterState& state) {
  const pb::Lineup& lineup = state.record->lineup();
  absl::Status status;
  for (const ModelName& model : OtherModels(lineup)) {
    if (const auto& own = state.Of(model).record; own.ok() && own->format() < state.record->format())
      status.Update(RaiseFormat(etcd, model, state.record->format()));
    if (!absl::IsNotFound(state.Of(model).record.status())) continue;
    RETURN_IF_ERROR(CheckCurrentStore(catalog, *state.record));
    status.Update(CreateRecord(etcd, StoreLayout(catalog.store(), model), state.record->config()));
  }
  for (const auto& [model, left] : state.others) {
    if (!left.record.ok() || !absl::c_linear_search(lineup.deleted(), model.text())) continue;
    Etcd::Transaction removal;
    for (std::string& key : ModelState::Keys(model)) removal.writes.push_back({.key = std::move(key)});
    status.Update(etcd.Run(removal, kEtcdTimeout).status());
  }
  return status;
}

absl::Status KeepMarker(const StoreLayout& catalog, const pb::Record& record) {
  const Fence fence = FenceOf(record);
  const std::string& cluster_id = record.config().cluster_id();
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  Fence marked;
  for (const Fence& marker : markers) marked.Raise(marker);
  if (!fence.Covers(marked)) RETURN_IF_ERROR(DeleteForeignMarkers(catalog, record));
  if (!IsAcknowledged(record, fence)) return absl::OkStatus();  // the leader is about to write one
  if (!markers.empty() && marked.Covers(fence)) return absl::OkStatus();
  RETURN_IF_ERROR(CheckCurrentStore(catalog, record));
  LOG(WARNING) << "the store has lost the newest marker in " << catalog.floors()
               << "; storing it again. Let nothing else delete or change what is in the store";
  return catalog.WriteMarker(fence, cluster_id);
}

absl::Status KeepCanarysClaim(const StoreLayout& catalog, const pb::Record& record) {
  const pb::HistoryEntry* const entry = FindInHistory(record, record.canary().generation().id());
  return record.has_canary() && entry != nullptr ? catalog.RestoreServed(entry->claim()) : absl::OkStatus();
}

}  // namespace genpin
