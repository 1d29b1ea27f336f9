#include <cmath>
#include <filesystem>
#include <iostream>

#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "commands/cli/operate.h"
#include "rollout/items/item_log.h"
#include "rollout/items/stored_schema.h"
#include "rollout/operator/backup.h"
#include "rollout/record/store/backup_holds.h"
#include "rollout/record/store/identity.h"
#include "rollout/record/store/own_store.h"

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

// It passes without etcd, so that a cluster that is down can be backed up.
absl::Status CheckControllersHeedBackups(Operator& cluster) {
  const ClusterState state = cluster.ReadAllModels().value_or(ClusterState());
  if (state.record.ok()) {
    absl::Status own = CheckCurrentStore(cluster.catalog(), state);
    if (own.ok()) own = cluster.CheckNoCopy();
    if (IsWrongStore(own)) return own;
  } else {
    RETURN_IF_ERROR(CheckOwnAddress(cluster.catalog()));
  }
  for (const auto& [key, controller] : state.controllers) {
    if (controller.record_format() >= kRecordFormatOf07) continue;
    return absl::FailedPreconditionError(
        absl::StrCat(controller.name(),
                     " runs a release before 0.7.0, whose clean-up waits for no backup; upgrade it first"));
  }
  return absl::OkStatus();
}

absl::Status ReadItemsBack(const StoreLayout& copy, const std::string& cluster_id) {
  RETURN_IF_ERROR(ReadSchema(copy).status());
  const ItemLog log(copy);
  pb::ItemLogHead start;  // The copy has no settings yet, which would name its cluster.
  start.mutable_entry()->set_cluster_id(cluster_id);
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, log.ReadNewest(start));
  for (const pb::ItemStream& stream : head.entry().streams()) {
    ASSIGN_OR_RETURN(const std::vector<SegmentName> chain, log.ListSegments(stream, 0));
    RETURN_IF_ERROR(log.ReadSegments(stream, chain, [](const pb::ItemSegment&) { return absl::OkStatus(); }));
  }
  return absl::OkStatus();
}

absl::Status BackUpTo(Operator& cluster, const std::string& url) {
  RETURN_IF_ERROR(CheckControllersHeedBackups(cluster));
  // If this fails, so does the next line, which says why.
  if (std::error_code ignored; !absl::StrContains(url, "://"))
    std::filesystem::create_directories(url, ignored);
  ASSIGN_OR_RETURN(const std::unique_ptr<Store> to, OpenStore(url));
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, cluster.catalog().ReadConfig());
  const auto check = [&](const StoreLayout& copy) { return ReadItemsBack(copy, config.cluster_id()); };
  ASSIGN_OR_RETURN(const Backup backup, BackUp(cluster.catalog().store(), *to, cluster.environment(), check));
  for (const std::string& problem : backup.problems) std::cerr << problem << '\n';
  for (const auto& [model, id] : backup.serving) {
    if (id != 0)
      std::cout << "The model " << model.text() << " serves generation " << id << " in the copy.\n";
  }
  std::cout << absl::StrFormat("Copied %.0f MiB. The backup is whole.\n",
                               std::ceil(static_cast<double>(backup.bytes) / (1 << 20)));
  return absl::OkStatus();
}

const Command kBackup(42, [](CLI::App& app) {
  CLI::App& backup = *app.add_subcommand("backup", "Copy one whole state of the store, or let you copy it")
                          ->require_subcommand(0, 1);
  const auto to = std::make_shared<std::string>();
  backup.add_option("--to", *to, "An empty directory or s3:// prefix for the copy");
  OnRun(backup, [&backup, to, target = AddOperatorFlags(backup)] {
    if (backup.get_subcommands().empty() == to->empty())
      return absl::InvalidArgumentError(
          "give either --to URL, or `begin` and `end` around a copy of your own");
    if (to->empty()) return absl::OkStatus();
    return WithCluster(target, [&](Operator& cluster) { return BackUpTo(cluster, *to); });
  });
  OnCluster(*backup.add_subcommand("begin", "Run this before the copy. It prints the backup's id"),
            [](Operator& cluster) -> absl::Status {
              RETURN_IF_ERROR(CheckControllersHeedBackups(cluster));
              ASSIGN_OR_RETURN(const std::string id,
                               BeginBackup(cluster.catalog(), cluster.environment().Random()));
              std::cout << id << '\n';
              return absl::OkStatus();
            });
  CLI::App& end =
      *backup.add_subcommand("end", "Run this after the copy, which is whole only if it succeeds");
  const auto id = std::make_shared<std::string>();
  end.add_option("id", *id, "What `backup begin` has printed")->required();
  OnCluster(end, [id](Operator& cluster) -> absl::Status {
    RETURN_IF_ERROR(EndBackup(cluster.catalog(), *id));
    cluster.CallForSweep().IgnoreError();  // The next is due within minutes anyway.
    return CheckControllersHeedBackups(cluster);
  });
});

}  // namespace
}  // namespace genpin
