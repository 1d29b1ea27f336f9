// TLS contexts for Asio streams. Each is null without a TLS directory. A context follows its files: a
// handshake uses them as they were at most a second before, or the last that could be used.
#pragma once

#include <boost/asio/ssl/context.hpp>
#include <memory>

#include "absl/status/statusor.h"
#include "absl/time/time.h"
#include "io/tls/security.h"

namespace genpin {

using TlsContext = std::shared_ptr<boost::asio::ssl::context>;

absl::StatusOr<TlsContext> TlsServerContext(const Security& security, Audience audience);

// Verifies as Dialing::kAnyNode. For a named host, also set ssl::host_name_verification on the stream.
absl::StatusOr<TlsContext> TlsClientContext(const Security& security);

// When the certificate that `context` now presents, or its authority, runs out.
absl::Time ExpiryOf(boost::asio::ssl::context& context);
// An error from 30 days before that, and while its files cannot be used.
absl::Status CheckExpiry(boost::asio::ssl::context& context);

}  // namespace genpin
