// Which model answers a request.
#pragma once

#include "absl/status/statusor.h"
#include "genpin/internal/control.pb.h"
#include "genpin/v1/candidates.pb.h"
#include "rollout/record/model_name.h"

namespace genpin {

// The one that it names, or its key's arm of the route that it names. NOT_FOUND if it names neither.
absl::StatusOr<ModelName> ModelFor(const v1::CandidatesRequest& request, const pb::Lineup& lineup);

}  // namespace genpin
