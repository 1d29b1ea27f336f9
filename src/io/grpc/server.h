// A gRPC server on nghttp2. gRPC's own library spends
// more CPU on one unary call than the whole search does.
#pragma once

#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "io/grpc/server_call.h"
#include "io/net/listener.h"

namespace genpin::rpc {

// Calls, open connections and buffered input are all bounded. Drain lets every call in flight finish.
absl::StatusOr<std::unique_ptr<net::Listener>> Serve(const std::string& address, const Security& security,
                                                     size_t threads, Methods methods,
                                                     Audience audience = Audience::kClients);

}  // namespace genpin::rpc
