#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "io/tls/security.h"

namespace genpin {

// The PEM text of a TLS directory, checked so that an error can name the file at fault.
struct TlsFiles {
  // An optional file is required once `in_use` has it, so that losing it drops no check and no identity.
  // `cert` and `key` stay empty if the directory has neither.
  static absl::StatusOr<TlsFiles> ForCaller(const Security& security, const TlsFiles& in_use);
  static absl::StatusOr<TlsFiles> ForListener(const Security& security, Audience audience,
                                              const TlsFiles& in_use);

  std::string authority;         // ca.pem
  std::string client_authority;  // client-ca.pem or writer-ca.pem, if one counts here
  // The authorities that the other side's certificate must come from. Empty if it needs none.
  std::string trusted;
  std::string cert;
  std::string key;
};

}  // namespace genpin
