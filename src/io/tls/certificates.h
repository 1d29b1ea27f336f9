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

// Makes new authorities, and writes the TLS directories node/, operator/, client/, writer/ and etcd-peer/
// under `out`, which must be empty or absent. The authorities' keys go to authority/.
absl::Status MakeCertificates(const Path& out, const CertificateOptions& options);

// Replaces each cert.pem and key.pem under `out`. Without `hosts`, they name the same as before.
absl::Status RenewCertificates(const Path& out, const std::vector<std::string>& hosts);

}  // namespace genpin
