// Everything that a gateway serves to clients: unary and streaming gRPC with health and reflection,
// and over HTTP, POST /v1/candidates, /metrics, /healthz and /readyz.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "io/tls/security.h"
#include "prometheus/registry.h"
#include "roles/gateway/api/candidate_source.h"

namespace genpin {

struct FrontendOptions {
  std::string grpc_listen;  // host:port
  std::string http_listen;
  Security security;
  // OK, or why the gateway cannot serve. Drives /readyz and gRPC health. Thread-safe.
  std::function<absl::Status()> ready;
  // What the process may use, if that is known. Connections get a quarter at most.
  uint64_t memory_limit = UINT64_MAX;
};

class Frontend {
 public:
  // `source` and `metrics` must outlive the frontend.
  static absl::StatusOr<std::unique_ptr<Frontend>> Start(const FrontendOptions& options,
                                                         CandidateSource& source,
                                                         prometheus::Registry& metrics);

  // Drains: reports not ready, sends clients elsewhere, and waits a few seconds at most for the
  // answers in flight. So destroy it while the source still works. A call may outlive it.
  virtual ~Frontend() = default;

  // Reports not ready from now on, and asks HTTP clients to connect anew, but serves as before. Thread-safe.
  virtual void AnnounceStop() = 0;
  // What clients may make it hold from now on, between 32 MiB and a Budget's default. Thread-safe.
  virtual void LimitClientMemory(uint64_t bytes) = 0;

  virtual int grpc_port() const = 0;
  virtual int http_port() const = 0;
};

}  // namespace genpin
