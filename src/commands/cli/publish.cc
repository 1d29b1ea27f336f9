#include "commands/publish/publish.h"

#include <cmath>
#include <thread>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/crash_notice.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/cli/command.h"
#include "commands/cli/export_directory.h"
#include "commands/cli/follow_rollout.h"
#include "commands/cli/progress_bar.h"
#include "commands/publish/scratch_directory.h"
#include "roles/controller/cutover/attribute_hold.h"
#include "roles/controller/cutover/holds.h"
#include "roles/node/loading/memory.h"
#include "rollout/items/unmended_writes.h"
#include "rollout/manifest/choices.h"
#include "rollout/operator/precedence.h"
#include "rollout/record/objections.h"
#include "search/format/description.h"

namespace genpin {
namespace {

struct Arguments {
  PublishOptions publish;
  ExportArguments exported;
  bool dry_run = false;
};

void AddFigures(const CheckedPair& pair, pb::RolloutReport& report) {
  const pb::Manifest& manifest = pair.manifest;
  report.set_checkpoint(manifest.index().seal().checkpoint());
  if (pair.change) {
    report.set_items_added(static_cast<double>(pair.change->added));
    report.set_items_removed(static_cast<double>(pair.change->removed));
  }
  if (manifest.judgement().compared()) {
    report.set_hit_rate(manifest.judgement().hit_rate());
    report.set_serving_hit_rate(manifest.judgement().serving_hit_rate());
  }
  report.set_training_run(manifest.training_run());
  report.set_items(static_cast<double>(manifest.index().items()));
  report.set_tower_cpu_us(manifest.tower_cpu_us());
  report.set_gateway_cpu_us(manifest.calibration().gateway_cpu_us());
  report.set_replica_cpu_us(manifest.calibration().replica_cpu_us());
  report.set_shards(manifest.index().shards_size());
  uint64_t shard_bytes = 0;
  for (uint32_t shard = 0; shard < report.shards(); ++shard) shard_bytes += MemoryToLoad(manifest, shard);
  report.set_replica_memory_bytes(static_cast<double>(shard_bytes));
  report.set_gateway_memory_bytes(static_cast<double>(MemoryToLoad(manifest, std::nullopt)));
}

// Prints the holds that the controller will find in the manifests and the store, and names them in `report`.
// Those for cost, latency and refusals depend on live traffic.
absl::Status ForetellHolds(const StoreLayout& catalog, const CheckedPair& pair, const StageOptions& options,
                           ProgressBar& bar, pb::RolloutReport& report) {
  Profiles profiles{.serving = ProfileOf(pair.serving), .staged = ProfileOf(pair.manifest)};
  ASSIGN_OR_RETURN(profiles.staged.precedent, FindPrecedent(catalog, pair.manifest));
  for (const auto& [name, text] :
       std::vector<Objection>{{objection::kSmall, options.accept_cost ? "" : LosesCatalog(profiles)},
                              {objection::kRolledBack, WasRolledBack(profiles)},
                              {objection::kOlder, options.allow_older ? "" : IsOlder(profiles, {})},
                              {objection::kRequiredFilter, DropsRequiredFilters(profiles)},
                              {objection::kLostWrites, DescribeLostWrites(pair.manifest.lost_writes())},
                              {objection::kQuality, AnswersWorse(profiles)},
                              {objection::kQuality, LooksUnwritten(profiles)},
                              {objection::kQuality, IsDoubted(profiles)}}) {
    if (text.empty()) continue;
    bar.Print(absl::StrCat("It will be held: it ", text, "."));
    if (std::ranges::count(report.holds(), name) == 0) report.add_holds(name);
  }
  return absl::OkStatus();
}

// Refuses, as staging would now, if another generation comes first.
absl::Status CheckMayStage(Operator& cluster, const pb::Manifest& manifest, const StageOptions& options) {
  pb::Claim claim;
  claim.set_training_run(manifest.training_run());
  claim.set_older_allowed(options.allow_older);
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  return Precedence(cluster.catalog(), claim).Check(record);
}

// Before the checks, which take minutes. One that is about to end is left to the staging.
absl::Status CheckNoCanary(Operator& cluster) {
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  if (!record.has_canary() || record.canary().course() != pb::Canary::UNDECIDED) return absl::OkStatus();
  return Precedence(cluster.catalog(), {}).Check(record);
}

// The checks take a core for minutes in all, and this machine may be serving. So each step looks how idle it
// is.
void YieldToOthers() {
  const auto idle = std::make_shared<IdleCpu>();
  std::this_thread::sleep_for(IdleCpu::kShortest);
  EnterBackground({.threads = [idle] { return ThreadsBesideOthers(CoreCount(), idle->Share()); }});
}

// Not left to the parser, whose errors --json does not print.
absl::Status CheckExists(const Arguments& arguments) {
  const PublishOptions& options = arguments.publish;
  const bool builds = !arguments.exported.directory.empty();
  if (!builds && (options.tower.empty() || options.index.empty() || options.histories.empty()))
    return absl::InvalidArgumentError("give an export's directory, or else --tower, --index and --histories");
  const std::string no_index = builds ? "" : CLI::ExistingDirectory(options.index.string());
  for (const auto& [flag, why] :
       {std::pair("--tower", CLI::ExistingFile(options.tower.string())), std::pair("--index", no_index),
        std::pair("--histories", CLI::ExistingPath(options.histories.string()))}) {
    if (!why.empty()) return absl::NotFoundError(absl::StrCat(flag, ": ", why));
  }
  return absl::OkStatus();
}

// Against the generation that serves now. Prints what it finds, and begins the report anew.
absl::StatusOr<CheckedPair> Check(Operator& cluster, const pb::ClusterConfig& config,
                                  const Arguments& arguments, ProgressBar& bar, RolloutCommand& rollout) {
  rollout.report().Clear();
  rollout.report().set_outcome("checked");
  ASSIGN_OR_RETURN(const Baseline baseline, ReadBaseline(cluster));
  ASSIGN_OR_RETURN(CheckedPair pair, CheckPair(arguments.publish, config.cluster_id(), cluster.catalog(),
                                               baseline, bar.AsProgress()));
  bar.Print(Report(pair));
  ASSIGN_OR_RETURN(const pb::ClusterStatus status, cluster.ReadStatus());
  if (const uint32_t shards = pair.manifest.index().shards_size(); shards != status.shards()) {
    rollout.report().set_reshards_from(status.shards());
    bar.Print(absl::StrFormat(
        "This reshards the cluster from %d shards to %d. To keep them, build the index with --shards %d.",
        status.shards(), shards, status.shards()));
  }
  AddFigures(pair, rollout.report());
  bar.Print(
      absl::StrFormat("Memory: %.0f MiB for one copy of all shards, and %.0f MiB on each gateway. A rollout "
                      "needs that beside "
                      "the serving generation.",
                      std::ceil(rollout.report().replica_memory_bytes() / (1 << 20)),
                      std::ceil(rollout.report().gateway_memory_bytes() / (1 << 20))));
  RETURN_IF_ERROR(ForetellHolds(cluster.catalog(), pair, rollout.stage_options(), bar, rollout.report()));
  return pair;
}

// With --if-serving the staging is refused then, or finds that this is a retry.
absl::StatusOr<bool> MustCheckAgain(Operator& cluster, const CheckedPair& pair, const StageOptions& options) {
  if (options.if_serving) return false;
  ASSIGN_OR_RETURN(const GenerationKey serving, ReadServingGeneration(cluster));
  return serving.manifest != pair.manifest.judgement().baseline().manifest();
}

absl::Status CheckAndStage(Operator& cluster, const pb::ClusterConfig& config, const Arguments& arguments,
                           RolloutCommand& rollout) {
  ProgressBar bar;
  ASSIGN_OR_RETURN(CheckedPair pair, Check(cluster, config, arguments, bar, rollout));
  if (arguments.dry_run) RETURN_IF_ERROR(CheckMayStage(cluster, pair.manifest, rollout.stage_options()));
  if (arguments.dry_run && !rollout.report().holds().empty()) {
    return rollout.EndAsHeld(absl::StrCat("it would be held for ",
                                          absl::StrJoin(rollout.report().holds(), " and "),
                                          ". This was a dry run: nothing was stored or staged"));
  }
  if (arguments.dry_run) {
    bar.Print("The checks passed. This was a dry run: nothing was stored or staged.");
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(std::optional<StoredPair> stored, StorePair(cluster.catalog(), pair, bar.AsProgress()));
  bar.Print("The files are stored.");
  // Staging refuses what this misses.
  while (MustCheckAgain(cluster, pair, rollout.stage_options()).value_or(false)) {
    bar.Print("Another generation has begun to serve, so the export is compared with that one.");
    ASSIGN_OR_RETURN(pair, Check(cluster, config, arguments, bar, rollout));
    ASSIGN_OR_RETURN(StoredPair again, StorePair(cluster.catalog(), pair, bar.AsProgress()));
    stored.emplace(std::move(again));
  }
  const auto stage = [&] {
    const Reservation held = std::move(stored->reservation);
    return cluster.Stage(stored->manifest_digest, rollout.stage_options());
  };
  return rollout.StageAndFollow(cluster, stage, [&](const auto&, const pb::Manifest& serving) {
    return HaveSameChoices(serving, pair.manifest);
  });
}

absl::StatusOr<std::string> TrainingRunOf(const Arguments& arguments) {
  if (!arguments.exported.directory.empty()) return arguments.exported.index.build.training_run;
  ASSIGN_OR_RETURN(const pb::IndexDescription index, ReadIndexDescription(arguments.publish.index));
  return index.training_run();
}

absl::Status Publish(Operator& cluster, Arguments arguments, RolloutCommand& rollout) {
  const CrashNotice notice(
      "publish crashed, as it may if its files change under it; `genpin status` shows whether it staged "
      "them");
  const bool builds = !arguments.exported.directory.empty();
  if (builds) RETURN_IF_ERROR(FindExportFiles(arguments.exported, arguments.publish));
  RETURN_IF_ERROR(CheckExists(arguments));
  YieldToOthers();
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, cluster.ReadConfig());
  RETURN_IF_ERROR(CheckNoCanary(cluster));
  if (absl::Status expected = cluster.CheckServing(rollout.stage_options()); !expected.ok()) {
    ASSIGN_OR_RETURN(const std::string run, TrainingRunOf(arguments));
    const auto same_run = [&](const auto&, const pb::Manifest& serving) {
      return serving.training_run() == run;
    };
    if (arguments.dry_run || !rollout.EarlierRun(cluster, same_run)) return expected;
  }
  if (!builds) return CheckAndStage(cluster, config, arguments, rollout);
  return WithScratchDirectory([&](const Path& scratch) {
    arguments.publish.index = scratch / "index";
    RETURN_IF_ERROR(BuildExportIndex(cluster, arguments.exported, arguments.publish.index));
    return CheckAndStage(cluster, config, arguments, rollout);
  });
}

void AddPortFlags(CLI::App& command, pb::TowerPorts& ports) {
  CLI::App& group =
      *command.add_option_group("Tower", "For what the tower's metadata, names and types leave open");
  group.add_option("--ids-input", *ports.mutable_ids_input(), "The input that takes the history's ids");
  group.add_option("--weights-input", *ports.mutable_weights_input(), "The input that takes their weights");
  group.add_option("--mask-input", *ports.mutable_mask_input(), "The input that is true for views");
  group.add_option("--padding-mask-input", *ports.mutable_padding_mask_input(),
                   "The input that is true for padding");
  group.add_option("--length-input", *ports.mutable_length_input(),
                   "The input that takes the number of views");
  group.add_option("--output", *ports.mutable_output(), "The output that is the user vector");
  const auto set_side = [&ports](const std::string& side) {
    ports.set_padding(side == "left" ? pb::TowerPorts::LEFT : pb::TowerPorts::RIGHT);
  };
  group
      .add_option_function<std::string>("--padding", set_side,
                                        "The side that training padded; asked for if it matters")
      ->check(CLI::IsMember({"left", "right"}));
  group.add_option_function<int64_t>(
      "--padding-id", [&ports](int64_t id) { ports.set_padding_id(id); },
      "The id that training padded with; asked for if it matters");
  // Batches read the weights once for many users, which saves most of the CPU of a tower with large dense
  // layers. It is off because the proof that a graph keeps users apart takes the runtime's operators on
  // trust. Turn it on if the tower is a large part of a request's cost. See journal/tower-processes.md.
  group.add_flag_callback(
      "--batch-users", [&ports] { ports.set_batches(true); },
      "Run several users at once, which is cheaper, if the graph is proved to keep them apart");
}

const Command kPublish(21, [](CLI::App& app) {
  CLI::App& command = *app.add_subcommand("publish", "Check an export, and roll it out as a new generation");
  const auto arguments = std::make_shared<Arguments>();
  PublishOptions& options = arguments->publish;
  CLI::Option* const directory = AddExportFlags(command, arguments->exported);
  command.add_option("--index", options.index, "In place of an export: what `genpin index build` wrote")
      ->excludes(directory);
  command.add_option("--tower", options.tower, "The user tower, as ONNX; by default the export's tower.onnx");
  command.add_option(
      "--histories", options.histories,
      "About 10,000 sample requests, as JSON Lines or Parquet; by default the export's histories.jsonl");
  command.add_option(
      "--holdout", options.holdout,
      "Requests that training has not seen, on which to compare quality in place of --histories");
  // This spares a pipeline the sealing of its exports. It is off because a stale or partial half can then go
  // live. Turn it on only until the pipeline seals them. See journal/proofs-and-guesses.md.
  command
      .add_flag("--unsealed", options.unsealed,
                "Admit an export without a seal, and guess whether its halves belong together")
      ->envname("GENPIN_UNSEALED");
  // This admits a tower whose table for a feature has no row for new values. It is off because a new user's
  // id would then fail every request. Give it for a feature whose values are all known, such as a country.
  // See journal/proofs-and-guesses.md.
  command.add_option("--bounded-feature", options.bounded_features,
                     "A feature that gets no new values, so that the tower need not take any");
  // This makes a caller that forgets a filter fail, where it would get ineligible items. It is off because
  // only the operator knows which attributes are rules. Give it for those of law or safety, once all callers
  // send them. See journal/filter-interface.md.
  command
      .add_option("--require-filter", options.required_filters,
                  "Refuse requests without a condition on each of these attributes, as regions,age_rating")
      ->delimiter(',');
  command.add_option("--tower-run", options.tower_run, "The training run of a tower that has no metadata");
  AddPortFlags(command, options.ports);
  // An exact scan loses no item, whatever the count. It is off because it costs many times as much. Turn it
  // on for a small catalog, or if short answers need the recall floor. See journal/recall-guarantee.md.
  CLI::Option* exact =
      command.add_flag("--exact", options.search.exact, "Scan the whole catalog for every request");
  // This lets a plain request pass most tiles over, which gains the most in a large catalog. It saves nothing
  // on a request with a filter, a cap or a boost. It is off because single answers then fall below the floor.
  // Turn it on if requests are plain and only the average matters. See journal/mean-recall.md and
  // journal/probes.md.
  command
      .add_option("--mean-recall", options.search.mean_recall,
                  "Pay less, and get this recall on average, in place of 95% in every answer")
      ->check(CLI::Range(0.5, 0.999))
      ->excludes(exact);
  // This admits a model that ignores the history. It is off because unrelated halves look the same. Turn it
  // on for a model that is meant to be so, such as one of popularity alone. See journal/pairing-check.md.
  command.add_flag("--allow-weak-pair", options.allow_weak_pair,
                   "Go on even if users' own items score no better than random ones");
  // These two let one half of an earlier run go out with a new other half. They are off because that is also
  // what a late export job leaves, and its answers are wrong. Turn one on only if training leaves that half
  // as it is. See journal/one-run.md.
  command.add_flag("--frozen-item-tower", options.frozen_item_tower,
                   "With --unsealed: training leaves some or all item vectors as an earlier run had them");
  command.add_flag("--frozen-user-tower", options.frozen_user_tower,
                   "With --unsealed: training leaves the user tower as an earlier run had it");
  command.add_flag("--dry-run", arguments->dry_run,
                   "Store and stage nothing, and fail if the export would be refused or held");
  RolloutCommand::Define(command, [arguments](Operator& cluster, RolloutCommand& rollout) {
    return Publish(cluster, *arguments, rollout);
  });
});

}  // namespace
}  // namespace genpin
