// Makes a change of attributes bind every answer.
//
// It borrows the takedowns' fence. A version of their list names a position of the item log, and gateways
// that have it take filtered answers only from replicas that have reached that position.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "rollout/operator/operator.h"

namespace genpin {

// What a watch has last shown, or null. It may be out of date.
using LastState = std::function<std::shared_ptr<const ClusterState>()>;

// Returns once no response can go by a value that the log has replaced up to `position`. Fails, and leaves
// the fence as it is, unless a replica of each shard has soon read that far. If `watched` shows that in time,
// etcd is not asked for every node's status.
absl::Status FenceItemLog(Operator& cluster, uint64_t position, const WaitCallback& on_wait = nullptr,
                          const LastState& watched = nullptr);
// The same, with an error that tells a writer what to do.
absl::Status FenceAttributes(Operator& cluster, uint64_t position, const WaitCallback& on_wait = nullptr,
                             const LastState& watched = nullptr);

}  // namespace genpin
