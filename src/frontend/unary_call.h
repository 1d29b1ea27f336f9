#pragma once

#include "frontend/candidate_source.h"
#include "rpc/server_call.h"

namespace genpin {

// Serves one call of GetCandidates.
std::shared_ptr<rpc::ServerCall> MakeUnaryCall(CandidateSource& source);

}  // namespace genpin
