#include "io/tls/security.h"

#include "base/status.h"
#include "io/tls/address.h"

namespace genpin {

absl::Status CheckListen(const Security& security, std::string_view address) {
  ASSIGN_OR_RETURN(const HostPort parsed, HostPort::Parse(address));
  if (security.tls() || security.insecure || parsed.IsLoopback()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("refusing to listen on ", address,
                   " in plain text; give --tls-dir (`genpin certs` makes one), or --insecure on a network "
                   "that you trust"));
}

}  // namespace genpin
