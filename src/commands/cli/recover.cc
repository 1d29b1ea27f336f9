#include <iostream>

#include "commands/cli/operate.h"
#include "commands/items/repair_items.h"
#include "rollout/conversion/old_settings.h"
#include "rollout/items/item_log.h"

namespace genpin {
namespace {

// Call it before a leader can take up the segments.
absl::Status TellOfLostEntries(Operator& cluster) {
  const ItemLog log(cluster.catalog());
  ASSIGN_OR_RETURN(const uint64_t last_segment, log.FindLastSegment());
  ASSIGN_OR_RETURN(const uint64_t end, log.FindEnd());
  if (last_segment <= end) return absl::OkStatus();
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, ItemLog::ReadHint(cluster.etcd()));
  if (last_segment <= head.position() + 1) return absl::OkStatus();  // It is being written.
  std::cerr
      << "The item log's entries end at position " << end << ", and its segments at " << last_segment
      << ". Those that follow without a gap will be served. Repeat the additions and changes after position "
      << end << ", since some may be lost.\n";
  return absl::OkStatus();
}

const Command kRecover(41, [](CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("recover", "Rebuild etcd's record from the store, after etcd was lost");
  // This makes a moved or restored store the cluster's. It is off because a stale copy that is given by
  // mistake looks the same. Turn it on only after such a move. See journal/store-identity.md.
  const CLI::Option* adopt = command.add_flag(
      "--adopt-store", "The cluster has moved to this store, or it has been set back: bring it up to etcd");
  // This keeps the positions that callers hold valid. It is off because a backup or a clone may lack their
  // writes, and nothing tells it from the original. Turn it on if only etcd was lost. See
  // journal/store-identity.md.
  const CLI::Option* same = command.add_flag(
      "--same-cluster", "Only etcd was lost, and the store is no backup or clone: keep the cluster's id");
  OnCluster(command, [adopt, same](Operator& cluster) -> absl::Status {
    ASSIGN_OR_RETURN(const std::string mended, ConfirmOldSettings(cluster.catalog()));
    if (!mended.empty()) std::cerr << mended << '\n';
    TellOfLostEntries(cluster).IgnoreError();  // Recover reports an outage.
    ASSIGN_OR_RETURN(const Recovery recovery,
                     cluster.Recover({.adopt_store = !adopt->empty(), .same_cluster = !same->empty()}));
    std::cout << "Recovered generation " << recovery.record.floor().id() << " and takedown list "
              << recovery.record.takedowns() << ". Rollouts can go on.\n";
    if (recovery.renamed) {
      std::cout << "The cluster's id is now " << PublicId(recovery.record)
                << ", so a `min_position` that names the old one is refused.\n";
    }
    for (const std::string& problem : recovery.problems) std::cerr << problem << '\n';
    if (adopt->empty()) return absl::OkStatus();
    return RepairLogEnd(cluster, [](const std::string& line) { std::cerr << line << '\n'; }).status();
  });
});

}  // namespace
}  // namespace genpin
