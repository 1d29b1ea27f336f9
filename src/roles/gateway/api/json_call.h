// POST /v1/candidates: the API's messages as proto3 JSON.
#pragma once

#include "io/http/server.h"
#include "roles/gateway/api/candidate_source.h"
#include "roles/gateway/api/port_metrics.h"

namespace genpin {

void ServeJsonCall(CandidateSource& source, PortMetrics metrics, const HttpRequest& request, HttpReply reply);

HttpResponse JsonRefusal(const absl::Status& why);

}  // namespace genpin
