#include <iostream>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/cli/command.h"
#include "commands/cli/follow_rollout.h"
#include "io/store/deadline.h"
#include "rollout/items/item_gap.h"

namespace genpin {
namespace {

absl::Status SayGap(Operator& cluster, const pb::Claim& claim) {
  const StoreDeadline deadline(std::chrono::minutes(1));
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  std::string left;
  for (const pb::HistoryEntry& entry : record.history()) {
    if (HasServed(entry) && entry.claim().generation().id() < claim.generation().id())
      left = entry.claim().training_run();
  }
  if (left.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<int64_t> gap,
                   ListMissing(cluster.etcd(), cluster.catalog(), record, claim.training_run(), left));
  if (gap.empty()) return absl::OkStatus();
  std::cerr << absl::StrFormat(
      "It lacks %d of the items that were added to training run \"%s\". `genpin items missing --training-run "
      "%s --from-run %s` lists them, for you to add.\n",
      gap.size(), left, claim.training_run(), left);
  return absl::OkStatus();
}

// A canary's retreat names the floor that it found, which may itself be a rollback to `to`.
bool GoesBackTo(Operator& cluster, uint64_t to, const pb::ClusterStatus::Generation& generation) {
  if (generation.rollback_of() == to) return true;
  const absl::StatusOr<pb::Claim> target = cluster.catalog().ReadClaim(to);
  return generation.rollback_of() != 0 && target.ok() &&
         target->generation().manifest() == generation.manifest();
}

const Command kRollback(31, [](CLI::App& app) {
  CLI::App& command = *app.add_subcommand("rollback", "Serve an earlier generation again, under a new id");
  const auto to = std::make_shared<uint64_t>();
  command.add_option("--to", *to, "The earlier generation")->required()->check(CLI::PositiveNumber);
  RolloutCommand::Define(command, [to](Operator& cluster, RolloutCommand& rollout) {
    pb::Claim claim;
    const auto stage = [&]() -> absl::StatusOr<pb::Claim> {
      ASSIGN_OR_RETURN(claim, cluster.StageRollback(*to, rollout.stage_options()));
      return claim;
    };
    RETURN_IF_ERROR(rollout.StageAndFollow(cluster, stage, [&](const auto& generation, const pb::Manifest&) {
      return GoesBackTo(cluster, *to, generation);
    }));
    // It comes last, so that it can neither delay nor fail the rollback.
    if (const absl::Status said = SayGap(cluster, claim); !said.ok())
      std::cerr << "Cannot tell whether it lacks added items: " << said.message() << '\n';
    return absl::OkStatus();
  });
});

}  // namespace
}  // namespace genpin
