#include "roles/controller/controller.h"

#include <malloc.h>
#include <unistd.h>

#include <csignal>

#include "base/background_log.h"
#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"

namespace genpin {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

void Add(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("controller", "Run a controller, which places replicas and runs rollouts");
  const Flags<NodeOptions> flags = AddControllerFlags(command);
  const auto options = std::make_shared<ControllerOptions>();
  const auto megabytes = std::make_shared<uint32_t>(options->store_cap.bytes_per_second / kMegabyte);
  command.add_option("--shards", options->shards, "Create the cluster with this many shards, if it is new")
      ->check(CLI::Range(1, UINT16_MAX));
  command.add_option("--replicas", options->replicas, "Replicas of each shard in a new cluster (3)")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--row-width", options->row_width,
                  "The most replicas that one request goes to; further ones hold further copies")
      ->check(CLI::Range(1, UINT16_MAX))
      ->capture_default_str();
  command
      .add_option("--store-readers", options->store_cap.readers, "The most nodes that read the store at once")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_option("--store-rate", *megabytes, "The most MB/s that all nodes together read from the store")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  // Off by default. It lets an upload service add videos over gRPC, served within a second, with no access of
  // its own to etcd or the store. It is off because an upgrade must not open a port that writes. Turn it on
  // for such a service; `genpin items` does not need it. See journal/item-log.md.
  command
      .add_option("--items-listen", options->items_listen,
                  "Where to serve the gRPC service Items, for writers")
      ->type_name("HOST:PORT");
  OnRun(command, [=]() -> absl::Status {
    // By default these rise with the largest block that is freed, and each thread's heap then keeps its peak.
    mallopt(M_MMAP_THRESHOLD, 1 << 20);
    mallopt(M_TRIM_THRESHOLD, 4 << 20);
    const StopSignal stop;
    const BackgroundLog log;
    ASSIGN_OR_RETURN(const NodeOptions node, flags());
    if (!options->items_listen.empty()) RETURN_IF_ERROR(CheckListen(node.security, options->items_listen));
    options->name = node.name;
    options->etcd = node.etcd;
    options->store = node.store;
    options->listen = node.http_listen;
    options->security = node.security;
    options->store_cap.bytes_per_second = *megabytes * kMegabyte;
    absl::Status failure;
    options->give_up = [&](const absl::Status& why) {
      failure = why;
      kill(getpid(), SIGTERM);
    };
    ASSIGN_OR_RETURN(std::unique_ptr<Controller> controller, Controller::Start(*options));
    stop.Wait();
    controller.reset();
    return failure;
  });
}

const Command kCommand(92, Add);

}  // namespace
}  // namespace genpin
