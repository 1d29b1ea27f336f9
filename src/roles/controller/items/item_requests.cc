#include "roles/controller/items/item_requests.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "roles/controller/items/given_columns.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/item_client.h"
#include "rollout/items/write_schema.h"
#include "rollout/manifest/row_tags.h"

namespace genpin {
namespace {

template <class Request>
absl::StatusOr<CheckedWrite> WriteOf(const Request& request, const GivenColumns& given,
                                     const WriteSchema& schema) {
  const std::span<const int64_t> ids = request.item_ids();
  if (ids.empty()) return absl::InvalidArgumentError("the request has no item_ids");
  for (size_t number = 0; const pb::Attribute& attribute : given.attributes.schema) {
    RETURN_IF_ERROR(schema.CheckKnown(attribute.name()));
    if (const size_t values = given.attributes.columns[number++].size(); values != ids.size()) {
      return absl::InvalidArgumentError(absl::StrFormat("the attribute \"%s\" has %d values for %d ids",
                                                        attribute.name(), values, ids.size()));
    }
  }
  for (const pb::Attribute& column : given.fixed) RETURN_IF_ERROR(schema.CheckServedAs(column));
  for (const pb::Attribute& column : given.with_list_texts)
    RETURN_IF_ERROR(schema.CheckIsNoList(column.name()));
  CheckedWrite write;
  ASSIGN_OR_RETURN(const Attributes attributes, schema.Resolve(given.attributes, ids, write.warnings));
  *write.batch.mutable_ids() = request.item_ids();
  SetColumns(attributes, 0, write.batch);
  if (request.has_attempt()) write.attempt = request.attempt();
  return write;
}

absl::Status CheckTags(const v1::AddItemsRequest& request, const pb::IndexDescription& index) {
  if (request.tags().empty() || !index.has_seal()) {
    if (request.unsealed()) return absl::OkStatus();
    return absl::FailedPreconditionError(
        absl::StrFormat("%s, so nothing proves that the vectors are from training run \"%s\"; set `unsealed` "
                        "to go on without",
                        index.has_seal() ? "the request has no tags" : "the run was published unsealed",
                        index.training_run()));
  }
  if (request.tags_size() != request.item_ids_size()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("there are %d tags for %d ids", request.tags_size(), request.item_ids_size()));
  }
  const size_t wrong = FirstWrongTag(index.seal(), request.item_ids(), request.vectors(), request.tags());
  if (std::cmp_equal(wrong, request.tags_size())) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the seal does not hold: the vector of item %d is not the one that checkpoint %.12s of training run "
      "\"%s\" gave it; embed the item as that run's export did",
      request.item_ids(static_cast<int>(wrong)), index.seal().checkpoint(), index.training_run()));
}

}  // namespace

absl::StatusOr<CheckedWrite> CheckAddition(std::string_view wire, const std::vector<KeptGeneration>& kept) {
  v1::AddItemsRequest request;
  ASSIGN_OR_RETURN(const GivenColumns given,
                   ParseWithColumns(wire, v1::AddItemsRequest::kAttributesFieldNumber, request));
  RETURN_IF_ERROR(FindRun(kept, request.training_run()).status());
  const WriteSchema schema(kept, request.training_run());
  ASSIGN_OR_RETURN(CheckedWrite write, WriteOf(request, given, schema));
  write.generation = &schema.foremost();
  RETURN_IF_ERROR(CheckVectors(write.generation->index, request.item_ids(), request.vectors()));
  RETURN_IF_ERROR(CheckTags(request, write.generation->index));
  write.batch.mutable_vectors()->Swap(request.mutable_vectors());
  return write;
}

absl::StatusOr<CheckedWrite> CheckChange(std::string_view wire, const std::vector<KeptGeneration>& kept) {
  v1::SetAttributesRequest request;
  ASSIGN_OR_RETURN(const GivenColumns given,
                   ParseWithColumns(wire, v1::SetAttributesRequest::kAttributesFieldNumber, request));
  if (given.attributes.schema.empty()) return absl::InvalidArgumentError("the request has no attributes");
  return WriteOf(request, given, WriteSchema(kept));
}

v1::ItemLogState StateOf(const std::vector<KeptGeneration>& kept) {
  v1::ItemLogState state;
  for (const KeptGeneration& one : kept) {
    auto& runs = *state.mutable_runs();
    const auto found = std::ranges::find(runs, one.index.training_run(), &v1::TrainingRun::name);
    v1::TrainingRun& run = found == runs.end() ? *runs.Add() : *found;
    run.set_name(one.index.training_run());
    run.set_serving(run.serving() || one.role == KeptGeneration::Role::kServing);
    run.set_staged(run.staged() || one.role == KeptGeneration::Role::kStaged);
    if (run.dim() != 0) continue;
    const pb::IndexDescription& index = WriteSchema(kept, run.name()).foremost().index;
    run.set_dim(index.dim());
    run.set_checkpoint(index.seal().checkpoint());
    *run.mutable_steps() = index.seal().steps();
  }
  return state;
}

}  // namespace genpin
