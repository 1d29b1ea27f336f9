// POST /v1/candidates: the API's messages as proto3 JSON.
#pragma once

#include <string>

#include "frontend/candidate_source.h"
#include "http/server.h"

namespace genpin {

void ServeJsonCall(CandidateSource& source, const std::string& body, HttpReply reply);

}  // namespace genpin
