#pragma once

#include <string>

#include "genpin/v1/candidates.pb.h"

namespace genpin {

// Proto3 JSON with every field present, and a newline. Protobuf's own printer spends longer on a
// response's 400 numbers than the cluster spends on finding them.
std::string ResponseJson(const v1::CandidatesResponse& response);

// Proto3 JSON, whose long lists are written in the same way.
std::string RequestJson(v1::CandidatesRequest request);

// What that takes for its lists of numbers, and a usual rest.
size_t MostJsonBytes(const v1::CandidatesResponse& response);

}  // namespace genpin
