#include "commands/local_cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <iostream>

#include "absl/strings/match.h"
#include "base/status.h"
#include "commands/local_cluster/cluster_file.h"
#include "commands/local_cluster/launcher.h"
#include "commands/local_cluster/layout.h"
#include "commands/local_cluster/process.h"
#include "io/store/store.h"
#include "io/tls/address.h"
#include "io/tls/certificates.h"
#include "rollout/conversion/old_settings.h"
#include "rollout/record/fleet/roster.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kDefaultShards = 4;
constexpr uint32_t kDefaultReplicas = 2;
constexpr uint32_t kControllers = 2;
constexpr absl::Duration kJoinTime = absl::Minutes(2);
// A restart also works while etcd or the controllers are down, so it waits only briefly for them.
constexpr absl::Duration kRejoinTime = absl::Seconds(5);
constexpr absl::Duration kDrainTime = absl::Seconds(10);

// One command's exclusive hold on a cluster's directory.
struct Held {
  // NOT_FOUND if it holds no cluster, with the lock taken all the same.
  absl::Status Open(const Path& path) {
    directory = fs::weakly_canonical(fs::absolute(path));
    ASSIGN_OR_RETURN(lock, File::Open(directory, O_RDONLY | O_DIRECTORY));
    if (flock(lock->descriptor(), LOCK_EX) != 0)
      return absl::ErrnoToStatus(errno, "cannot lock " + path.string());
    ASSIGN_OR_RETURN(cluster, ReadClusterFile(directory));
    for (const pb::LocalNode& node : cluster.nodes()) {
      // Paths and pids are absolute, so a copy would act on the original's processes and data.
      if (const Path home = Path(node.log()).parent_path().parent_path(); home != directory) {
        return absl::FailedPreconditionError(
            absl::StrCat("this cluster was made in ", home.string(), ", and works only there"));
      }
      for (const std::string& address : {node.http(), node.peer(), node.grpc()}) {
        if (const auto parsed = HostPort::Parse(address); parsed.ok()) ports.Keep(parsed->port);
      }
    }
    FindStarted(AllNodes(cluster));
    return absl::OkStatus();
  }

  LocalNodes Stopped() {
    LocalNodes nodes = AllNodes(cluster);
    AwaitKilled(nodes);
    std::erase_if(nodes, [](const pb::LocalNode* node) { return IsRunning(*node); });
    return nodes;
  }

  Path directory;
  std::optional<File> lock;
  Ports ports;
  pb::LocalCluster cluster;
};

// Our nodes drain first, while etcd can still hear of it. etcd and the store lose nothing when they
// are killed, and would spend seconds handing over to peers that are stopping too.
absl::Status StopInOrder(LocalNodes nodes) {
  const auto rest = std::ranges::partition(nodes, [](const pb::LocalNode* node) {
    return node->role() != kEtcdRole && node->role() != kStoreRole;
  });
  absl::Status status = Stop({nodes.begin(), rest.begin()}, kDrainTime);
  status.Update(Stop({rest.begin(), rest.end()}, absl::ZeroDuration()));
  return status;
}

absl::Status StartOrUndo(Held& held, const LocalNodes& nodes) {
  Launcher launcher(held.directory, held.ports, held.cluster);
  absl::Status status = launcher.Start(nodes);
  if (status.ok()) status = launcher.RecoverLostRecord();
  if (status.ok()) status = launcher.AwaitJoined(nodes, kJoinTime);
  if (!status.ok()) StopInOrder(nodes).IgnoreError();
  return status;
}

// As nodes are given it: they may run in another working directory.
std::string StoreUrl(const std::string& given) {
  return absl::StrContains(given, "://") ? given : fs::weakly_canonical(fs::absolute(given)).string();
}

// Returns the controllers whose command line has changed.
LocalNodes SetRowWidth(pb::LocalCluster& cluster, uint32_t width) {
  LocalNodes changed;
  for (pb::LocalNode& node : *cluster.mutable_nodes()) {
    if (node.role() == kControllerRole && SetFlag("--row-width", absl::StrCat(width), node))
      changed.push_back(&node);
  }
  return changed;
}

// Whole or not at all, since half a set would be taken for the user's own.
absl::Status MakeCertificatesAtOnce(const Path& out) {
  const Path target = fs::weakly_canonical(out);
  const Path partial = target.string() + ".partial";
  fs::remove_all(partial);
  RETURN_IF_ERROR(MakeCertificates(partial, {}));
  fs::rename(partial, target);
  return absl::OkStatus();
}

// A user's own certificates need none for etcd's peer port, which only etcd dials. That then gets a set
// apart.
absl::Status CompleteCertificates(const Path& certs) {
  if (!fs::exists(certs) || fs::is_empty(certs)) return MakeCertificatesAtOnce(certs);
  if (!fs::exists(certs / "node")) {
    return absl::FailedPreconditionError(
        absl::StrCat(certs.string(),
                     " has no node/; put a whole set of certificates there, or remove it to have one made"));
  }
  if (fs::exists(certs / "etcd-peer")) return absl::OkStatus();
  if (!fs::exists(certs / "for-etcd")) RETURN_IF_ERROR(MakeCertificatesAtOnce(certs / "for-etcd"));
  fs::create_directory_symlink("for-etcd/etcd-peer", certs / "etcd-peer");
  return absl::OkStatus();
}

absl::Status Create(Held& held, const ClusterShape& shape) {
  pb::LocalCluster& cluster = held.cluster;
  Layout layout(held.directory, held.ports, cluster);
  pb::ClusterConfig size;
  size.set_shards(kDefaultShards);
  size.set_replicas(kDefaultReplicas);
  if (shape.store == "s3") {
    RETURN_IF_ERROR(layout.AddStoreServer());
  } else {
    cluster.set_store(StoreUrl(shape.store.value_or(held.directory / "store")));
    if (cluster.store().starts_with('/')) fs::create_directories(cluster.store());
    ASSIGN_OR_RETURN(const std::unique_ptr<Store> store, OpenStore(cluster.store()));
    RETURN_IF_ERROR(store->List("").status());
    ASSIGN_OR_RETURN(const std::string mended, ConfirmOldSettings(StoreLayout(*store)));
    if (!mended.empty()) std::cerr << mended << '\n';
    const absl::StatusOr<pb::ClusterConfig> stored = StoreLayout(*store).ReadConfig();
    size = stored.value_or(size);
    if (stored.ok() && (shape.shards.value_or(size.shards()) != size.shards() ||
                        shape.replicas.value_or(size.replicas()) != size.replicas())) {
      return absl::InvalidArgumentError(
          absl::StrCat("the store holds a cluster of ", size.shards(), " shards with ", size.replicas(),
                       " replicas; leave out --shards and --replicas, or use a new store"));
    }
    // Gateways start before the record is recovered, and none of those addresses is ours.
    if (!shape.store) RETURN_IF_ERROR(DeleteRosters(StoreLayout(*store)));
  }
  cluster.set_shards(shape.shards.value_or(size.shards()));
  cluster.set_replicas(shape.replicas.value_or(size.replicas()));
  const uint32_t hosts = shape.hosts.value_or(cluster.shards() * cluster.replicas());
  if (hosts < cluster.replicas()) {
    return absl::InvalidArgumentError(absl::StrCat("--hosts must be at least --replicas, ",
                                                   cluster.replicas(),
                                                   ", as no process holds two copies of a shard"));
  }
  if (shape.tls) {
    cluster.set_certs((held.directory / "certs").string());
    RETURN_IF_ERROR(CompleteCertificates(cluster.certs()));
  }
  RETURN_IF_ERROR(layout.AddEtcd());
  RETURN_IF_ERROR(layout.AddNodes(kControllerRole, kControllers));
  if (!shape.hosts) SetRowWidth(cluster, cluster.shards());
  RETURN_IF_ERROR(layout.AddNodes(kGatewayRole, shape.gateways.value_or(1)));
  return layout.AddNodes(kReplicaRole, hosts);
}

absl::Status CheckSameShape(const Held& held, const ClusterShape& shape) {
  const pb::LocalCluster& cluster = held.cluster;
  const size_t gateways = GrpcAddresses(cluster, kGatewayRole).size();
  const size_t hosts = GrpcAddresses(cluster, kReplicaRole).size();
  const bool own_store = !HttpAddresses(cluster, kStoreRole).empty();
  const bool same_store =
      !shape.store || (shape.store == "s3" ? own_store : StoreUrl(*shape.store) == cluster.store());
  if (shape.shards.value_or(cluster.shards()) == cluster.shards() &&
      shape.replicas.value_or(cluster.replicas()) == cluster.replicas() &&
      shape.hosts.value_or(hosts) == hosts && shape.gateways.value_or(gateways) == gateways && same_store &&
      !(shape.tls && cluster.certs().empty())) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat(held.directory.string(), " holds a cluster with --shards ", cluster.shards(),
                   " --replicas ", cluster.replicas(), " --hosts ", hosts, " --gateways ", gateways,
                   " --store ", own_store ? "s3" : cluster.store(), cluster.certs().empty() ? "" : " --tls",
                   "; give only --dir to start it, or choose another directory"));
}

}  // namespace

absl::StatusOr<pb::LocalCluster> ClusterUp(const Path& directory, const ClusterShape& shape) {
  fs::create_directories(directory);
  Held held;
  const absl::Status opened = held.Open(directory);
  if (absl::IsNotFound(opened)) {
    RETURN_IF_ERROR(Create(held, shape));
  } else {
    RETURN_IF_ERROR(opened);
    RETURN_IF_ERROR(CheckSameShape(held, shape));
  }
  if (shape.row_width) RETURN_IF_ERROR(StopInOrder(SetRowWidth(held.cluster, *shape.row_width)));
  RETURN_IF_ERROR(StartOrUndo(held, held.Stopped()));
  return held.cluster;
}

absl::Status ClusterRestart(const Path& directory, const std::vector<std::string>& names) {
  Held held;
  RETURN_IF_ERROR(held.Open(directory));
  LocalNodes nodes = names.empty() ? held.Stopped() : AllNodes(held.cluster);
  for (const std::string& name : names) {
    if (std::ranges::count(nodes, name, &pb::LocalNode::name) == 0) {
      return absl::NotFoundError(absl::StrCat("there is no node ", name, "; cluster.json has the names"));
    }
  }
  std::erase_if(nodes, [&](const pb::LocalNode* node) {
    return !names.empty() && std::ranges::count(names, node->name()) == 0;
  });
  RETURN_IF_ERROR(StopInOrder(nodes));
  Launcher launcher(held.directory, held.ports, held.cluster);
  RETURN_IF_ERROR(launcher.Start(nodes));
  const auto stopped_etcd = std::ranges::count(held.Stopped(), kEtcdRole, &pb::LocalNode::role);
  if (stopped_etcd > 1) return absl::OkStatus();
  // Only a node's exit is a failure.
  const absl::Status joined = launcher.AwaitJoined(nodes, kRejoinTime);
  return absl::IsAborted(joined) ? joined : absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> ClusterAdd(const Path& directory, uint32_t replicas,
                                                    uint32_t gateways) {
  Held held;
  RETURN_IF_ERROR(held.Open(directory));
  const int before = held.cluster.nodes_size();
  Layout layout(held.directory, held.ports, held.cluster);
  RETURN_IF_ERROR(layout.AddNodes(kGatewayRole, gateways));
  RETURN_IF_ERROR(layout.AddNodes(kReplicaRole, replicas));
  LocalNodes added = AllNodes(held.cluster);
  added.erase(added.begin(), added.begin() + before);
  RETURN_IF_ERROR(StartOrUndo(held, added));
  std::vector<std::string> names(added.size());
  std::ranges::transform(added, names.begin(), &pb::LocalNode::name);
  return names;
}

absl::Status ClusterNoteShards(const Path& directory, const pb::ClusterStatus& status) {
  Held held;
  RETURN_IF_ERROR(held.Open(directory));
  const std::string before = held.cluster.SerializeAsString();
  NoteShards(status, held.cluster);
  if (held.cluster.SerializeAsString() == before) return absl::OkStatus();
  return WriteClusterFile(held.directory, held.cluster);
}

absl::Status ClusterDown(const Path& directory) {
  Held held;
  RETURN_IF_ERROR(held.Open(directory));
  return StopInOrder(AllNodes(held.cluster));
}

}  // namespace genpin
