// Calls of the service Items that share one change of the log.
#pragma once

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "io/call_queue/call_queue.h"
#include "roles/controller/items/item_requests.h"

namespace genpin {

struct CheckedCall : CheckedWrite {
  // The caller's own position may be from before the store was restored, and so too high.
  uint64_t seen() const { return attempt ? std::min(attempt->position(), call->mark()) : call->mark(); }

  std::shared_ptr<QueuedCall> call;
};

struct JoinedCalls {
  // In the order in which they began, so that one which a proxy has delayed precedes those that replace it.
  explicit JoinedCalls(std::vector<CheckedCall> checked) {
    std::ranges::stable_sort(checked, {}, [](const CheckedCall& one) {
      return std::pair(one.seen(), one.attempt ? one.attempt->unix_micros() : UINT64_MAX);
    });
    for (CheckedCall& one : checked) {
      change.add_seen(one.seen());
      *change.add_batches() = std::move(one.batch);
      has_attempt.push_back(one.attempt.has_value());
      replies.emplace_back().mutable_warnings()->Assign(one.warnings.begin(), one.warnings.end());
      calls.push_back(std::move(one.call));
    }
  }

  pb::ItemChange change;
  // By batch.
  CallQueue::Calls calls;
  std::vector<bool> has_attempt;
  std::vector<v1::ItemLogState> replies;  // what only that call is told
};

}  // namespace genpin
