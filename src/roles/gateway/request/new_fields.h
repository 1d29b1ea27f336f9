// Requests that a replica of 0.7.0 cannot read. It would drop the whole frame, and with it every other
// request of the batch, so they are refused before they join one. See journal/bugs/B3460.
#pragma once

#include "absl/status/status.h"
#include "genpin/v1/candidates.pb.h"
#include "roles/node/node.h"

namespace genpin {

// The name of a field that needs replicas of 0.8.0, or else empty.
std::string_view NewFieldOf(const v1::CandidatesRequest& request);

// A live one from before 0.8.0, or else null.
const ReplicaEntry* EarlierReplica(const ReplicaList& replicas);

// FAILED_PRECONDITION if the request has a new field.
absl::Status WhyNotWith(const ReplicaEntry& earlier, const v1::CandidatesRequest& request);

}  // namespace genpin
