#include "commands/cli/options.h"

#include <boost/asio/ip/host_name.hpp>
#include <memory>

#include "absl/numeric/int128.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/local_cluster/cluster_file.h"
#include "io/tls/address.h"

namespace genpin {
namespace {

// A node's other ports follow the one that it listens on.
constexpr int kHttpPortOffset = 1;
constexpr int kPeerPortOffset = 2;

std::string CheckAddress(const std::string& address) {
  return std::string(HostPort::Parse(address).status().message());
}

// Rewrites `text` without leading zeros. Returns what is wrong with it, if anything.
std::string ToDecimal(std::string& text) {
  absl::int128 number = 0;
  if (!absl::SimpleAtoi(text, &number)) return absl::StrCat('"' + text, "\" is not a whole decimal number");
  text = absl::StrCat(number);
  return "";
}

CLI::Option* AddAddresses(CLI::App& command, const std::string& flag, std::vector<std::string>& addresses,
                          const std::string& help) {
  return command.add_option(flag, addresses, help)
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CheckAddress)
      ->type_name("HOST:PORT,...");
}

CLI::Option* AddAddress(CLI::App& command, const std::string& flag, std::string& address,
                        const std::string& help) {
  return command.add_option(flag, address, help)->check(CheckAddress)->type_name("HOST:PORT");
}

CLI::Option* AddEtcd(CLI::App& command, std::vector<std::string>& etcd) {
  return AddAddresses(command, "--etcd", etcd, "The etcd members");
}

CLI::Option* AddStore(CLI::App& command, std::string& store) {
  return command.add_option("--store", store, "A directory, or s3://bucket/prefix")->type_name("URL");
}

CLI::Option* AddCluster(CLI::App& command, std::string& directory) {
  return command.add_option("--cluster", directory, "The directory of a local cluster")->type_name("DIR");
}

void AddTlsDir(CLI::App& command, Security& security) {
  command.add_option("--tls-dir", security.tls_dir, "Use TLS, with ca.pem, cert.pem and key.pem from here")
      ->check(CLI::ExistingDirectory.description(""))
      ->type_name("DIR");
}

std::shared_ptr<NodeOptions> AddRoleFlags(CLI::App& command, const std::string& listen) {
  auto options = std::make_shared<NodeOptions>();
  options->listen = listen;
  AddEtcd(command, options->etcd)->required();
  AddStore(command, options->store)->required();
  command.add_option("--data-dir", options->data_dir, "This node's own directory; a controller keeps none")
      ->type_name("DIR");
  AddAddress(command, "--listen", options->listen, "Where to serve")->capture_default_str();
  AddAddress(command, "--advertise", options->advertise,
             "How others reach --listen (default: the same, with this machine's name for 0.0.0.0)");
  command.add_option("--zone", options->zone, "The failure zone that this node is in");
  command.add_option("--name", options->name, "Unique in the cluster (default: made from --advertise)");
  AddTlsDir(command, options->security);
  // This spares a cluster its certificates. It is off because whoever reaches a port can then read histories
  // and copy towers. Turn it on only where the network admits and encrypts for you, as a service mesh does.
  // See journal/security.md.
  command.add_flag("--insecure", options->security.insecure, "Allow plain text beyond loopback");
  return options;
}

absl::StatusOr<NodeOptions> WithRoleDefaults(NodeOptions options, std::string_view role) {
  RETURN_IF_ERROR(CheckListen(options.security, options.listen));
  if (options.advertise.empty()) {
    ASSIGN_OR_RETURN(HostPort address, HostPort::Parse(options.listen));
    if (address.IsWildcard()) address.host = boost::asio::ip::host_name();
    options.advertise = address.ToString();
  }
  if (options.name.empty()) {
    options.name =
        absl::StrCat(role, "-", absl::StrReplaceAll(options.advertise, {{":", "-"}, {"[", ""}, {"]", ""}}));
  }
  return options;
}

// Gives an `address` that was left out a port after --listen's.
absl::Status CompleteListen(const NodeOptions& options, int offset, std::string& address) {
  if (address.empty()) {
    ASSIGN_OR_RETURN(HostPort next, HostPort::Parse(options.listen));
    if (next.port == 0 || next.port + offset > UINT16_MAX) {
      return absl::InvalidArgumentError("with this --listen port, give --http-listen and --peer-listen too");
    }
    next.port += offset;
    address = next.ToString();
  }
  return CheckListen(options.security, address);
}

}  // namespace

CLI::App& AboutOneModel(CLI::App& command) {
  command.add_option("--model", "The model, if it is not `default`")->type_name("NAME");
  return command;
}

Flags<OperatorTarget> AddOperatorFlags(CLI::App& command) {
  const CLI::Option* const model = command.get_option_no_throw("--model");
  auto given = std::make_shared<OperatorTarget>();
  auto directory = std::make_shared<std::string>();
  AddCluster(command, *directory);
  AddEtcd(command, given->etcd);
  AddStore(command, given->store);
  AddTlsDir(command, given->security);
  return [=]() -> absl::StatusOr<OperatorTarget> {
    OperatorTarget target = *given;
    target.directory = *directory;
    if (model != nullptr && !model->empty()) {
      // A script's unset variable must not publish an experiment to everyone.
      if (model->as<std::string>().empty()) return absl::InvalidArgumentError("--model is empty");
      ASSIGN_OR_RETURN(target.model, ModelName::Parse(model->as<std::string>()));
    }
    if (!directory->empty()) {
      ASSIGN_OR_RETURN(const pb::LocalCluster cluster, ReadClusterFile(*directory));
      if (target.etcd.empty()) target.etcd = GrpcAddresses(cluster, kEtcdRole);
      if (target.store.empty()) target.store = cluster.store();
      if (!target.security.tls()) target.security = SecurityOf(cluster, "operator");
    }
    if (target.etcd.empty() || target.store.empty()) {
      return absl::InvalidArgumentError("name the cluster with --cluster DIR, or with --etcd and --store");
    }
    return target;
  };
}

Flags<ClientTarget> AddClientFlags(CLI::App& command) {
  auto given = std::make_shared<ClientTarget>();
  auto directory = std::make_shared<std::string>();
  AddCluster(command, *directory);
  AddAddresses(command, "--gateway", given->grpc, "The gateways to call");
  AddTlsDir(command, given->security);
  return [=]() -> absl::StatusOr<ClientTarget> {
    ClientTarget target = *given;
    target.http = target.grpc;
    if (!directory->empty()) {
      ASSIGN_OR_RETURN(const pb::LocalCluster cluster, ReadClusterFile(*directory));
      if (target.grpc.empty()) {
        target.grpc = GrpcAddresses(cluster, kGatewayRole);
        target.http = HttpAddresses(cluster, kGatewayRole);
      }
      if (!target.security.tls()) target.security = SecurityOf(cluster, "client");
    }
    if (target.grpc.empty()) {
      return absl::InvalidArgumentError("name the cluster with --cluster DIR, or with --gateway HOST:PORT");
    }
    return target;
  };
}

Flags<NodeOptions> AddNodeFlags(CLI::App& command, NodeOptions::Role role) {
  const auto given =
      AddRoleFlags(command, role == NodeOptions::Role::kGateway ? "127.0.0.1:7400" : "127.0.0.1:7410");
  given->role = role;
  command.get_option("--data-dir")->required();
  AddAddress(command, "--http-listen", given->http_listen,
             "Where to serve HTTP (default: the port after --listen)");
  AddAddress(command, "--peer-listen", given->peer_listen,
             "Where to serve probes and artifact copies (default: two ports after --listen)");
  command
      .add_option("--memory-limit", given->memory_limit,
                  "Such as 4GiB (default: the cgroup's limit, or the machine's memory)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->type_name("SIZE");
  command
      .add_option(
          "--host", given->host,
          "The machine, whose cores its nodes share (default: the host name, which in a container is not it)")
      ->type_name("NAME");
  command
      .add_option_function<double>(
          "--cores", SetCoreLimit,
          "The CPU that this node may use (default: its cgroup's quota, or all that it can run on)")
      ->check(CLI::Range(0.01, 4096.0).description(""))
      ->type_name("N");
  return [given, name = command.get_name()]() -> absl::StatusOr<NodeOptions> {
    ASSIGN_OR_RETURN(NodeOptions options, WithRoleDefaults(*given, name));
    RETURN_IF_ERROR(CompleteListen(options, kHttpPortOffset, options.http_listen));
    RETURN_IF_ERROR(CompleteListen(options, kPeerPortOffset, options.peer_listen));
    return options;
  };
}

Flags<NodeOptions> AddControllerFlags(CLI::App& command) {
  return [given = AddRoleFlags(command, "127.0.0.1:7420")] {
    given->http_listen = given->listen;
    return WithRoleDefaults(*given, kControllerRole);
  };
}

void ReadIntegersAsDecimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("INT") || type.starts_with("UINT")) option->transform(CLI::Validator(ToDecimal, ""));
  }
  for (CLI::App* below : command.get_subcommands(nullptr)) ReadIntegersAsDecimal(*below);
}

StopSignal::StopSignal() {
  sigemptyset(&signals_);
  sigaddset(&signals_, SIGTERM);
  sigaddset(&signals_, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
}

int StopSignal::Wait() const {
  int received = 0;
  sigwait(&signals_, &received);
  return received;
}

}  // namespace genpin
