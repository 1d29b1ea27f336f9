#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "base/clock.h"
#include "io/net/budget.h"
#include "io/net/trace_parent.h"
#include "io/net/wakeups.h"

namespace genpin::rpc {

struct CallId {
  uint64_t connection;
  int32_t stream;
};
using Wakeups = net::Wakeups<CallId>;

// The server's side of one call, unary or streaming. The virtual functions run on the connection's
// thread and must not block. The connection lets go of the call when it ends, for whatever reason.
class ServerCall {
 public:
  virtual ~ServerCall() = default;

  // While false, no message is delivered, and flow control holds the client back. Asked again after
  // each Wake and each Pull.
  virtual bool WantsInput() { return true; }
  virtual void OnMessage(std::string_view message) = 0;
  // The client has sent its last message. Pull follows.
  virtual void OnInputEnd() {}
  // The server is stopping: a call that could last should end soon. Pull follows.
  virtual void OnDrain() {}
  // Asked after each Wake. If true, the client is pinged, and OnEcho follows unless the call ends first. So a
  // client that had given the call up by then, however late its bytes arrive, causes no OnEcho.
  virtual bool WantsEcho() { return false; }
  virtual void OnEcho() {}

  // Appends to `out` the messages that are ready, with their prefixes. A status ends the call after
  // them. Called at the start and after Wake, and then whenever the transport has room, until it
  // appends nothing.
  virtual std::optional<absl::Status> Pull(std::string& out) = 0;

  // Asks for Pull. May be called from any thread, and also after the call or the server has ended.
  void Wake() const;

  Instant deadline() const { return deadline_; }
  const net::TraceParent& trace_parent() const { return trace_parent_; }
  // When the message that OnMessage is given reached the machine.
  Instant arrived() const { return arrived_; }
  // As the connection's StampedSocket said then.
  Instant backlog_since() const { return backlog_since_; }
  // The call must charge it with whatever it keeps, beyond a kilobyte or so.
  net::Account& account() const { return *account_; }

 private:
  friend class ServerConnection;

  std::shared_ptr<Wakeups> wakeups_;
  std::shared_ptr<net::Account> account_;
  uint64_t connection_ = 0;
  int32_t stream_ = 0;
  Instant deadline_ = Instant::max();
  Instant arrived_;
  Instant backlog_since_;
  net::TraceParent trace_parent_;
};

// What a call ends with, or a request gets, when its connection's account has no room.
absl::Status NoRoom();

// Makers of calls, by path: /package.Service/Method.
using Methods = absl::flat_hash_map<std::string, std::function<std::shared_ptr<ServerCall>()>>;

}  // namespace genpin::rpc
