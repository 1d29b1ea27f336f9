#include "search/scan/rank_counters.h"

#include <algorithm>

#include "base/raw_bytes.h"

namespace genpin {

std::optional<RankCounters> RankCounters::Parse(const Sections& sections, const SiblingQueries& siblings,
                                                size_t queries) {
  RankCounters all;
  for (auto [query, bytes] : sections.Entries(SectionId::kCountAhead)) {
    RankedItem item;
    if (query >= queries || query + siblings.CountOf(query) > queries || !Consume(bytes, &item) ||
        bytes.size() % sizeof(int64_t) != 0)
      return std::nullopt;
    std::vector<int64_t> excluded(bytes.size() / sizeof(int64_t));
    Consume(bytes, excluded.data(), excluded.size());
    all.counter_of_.resize(queries, kNone);
    std::fill_n(&all.counter_of_[query], siblings.CountOf(query), all.counters_.size());
    all.counters_.emplace_back(query, item, IdSet(excluded));
  }
  return all;
}

size_t RankCounters::bytes() const {
  constexpr size_t kBytesOfAnId = 24;
  size_t ids = 0;
  for (const Counter& counter : counters_) ids += counter.excluded.size();
  return ids * kBytesOfAnId;
}

void RankCounters::SetTakedowns(std::shared_ptr<const IdSet> ids, bool as_named) {
  taken_down_ = std::move(ids);
  as_named_ = as_named;
}

bool RankCounters::Count(size_t query, int64_t id, float score) {
  Counter& counter = counters_[counter_of_[query]];
  if (counter.item.IsBehind(id, score) && !counter.excluded.contains(id) &&
      (taken_down_ == nullptr || !taken_down_->contains(id)))
    ++counter.ahead;
  return counter.ahead < kMostCounted;
}

void RankCounters::Reply(SectionsBuilder& reply) const {
  for (const Counter& counter : counters_) {
    const CountedAhead counted{counter.ahead, as_named_ ? 0U : 1U};
    std::string bytes;
    Append(bytes, &counted);
    reply.AddEntry(SectionId::kAhead, {counter.query, bytes});
  }
}

}  // namespace genpin
