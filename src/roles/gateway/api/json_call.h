// POST /v1/candidates: the API's messages as proto3 JSON.
#pragma once

#include <string>

#include "io/http/server.h"
#include "roles/gateway/api/candidate_source.h"

namespace genpin {

void ServeJsonCall(CandidateSource& source, const std::string& body, HttpReply reply);

}  // namespace genpin
