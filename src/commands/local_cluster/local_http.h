#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "io/tls/security.h"

namespace genpin {

// The body of a successful GET, or POST if there is a `body`, to a node on this machine.
absl::StatusOr<std::string> CallLocalHttp(const Security& security, std::string_view address,
                                          std::string_view path, const std::string& body = "");

// "http://address", or "https://address" with TLS.
std::string UrlOf(const Security& security, std::string_view address);

}  // namespace genpin
