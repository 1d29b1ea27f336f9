#pragma once

#include "absl/status/statusor.h"
#include "genpin/v1/candidates.pb.h"
#include "search/filter/selection.h"

namespace genpin {

using AskedConditions = google::protobuf::RepeatedPtrField<v1::Condition>;

// Visits those in branches too, after the condition that has the branches.
void ForEachCondition(const AskedConditions& conditions, absl::FunctionRef<void(const v1::Condition&)> visit);

// Selection::Check of a request's fields. The conditions and boosts of `source` follow the request's. The
// result points into the request.
absl::StatusOr<Selection> SelectionOf(const v1::CandidatesRequest& request, const Schema& schema,
                                      const v1::Source& source = v1::Source::default_instance());

}  // namespace genpin
