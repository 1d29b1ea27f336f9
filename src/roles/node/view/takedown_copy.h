// Both ends of the call by which a gateway copies a takedown list from another node's memory. Neither needs
// the store or its disk.
//
// A list is asked for by the digest that etcd names, so a node on another branch has nothing to give.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "io/grpc/server_call.h"
#include "io/tls/asio.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

// A node refuses further callers, who then ask the others.
inline constexpr int kMostTakedownCopies = 4;

// For kCopyTakedownsMethod. `held` returns the node's lists, and must not block.
std::function<std::shared_ptr<rpc::ServerCall>()> ServeTakedowns(
    std::function<std::vector<Takedowns>()> held);

// The steps from `known` to `wanted`. It asks the sources in order, without waiting for a silent one, and
// copies from the first that answers.
absl::StatusOr<std::vector<TakedownStep>> CopyTakedowns(std::span<const std::string> sources,
                                                        const TlsContext& tls, const TakedownKey& wanted,
                                                        const TakedownKey& known,
                                                        const std::stop_token& stop);

}  // namespace genpin
