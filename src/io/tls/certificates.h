#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "base/file.h"

namespace genpin {

struct CertificateOptions {
  // Names and addresses by which etcd, gateways and controllers are dialled, besides loopback.
  std::vector<std::string> hosts;
  // Makes a second authority for clients, whose certificates gateways and controllers then demand.
  bool client_certificates = false;
};

// Makes a new authority, and writes the TLS directories node/, operator/ and client/ under `out`,
// which must be empty or absent. The authority's key is not kept.
absl::Status MakeCertificates(const Path& out, const CertificateOptions& options);

}  // namespace genpin
