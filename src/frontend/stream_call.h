#pragma once

#include <atomic>

#include "frontend/candidate_source.h"
#include "rpc/server_call.h"

namespace genpin {

// The bytes of answers that wait for their clients, in all streams of a server.
using UnwrittenBytes = std::shared_ptr<std::atomic<size_t>>;

// Serves one call of StreamCandidates.
std::shared_ptr<rpc::ServerCall> MakeStreamCall(CandidateSource& source, UnwrittenBytes unwritten);

}  // namespace genpin
