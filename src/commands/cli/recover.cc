#include <iostream>

#include "commands/cli/operate.h"

namespace genpin {
namespace {

const Command kRecover(41, [](CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("recover", "Rebuild etcd's record from the store, after etcd was lost");
  OnCluster(command, [](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const pb::Record record, cluster.Recover());
    std::cout << "Recovered generation " << record.floor().id() << " and takedown list " << record.takedowns()
              << ". Rollouts can go on.\n";
    return absl::OkStatus();
  });
});

}  // namespace
}  // namespace genpin
