#include <iostream>
#include <memory>

#include "absl/strings/str_join.h"
#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/local_cluster/cluster_file.h"
#include "commands/local_cluster/local_cluster.h"
#include "commands/local_cluster/local_http.h"

namespace genpin {
namespace {

constexpr int kMostNodes = 4096;

struct Settings {
  std::string directory;
  ClusterShape shape;
  std::vector<std::string> names;
  uint32_t more_replicas = 0;
  uint32_t more_gateways = 0;
};

CLI::App& AddVerb(CLI::App& cluster, const char* verb, const char* help, Settings& settings) {
  CLI::App& command = *cluster.add_subcommand(verb, help);
  command.add_option("--dir", settings.directory, "The cluster's directory")->required()->type_name("DIR");
  return command;
}

absl::Status Up(const Settings& settings) {
  ASSIGN_OR_RETURN(const pb::LocalCluster cluster, ClusterUp(settings.directory, settings.shape));
  const Security security = SecurityOf(cluster, "client");
  std::cout << cluster.shards() << " shards x " << cluster.replicas() << " replicas are up in "
            << settings.directory
            << "\ngRPC:        " << absl::StrJoin(GrpcAddresses(cluster, kGatewayRole), ",")
            << "\nJSON:        " << UrlOf(security, HttpAddresses(cluster, kGatewayRole).at(0))
            << "/v1/candidates\nStatus page: "
            << UrlOf(security, HttpAddresses(cluster, kControllerRole).at(0)) << "/\n";
  return absl::OkStatus();
}

absl::Status Add(const Settings& settings) {
  if (settings.more_replicas + settings.more_gateways == 0) {
    return absl::InvalidArgumentError("say what to add with --replicas or --gateways");
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> names,
                   ClusterAdd(settings.directory, settings.more_replicas, settings.more_gateways));
  std::cout << absl::StrJoin(names, "\n") << '\n';
  return absl::OkStatus();
}

void AddCluster(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Run a whole cluster on this machine");
  cluster.require_subcommand(1);
  auto settings = std::make_shared<Settings>();
  const CLI::Validator count = CLI::Range(1, kMostNodes).description("");

  CLI::App& up = AddVerb(cluster, "up", "Create a cluster, or start a stopped one with its data", *settings);
  up.add_option("--shards", settings->shape.shards, "Shards of the index (default: the store's, or 4)")
      ->check(count);
  up.add_option("--replicas", settings->shape.replicas,
                "The least copies of each shard (default: the store's, or 2)")
      ->check(count);
  up.add_option("--hosts", settings->shape.hosts,
                "Replica processes, which share all copies (default: one for each copy)")
      ->check(count);
  up.add_option(
        "--row-width", settings->shape.row_width,
        "The most replica processes that one request goes to (default: 16 with --hosts, else --shards)")
      ->check(count);
  up.add_option("--gateways", settings->shape.gateways, "Gateways (default: 1)")->check(count);
  up.add_option("--store", settings->shape.store, "A store, or s3 to start SeaweedFS (default: DIR/store)")
      ->type_name("URL");
  // This keeps the machine's other users out of the cluster. It is off because it costs 10 to 20 µs a
  // request, and curl and browsers then need the authority. Turn it on on a shared machine, or to try out a
  // deployment. See journal/security.md.
  up.add_flag("--tls", settings->shape.tls, "Use TLS, with the certificates in DIR/certs, made if absent");
  OnRun(up, [=] { return Up(*settings); });

  CLI::App& restart = AddVerb(cluster, "restart", "Start nodes again, at the same addresses", *settings);
  restart.add_option("names", settings->names, "The nodes (default: every one that is stopped)");
  OnRun(restart, [=] { return ClusterRestart(settings->directory, settings->names); });

  CLI::App& add = AddVerb(cluster, "add", "Add nodes, and print their names", *settings);
  add.add_option("--replicas", settings->more_replicas, "Replica processes to add, in all")->check(count);
  add.add_option("--gateways", settings->more_gateways, "Gateways to add")->check(count);
  OnRun(add, [=] { return Add(*settings); });

  CLI::App& down = AddVerb(cluster, "down", "Stop every node, and keep the data", *settings);
  OnRun(down, [=] { return ClusterDown(settings->directory); });
}

const Command kCluster(0, AddCluster);

}  // namespace
}  // namespace genpin
