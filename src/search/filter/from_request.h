#pragma once

#include "absl/status/statusor.h"
#include "genpin/v1/candidates.pb.h"
#include "search/filter/selection.h"

namespace genpin {

using AskedConditions = google::protobuf::RepeatedPtrField<v1::Condition>;

// Visits those in branches too, after the condition that has the branches.
void ForEachCondition(const AskedConditions& conditions, absl::FunctionRef<void(const v1::Condition&)> visit);

// The same for the filter and the boosts of a request itself, or of one source.
void ForEachConditionOf(const auto& asked, absl::FunctionRef<void(const v1::Condition&)> visit) {
  ForEachCondition(asked.filter(), visit);
  for (const v1::Boost& boost : asked.boosts()) ForEachCondition(boost.when(), visit);
}

// Selection::Check of a request's fields. The conditions and boosts of `source` follow the request's. The
// result points into the request.
absl::StatusOr<Selection> SelectionOf(const v1::CandidatesRequest& request, const Schema& schema,
                                      const v1::Source& source = v1::Source::default_instance());

}  // namespace genpin
