#include "commands/publish/bare_position.h"

#include <algorithm>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/added_batches.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/catalog_ids.h"
#include "search/filter/spelling.h"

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
  const uint64_t position = index.description().position();
  const auto visit_changes = [&](uint64_t through, auto visit) {
    return VisitBatches(ItemLog(catalog), StreamOf(baseline.head, ""), 0, through, visit);
  };
  absl::flat_hash_map<int64_t, std::pair<const Attributes*, size_t>> places;
  RETURN_IF_ERROR(visit_changes(position, [&](const pb::ItemBatch& batch, uint64_t) {
    for (const int64_t id : batch.ids()) places.try_emplace(id);
  }));
  if (places.empty()) return "";
  for (const Items& shard : index.shards()) {
    for (size_t row = 0; row < shard.size(); ++row) {
      if (const auto found = places.find(shard.ids[row]); found != places.end())
        found->second = {&shard.attributes, row};
    }
  }
  absl::erase_if(places, [](const auto& place) { return place.second.first == nullptr; });

  std::set<std::pair<int64_t, int>> undone;  // ids, and the numbers of their attributes
  const Schema& schema = index.description().attributes();
  absl::Status sound;
  RETURN_IF_ERROR(visit_changes(UINT64_MAX, [&](const pb::ItemBatch& batch, uint64_t changed_at) {
    const absl::StatusOr<Attributes> given = ColumnsOf(batch);
    if (!given.ok()) return sound.Update(given.status());
    const Attributes changed = given->Under(schema, batch.ids_size());
    for (int number = 0; number < schema.size(); ++number) {
      if (!FindColumn(given->schema, schema, number)) continue;
      for (int item = 0; item < batch.ids_size(); ++item) {
        const auto place = places.find(batch.ids(item));
        if (place == places.end()) continue;
        const auto [exported, row] = place->second;
        undone.erase({place->first, number});
        if (changed_at <= position &&
            !std::ranges::is_permutation(changed.columns[number][item], exported->columns[number][row]))
          undone.emplace(place->first, number);
      }
    }
  }));
  RETURN_IF_ERROR(sound);
  if (undone.empty()) return "";
  return absl::StrFormat("undo the change of item %d's %s", undone.begin()->first,
                         schema[undone.begin()->second].name());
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
