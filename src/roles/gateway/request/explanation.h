// Why an answer holds an item or lacks it.
#pragma once

#include "genpin/v1/candidates.pb.h"
#include "search/lookup/found_item.h"
#include "search/plan/rank_count.h"

namespace genpin {

struct Searched {
  const Searcher& searcher;
  std::shared_ptr<const IdSet> taken_down;  // may be null
  const Query& query;
  const Answer& answer;
  ItemsAhead ahead;  // of the item that is to be explained, as far as they have been counted
  Texts texts;       // of its strings, as far as they are known
};

// Of the request's `explain_item_id`. `item` is null unless a shard had it, and `unasked` are those that
// could not tell.
v1::Explanation Explain(const v1::CandidatesRequest& request, const Searched& searched, const FoundItem* item,
                        std::span<const uint32_t> unasked);

}  // namespace genpin
