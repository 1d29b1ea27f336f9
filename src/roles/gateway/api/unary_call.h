#pragma once

#include "io/grpc/server_call.h"
#include "roles/gateway/api/candidate_source.h"

namespace genpin {

// Serves one call of GetCandidates.
std::shared_ptr<rpc::ServerCall> MakeUnaryCall(CandidateSource& source);

}  // namespace genpin
