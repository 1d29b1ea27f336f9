// DIR/cluster.json, which describes a local cluster.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/control.pb.h"
#include "genpin/internal/local_cluster.pb.h"
#include "io/tls/security.h"

namespace genpin {

inline constexpr std::string_view kEtcdRole = "etcd";
inline constexpr std::string_view kControllerRole = "controller";
inline constexpr std::string_view kGatewayRole = "gateway";
inline constexpr std::string_view kReplicaRole = "replica";
inline constexpr std::string_view kStoreRole = "store";

// NOT_FOUND if `directory` holds no cluster.
absl::StatusOr<pb::LocalCluster> ReadClusterFile(const Path& directory);
absl::Status WriteClusterFile(const Path& directory, pb::LocalCluster cluster);

// Copies each live replica's shards from `status`.
void NoteShards(const pb::ClusterStatus& status, pb::LocalCluster& cluster);

// The `grpc` addresses of the nodes with `role`.
std::vector<std::string> GrpcAddresses(const pb::LocalCluster& cluster, std::string_view role);
std::vector<std::string> HttpAddresses(const pb::LocalCluster& cluster, std::string_view role);

// `identity` is "node", "operator" or "client".
Security SecurityOf(const pb::LocalCluster& cluster, std::string_view identity);

}  // namespace genpin
