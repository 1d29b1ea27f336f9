#include "roles/controller/upkeep/mend_history.h"

#include "base/status.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/own_store.h"
#include "rollout/record/store/stored_history.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};
constexpr int kMostSwaps = 10;

}  // namespace

absl::Status MendHistory(Etcd& etcd, const StoreLayout& catalog, const pb::Record& seen) {
  ASSIGN_OR_RETURN(const std::vector<pb::HistoryEntry> stored, ReadStoredHistory(catalog));
  RETURN_IF_ERROR(CheckCurrentStore(catalog, seen));
  ASSIGN_OR_RETURN(Etcd::Result result, etcd.Run({.reads = {keys::kRecord}}, kEtcdTimeout));
  for (int swaps = 0; swaps < kMostSwaps; ++swaps) {
    const std::optional<std::string> value = result.Find(keys::kRecord);
    ASSIGN_OR_RETURN(pb::Record record, ParseRecord(value.value_or("")));
    RETURN_IF_ERROR(CheckSameCluster(record, seen.config()));
    // What was read says nothing of a floor that has come since.
    if (record.floor().id() != seen.floor().id()) break;
    MergeHistory(stored, record);
    ASSIGN_OR_RETURN(result, etcd.Run({.expect = {{keys::kRecord, value}},
                                       .writes = {{keys::kRecord, record.SerializeAsString()}},
                                       .reads = {keys::kRecord}},
                                      kEtcdTimeout));
    if (result.applied) return absl::OkStatus();
  }
  return absl::UnavailableError("the record changed meanwhile");
}

}  // namespace genpin
