#pragma once

#include "client/client.h"
#include "io/tls/security.h"

namespace genpin {

// A client that posts JSON to the gateways' HTTP ports, with one connection for each request in flight.
absl::StatusOr<std::unique_ptr<Client>> ConnectOverHttp(const std::vector<std::string>& gateways,
                                                        const Security& security);

}  // namespace genpin
