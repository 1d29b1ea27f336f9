#include "commands/local_cluster/layout.h"

#include <algorithm>
#include <array>
#include <initializer_list>
#include <optional>
#include <vector>

#include "absl/strings/str_join.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/local_cluster/cluster_file.h"
#include "commands/local_cluster/local_http.h"

namespace genpin {
namespace {

constexpr std::string_view kHost = "127.0.0.1";
constexpr std::array kZones = {"zone-a", "zone-b", "zone-c"};
constexpr int kEtcdMembers = 3;

void AddArgs(pb::LocalNode& node, std::initializer_list<std::string> args) {
  node.mutable_args()->Add(args.begin(), args.end());
}

void AddEtcdTls(const std::string& side, const Path& tls, pb::LocalNode& member) {
  AddArgs(member, {side + "cert-file", tls / "cert.pem", side + "key-file", tls / "key.pem",
                   side + "trusted-ca-file", tls / "ca.pem", side + "client-cert-auth"});
}

// The first replicas divide the machine's cores, with up to a quarter more for when one of them is lost.
// Later ones get as many, so that all stay alike. Gateways are less evenly busy, but start a process for each
// core. So they divide several times the cores.
std::optional<std::string> CoresOf(const pb::LocalCluster& cluster, std::string_view role,
                                   uint32_t new_nodes) {
  constexpr uint32_t kGatewaysWithAllCores = 8;
  const auto first = std::ranges::find(cluster.nodes(), role, &pb::LocalNode::role);
  if (first == cluster.nodes().end()) {
    if (role != kReplicaRole && new_nodes <= kGatewaysWithAllCores) return std::nullopt;
    const size_t cores = CoreCount() * (role == kReplicaRole ? 1 : kGatewaysWithAllCores);
    const size_t nodes = std::max(1U, new_nodes);
    const size_t with_spares = role == kReplicaRole ? std::min(cores, cores * 5 / 4 / nodes) : 0;
    return absl::StrCat(std::max(1 + ((cores - 1) / nodes), with_spares));
  }
  const auto flag = std::ranges::find(first->args(), "--cores");
  return first->args().end() - flag > 1 ? std::optional(flag[1]) : std::nullopt;
}

}  // namespace

bool SetFlag(const std::string& flag, const std::string& value, pb::LocalNode& node) {
  const auto found = std::ranges::find(*node.mutable_args(), flag);
  if (node.mutable_args()->end() - found > 1) return std::exchange(found[1], value) != value;
  AddArgs(node, {flag, value});
  return true;
}

absl::StatusOr<std::string> Layout::NewAddress() {
  ASSIGN_OR_RETURN(const uint16_t port, ports_.Take());
  return absl::StrCat(kHost, ":", port);
}

absl::StatusOr<pb::LocalNode*> Layout::NewNode(std::string_view role) {
  const size_t index = std::ranges::count(cluster_.nodes(), role, &pb::LocalNode::role);
  pb::LocalNode& node = *cluster_.add_nodes();
  node.set_name(absl::StrCat(role, "-", index));
  node.set_role(role);
  node.set_pid(0);
  node.set_zone(kZones[index % kZones.size()]);
  node.set_data_dir((directory_ / "data" / node.name()).string());
  node.set_log((directory_ / "logs" / (node.name() + ".log")).string());
  ASSIGN_OR_RETURN(*node.mutable_http(), NewAddress());
  if (role == kStoreRole) return &node;
  if (role != kControllerRole) {
    ASSIGN_OR_RETURN(*node.mutable_peer(), NewAddress());
  }
  // etcd serves gRPC and HTTP on one port.
  ASSIGN_OR_RETURN(*node.mutable_grpc(), role == kEtcdRole ? node.http() : NewAddress());
  return &node;
}

absl::Status Layout::AddStoreServer() {
  ASSIGN_OR_RETURN(pb::LocalNode* const node, NewNode(kStoreRole));
  AddArgs(*node, {"server", "-dir=" + node->data_dir(), absl::StrCat("-ip=", kHost),
                  absl::StrCat("-ip.bind=", kHost), "-master.telemetry=false", "-s3", "-s3.port.iceberg=0",
                  "-s3.iam=false", "-s3.port=" + node->http().substr(kHost.size() + 1),
                  "-master.volumeSizeLimitMB=1024", "-volume.max=1024", "-master.peers=none"});
  for (const char* flag : {"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port",
                           "filer.port.grpc", "s3.port.grpc"}) {
    ASSIGN_OR_RETURN(const uint16_t port, ports_.Take());
    node->add_args(absl::StrCat("-", flag, "=", port));
  }
  cluster_.set_store("s3://genpin?endpoint=http://" + node->http());
  return absl::OkStatus();
}

absl::Status Layout::AddEtcd() {
  const Security security = SecurityOf(cluster_, "node");
  std::vector<pb::LocalNode*> members(kEtcdMembers);
  std::vector<std::string> peers;
  for (pb::LocalNode*& member : members) {
    ASSIGN_OR_RETURN(member, NewNode(kEtcdRole));
    peers.push_back(member->name() + "=" + UrlOf(security, member->peer()));
  }
  for (pb::LocalNode* member : members) {
    const std::string client = UrlOf(security, member->grpc());
    const std::string peer = UrlOf(security, member->peer());
    AddArgs(*member, {"--name", member->name(), "--data-dir", member->data_dir()});
    AddArgs(*member, {"--listen-client-urls", client, "--advertise-client-urls", client});
    AddArgs(*member, {"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer});
    AddArgs(*member, {"--initial-cluster", absl::StrJoin(peers, ","), "--logger=zap", "--pre-vote"});
    // Heartbeats would otherwise fill the database, and the log that is kept in memory.
    AddArgs(*member, {"--auto-compaction-retention=1m", "--snapshot-count=10000"});
    if (!security.tls()) continue;
    AddEtcdTls("--", security.tls_dir, *member);
    AddEtcdTls("--peer-", SecurityOf(cluster_, "etcd-peer").tls_dir, *member);
  }
  return absl::OkStatus();
}

absl::Status Layout::AddNodes(std::string_view role, uint32_t count) {
  const std::string etcd = absl::StrJoin(GrpcAddresses(cluster_, kEtcdRole), ",");
  const Security security = SecurityOf(cluster_, "node");
  const std::optional<std::string> cores = CoresOf(cluster_, role, count);
  for (uint32_t i = 0; i < count; ++i) {
    ASSIGN_OR_RETURN(pb::LocalNode* const node, NewNode(role));
    AddArgs(*node, {node->role(), "--name", node->name(), "--zone", node->zone(), "--data-dir",
                    node->data_dir(), "--etcd", etcd, "--store", cluster_.store()});
    if (role == kControllerRole) {
      AddArgs(*node, {"--listen", node->http(), "--items-listen", node->grpc(), "--shards",
                      absl::StrCat(cluster_.shards()), "--replicas", absl::StrCat(cluster_.replicas())});
    } else {
      AddArgs(*node,
              {"--listen", node->grpc(), "--http-listen", node->http(), "--peer-listen", node->peer()});
    }
    if (role != kControllerRole && cores) AddArgs(*node, {"--cores", *cores});
    if (security.tls()) AddArgs(*node, {"--tls-dir", security.tls_dir});
  }
  return absl::OkStatus();
}

}  // namespace genpin
