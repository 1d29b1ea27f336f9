#include "roles/controller/items/item_room.h"

#include <algorithm>
#include <map>

#include "absl/strings/str_format.h"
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
  Taken own{now};
  uint64_t items = 0;
  for (const pb::ItemBatch& batch : change.batches()) {
    items += batch.ids_size();
    if (change.dim() > 0) {
      own.divided += batch.ids_size() * AddedItemBytes(change.dim(), batch.columns_size());
    } else {  // Each of two generations keeps it.
      own.everywhere += 2 * AttributeChanges::kBytesEach * batch.ids_size() * batch.columns_size();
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
    std::map<uint64_t, std::pair<uint64_t, double>>
        held;  // by generation: bytes, and the share of its shards
    for (const pb::GenerationStatus& copy : node.generations()) {
      const uint32_t shards = copy.generation().shards() != 0 ? copy.generation().shards() : config.shards();
      auto& [own_bytes, share] = held[copy.generation().id()];
      own_bytes += copy.load_bytes();
      share += 1. / shards;
    }
    uint64_t generation = 0;
    double most_share = 0;
    for (const auto& [id, one] : held) {
      generation = std::max(generation, one.first);
      most_share = std::max(most_share, one.second);
    }
    const auto needed =
        coming.everywhere + static_cast<uint64_t>(static_cast<double>(coming.divided) * most_share);
    const uint64_t used = node.reserved_memory() + (2 * generation);
    if (held.empty() || used + needed <= node.memory_limit()) continue;
    return absl::ResourceExhaustedError(absl::StrFormat(
        "there is no memory for %d more items: of its %d MiB, %s keeps %d for two generations and %d for "
        "requests and earlier additions. Publish an export that has those, with `index build --position`, or "
        "give the replicas more memory",
        items, node.memory_limit() >> 20, name, (2 * generation) >> 20,
        (node.reserved_memory() + needed) >> 20));
  }
  unreported_.push_back(own);
  return absl::OkStatus();
}

}  // namespace genpin
