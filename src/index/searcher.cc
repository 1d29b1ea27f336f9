#include "index/searcher.h"

#include <algorithm>
#include <numeric>

#include "base/status.h"

namespace genpin {

absl::StatusOr<std::unique_ptr<Searcher>> Searcher::Open(const Path& routing,
                                                         const pb::SearchSettings& settings) {
  ASSIGN_OR_RETURN(RoutingTable table, RoutingTable::Open(routing));
  return std::make_unique<Searcher>(std::make_shared<RoutingTable>(std::move(table)), settings);
}

Searcher::Searcher(std::shared_ptr<const RoutingTable> table, pb::SearchSettings settings)
    : table_(std::move(table)), settings_(std::move(settings)) {
  for (size_t shard = 0; shard < table_->shards(); ++shard) {
    const float* sizes = table_->sizes.data();
    shard_items_.push_back(static_cast<float>(
        std::accumulate(sizes + table_->first_lists[shard], sizes + table_->first_lists[shard + 1], 0.0)));
    items_ += shard_items_.back();
  }
}

void Searcher::NoteTakedowns(size_t hits, size_t taken_down) const {
  constexpr float kMemory = 200'000;  // hits
  if (hits == 0) return;
  const float share = 1 - static_cast<float>(taken_down) / static_cast<float>(hits);
  const float weight = std::min(1.F, static_cast<float>(hits) / kMemory);
  // Racing updates may lose one another, which a hint can afford.
  surviving_share_ = std::max(0.05F, surviving_share_ + weight * (share - surviving_share_));
}

}  // namespace genpin
