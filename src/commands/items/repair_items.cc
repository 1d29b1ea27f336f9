#include "commands/items/repair_items.h"

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/items/item_repair.h"
#include "rollout/items/log_end.h"
#include "rollout/record/record.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

std::string RangeText(uint64_t after, uint64_t through) {
  return after + 1 == through ? absl::StrCat(through) : absl::StrCat(after + 1, " to ", through);
}

std::string HolesText(const std::vector<pb::ItemHole>& holes) {
  return absl::StrJoin(holes, ", ", [](std::string* out, const pb::ItemHole& hole) {
    *out += RangeText(hole.after(), hole.through());
  });
}

void Describe(const StreamRepair& repair, const std::string& run, PrintLine print) {
  const std::string what = run.empty() ? "changes of attributes" : "additions to " + run;
  if (!repair.given_up.empty())
    print(absl::StrFormat("Gave up the %s at these positions: %s. Repeat them.", what,
                          HolesText(repair.given_up)));
  for (const uint64_t position : repair.doubted) {
    print(absl::StrFormat(
        "Also repeat those of position %d. Its entry is gone, so the segment that is read there "
        "may not be the one that was confirmed.",
        position));
  }
  if (!repair.earlier.empty())
    print(absl::StrFormat("An earlier repair has given up the %s at: %s.", what, HolesText(repair.earlier)));
  if (repair.regained) print(absl::StrFormat("Some %s that were given up are back.", what));
  if (repair.changed && repair.given_up.empty())
    print(absl::StrFormat("Mended the %s, and gave up none of them.", what));
}

absl::Status CheckMayRepair(Operator& cluster) {
  RETURN_IF_ERROR(cluster.ReadConfig().status());
  ASSIGN_OR_RETURN(const ClusterState state, cluster.ReadAllModels());
  RETURN_IF_ERROR(state.record.status());
  RETURN_IF_ERROR(CheckCurrentStore(cluster.catalog(), state));
  return cluster.CheckNoCopy();
}

}  // namespace

absl::StatusOr<bool> RepairLogEnd(Operator& cluster, PrintLine print) {
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, ItemLog::ReadHint(cluster.etcd()));
  ASSIGN_OR_RETURN(const MendedEnd end, MendEnd(ItemLog(cluster.catalog()), head));
  if (end.changed) print("Stored the item log's last entry again.");
  if (end.rebuilt_through > 0) {
    print(
        absl::StrCat("It has all that the store holds of these positions: ",
                     RangeText(end.rebuilt_after, end.rebuilt_through),
                     ". If the store has lost more than their entries, repeat their additions and changes."));
  }
  return end.changed;
}

absl::StatusOr<uint64_t> RepairItems(Operator& cluster, PrintLine print) {
  RETURN_IF_ERROR(CheckMayRepair(cluster));
  ASSIGN_OR_RETURN(bool changed, RepairLogEnd(cluster, print));
  const ItemLog log(cluster.catalog());
  ASSIGN_OR_RETURN(pb::ItemLogHead head, log.ReadHead(cluster.etcd()));
  absl::Status status;
  for (const pb::ItemStream& stream : head.entry().streams()) {
    const absl::StatusOr<StreamRepair> repair =
        RepairStream(cluster.etcd(), log, cluster.environment(), stream, OnLoss::kGiveUp);
    status.Update(repair.status());
    if (!repair.ok()) continue;
    Describe(*repair, stream.training_run(), print);
    changed = changed || repair->changed;
  }
  RETURN_IF_ERROR(status);
  if (!changed) print("The item log needs no repair.");
  ASSIGN_OR_RETURN(head, log.ReadHead(cluster.etcd()));
  return head.position();
}

absl::StatusOr<uint64_t> RepeatItems(Operator& cluster, uint64_t first, PrintLine print) {
  RETURN_IF_ERROR(CheckMayRepair(cluster));
  ASSIGN_OR_RETURN(const uint32_t format, cluster.catalog().ReadRecordFormat());
  if (format < kNewestRecordFormat)
    return absl::FailedPreconditionError("an earlier release may still lead; finish the upgrade first");
  const ItemLog log(cluster.catalog());
  ASSIGN_OR_RETURN(const pb::ItemLogHead before, log.ReadHead(cluster.etcd()));
  if (first == 0 || first > before.position())
    return absl::InvalidArgumentError(absl::StrCat("the item log's positions end at ", before.position()));
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, RepeatFrom(cluster.etcd(), log, cluster.environment(), first));
  print(absl::StrFormat("Appended again what the log has at these positions: %s.",
                        RangeText(first - 1, before.position())));
  for (const pb::ItemStream& stream : head.entry().streams()) {
    if (stream.trimmed() < first) continue;
    print(absl::StrFormat("It no longer has the additions to %s at: %s. Repeat any that an export lacks.",
                          stream.training_run(), RangeText(first - 1, stream.trimmed())));
  }
  return head.position();
}

}  // namespace genpin
