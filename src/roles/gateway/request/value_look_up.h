// Asks the replicas for the attributes of the items that searches have found. Most hits are in no answer, so
// this takes a round of its own, in which each set of shards is asked only for the items that it sent. See
// journal/returned-attributes.md.
#pragma once

#include <functional>
#include <vector>

#include "roles/gateway/request/outcomes.h"
#include "roles/gateway/request/ranked_response.h"

namespace genpin {

// A request that lacks only its `return_attributes`.
struct AwaitingValues {
  Ticket ticket;
  size_t query;  // for the caller
  KeptAnswer answer;
};

// `searched` is the round that has settled the answers, and `position` theirs. The values are at least as
// fresh as that, and as a filter must be. `go_on` is called on a worker for each request whose ticket then
// has its `values`. The others are refused, or start again.
void LookUpValues(const RequestPath& path, const Pin& pin, const RoundResult& searched, uint64_t position,
                  std::vector<AwaitingValues> requests,
                  std::function<void(AwaitingValues&, Outcomes&)> go_on);

}  // namespace genpin
