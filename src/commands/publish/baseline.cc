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

}  // namespace

absl::StatusOr<GenerationKey> ReadServingGeneration(Operator& cluster) {
  // etcd is ahead just after a commit, and the store after etcd was restored.
  ASSIGN_OR_RETURN(const pb::Record record, cluster.ReadRecord());
  ASSIGN_OR_RETURN(const Fence marked, ReadHighestMarker(cluster.catalog()));
  return marked.floor.id > record.floor().id() ? marked.floor : KeyOf(record.floor());
}

absl::StatusOr<Baseline> ReadBaseline(Operator& cluster) {
  const StoreLayout shared(cluster.catalog().store());
  Baseline baseline;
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
  const ItemLog log(catalog);
  absl::Status whole = VisitBatches(log, StreamOf(baseline.head, index.training_run()), index.position(),
                                    position, [&](const pb::ItemBatch& batch, uint64_t) { visit(batch); });
  if (whole.ok()) return true;
  if (!IsLost(whole)) return whole;
  ASSIGN_OR_RETURN(const std::vector<SegmentName> names, log.ListStored(index.training_run()));
  for (const SegmentName& name : names) {
    const absl::StatusOr<pb::ItemSegment> segment = log.ReadSegment(index.training_run(), name);
    if (IsLost(segment.status())) continue;
    RETURN_IF_ERROR(segment.status());
    for (const pb::ItemBatch& batch : segment->batches()) {
      if (const uint64_t own = PositionOf(*segment, batch); index.position() < own && own <= position)
        visit(batch);
    }
  }
  return false;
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
