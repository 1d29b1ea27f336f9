// The HTTP/1.1 server that every node has. Bodies, connections and idle time are all bounded.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "base/clock.h"
#include "io/net/budget.h"
#include "io/net/trace_parent.h"
#include "io/tls/security.h"

namespace genpin {

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

// Runs on one of the server's threads, just before its result is written. Must not block for long.
using HttpRender = std::function<HttpResponse()>;

// Call once, from any thread. It may outlive the server, and then does nothing.
using HttpReply = std::function<void(HttpRender)>;

// Valid during the handler, which must charge `account` with whatever it keeps.
struct HttpRequest {
  std::string_view body;
  Instant arrived;  // when its last byte reached the machine
  net::Account& account;
  net::TraceParent trace_parent;
};

// Handlers by exact path. A query string is ignored.
struct HttpRoutes {
  absl::flat_hash_map<std::string, HttpRender> get;
  absl::flat_hash_map<std::string, std::function<void(const HttpRequest&, HttpReply)>> post;
  // Words the reply to a request that could not be read. Without it, that is plain text.
  std::function<HttpResponse(const absl::Status&)> refuse;
};

struct HttpOptions {
  std::string listen;  // host:port
  Security security;   // with a TLS directory, the server speaks HTTPS, and adds its certificate's expiry to
                       // /metrics
  size_t threads = 1;
  std::shared_ptr<net::Budget> budget;  // null means one of its own
};

class HttpServer {
 public:
  // Whatever the handlers refer to must outlive the server.
  static absl::StatusOr<std::unique_ptr<HttpServer>> Start(const HttpOptions& options, HttpRoutes routes);
  // Closes all connections, and waits for running handlers.
  virtual ~HttpServer() = default;

  virtual int port() const = 0;

  // From now on, a connection that is a second old ends with its next reply. A balancer of connections can
  // then move its client, whereas closing an idle one loses any request that is just on its way.
  virtual void RenewConnections() = 0;
  // Stops accepting, closes idle connections, and waits a bounded time for unanswered requests.
  virtual void Drain() = 0;
};

}  // namespace genpin
