#pragma once

#include "client/client.h"
#include "client/link.h"
#include "io/tls/asio.h"

namespace genpin {

// A link with one thread, which calls `reports`.
std::unique_ptr<Link> MakeGrpcLink(Endpoint gateway, TlsContext tls, ClientOptions::Transport transport,
                                   LinkReports reports);

}  // namespace genpin
