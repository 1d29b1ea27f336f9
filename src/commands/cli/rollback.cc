#include "commands/cli/follow_rollout.h"
#include "commands/cli/operate.h"

namespace genpin {
namespace {

const Command kRollback(31, [](CLI::App& app) {
  CLI::App& command = *app.add_subcommand("rollback", "Serve an earlier generation again, under a new id");
  const auto to = std::make_shared<uint64_t>();
  command.add_option("--to", *to, "The earlier generation")->required()->check(CLI::PositiveNumber);
  const CLI::Option* accept_cost =
      command.add_flag("--accept-cost", "Go on even if the cluster may not carry it at the present load");
  const CLI::Option* no_wait = command.add_flag("--no-wait", "Return once the generation is staged");
  OnCluster(command, [=](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const uint64_t id, cluster.StageRollback(*to, !accept_cost->empty()));
    return FollowRollout(cluster, id, no_wait->empty());
  });
});

}  // namespace
}  // namespace genpin
