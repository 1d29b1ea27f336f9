#include "commands/publish/publish.h"

#include "base/status.h"
#include "base/threads.h"
#include "commands/cli/command.h"
#include "commands/cli/follow_rollout.h"
#include "commands/cli/options.h"
#include "commands/cli/progress_bar.h"

namespace genpin {
namespace {

struct Arguments {
  PublishOptions publish;
  StageOptions stage;
  bool no_wait = false;
};

absl::StatusOr<uint64_t> CheckAndStage(Operator& cluster, const Arguments& arguments) {
  // The checks take a core for minutes in all, and this machine may be serving.
  LeaveCoresToOthers();
  LowerThreadPriority();
  ProgressBar bar;
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, cluster.ReadConfig());
  ASSIGN_OR_RETURN(const CheckedPair pair, CheckPair(arguments.publish, config.shards(), bar.AsProgress()));
  bar.Print(Report(pair));
  return StoreAndStage(cluster, pair, arguments.stage, bar.AsProgress());
}

const Command kPublish(21, [](CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("publish", "Check a tower and its index, and roll them out as a new generation");
  const Flags<OperatorTarget> target = AddOperatorFlags(command);
  const auto arguments = std::make_shared<Arguments>();
  PublishOptions& options = arguments->publish;
  command.add_option("--tower", options.tower, "The user tower, as ONNX")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_option("--index", options.index, "What `genpin index build` wrote")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--histories", options.histories, "About 10,000 sample requests, as JSON Lines")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_option("--tower-run", options.tower_run, "The training run of a tower that has no metadata");
  command.add_flag("--exact", options.exact, "Scan the whole catalog for every request");
  command.add_flag("--allow-weak-pair", options.allow_weak_pair,
                   "Go on even if users' own items score no better than random ones");
  command.add_flag("--accept-cost", arguments->stage.accept_cost,
                   "Go on even if the cluster may not carry it at the present load");
  command.add_flag("--no-wait", arguments->no_wait, "Return once the generation is staged");
  OnRun(command, [target, arguments]() -> absl::Status {
    ASSIGN_OR_RETURN(const OperatorTarget where, target());
    ASSIGN_OR_RETURN(Operator cluster, Operator::Open(where.etcd, where.store, where.security));
    ASSIGN_OR_RETURN(const uint64_t id, CheckAndStage(cluster, *arguments));
    return FollowRollout(cluster, id, !arguments->no_wait);
  });
});

}  // namespace
}  // namespace genpin
