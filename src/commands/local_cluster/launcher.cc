#include "commands/local_cluster/launcher.h"

#include <algorithm>
#include <iostream>
#include <iterator>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/time/clock.h"
#include "base/status.h"
#include "commands/local_cluster/cluster_file.h"
#include "commands/local_cluster/etcd_members.h"
#include "commands/local_cluster/local_http.h"
#include "commands/local_cluster/process.h"
#include "commands/local_cluster/synced_directory.h"
#include "io/store/s3_store.h"
#include "rollout/operator/operator.h"

namespace genpin {
namespace {

// For one step of one node, on a machine that may be busy starting a thousand others.
constexpr absl::Duration kPatience = absl::Minutes(2);
// A replica that has no shards after this gets none, as when it is too small for a share.
constexpr absl::Duration kPlacingTime = absl::Seconds(15);

LocalNodes Select(const LocalNodes& nodes, absl::FunctionRef<bool(const pb::LocalNode&)> wanted) {
  LocalNodes selected;
  std::ranges::copy_if(nodes, std::back_inserter(selected), [&](const auto* node) { return wanted(*node); });
  return selected;
}

LocalNodes WithRole(const LocalNodes& nodes, std::string_view role) {
  return Select(nodes, [&](const pb::LocalNode& node) { return node.role() == role; });
}

bool Joins(const pb::LocalNode* node) { return node->role() == kGatewayRole || node->role() == kReplicaRole; }

absl::StatusOr<Operator> OpenOperator(const pb::LocalCluster& cluster) {
  return Operator::Open(GrpcAddresses(cluster, kEtcdRole), cluster.store(), SecurityOf(cluster, "operator"),
                        ModelName::Default());
}

absl::Status Exited(const pb::LocalNode& node) {
  const std::string log = ReadFile(node.log()).value_or("");
  const std::string_view text = absl::StripTrailingAsciiWhitespace(log);
  return absl::AbortedError(
      absl::StrCat(node.name(), " exited. ", node.log(), " ends with:\n", text.substr(text.rfind('\n') + 1)));
}

// Repeats `attempt` until it succeeds, `timeout` passes or one of `watched` exits.
absl::Status Retry(const LocalNodes& watched, absl::Duration timeout,
                   absl::FunctionRef<absl::Status()> attempt) {
  for (const absl::Time deadline = absl::Now() + timeout;; absl::SleepFor(absl::Milliseconds(50))) {
    const absl::Status status = attempt();
    for (const pb::LocalNode* node : watched) {
      if (!IsRunning(*node)) return Exited(*node);
    }
    if (status.ok() || absl::Now() >= deadline) return status;
  }
}

// Says which node has not joined.
absl::Status CheckLive(const pb::ClusterStatus& status, const LocalNodes& awaited) {
  std::set<std::string_view> live;
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (node.live()) live.insert(node.name());
  }
  for (const pb::LocalNode* node : awaited) {
    if (Joins(node) && !live.contains(node->name()))
      return absl::UnavailableError(absl::StrCat(node->name(), " has not joined; see ", node->log()));
  }
  return absl::OkStatus();
}

// Unless `each` must have its share, it is enough that every shard has a place.
absl::Status CheckPlaced(const pb::ClusterStatus& status, const LocalNodes& awaited, bool each) {
  std::set<uint32_t> placed;
  std::set<std::string_view> settled;
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    placed.insert(node.shards().begin(), node.shards().end());
    if (node.drained() || !node.shards().empty()) settled.insert(node.name());
  }
  for (const pb::LocalNode* node : WithRole(awaited, kReplicaRole)) {
    if (!settled.contains(node->name()) && (each || placed.size() < status.shards()))
      return absl::UnavailableError(absl::StrCat(node->name(), " has no shards; see the controllers' logs"));
  }
  return absl::OkStatus();
}

}  // namespace

LocalNodes AllNodes(pb::LocalCluster& cluster) {
  return {cluster.mutable_nodes()->pointer_begin(), cluster.mutable_nodes()->pointer_end()};
}

absl::Status Launcher::Start(const LocalNodes& nodes) {
  const LocalNodes store = WithRole(nodes, kStoreRole);
  // SeaweedFS 4.18 syncs no S3 write, and has no setting that would. See journal/bugs/B2710.
  for (const pb::LocalNode* node : store) {
    if (const absl::Status synced = SyncEveryWrite(node->data_dir()); !synced.ok()) {
      std::cerr << "This S3 store can lose confirmed changes when the power fails (" << synced.message()
                << "). To prevent that, put --dir on ext4 or XFS, or leave out --store.\n";
    }
  }
  RETURN_IF_ERROR(SpawnAll(store));
  RETURN_IF_ERROR(StartEtcd(WithRole(nodes, kEtcdRole)));
  if (!store.empty())
    RETURN_IF_ERROR(Retry(store, kPatience, [&] { return PrepareS3Bucket(cluster_.store()); }));

  const LocalNodes ours = Select(
      nodes, [](const pb::LocalNode& node) { return node.role() != kStoreRole && node.role() != kEtcdRole; });
  RETURN_IF_ERROR(SpawnAll(ours));
  return AwaitHttp(ours, &pb::LocalNode::http, "/healthz");
}

absl::Status Launcher::RecoverLostRecord() {
  ASSIGN_OR_RETURN(Operator cluster, OpenOperator(cluster_));
  ASSIGN_OR_RETURN(const bool has_past, cluster.catalog().HasPast());
  // Any other trouble with etcd shows while the nodes join.
  if (!has_past || !absl::IsNotFound(cluster.ReadConfig().status())) return absl::OkStatus();
  const bool own_store =
      Path(cluster_.store()) == directory_ / "store" || !HttpAddresses(cluster_, kStoreRole).empty();
  if (own_store) {
    ASSIGN_OR_RETURN(const Recovery recovery, cluster.Recover());
    for (const std::string& problem : recovery.problems) std::cerr << problem << '\n';
    return absl::OkStatus();
  }
  // Two etcds on one store would each acknowledge cutovers that the other's gateways never hear of.
  return absl::FailedPreconditionError(absl::StrCat(
      cluster_.store(), " holds a cluster that this etcd does not know, and that may be running elsewhere. ",
      "If it is not, run `genpin cluster restart --dir ", directory_.string(),
      "` and `genpin recover --cluster ", directory_.string(), "`. For another store, use another --dir"));
}

absl::Status Launcher::AwaitJoined(const LocalNodes& nodes, absl::Duration timeout) {
  if (!nodes.empty() && std::ranges::none_of(nodes, Joins)) return absl::OkStatus();
  ASSIGN_OR_RETURN(Operator cluster, OpenOperator(cluster_));
  absl::Time all_live = absl::InfiniteFuture();  // under a leader
  const absl::Status joined = Retry(nodes, timeout, [&] {
    ASSIGN_OR_RETURN(const pb::ClusterStatus status, cluster.ReadStatus());
    NoteShards(status, cluster_);
    RETURN_IF_ERROR(CheckLive(status, nodes));
    if (!status.controller().empty()) all_live = std::min(all_live, absl::Now());
    return CheckPlaced(status, nodes, /*each=*/absl::Now() - all_live < kPlacingTime);
  });
  RETURN_IF_ERROR(WriteClusterFile(directory_, cluster_));
  return joined;
}

absl::Status Launcher::SpawnAll(const LocalNodes& nodes, const std::vector<std::string>& more_args) {
  if (nodes.empty()) return absl::OkStatus();
  // So that the next command finds the processes, however this one ends.
  for (pb::LocalNode* node : nodes) NoteStarting(*node);
  RETURN_IF_ERROR(WriteClusterFile(directory_, cluster_));
  absl::Status status;
  for (pb::LocalNode* node : nodes) {
    std::filesystem::create_directories(Path(node->log()).parent_path());
    if (std::filesystem::create_directories(node->data_dir())) {
      std::filesystem::permissions(node->data_dir(), std::filesystem::perms::owner_all);
    }
    status = Spawn(*node, ports_.claims(), more_args);
    if (!status.ok()) break;
  }
  status.Update(WriteClusterFile(directory_, cluster_));
  return status;
}

absl::Status Launcher::StartEtcd(const LocalNodes& members) {
  const LocalNodes intact = Select(WithRole(AllNodes(cluster_), kEtcdRole), HasEtcdData);
  const LocalNodes empty = Select(members, std::not_fn(HasEtcdData));
  RETURN_IF_ERROR(SpawnAll(Select(members, HasEtcdData)));
  if (empty.size() == 1 && intact.size() == 2) {
    const absl::Status replaced =
        Retry(intact, kPatience, [&] { return ReplaceEtcdMember(cluster_, *empty[0], *intact[0]); });
    RETURN_IF_ERROR(Annotate(replaced, empty[0]->name() + " is empty, and can join only the other two"));
    RETURN_IF_ERROR(SpawnAll(empty, {"--initial-cluster-state=existing"}));
  } else {
    RETURN_IF_ERROR(SpawnAll(empty));
  }
  // A member serves clients only once there is a quorum, which may depend on members not started here.
  if (members.size() == 1) return AwaitHttp(members, &pb::LocalNode::peer, "/version");
  return AwaitHttp(members, &pb::LocalNode::http, "/health");
}

absl::Status Launcher::AwaitHttp(const LocalNodes& nodes, Port port, std::string_view path) {
  for (pb::LocalNode* node : nodes) {
    // A peer port admits the identity that it has itself.
    const auto flag = std::ranges::find(node->args(), "--peer-cert-file");
    const Security security = port == &pb::LocalNode::peer && node->args().end() - flag > 1
                                  ? Security{.tls_dir = Path(flag[1]).parent_path()}
                                  : SecurityOf(cluster_, "operator");
    RETURN_IF_ERROR(Retry({node}, kPatience, [&] {
      return Annotate(CallLocalHttp(security, (node->*port)(), path).status(),
                      absl::StrCat(node->name(), " does not answer; see ", node->log()));
    }));
  }
  return absl::OkStatus();
}

}  // namespace genpin
