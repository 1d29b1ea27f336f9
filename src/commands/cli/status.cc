#include <iostream>

#include "commands/cli/operate.h"
#include "rollout/record/status/status_view.h"

namespace genpin {
namespace {

const Command kStatus(30, [](CLI::App& app) {
  CLI::App& command = *app.add_subcommand("status", "Show what serves, and what a rollout waits for");
  const CLI::Option* json = command.add_flag("--json", "Print everything, as JSON");
  OnCluster(AboutOneModel(command), [json](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const pb::ClusterStatus status, cluster.ReadStatus());
    std::cout << (*json ? StatusJson(status) + "\n" : StatusText(status));
    return absl::OkStatus();
  });
});

}  // namespace
}  // namespace genpin
