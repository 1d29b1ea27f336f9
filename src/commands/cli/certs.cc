#include <iostream>
#include <memory>

#include "base/status.h"
#include "commands/cli/command.h"
#include "io/tls/certificates.h"

namespace genpin {
namespace {

void AddCerts(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("certs", "Make TLS certificates for a trial");
  auto out = std::make_shared<std::string>();
  auto options = std::make_shared<CertificateOptions>();
  command.add_option("--out", *out, "A new directory")->required()->type_name("DIR");
  command.add_option("--host", options->hosts, "Names or addresses of etcd, gateways and controllers")
      ->delimiter(',')
      ->type_name("HOST,...");
  command.add_flag("--client-certificates", options->client_certificates,
                   "Admit only clients that show a certificate");
  OnRun(command, [=] {
    const Path directory = *out;
    RETURN_IF_ERROR(MakeCertificates(directory, *options));
    std::cout << "Give as --tls-dir:\n"
              << "  " << (directory / "node").string() << " to gateways, replicas and controllers\n"
              << "  " << (directory / "operator").string() << " to publish, status and the like\n"
              << "  " << (directory / "client").string() << " to clients\n";
    return absl::OkStatus();
  });
}

const Command kCerts(95, AddCerts);

}  // namespace
}  // namespace genpin
