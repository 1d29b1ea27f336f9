#include <iostream>

#include "commands/cli/operate.h"
#include "rollout/record/store/backup_holds.h"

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
    ASSIGN_OR_RETURN(const bool copying, IsBackupUnderWay(cluster.catalog()));
    const char* const fate = copying
                                 ? " will be deleted from the store when the backup that is under way ends.\n"
                                 : " is deleted from the store.\n";
    for (const uint64_t one : forgotten) std::cout << "Generation " << one << fate;
    return absl::OkStatus();
  });
});

// Both work without etcd, so that a cluster that is down can be backed up.
const Command kBackup(42, [](CLI::App& app) {
  CLI::App& backup = *app.add_subcommand("backup", "Hold back the store's clean-up while you copy the store")
                          ->require_subcommand(1);
  OnCluster(*backup.add_subcommand("begin", "Run this before the copy"),
            [](Operator& cluster) { return BeginBackup(cluster.catalog(), cluster.environment().Random()); });
  OnCluster(*backup.add_subcommand("end", "Run this after the copy, which is whole only if it succeeds"),
            [](Operator& cluster) -> absl::Status {
              RETURN_IF_ERROR(EndBackup(cluster.catalog()));
              cluster.CallForSweep().IgnoreError();  // The next is due within minutes anyway.
              return absl::OkStatus();
            });
});

}  // namespace
}  // namespace genpin
