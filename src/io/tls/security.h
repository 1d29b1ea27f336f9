// A cluster has one certificate authority of its own, which signs for its members only: nodes, etcd
// and operators. Clients hold no certificate of that authority, so none can pass as a member.
// io/tls/asio.h turns these settings into TLS contexts.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace genpin {

// How a process secures its connections.
struct Security {
  // Holds ca.pem, and cert.pem and key.pem for a process with an identity. Empty means plain text.
  std::string tls_dir;
  // Allows plain text beyond loopback.
  bool insecure = false;

  bool tls() const { return !tls_dir.empty(); }
};

// Whom a listener admits.
enum class Audience : uint8_t {
  kMembers,  // holders of a certificate from ca.pem: frames, probes and artifact copies
  kClients,  // anyone or, if there is a client-ca.pem, members and holders of its certificates
  kWriters,  // members and, if there is a writer-ca.pem, holders of its certificates
};

// What a caller demands of the server's certificate, besides the signature of ca.pem.
enum class Dialing : uint8_t {
  kNamedHost,  // it names the host that was dialled: gateways' and controllers' public ports, and etcd
  kAnyNode,    // it is a server's: nodes change addresses, and each reply says whom it speaks for
};

// Refuses plain text on `address` (host:port) beyond loopback, unless that was asked for.
absl::Status CheckListen(const Security& security, std::string_view address);

}  // namespace genpin
