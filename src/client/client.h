// The C++ client. It balances over gateways, retries on another, and never hands over an answer
// after the request's deadline. That last rule is what keeps an old generation from being received
// once a cutover has been acknowledged.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "absl/time/time.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

struct ClientOptions {
  enum class Transport : uint8_t {
    kStream,  // requests share one stream to each gateway, which is the cheapest
    kUnary,   // one call for each request, for proxies that balance by call
  };

  std::vector<std::string> gateways;  // host:port. Each address of a name counts as a gateway.
  // Holds ca.pem, and cert.pem and key.pem if the gateways ask for them. Empty means plain text.
  std::string tls_dir;
  Transport transport = Transport::kStream;
};

struct Outcome {
  absl::Status status;  // A refusal's reason, if it has one, is the payload "genpin-reason".
  // Null unless the status is OK. Valid during the callback, which may move from it.
  v1::CandidatesResponse* response = nullptr;
  size_t gateway = 0;  // the last one tried, as an index of ClientOptions::gateways
  absl::Time received;
};

struct ClientQuery {
  // Its deadline is timeout_ms from the send, and at most 1 s. Its tag is echoed, and may repeat.
  v1::CandidatesRequest request;
  // Called exactly once, on any thread, maybe before Send returns. May call Send. Must not block.
  std::function<void(const Outcome&)> done;
};

// Thread-safe. Make one and keep it.
class Client {
 public:
  // Returns at once, and connects in the background.
  static absl::StatusOr<std::unique_ptr<Client>> Connect(const ClientOptions& options);
  // Ends the queries in flight with CANCELLED.
  virtual ~Client() = default;

  // Never blocks. Queries that are sent together travel together.
  virtual void Send(std::vector<ClientQuery> queries) = 0;

  // Sends one request and waits for its outcome.
  absl::StatusOr<v1::CandidatesResponse> Get(v1::CandidatesRequest request);
};

}  // namespace genpin
