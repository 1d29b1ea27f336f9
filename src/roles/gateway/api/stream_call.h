#pragma once

#include "io/grpc/server_call.h"
#include "roles/gateway/api/candidate_source.h"
#include "roles/gateway/api/port_metrics.h"

namespace genpin {

// Serves one call of StreamCandidates.
std::shared_ptr<rpc::ServerCall> MakeStreamCall(CandidateSource& source, PortMetrics metrics);

}  // namespace genpin
