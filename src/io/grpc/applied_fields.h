// Protobuf drops a field that it does not know, so an older gateway would answer a filtered request without
// its filter. A response therefore lists the newer fields that were obeyed, and clients check that.
#pragma once

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "absl/status/status.h"
#include "absl/strings/str_cat.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

using FieldNumbers = absl::InlinedVector<uint32_t, 4>;

// Those that are set, of the fields that 0.5.0 lacks. Ascending.
inline FieldNumbers FieldsToConfirm(const v1::CandidatesRequest& request) {
  using Request = v1::CandidatesRequest;
  FieldNumbers fields;
  if (!request.filter().empty()) fields.push_back(Request::kFilterFieldNumber);
  if (!request.query_vectors().empty()) fields.push_back(Request::kQueryVectorsFieldNumber);
  if (!request.like_item_ids().empty()) fields.push_back(Request::kLikeItemIdsFieldNumber);
  if (request.has_cap()) fields.push_back(Request::kCapFieldNumber);
  if (request.min_position() > 0) fields.push_back(Request::kMinPositionFieldNumber);
  if (!request.exclude_bloom().empty()) fields.push_back(Request::kExcludeBloomFieldNumber);
  if (request.min_per_vector() > 0) fields.push_back(Request::kMinPerVectorFieldNumber);
  if (request.return_item_vectors()) fields.push_back(Request::kReturnItemVectorsFieldNumber);
  if (request.has_explain_item_id()) fields.push_back(Request::kExplainItemIdFieldNumber);
  if (!request.sources().empty()) fields.push_back(Request::kSourcesFieldNumber);
  if (!request.boosts().empty()) fields.push_back(Request::kBoostsFieldNumber);
  if (!request.return_attributes().empty()) fields.push_back(Request::kReturnAttributesFieldNumber);
  if (!request.routing_id().empty()) fields.push_back(Request::kRoutingIdFieldNumber);
  if (request.generation() > 0) fields.push_back(Request::kGenerationFieldNumber);
  if (request.return_timing()) fields.push_back(Request::kReturnTimingFieldNumber);
  return fields;
}

inline absl::Status CheckApplied(const FieldNumbers& sent, const v1::CandidatesResponse& response) {
  for (const uint32_t number : sent) {
    if (std::ranges::count(response.applied_fields(), number) > 0) continue;
    const auto* field = v1::CandidatesRequest::descriptor()->FindFieldByNumber(static_cast<int>(number));
    return absl::UnimplementedError(
        absl::StrCat("the gateway is too old to know `", field->name(), "`, and ignored it; upgrade it"));
  }
  return absl::OkStatus();
}

}  // namespace genpin
