#pragma once

#include <deque>
#include <memory>
#include <thread>
#include <vector>

#include "absl/status/status.h"
#include "frontend/rpc.h"
#include "frontend/streams.h"
#include "grpcpp/server.h"
#include "security/security.h"

namespace genpin {

// The Candidates service, with health and reflection. Destroying it drains it.
class RpcServer {
 public:
  // Call once. `source` must outlive the server.
  absl::Status Start(const std::string& listen, const Security& security, CandidateSource& source,
                     size_t threads);
  ~RpcServer();

  int port() const { return port_; }
  void SetServing(bool serving);

 private:
  RpcService service_;
  Streams streams_;
  std::deque<RpcQueue> queues_;
  std::unique_ptr<grpc::Server> server_;
  std::vector<std::jthread> threads_;
  int port_ = 0;
};

}  // namespace genpin
