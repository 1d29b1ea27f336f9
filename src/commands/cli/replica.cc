#include "roles/replica/replica.h"

#include "base/background_log.h"
#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"

namespace genpin {
namespace {

void AddReplica(CLI::App& program) {
  CLI::App& command = *program.add_subcommand("replica", "Run a replica, which holds and scans shards");
  const auto flags = AddNodeFlags(command, NodeOptions::Role::kReplica);
  OnRun(command, [=]() -> absl::Status {
    const StopSignal stop;
    const BackgroundLog log;
    ASSIGN_OR_RETURN(const NodeOptions options, flags());
    ASSIGN_OR_RETURN(const auto replica, Replica::Start(options));
    stop.Wait();
    return absl::OkStatus();
  });
}

const Command kReplica(91, AddReplica);

}  // namespace
}  // namespace genpin
