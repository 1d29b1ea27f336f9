#include <iostream>

#include "commands/cli/operate.h"

namespace genpin {
namespace {

const Command kKeep(34, [](CLI::App& app) {
  CLI::App& command = *app.add_subcommand("keep", "Keep a generation for rollback, however many follow it");
  const auto id = std::make_shared<uint64_t>();
  command.add_option("generation", *id, "One that serves or has served")
      ->required()
      ->check(CLI::PositiveNumber);
  const CLI::Option* undo = command.add_flag("--undo", "Leave it to the usual clean-up again");
  OnCluster(AboutOneModel(command), [id, undo](Operator& cluster) -> absl::Status {
    RETURN_IF_ERROR(undo->empty() ? cluster.Keep(*id) : cluster.StopKeeping(*id));
    std::cout << "Generation " << *id
              << (undo->empty() ? " is kept.\n" : " is left to the usual clean-up.\n");
    return absl::OkStatus();
  });
});

const Command kForget(34, [](CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("forget", "Delete an earlier generation from the store and from the nodes' disks");
  const auto id = std::make_shared<uint64_t>();
  command.add_option("generation", *id, "One that no longer serves")->required()->check(CLI::PositiveNumber);
  OnCluster(AboutOneModel(command), [id](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const std::vector<uint64_t> forgotten, cluster.Forget(*id));
    for (const uint64_t one : forgotten) std::cout << "Generation " << one << " is deleted from the store.\n";
    return absl::OkStatus();
  });
});

}  // namespace
}  // namespace genpin
