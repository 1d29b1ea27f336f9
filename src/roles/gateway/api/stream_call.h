#pragma once

#include <atomic>

#include "io/grpc/server_call.h"
#include "roles/gateway/api/candidate_source.h"

namespace genpin {

// Of all streams of a server. Shared, because a stream may outlive the server.
struct StreamTotals {
  std::atomic<size_t> streams = 0;
  std::atomic<size_t> unwritten_bytes = 0;  // of answers that wait for their clients
};

// Serves one call of StreamCandidates.
std::shared_ptr<rpc::ServerCall> MakeStreamCall(CandidateSource& source,
                                                std::shared_ptr<StreamTotals> totals);

}  // namespace genpin
