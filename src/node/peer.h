// Both ends of the Peer service, through which nodes are probed and copy files from each other.
#pragma once

#include <grpcpp/server.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "genpin/internal/control.grpc.pb.h"
#include "node/disk_cache.h"
#include "security/security.h"
#include "store/store.h"

namespace genpin {

class PeerServer final : private pb::Peer::Service {
 public:
  // `cache` must outlive the server. `status` is called from any thread.
  static absl::StatusOr<std::unique_ptr<PeerServer>> Start(const std::string& listen,
                                                           const Security& security, const DiskCache& cache,
                                                           std::function<pb::NodeStatus()> status);
  ~PeerServer() override;

  uint16_t port() const { return port_; }

 private:
  PeerServer(const DiskCache& cache, std::function<pb::NodeStatus()> status)
      : cache_(cache), status_(std::move(status)) {}

  grpc::Status Probe(grpc::ServerContext* context, const pb::ProbeRequest* request,
                     pb::NodeStatus* reply) override;
  grpc::Status CopyFile(grpc::ServerContext* context, const pb::CopyFileRequest* request,
                        grpc::ServerWriter<pb::FileChunk>* writer) override;
  absl::Status Send(const pb::CopyFileRequest& request, grpc::ServerWriter<pb::FileChunk>& writer) const;

  const DiskCache& cache_;
  const std::function<pb::NodeStatus()> status_;
  std::atomic<int> copies_ = 0;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

// Streams a file to its end. Fails if the peer is dead or slow, or with `sink`'s error.
absl::Status CopyFromPeer(const std::string& address,
                          const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                          pb::CopyFileRequest request, const std::stop_token& stop, Store::Sink sink);

}  // namespace genpin
