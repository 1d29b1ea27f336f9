#include "rollout/items/trimmed_generation.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "rollout/items/trimmed_ids.h"
#include "rollout/record/store/rollback_targets.h"

namespace genpin {

absl::Status CheckUntrimmed(const ItemLog& log, const pb::ItemLogHead& head,
                            const pb::IndexDescription& index) {
  const std::string& run = index.training_run();
  ASSIGN_OR_RETURN(const std::vector<TrimmedIds> records, ListTrimmedIds(log));
  if (index.position() >= std::max(StreamOf(head, run).trimmed(), RecordedThrough(records, run)))
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("the items that were added to training run \"%s\" have been cleaned up; note `genpin "
                      "items position`, and export the catalog anew",
                      run));
}

absl::Status CheckUntrimmed(Operator& cluster, uint64_t id) {
  const StoreDeadline deadline(std::chrono::seconds(5));
  const StoreLayout catalog = cluster.catalog();
  absl::Status verdict;
  const auto look = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
    if (id == record.floor().id()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const pb::ItemLogHead head, ItemLog::ReadHint(cluster.etcd()));
    if (std::ranges::none_of(head.entry().streams(),
                             [](const pb::ItemStream& one) { return one.trimmed() > 0; }))
      return absl::OkStatus();
    ASSIGN_OR_RETURN(const ClusterState state, cluster.ReadAllModels());
    if (std::ranges::count(state.Of(catalog.model()).rollback_targets.ids(), id) > 0) return absl::OkStatus();
    ASSIGN_OR_RETURN(const std::optional<GenerationKey> served, FindCommitted(catalog, record, id));
    if (!served || served->manifest == record.floor().manifest()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog.ReadManifest(served->manifest));
    verdict = CheckUntrimmed(ItemLog(StoreLayout(catalog.store())), head, manifest.index());
    return absl::OkStatus();
  };
  look().IgnoreError();
  return absl::IsFailedPrecondition(verdict) ? Annotate(verdict, absl::StrCat("generation ", id))
                                             : absl::OkStatus();
}

}  // namespace genpin
