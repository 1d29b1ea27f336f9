#include "commands/publish/baseline.h"

#include <algorithm>
#include <map>

#include "absl/container/flat_hash_set.h"
#include "base/status.h"
#include "rollout/items/added_batches.h"
#include "rollout/items/catalog_ids.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

// Empty if there is none.
absl::StatusOr<Fence> ReadHighestMarker(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  Fence fence;
  for (const Fence& marker : markers) fence.Raise(marker);
  return fence;
}

uint64_t CountAddedInReplicas(const LiveNodes& nodes, const GenerationKey& generation) {
  std::map<uint32_t, uint64_t> by_shard;
  for (const auto& [name, node] : nodes) {
    for (const pb::GenerationStatus& copy : node.generations()) {
      if (KeyOf(copy.generation()) == generation)
        by_shard[copy.shard()] = std::max(by_shard[copy.shard()], copy.added_items());
    }
  }
  uint64_t items = 0;
  for (const auto& [shard, added] : by_shard) items += added;
  return items;
}

// The baseline's own generation comes first, since etcd may have gone back or on.
absl::StatusOr<std::vector<KeptGeneration>> ReadKept(Operator& cluster, const Baseline& baseline) {
  const absl::StatusOr<std::vector<KeptGeneration>> read =
      ReadKeptGenerations(cluster.etcd(), cluster.catalog().store());
  if (!IsLost(read.status())) RETURN_IF_ERROR(read.status());
  std::vector<KeptGeneration> kept = read.value_or(std::vector<KeptGeneration>());
  if (!baseline.manifest.has_index()) return kept;
  std::erase_if(kept, [&](const KeptGeneration& one) { return one.id == baseline.generation.id; });
  kept.insert(kept.begin(),
              {.id = baseline.generation.id, .index = baseline.manifest.index(), .model = baseline.model});
  return kept;
}

}  // namespace

absl::StatusOr<GenerationKey> ReadServingGeneration(Operator& cluster) {
  // etcd is ahead just after a commit, and the store after etcd was restored.
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  ASSIGN_OR_RETURN(const Fence marked, ReadHighestMarker(cluster.catalog()));
  return marked.floor.id > record.floor().id() ? marked.floor : KeyOf(record.floor());
}

absl::StatusOr<Baseline> ReadBaseline(Operator& cluster) {
  const StoreLayout shared(cluster.catalog().store());
  Baseline baseline{.model = cluster.catalog().model()};
  ASSIGN_OR_RETURN(baseline.generation, ReadServingGeneration(cluster));
  ASSIGN_OR_RETURN(const ClusterState state, cluster.ReadAllModels());
  baseline.added_in_replicas = CountAddedInReplicas(state.nodes, baseline.generation);
  ASSIGN_OR_RETURN(baseline.head, ItemLog(shared).ReadHead(cluster.etcd()));
  // What the store has lost must not keep out a new generation.
  if (baseline.generation.id != 0) {
    const absl::StatusOr<pb::Manifest> manifest = shared.ReadManifest(baseline.generation.manifest);
    if (!IsLost(manifest.status())) RETURN_IF_ERROR(manifest.status());
    baseline.manifest = manifest.value_or(pb::Manifest());
  }
  if (baseline.head.position() > 0) {
    ASSIGN_OR_RETURN(baseline.kept, ReadKept(cluster, baseline));
    ASSIGN_OR_RETURN(baseline.trimmed, ListTrimmedIds(ItemLog(shared)));
  }
  ASSIGN_OR_RETURN(const Fence fence, ReadHighestMarker(shared));
  const absl::StatusOr<Takedowns> takedowns = TakedownLog(shared).Read({fence.takedowns});
  if (!IsLost(takedowns.status())) RETURN_IF_ERROR(takedowns.status());
  baseline.taken_down = takedowns.value_or(Takedowns()).ids;
  return baseline;
}

absl::StatusOr<bool> VisitServedAdditions(const StoreLayout& catalog, const Baseline& baseline,
                                          uint64_t position,
                                          absl::FunctionRef<void(const pb::ItemBatch&)> visit) {
  if (!baseline.manifest.has_index()) return true;
  const pb::IndexDescription& index = baseline.manifest.index();
  return VisitWhatIsLeft(ItemLog(catalog), StreamOf(baseline.head, index.training_run()), index.position(),
                         position, [&](const pb::ItemBatch& batch, uint64_t) { visit(batch); });
}

absl::StatusOr<uint64_t> CountLostAdditions(const StoreLayout& catalog, const Baseline& baseline) {
  if (baseline.added_in_replicas == 0) return 0;
  absl::flat_hash_set<int64_t> stored;
  ASSIGN_OR_RETURN(
      const bool whole,
      VisitServedAdditions(catalog, baseline, baseline.head.position(), [&](const pb::ItemBatch& batch) {
        stored.insert(batch.ids().begin(), batch.ids().end());
      }));
  if (whole) return 0;
  // Replicas do not count the repeats of what the catalog has.
  const absl::StatusOr<std::vector<int64_t>> repeats = ReadCatalogIds(
      catalog.store(), baseline.manifest.index(), [&](int64_t id) { return stored.contains(id); });
  if (!IsLost(repeats.status())) RETURN_IF_ERROR(repeats.status());
  for (const int64_t id : repeats.value_or(std::vector<int64_t>())) stored.erase(id);
  return baseline.added_in_replicas - std::min(baseline.added_in_replicas, stored.size());
}

absl::StatusOr<uint64_t> CountWithoutFiles(const StoreLayout& catalog, const Baseline& baseline,
                                           uint64_t position) {
  absl::flat_hash_set<int64_t> added;
  RETURN_IF_ERROR(VisitServedAdditions(catalog, baseline, position, [&](const pb::ItemBatch& batch) {
                    added.insert(batch.ids().begin(), batch.ids().end());
                  }).status());
  return baseline.manifest.index().items() + added.size();
}

}  // namespace genpin
