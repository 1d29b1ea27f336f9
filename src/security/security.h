#pragma once

#include <string>

namespace genpin {

// How a process secures its connections.
struct Security {
  // Holds ca.pem, and cert.pem and key.pem for a process with an identity. Empty means plain text.
  std::string tls_dir;
  // Allows plain text beyond loopback.
  bool insecure = false;
};

}  // namespace genpin
