#include "commands/cli/follow_rollout.h"
#include "commands/cli/operate.h"

namespace genpin {
namespace {

const Command kPromote(22, [](CLI::App& app) {
  CLI::App& command = *app.add_subcommand("promote", "Give the canary all requests");
  const auto generation = std::make_shared<uint64_t>();
  command.add_option("generation", *generation, "The canary")->required()->check(CLI::PositiveNumber);
  const CLI::Option* no_wait = command.add_flag("--no-wait", "Return without waiting for the cutover");
  OnRun(command, [generation, no_wait, target = AddOperatorFlags(AboutOneModel(command))] {
    return MoveShards(target, [&](Operator& cluster) -> absl::Status {
      ASSIGN_OR_RETURN(const pb::Claim claim, cluster.Promote(*generation));
      return FollowRollout(cluster, claim, {.no_wait = !no_wait->empty(), .promotes = true});
    });
  });
});

}  // namespace
}  // namespace genpin
