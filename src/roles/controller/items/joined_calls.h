// Calls of the service Items that share one change of the log.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "genpin/internal/item_log.pb.h"
#include "genpin/v1/items.pb.h"
#include "io/call_queue/call_queue.h"

namespace genpin {

struct CheckedCall {
  // The caller's own position may be from before the store was restored, and so too high.
  uint64_t seen() const { return attempt ? std::min(attempt->position(), call->mark()) : call->mark(); }

  std::shared_ptr<QueuedCall> call;
  std::optional<v1::Attempt> attempt;
  pb::ItemBatch batch;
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
      calls.push_back(std::move(one.call));
    }
  }

  pb::ItemChange change;
  CallQueue::Calls calls;         // by batch
  std::vector<bool> has_attempt;  // likewise
};

}  // namespace genpin
