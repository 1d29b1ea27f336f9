#include "roles/controller/upkeep/founding.h"

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/identity.h"
#include "rollout/record/store/inventory.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};
constexpr uint32_t kDefaultReplicas = 3;
// A gateway outlasts an etcd election on one permit, and an acknowledgement still comes within seconds.
constexpr uint32_t kPermitMs = 5000;

pb::ClusterConfig NewConfig(Environment& environment, uint32_t shards, uint32_t replicas) {
  pb::ClusterConfig config;
  config.set_format(kControlFormat);
  config.set_cluster_id(NewClusterId(environment.Random()));
  config.set_shards(shards);
  config.set_replicas(replicas == 0 ? kDefaultReplicas : replicas);
  config.set_permit_ms(kPermitMs);
  config.set_request_ms(kRequestLife.count());
  return config;
}

// The shard count is not checked, as any publish may change it.
absl::Status CheckReplicas(const pb::ClusterConfig& config, uint32_t replicas) {
  if (replicas == 0 || replicas == config.replicas()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("the store holds a cluster of %d replicas; leave out --replicas, or use a new store",
                      config.replicas()));
}

// Returns the record that is in force, which may be that of another cluster that was founded at the same
// time.
absl::StatusOr<std::string> CreateRecord(Etcd& etcd, const StoreLayout& catalog, Environment& environment,
                                         const pb::ClusterConfig& config) {
  ASSIGN_OR_RETURN(const bool has_past, catalog.HasPast());
  if (has_past) return NoRecordError();
  RETURN_IF_ERROR(catalog.WriteMarker({}));
  RETURN_IF_ERROR(FoundInventory(catalog.store()));
  pb::Record record = NewRecord(config);
  record.set_format(kNewestRecordFormat);
  RETURN_IF_ERROR(ClaimStore(catalog, environment.Random(), record));
  const std::string ours = record.SerializeAsString();
  ASSIGN_OR_RETURN(
      const Etcd::Result result,
      etcd.Run({.expect = {{keys::kRecord}}, .writes = {{keys::kRecord, ours}}, .reads = {keys::kRecord}},
               kEtcdTimeout));
  return result.Find(keys::kRecord).value_or(ours);
}

}  // namespace

absl::Status EnsureCluster(Etcd& etcd, const StoreLayout& catalog, Environment& environment, uint32_t shards,
                           uint32_t replicas) {
  ASSIGN_OR_RETURN(const Etcd::Result reading, etcd.Run({.reads = {keys::kRecord}}, kEtcdTimeout));
  std::optional<std::string> value = reading.Find(keys::kRecord);
  if (!value) {
    RETURN_IF_ERROR(catalog.MendConfig());
    absl::StatusOr<pb::ClusterConfig> config = catalog.ReadConfig();
    if (absl::IsNotFound(config.status()) && shards != 0) {
      // First, so that no node takes it for a copy meanwhile.
      pb::Record unused;
      RETURN_IF_ERROR(ClaimStore(catalog, environment.Random(), unused, ""));
      config = catalog.CreateConfig(NewConfig(environment, shards, replicas));
    }
    RETURN_IF_ERROR(config.status());
    RETURN_IF_ERROR(CheckReplicas(*config, replicas));
    ASSIGN_OR_RETURN(value, CreateRecord(etcd, catalog, environment, *config));
  }
  ASSIGN_OR_RETURN(const pb::Record record, ParseRecord(*value));
  RETURN_IF_ERROR(CheckOwnStore(catalog, record));
  return CheckReplicas(record.config(), replicas);
}

}  // namespace genpin
