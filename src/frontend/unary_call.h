#pragma once

#include "frontend/rpc.h"

namespace genpin {

// Waits for one GetCandidates call. Each call that arrives posts its successor, until shutdown.
void AwaitUnaryCall(RpcQueue& queue);

}  // namespace genpin
