#include "commands/cli/command.h"
#include "commands/cli/follow_rollout.h"

namespace genpin {
namespace {

const Command kRollback(31, [](CLI::App& app) {
  CLI::App& command = *app.add_subcommand("rollback", "Serve an earlier generation again, under a new id");
  const auto to = std::make_shared<uint64_t>();
  command.add_option("--to", *to, "The earlier generation")->required()->check(CLI::PositiveNumber);
  RolloutCommand::Define(command, [to](Operator& cluster, RolloutCommand& rollout) {
    return rollout.StageAndFollow(
        cluster, [&] { return cluster.StageRollback(*to, rollout.stage_options()); },
        [&](const auto& generation, const pb::Manifest&) { return generation.rollback_of() == *to; });
  });
});

}  // namespace
}  // namespace genpin
