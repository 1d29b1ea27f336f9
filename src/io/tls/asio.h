// TLS contexts for Asio streams. Each is null without a TLS directory.
#pragma once

#include <boost/asio/ssl/context.hpp>
#include <memory>

#include "absl/status/statusor.h"
#include "io/tls/security.h"

namespace genpin {

using TlsContext = std::shared_ptr<boost::asio::ssl::context>;

absl::StatusOr<TlsContext> TlsServerContext(const Security& security, Audience audience);

// Verifies as Dialing::kAnyNode. For a named host, also set ssl::host_name_verification on the stream.
absl::StatusOr<TlsContext> TlsClientContext(const Security& security);

}  // namespace genpin
