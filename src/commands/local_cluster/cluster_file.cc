#include "commands/local_cluster/cluster_file.h"

#include <algorithm>

#include "base/json.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr uint32_t kFormat = 1;

Path FileIn(const Path& directory) { return directory / "cluster.json"; }

}  // namespace

absl::StatusOr<pb::LocalCluster> ReadClusterFile(const Path& directory) {
  const Path path = FileIn(directory);
  if (!exists(path)) {
    return absl::NotFoundError(absl::StrCat(directory.string(), " holds no cluster; start one with `genpin ",
                                            "cluster up --dir ", directory.string(), "`"));
  }
  ASSIGN_OR_RETURN(const std::string json, ReadFile(path));
  pb::LocalCluster cluster;
  RETURN_IF_ERROR(Annotate(FromJson(json, cluster), path.string()));
  RETURN_IF_ERROR(CheckFormat(path.string(), cluster.format(), kFormat));
  return cluster;
}

absl::Status WriteClusterFile(const Path& directory, pb::LocalCluster cluster) {
  cluster.set_format(kFormat);
  return WriteFileAtomically(FileIn(directory), ToJson(cluster) + "\n");
}

void NoteShards(const pb::ClusterStatus& status, pb::LocalCluster& cluster) {
  for (const pb::ClusterStatus::Node& shown : status.nodes()) {
    const auto node = std::ranges::find(*cluster.mutable_nodes(), shown.name(), &pb::LocalNode::name);
    if (!shown.live() || node == cluster.mutable_nodes()->end()) continue;
    *node->mutable_shards() = shown.shards();
    shown.has_shard() ? node->set_shard(shown.shard()) : node->clear_shard();
  }
}

std::vector<std::string> GrpcAddresses(const pb::LocalCluster& cluster, std::string_view role) {
  std::vector<std::string> addresses;
  for (const pb::LocalNode& node : cluster.nodes()) {
    if (node.role() == role) addresses.push_back(node.grpc());
  }
  return addresses;
}

std::vector<std::string> HttpAddresses(const pb::LocalCluster& cluster, std::string_view role) {
  std::vector<std::string> addresses;
  for (const pb::LocalNode& node : cluster.nodes()) {
    if (node.role() == role) addresses.push_back(node.http());
  }
  return addresses;
}

Security SecurityOf(const pb::LocalCluster& cluster, std::string_view identity) {
  if (cluster.certs().empty()) return {};
  return {.tls_dir = Path(cluster.certs()) / identity};
}

}  // namespace genpin
