// Both ends of the Peer service, through which nodes are probed and copy files from each other.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "absl/status/statusor.h"
#include "genpin/internal/control.pb.h"
#include "io/grpc/server_call.h"
#include "io/net/listener.h"
#include "io/store/store.h"
#include "io/tls/asio.h"
#include "roles/node/files/disk_cache.h"

namespace genpin {

// Serves on one thread, which also calls `status`, and `suspect` when a peer says that it got a damaged
// copy. The thread keeps its priority, or a saturated node could answer no probe. `cache` must outlive it.
absl::StatusOr<std::unique_ptr<net::Listener>> ServePeers(const std::string& listen, const Security& security,
                                                          const DiskCache& cache,
                                                          const std::function<pb::NodeStatus()>& status,
                                                          const std::function<void()>& suspect,
                                                          rpc::Methods methods = {});

// A gateway passes a file on while it is still getting it, but for the end, which waits for the checksum.
// This is called before each such piece, and also when there is no new one yet. An error ends the copy.
using OnArriving = absl::FunctionRef<absl::Status(bool has_more)>;

// Streams a file to its end. Fails if the peer is dead or slow, or with a callback's error.
absl::Status CopyFromPeer(const std::string& address, const TlsContext& tls, pb::CopyFileRequest request,
                          const std::stop_token& stop, Store::Sink sink, OnArriving on_arriving);
// Tells the peer that its copy did not match the digest, if it can be reached.
void ReportDamageToPeer(const std::string& address, const TlsContext& tls, pb::CopyFileRequest request);

}  // namespace genpin
