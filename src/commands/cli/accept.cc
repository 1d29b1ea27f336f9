#include "commands/cli/follow_rollout.h"
#include "commands/cli/operate.h"

namespace genpin {
namespace {

const Command kAccept(33, [](CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("accept", "Let a generation go on that is held, or that waits for spare copies");
  const auto acceptance = std::make_shared<Acceptance>();
  command.add_option("generation", acceptance->generation,
                     "The staged generation; needed if another has been held lately");
  command
      .add_option("--for", acceptance->objections,
                  "The reasons, as `genpin status` names them; needed if they have changed")
      ->delimiter(',')
      ->allow_extra_args(false);
  const CLI::Option* no_wait = command.add_flag("--no-wait", "Return without waiting for the cutover");
  OnCluster(AboutOneModel(command), [acceptance, no_wait](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const pb::Claim claim, cluster.Accept(*acceptance));
    return FollowRollout(cluster, claim, {.no_wait = !no_wait->empty()});
  });
});

}  // namespace
}  // namespace genpin
