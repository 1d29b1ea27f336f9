#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace genpin {

// A network address written as host:port, or [host]:port for IPv6.
struct HostPort {
  static absl::StatusOr<HostPort> Parse(std::string_view address);
  std::string ToString() const;
  // As certificates and TLS have it: without a final dot.
  std::string TlsName() const;
  // An IP address, rather than a name.
  bool IsAddress() const;
  bool IsLoopback() const;
  // 0.0.0.0 or ::, which others cannot dial.
  bool IsWildcard() const;

  std::string host;  // without brackets
  uint16_t port = 0;
};

}  // namespace genpin
