#include <iostream>

#include "commands/cli/operate.h"
#include "commands/items/repair_items.h"

namespace genpin {
namespace {

const Command kRecover(41, [](CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("recover", "Rebuild etcd's record from the store, after etcd was lost");
  const CLI::Option* adopt = command.add_flag(
      "--adopt-store", "This store is the one that all nodes use, though it is behind: bring it up to etcd");
  OnCluster(command, [adopt](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const Recovery recovery, cluster.Recover(!adopt->empty()));
    std::cout << "Recovered generation " << recovery.record.floor().id() << " and takedown list "
              << recovery.record.takedowns() << ". Rollouts can go on.\n";
    for (const std::string& problem : recovery.problems) std::cerr << problem << '\n';
    if (adopt->empty()) return absl::OkStatus();
    return RepairLogEnd(cluster, [](const std::string& line) { std::cerr << line << '\n'; }).status();
  });
});

}  // namespace
}  // namespace genpin
