#include "roles/gateway/gateway.h"

#include "base/background_log.h"
#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/cli/options.h"

namespace genpin {
namespace {

void AddGateway(CLI::App& program) {
  CLI::App& command = *program.add_subcommand("gateway", "Run a gateway, which answers clients' requests");
  const auto flags = AddNodeFlags(command, NodeOptions::Role::kGateway);
  OnRun(command, [=]() -> absl::Status {
    const StopSignal stop;
    const BackgroundLog log;
    ASSIGN_OR_RETURN(const NodeOptions options, flags());
    ASSIGN_OR_RETURN(const auto gateway, Gateway::Start(options));
    stop.Wait();
    return absl::OkStatus();
  });
}

const Command kGateway(90, AddGateway);

}  // namespace
}  // namespace genpin
