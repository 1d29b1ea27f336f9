#include "commands/publish/bare_position.h"

#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/publish/undone_changes.h"
#include "rollout/items/added_batches.h"
#include "rollout/items/catalog_ids.h"

namespace genpin {
namespace {

// Each is empty, or completes "it would ...".
absl::StatusOr<std::string> FindDropped(const StoreLayout& catalog, const Baseline& baseline,
                                        const LocalIndex& index) {
  const pb::IndexDescription& serving = baseline.manifest.index();
  absl::flat_hash_set<int64_t> lacking;
  absl::flat_hash_set<int64_t> served;
  for (const pb::ItemStream& stream : baseline.head.entry().streams()) {
    if (stream.training_run().empty()) continue;
    const auto note = [&](const pb::ItemBatch& batch, uint64_t position) {
      lacking.insert(batch.ids().begin(), batch.ids().end());
      if (stream.training_run() == serving.training_run() && position > serving.position())
        served.insert(batch.ids().begin(), batch.ids().end());
    };
    RETURN_IF_ERROR(VisitBatches(ItemLog(catalog), stream, 0, index.description().position(), note));
  }
  for (const Items& shard : index.shards()) {
    for (const int64_t id : shard.ids) lacking.erase(id);
  }
  absl::erase_if(lacking, [&](int64_t id) { return baseline.taken_down->contains(id); });
  if (lacking.empty()) return "";
  const auto is_lacking = [&](int64_t id) { return lacking.contains(id); };
  ASSIGN_OR_RETURN(std::vector<int64_t> dropped, ReadCatalogIds(catalog.store(), serving, is_lacking));
  std::ranges::copy_if(served, std::back_inserter(dropped), is_lacking);
  return dropped.empty() ? "" : absl::StrCat("drop the added item ", std::ranges::min(dropped));
}

absl::StatusOr<std::string> FindUndone(const StoreLayout& catalog, const Baseline& baseline,
                                       const LocalIndex& index) {
  ASSIGN_OR_RETURN(const LoggedChanges undone,
                   FindUndoneChanges(ItemLog(catalog), baseline.head, index.description(), index.shards(),
                                     [](int64_t, int, uint64_t) { return true; }));
  if (undone.empty()) return "";
  const auto [id, number] = std::ranges::min(undone | std::views::keys);
  return absl::StrFormat("undo the change of item %d's %s", id,
                         index.description().attributes(number).name());
}

}  // namespace

absl::Status CheckBarePosition(const StoreLayout& catalog, const Baseline& baseline,
                               const LocalIndex& index) {
  // An index has the positions that name their clusters in another field.
  if (!index.description().has_position()) return absl::OkStatus();
  for (const auto find : {FindDropped, FindUndone}) {
    ASSIGN_OR_RETURN(const std::string loss, find(catalog, baseline, index));
    if (loss.empty()) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "the index was built with --position %d, by which it would %s. A bare number may be another "
        "cluster's, or "
        "from before a restore; give all that `genpin items position` printed, with the part after the @",
        index.description().position(), loss));
  }
  return absl::OkStatus();
}

}  // namespace genpin
