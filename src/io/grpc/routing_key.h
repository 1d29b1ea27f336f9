#pragma once

#include <string_view>

#include "genpin/v1/candidates.pb.h"

namespace genpin {

// The bytes that decide a request's arm, from whichever field has them. Empty if it has no key.
inline std::string_view RoutingKeyOf(const v1::CandidatesRequest& request) {
  return request.routing_id().empty() ? request.routing_key() : request.routing_id();
}

}  // namespace genpin
