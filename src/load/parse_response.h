#pragma once

#include <optional>
#include <string_view>

#include "genpin/v1/candidates.pb.h"

namespace genpin {

// Reads a gateway's JSON, in which every field is present. With protobuf's own parser, the
// generator would need more CPU than the gateway that it measures.
std::optional<v1::CandidatesResponse> ParseResponseJson(std::string_view json);

}  // namespace genpin
