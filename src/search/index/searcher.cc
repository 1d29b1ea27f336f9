#include "search/index/searcher.h"

#include <algorithm>
#include <cmath>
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
    const float* sizes = (*table_)[kSize];
    shard_items_.push_back(static_cast<float>(
        std::accumulate(sizes + table_->first_lists[shard], sizes + table_->first_lists[shard + 1], 0.0)));
    items_ += shard_items_.back();
  }
}

Searcher::Levels Searcher::levels() const {
  return {dials_[0].level(), dials_[1].level(), dials_[2].level()};
}

Effort Searcher::FirstEffort(const Search& search, const Levels& levels, bool takedowns, bool exact) const {
  const auto [more, deeper, sharper] = levels;
  const int boost = boost_;
  exact = exact || settings_.exact() || boost >= kMaxBoost;
  const auto excluded = static_cast<float>(search.query.excluded.size());
  // In coarse steps, so that the same request gets the same answer while the share wavers.
  const float surviving = takedowns ? std::ceil(surviving_share_ * 16) / 16 : 1;
  const float wanted = static_cast<float>(search.wanted()) / surviving;
  const float surplus = std::max(0.25F, settings_.surplus()) * std::pow(1.4F, static_cast<float>(more));
  return {
      // Few of a user's exclusions are usually among their best items. If they are, a second round follows.
      .items = surplus * (wanted + excluded / 8),
      .depth = exact
                   ? kEveryList
                   : settings_.depth() + 0.2F * static_cast<float>(deeper) + 0.5F * static_cast<float>(boost),
      .limit = static_cast<uint32_t>(1.25F * wanted + excluded),
      .precise = exact || settings_.precise() || sharper > 0 || boost >= 2,
  };
}

void Searcher::Note(const Levels& levels, const Outcome& outcome) const {
  for (size_t i = 0; i < kShortfalls && outcome.first_rounds > 0; ++i) {
    dials_[i].Note(levels[i], outcome.first_rounds, outcome.shortfalls[i]);
    shortfalls_[i] += outcome.shortfalls[i];
  }
  const float before = surviving_share_;
  if (outcome.hits == 0 || (outcome.hits_taken_down == 0 && before == 1)) return;
  constexpr float kMemory = 200'000;  // hits
  const auto hits = static_cast<float>(outcome.hits);
  const float share = 1 - static_cast<float>(outcome.hits_taken_down) / hits;
  // Racing updates may lose one another, which a hint can afford.
  surviving_share_ = std::clamp(std::lerp(before, share, std::min(1.F, hits / kMemory)), 0.05F, 1.F);
}

}  // namespace genpin
