// A gRPC server on nghttp2. gRPC's own library spends
// more CPU on one unary call than the whole search does.
#pragma once

#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "io/grpc/server_call.h"
#include "io/net/listener.h"

namespace genpin::rpc {

// Connections and their memory are bounded by `budget`, or by one of the server's own. Drain lets every call
// in flight finish.
absl::StatusOr<std::unique_ptr<net::Listener>> Serve(const std::string& address, const Security& security,
                                                     size_t threads, Methods methods,
                                                     Audience audience = Audience::kClients,
                                                     std::shared_ptr<net::Budget> budget = nullptr);

}  // namespace genpin::rpc
