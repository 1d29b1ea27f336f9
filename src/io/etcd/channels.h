// Blocking gRPC calls to a few servers, over one thread. A thousand nodes may share a machine, and
// gRPC's own library wakes its thread pool dozens of times for each call to an idle channel.
#pragma once

#include <memory>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "base/clock.h"
#include "io/grpc/client_connection.h"
#include "io/net/event_loop.h"

namespace genpin {

// Thread-safe. Each server is dialled on first use, and again after its connection has ended. If its
// name has several addresses, each dialling begins with the next, since one may accept and stay silent.
class Channels {
 public:
  struct Request {
    std::string method;
    std::string messages;     // each with its prefix
    bool stays_open = false;  // else the server is told that no more will come
  };
  // Called on the caller's thread. An error ends the call.
  using Receiver = absl::FunctionRef<absl::Status(std::string_view message)>;

  Channels(std::vector<HostPort> servers, TlsContext tls);
  ~Channels();

  absl::Status Call(size_t server, const Request& request, Duration timeout, Receiver receive,
                    const std::stop_token& stop = {});
  // Fails every call that is under way on `server`.
  void Close(size_t server);

 private:
  const std::vector<HostPort> servers_;
  const TlsContext tls_;
  EventLoop loop_{"rpc calls"};
  std::vector<std::shared_ptr<rpc::ClientConnection>> connections_;  // the thread's, as is the next
  std::vector<size_t> dials_;
};

}  // namespace genpin
