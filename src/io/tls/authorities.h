#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

namespace genpin {

// The file of authorities for servers outside the cluster: the one that the environment's `variable` names,
// or the system's. libcurl's own default is a path on the machine that built it.
inline std::string TrustedAuthorities(const char* variable) {
  if (const char* const bundle = std::getenv(variable)) return bundle;
  const char* const red_hat = "/etc/pki/tls/certs/ca-bundle.crt";
  return std::filesystem::exists(red_hat) ? red_hat : "/etc/ssl/certs/ca-certificates.crt";
}

}  // namespace genpin
