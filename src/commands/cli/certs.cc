#include <iostream>
#include <memory>

#include "base/status.h"
#include "commands/cli/command.h"
#include "io/tls/certificates.h"

namespace genpin {
namespace {

void AddCerts(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("certs", "Make or renew a cluster's TLS certificates");
  auto out = std::make_shared<std::string>();
  auto options = std::make_shared<CertificateOptions>();
  command.add_option("--out", *out, "A new directory, or with --renew an earlier one")
      ->required()
      ->type_name("DIR");
  command.add_option("--host", options->hosts, "Names or addresses of etcd, gateways and controllers")
      ->delimiter(',')
      ->type_name("HOST,...");
  // This keeps strangers from asking for candidates. It is off because every caller then needs a certificate,
  // and its renewal. Turn it on if others can reach the gateways. See journal/security.md.
  CLI::Option* clients = command.add_flag("--client-certificates", options->client_certificates,
                                          "Admit only clients that show a certificate");
  const CLI::Option* renew =
      command
          .add_flag("--renew",
                    "Issue new certificates under the same authority, by default for the same hosts")
          ->excludes(clients);
  OnRun(command, [=] {
    const Path directory = *out;
    RETURN_IF_ERROR(*renew ? RenewCertificates(directory, options->hosts)
                           : MakeCertificates(directory, *options));
    std::cout << "Give as --tls-dir:\n"
              << "  " << (directory / "node").string() << " to gateways, replicas and controllers\n"
              << "  " << (directory / "operator").string() << " to publish, status and the like\n"
              << "  " << (directory / "client").string() << " to clients\n"
              << "  " << (directory / "writer").string() << " to services that add items\n"
              << (directory / "etcd-peer").string() << " is for etcd's peer port. Keep "
              << (directory / "authority").string() << " off the servers, for --renew.\n";
    return absl::OkStatus();
  });
}

const Command kCerts(95, AddCerts);

}  // namespace
}  // namespace genpin
