#include <iostream>

#include "commands/cli/operate.h"

namespace genpin {
namespace {

const Command kAbort(32, [](CLI::App& app) {
  OnCluster(AboutOneModel(*app.add_subcommand("abort", "Withdraw the staged generation")),
            [](Operator& cluster) -> absl::Status {
              ASSIGN_OR_RETURN(const pb::Claim claim, cluster.Abort());
              std::cout << "Generation " << claim.generation().id() << " is aborted, and will never serve.\n";
              return absl::OkStatus();
            });
});

}  // namespace
}  // namespace genpin
