// What gateways and replicas share: joining the cluster, and keeping the right generations resident.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "base/file.h"
#include "base/id_set.h"
#include "genpin/internal/control.pb.h"
#include "genpin/internal/manifest.pb.h"
#include "io/tls/security.h"
#include "rollout/manifest/generation.h"
#include "rollout/record/fleet/aperture.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace prometheus {
class Registry;
}

namespace genpin {

class MemoryEntry;
class MemoryLedger;

// The memory that the item log has added to what was loaded.
struct Growth {
  bool operator==(const Growth&) const = default;
  uint64_t bytes() const { return added_bytes + changed_bytes; }

  uint64_t added_bytes = 0;    // for items, which go where their shard goes
  uint64_t changed_bytes = 0;  // for attributes, which every replica keeps
  uint64_t position = 0;       // of the log, up to which both count
  uint64_t added_items = 0;
  uint32_t shards_together = 0;  // that share one set of the changes
};

// A loaded shard, or a gateway's part of a generation. A shared_ptr to it keeps it resident, so hold one only
// while it is in use. The node frees it, off the request threads. Each role derives its own.
struct Resident {
  virtual ~Resident() = default;
  // Once it is not OK it never is again, and the node loads another. Does not block.
  virtual absl::Status Health() const { return absl::OkStatus(); }
  // Another object on the same memory, which the node gives to a generation that has the same manifest under
  // another id. So what a Loader makes must depend on the manifest and the shard alone, and never on the id.
  // Either object may outlive the other, and both are used at once. It must be quick. Null means that the
  // node is to load the generation as any other.
  virtual std::unique_ptr<Resident> Share() const { return nullptr; }
  // Its part of the ledger's MemoryUse::kItemLog.
  virtual Growth growth() const { return {}; }

  GenerationKey key;   // set by the node
  ModelName model;     // likewise
  uint32_t shard = 0;  // set by the node; replicas only
  uint64_t bytes = 0;  // that it keeps; set by the node to what the load took, unless the loader has set it
};

// A generation's files on this node's disk, with their checksums verified.
struct LocalGeneration {
  GenerationKey key;
  std::shared_ptr<const pb::Manifest> manifest;
  Path tower;    // gateways: the graph, with its external data beside it
  Path routing;  // gateways
  uint32_t shard = 0;
  Path shard_file;               // replicas
  std::vector<uint32_t> shards;  // replicas: all that this one is to hold of the generation, ascending
  // Reserves all the Growth that the load will have, in the role's own entry. An error is the load's.
  std::function<absl::Status(MemoryEntry&, uint64_t)> reserve = [](MemoryEntry&, uint64_t) {
    return absl::OkStatus();
  };
};

// Loads and warms a generation, and checks its known answers. Called off the request threads, and on
// a replica once for each shard.
// It ends early, with CANCELLED, once BackgroundCancelled().
// After DATA_LOSS the node verifies its files again, and fetches those that are damaged.
using Loader = std::function<absl::StatusOr<std::unique_ptr<Resident>>(const LocalGeneration&)>;

// What a gateway may answer from: the floor, taken under a permit.
struct Pin {
  std::shared_ptr<const Resident> generation;
  std::shared_ptr<const IdSet> taken_down;   // null if nothing is
  uint64_t takedown_version = 0;             // of that list
  uint32_t takedown_subsets = 0;             // as in Takedowns
  Instant permit_expiry;                     // No later floor or takedown is acknowledged before this.
  uint32_t takedown_check = 0;               // the list's Check()
  std::shared_ptr<const Restored> restored;  // as in Takedowns
  uint64_t item_position = 0;                // likewise
  // Null unless there is one, and it is loaded. It may take the place of `generation` before a request
  // begins.
  std::shared_ptr<const Resident> canary;
  uint64_t canary_id = 0;     // also if it is not loaded
  double canary_percent = 0;  // of routing keys
  std::string cluster_id;
  uint64_t lineup_version = 0;
  int64_t lease_until = 0;  // as in TakedownLease
};

struct ReplicaEntry {
  std::string name;
  std::string zone;
  std::string frame_address;
  // By generation id: its ready shards, ascending. A rollout that goes well leaves this as it is.
  std::map<uint64_t, std::vector<uint32_t>> ready;
  uint32_t cores = 1;
  std::string host;
  bool draining = false;
  // False once its heartbeat has lapsed. Only a hint: it may be cut off from etcd alone.
  bool live = true;
  // Another one means that the process has restarted, which may show in nothing else.
  uint64_t incarnation = 0;
  std::map<uint32_t, std::vector<uint32_t>>
      held;                // by the count of shards: those that it is to hold, ascending
  bool before_08 = false;  // its release
};

// What a gateway chooses its replicas by, besides their list.
struct Standpoint {
  bool operator==(const Standpoint&) const = default;

  GatewayRank rank;
  bool list_is_old = false;  // etcd has not answered lately, so any replica may hold any shard
};

// An entry that has not changed is the same object in the next list.
using ReplicaList = std::vector<std::shared_ptr<const ReplicaEntry>>;

// How long clients take to find a gateway that has begun to serve, or serves again.
inline constexpr std::chrono::seconds kClientsReturnWithin{6};

// What a gateway counts for each model by itself.
struct ModelLoad {
  double requests_per_second = 0;
  std::vector<std::string> attributes_in_use;
  pb::CanaryReport canary;
};

// Recent figures from a role, for heartbeats, status and the capacity check at publish.
struct LoadReport {
  double requests_per_second = 0;  // answered
  double p99_ms = 0;
  std::optional<double> live_recall;
  double partial_per_second = 0;
  std::vector<pb::Refusals> refusals;
  uint64_t answers_under_floor = 0;  // audited answers under the recall floor, since the node started
  bool refusing = false;             // these two are set by the node, as in its status
  bool just_ready = false;
  std::map<ModelName, ModelLoad> models;
  std::map<std::string, double> route_rates;
};

struct MemoryRoom {
  uint64_t limit = UINT64_MAX;
  uint64_t for_requests = UINT64_MAX;  // what the generations leave, with those that are on their way
};

class Etcd;
struct LoadMemory;
namespace rpc {
class ServerCall;
}
// By path, as rpc::Methods.
using PeerMethods = std::map<std::string, std::function<std::shared_ptr<rpc::ServerCall>()>>;

struct NodeOptions {
  enum class Role : uint8_t { kGateway, kReplica };

  Role role = Role::kReplica;
  std::string name;
  std::vector<std::string> etcd;
  // For a role that calls etcd too. Only the node's renewals lead a client to etcd's leader, and away from a
  // member that has failed. If null, the node opens its own.
  std::shared_ptr<Etcd> etcd_client;
  std::string store;
  Path data_dir;
  std::string zone;
  std::string host;         // the machine's name; empty means this process's host name
  std::string listen;       // host:port; the role's own service (gRPC for clients, or frames)
  std::string advertise;    // how others reach `listen`
  std::string peer_listen;  // the node's gRPC service: probes and artifact copies
  std::string http_listen;
  uint64_t memory_limit = 0;  // bytes; 0 means the cgroup's or the machine's
  Security security;
  // Frees what the role keeps only for speed. Called when a load does not fit, or the limit is lowered.
  std::function<void()> free_idle_memory = [] {};
  // Asked before a node that etcd has dropped shows itself again. It stays away while this fails.
  std::function<absl::Status()> may_return = [] { return absl::OkStatus(); };
  // How long serving needs a load in the background to sleep, after that has computed for so long.
  std::function<Duration(Duration)> loader_rest = [](Duration) { return Duration(); };
  PeerMethods peer_methods;  // the role's own
  // For a role that keeps things beside the generations: the result of NewLedger. If null, the node makes its
  // own.
  std::shared_ptr<MemoryLedger> ledger;
  // What the loader takes for a shard. If empty, the node goes by the index's own estimate.
  std::function<LoadMemory(const pb::IndexDescription&, const pb::SearchSettings&, uint32_t shard)>
      memory_for_shard;
};

std::shared_ptr<MemoryLedger> NewLedger(const NodeOptions& options);

// Thread-safe. Start returns at once, and the node joins and catches up in the background, so
// `loader` and `report` may be called before it returns. `metrics` must outlive the node.
class Node {
 public:
  static absl::StatusOr<std::unique_ptr<Node>> Start(const NodeOptions& options, Loader loader,
                                                     std::function<LoadReport()> report,
                                                     prometheus::Registry& metrics);
  ~Node();

  // Gateways. Call after the requests to be pinned have arrived. UNAVAILABLE without a permit, or
  // while the floor is not resident. The response must leave within request_life() of this call.
  absl::StatusOr<Pin> PinFloor(const ModelName& model) const;
  // The same, also once the region's lease has ended. Nothing that comes from it may reach a client.
  absl::StatusOr<Pin> PinWithoutLease(const ModelName& model) const;
  // Never null. A new pointer means a new version.
  std::shared_ptr<const pb::Lineup> lineup() const;
  // Gateways: the same for requests that have arrived. UNAVAILABLE without a permit, as it may then be old.
  absl::StatusOr<std::shared_ptr<const pb::Lineup>> PinLineup() const;
  Duration request_life() const;
  // Gateways: a replica has said that the floor is at least `floor`, so look again now.
  void HintFloor(uint64_t floor);
  // Gateways: if this is the floor and has lost its Health, loads it again at once and returns true.
  bool ReloadIfLost(const Resident& generation);
  // Whether that was so recent that requests had better wait than be refused.
  bool reloading() const;
  // Gateways: the staged generation, while the controller asks this one to try it. Nothing that comes
  // from it may reach a client.
  std::optional<Pin> PinTrial(const ModelName& model) const;
  bool staged_is_rollback(const ModelName& model) const;
  void ReportTrial(pb::TrialReport report);
  // Gateways: the last known replicas. A new pointer means that something changed.
  std::shared_ptr<const ReplicaList> replicas() const;
  Standpoint standpoint() const;
  // Gateways: the incarnations of the live replicas that it cannot connect to.
  void ReportUnreached(const std::vector<uint64_t>& incarnations);
  // For a replica: its shards all have the changes of attributes up to this position of the item log, and
  // `problem` is what stops them, if anything does.
  void ReportItemLog(uint64_t position, const absl::Status& problem);

  // Replicas: the shard, if it is resident and ready. One that has moved is found for a little longer than
  // it is listed.
  std::shared_ptr<const Resident> Find(uint64_t generation, uint32_t shard) const;
  // Replicas: whether any is found.
  bool has_shards() const;
  // The latest list that this node has read. A replica's may be behind a gateway's, or ahead of it.
  Takedowns takedowns() const;
  // Replicas: whether its plan has that shard, of any generation.
  bool IsAssigned(uint32_t shard_count, uint32_t shard) const;
  MemoryRoom room() const;
  // The highest floor of the model that this node has heard of.
  uint64_t FloorOf(const ModelName& model) const;
  // The same for the model of that generation, or 0 if the node cannot tell whose it is.
  uint64_t FloorBeside(uint64_t generation) const;
  // Empty until the node has joined.
  std::string cluster_id() const;

  // For /readyz: OK if the node can serve the floor, or else why not.
  absl::Status Ready() const;
  // Tells the cluster that this node is about to stop. It goes on answering. In a trial, this takes a second.
  void Drain();

 private:
  struct Parts;
  explicit Node(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace genpin
