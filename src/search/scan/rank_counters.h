// The queries of a ScanJob that count their hits, to find an item's rank.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/id_set.h"
#include "io/sections/sections.h"
#include "search/codes/rank_messages.h"
#include "search/scan/sibling_queries.h"

namespace genpin {

// Not thread-safe.
class RankCounters {
 public:
  // Null if the section is malformed.
  static std::optional<RankCounters> Parse(const Sections& sections, const SiblingQueries& siblings,
                                           size_t queries);

  bool any() const { return !counters_.empty(); }
  bool Has(size_t query) const { return any() && counter_of_[query] != kNone; }
  size_t bytes() const;

  // A scan's masks may lack some of the takedown list, and no gateway can drop those from a count.
  void SetTakedowns(std::shared_ptr<const IdSet> ids, bool as_named);
  // `score` is in the common unit. Returns whether the query is to go on.
  bool Count(size_t query, int64_t id, float score);
  void Reply(SectionsBuilder& reply) const;

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  struct Counter {
    uint32_t query = 0;
    RankedItem item;
    IdSet excluded;
    uint32_t ahead = 0;
  };

  std::vector<Counter> counters_;
  std::vector<uint32_t> counter_of_;         // by query
  std::shared_ptr<const IdSet> taken_down_;  // may be null
  bool as_named_ = true;
};

}  // namespace genpin
