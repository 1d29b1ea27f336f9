#include "roles/controller/items/item_room.h"

#include <algorithm>
#include <map>

#include "absl/strings/str_format.h"
#include "roles/controller/placement/records.h"
#include "rollout/record/fleet/assignment.h"
#include "search/fresh/attribute_changes.h"
#include "search/fresh/parts.h"

namespace genpin {
namespace {

// By then the replicas have read an addition, and their statuses show it.
constexpr std::chrono::seconds kReportedWithin{10};
constexpr size_t kMostItemsUrgent = 1000;

}  // namespace

absl::Status ItemRoom::Take(const ClusterState& state, const pb::ItemChange& change, Instant now) {
  while (!unreported_.empty() && now - unreported_.front().at > kReportedWithin) unreported_.pop_front();
  const Records records(state);
  const size_t generations = std::ranges::distance(records) + 1;
  Taken own{now};
  uint64_t items = 0;
  for (const pb::ItemBatch& batch : change.batches()) {
    items += batch.ids_size();
    if (change.dim() > 0) {
      own.divided += batch.ids_size() * AddedItemBytes(change.dim(), batch.columns_size());
    } else {  // Each generation keeps it.
      own.everywhere += generations * AttributeChanges::kBytesEach * batch.ids_size() * batch.columns_size();
    }
  }
  // A small change of attributes may be as urgent as a takedown.
  if (change.dim() == 0 && items <= kMostItemsUrgent) return absl::OkStatus();
  Taken coming = own;
  for (const Taken& taken : unreported_) {
    coming.divided += taken.divided;
    coming.everywhere += taken.everywhere;
  }

  const pb::ClusterConfig& config = state.record->config();
  for (const auto& [name, node] : state.nodes) {
    if (IsGateway(node) || !BelongsTo(node, config) || node.memory_limit() == 0) continue;
    std::map<uint64_t, uint64_t> held;  // bytes, by generation
    std::map<uint64_t, double> shares;  // of its shards
    double most_share = 0;
    for (const pb::GenerationStatus& copy : node.generations()) {
      const uint64_t id = copy.generation().id();
      held[id] += copy.load_bytes();
      shares[id] += 1. / ShardCount(copy.generation(), config);
      most_share = std::max(most_share, shares[id]);
    }
    const uint64_t kept = records.MemoryForRollouts(held);
    const auto needed =
        coming.everywhere + static_cast<uint64_t>(static_cast<double>(coming.divided) * most_share);
    const uint64_t used = node.reserved_memory() + kept;
    if (held.empty() || used + needed <= node.memory_limit()) continue;
    return absl::ResourceExhaustedError(absl::StrFormat(
        "there is no memory for %d more items: of its %d MiB, %s keeps %d for its generations and a rollout, "
        "and %d for "
        "requests and earlier additions. Publish an export that has those, with `index build --position`, or "
        "give the replicas more memory",
        items, node.memory_limit() >> 20, name, kept >> 20, (node.reserved_memory() + needed) >> 20));
  }
  unreported_.push_back(own);
  return absl::OkStatus();
}

}  // namespace genpin
