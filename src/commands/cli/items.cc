#include <iostream>

#include "commands/cli/last_words.h"
#include "commands/cli/operate.h"
#include "commands/cli/progress_bar.h"
#include "commands/cli/schema_flag.h"
#include "commands/input/s3_copies.h"
#include "commands/items/add_items.h"
#include "commands/items/repair_items.h"
#include "commands/items/set_items.h"
#include "commands/publish/index_position.h"
#include "rollout/items/item_gap.h"
#include "rollout/items/item_log.h"

namespace genpin {
namespace {

absl::Status PrintMissing(Operator& cluster, const std::string& training_run, const std::string& from_run) {
  RETURN_IF_ERROR(cluster.ReadConfig().status());
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  ASSIGN_OR_RETURN(const std::vector<int64_t> ids,
                   ListMissing(cluster.etcd(), cluster.catalog(), record, training_run, from_run));
  for (const int64_t id : ids) std::cout << id << '\n';
  return absl::OkStatus();
}

absl::Status PrintPosition(Operator& cluster) {
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, cluster.ReadConfig());
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, ItemLog(cluster.catalog()).ReadHead(cluster.etcd()));
  ASSIGN_OR_RETURN(const std::string text,
                   PositionText(cluster.catalog(), head.position(), config.cluster_id()));
  std::cout << text << '\n';
  return absl::OkStatus();
}

void DefineRepair(CLI::App& repair) {
  const auto first = std::make_shared<std::optional<uint64_t>>();
  repair
      .add_option("--repeat-from", *first,
                  "Instead, append again all writes from this position on, over what exports have")
      ->check(CLI::PositiveNumber);
  OnCluster(repair, [first](Operator& cluster) -> absl::Status {
    const auto print = [](const std::string& line) { std::cerr << line << '\n'; };
    ASSIGN_OR_RETURN(const uint64_t position,
                     *first ? RepeatItems(cluster, **first, print) : RepairItems(cluster, print));
    std::cout << position << '\n';
    return absl::OkStatus();
  });
}

std::string CheckInput(const std::string& value) { return IsS3Url(value) ? "" : CLI::ExistingPath(value); }

void DefineSet(CLI::App& set) {
  const auto options = std::make_shared<SetItemsOptions>();
  set.add_option("--attributes", options->attributes,
                 "Parquet, Feather or CSV with item_id and the columns to change; a null clears a value")
      ->required()
      ->check(CheckInput);
  set.add_option("--id-column", options->id_column, "If the ids' column has another name");
  OnCluster(set, [options, read_schema = AddSchemaFlag(set)](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(options->declared, read_schema());
    SetLastWords("",
                 "\nStopped. Some of the new values may take effect; run this again to be sure of all.\n");
    ProgressBar bar;
    ASSIGN_OR_RETURN(const uint64_t position, SetItems(cluster, *options, bar.AsProgress(),
                                                       [&](const std::string& line) { bar.Print(line); }));
    std::cout << position << '\n';
    return absl::OkStatus();
  });
}

void DefineAdd(CLI::App& add) {
  const auto options = std::make_shared<AddItemsOptions>();
  add.add_option("--vectors", options->files.vectors,
                 "A .npy file, or a Parquet or Feather file or directory, local or at s3://bucket/key")
      ->required()
      ->check(CheckInput);
  add.add_option("--ids", options->files.ids, "The same for the ids, unless they are in the vectors' Parquet")
      ->check(CheckInput);
  add.add_option("--vector-column", options->files.vector_column, "In Parquet, if several could be it");
  add.add_option("--id-column", options->files.id_column, "In Parquet, if several could be it");
  add.add_option("--attributes", options->attributes,
                 "Parquet, Feather or CSV with item_id and a column for each attribute")
      ->check(CheckInput);
  add.add_option("--training-run", options->training_run,
                 "The run that made the vectors: staged, serving or a rollback target")
      ->required();
  // This spares a writer the sealing of its vectors. It is off because another run's can then be served. Turn
  // it on only for a run that was published unsealed. See journal/seals.md.
  add.add_flag("--unsealed", options->unsealed, "Admit vectors without proof that they are from that run")
      ->envname("GENPIN_UNSEALED");
  OnCluster(add, [options, read_schema = AddSchemaFlag(add)](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(options->declared, read_schema());
    ProgressBar bar;
    ASSIGN_OR_RETURN(const AddedItems added, AddItems(cluster, *options, bar.AsProgress()));
    for (const std::string& note : added.notes) bar.Print(note);
    std::cout << added.position << '\n';
    return absl::OkStatus();
  });
}

const Command kItems(39, [](CLI::App& app) {
  CLI::App& items =
      *app.add_subcommand("items", "Add and change items between generations")->require_subcommand(1);
  DefineAdd(*items.add_subcommand("add", "Add items to a training run, and print the log's position"));
  DefineSet(
      *items.add_subcommand("set", "Change attributes in every generation, and print the log's position"));

  CLI::App& missing = *items.add_subcommand(
      "missing", "Print the ids that were added to the serving run, and that a run lacks");
  const auto run = std::make_shared<std::string>();
  missing.add_option("--training-run", *run, "A run that is staged, serving or a rollback target")
      ->required();
  const auto from = std::make_shared<std::string>();
  missing.add_option("--from-run", *from,
                     "Compare with this run, and not the serving one, as after a rollback");
  OnCluster(missing, [run, from](Operator& cluster) { return PrintMissing(cluster, *run, *from); });

  OnCluster(*items.add_subcommand(
                "position", "Print the log's position and the cluster's id, for `index build --position`"),
            PrintPosition);
  DefineRepair(*items.add_subcommand("repair", "Give up the parts of the log that the store has lost"));
});

}  // namespace
}  // namespace genpin
