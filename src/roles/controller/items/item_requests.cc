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

// For values that would mean something else in the attribute's type.
absl::Status CheckMeanings(const GivenColumns& given, const WriteSchema& schema) {
  for (const pb::Attribute& column : given.fixed) {
    ASSIGN_OR_RETURN(const pb::Attribute* const own, schema.Find(column.name()));
    if (own->type() == column.type()) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("the attribute \"%s\" is %s, and %s; give it the attribute's type from its source on",
                        own->name(), TypeName(*own),
                        column.type() == pb::Attribute::FLOAT ? "a float may have lost digits"
                                                              : "an integer is 2^63 or more"));
  }
  for (const pb::Attribute& column : given.with_list_texts) {
    ASSIGN_OR_RETURN(const pb::Attribute* const own, schema.Find(column.name()));
    if (!own->list() || own->text()) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "the attribute \"%s\" is a list, and a value in brackets may be the text of one; parse that first. "
        "If it "
        "is a member, set the value's `list`, as the Python writer does from 0.8 on, or run `genpin schema "
        "declare %s=texts`",
        own->name(), own->name()));
  }
  return absl::OkStatus();
}

template <class Request>
absl::StatusOr<CheckedWrite> WriteOf(const Request& request, const GivenColumns& given,
                                     const WriteSchema& schema) {
  const std::span<const int64_t> ids = request.item_ids();
  if (ids.empty()) return absl::InvalidArgumentError("the request has no item_ids");
  for (size_t number = 0; const pb::Attribute& attribute : given.attributes.schema) {
    RETURN_IF_ERROR(schema.Find(attribute.name()).status());
    if (const size_t values = given.attributes.columns[number++].size(); values != ids.size()) {
      return absl::InvalidArgumentError(absl::StrFormat("the attribute \"%s\" has %d values for %d ids",
                                                        attribute.name(), values, ids.size()));
    }
  }
  RETURN_IF_ERROR(CheckMeanings(given, schema));
  CheckedWrite write;
  ASSIGN_OR_RETURN(const Attributes attributes, schema.Resolve(given.attributes, ids, write.warnings));
  *write.batch.mutable_ids() = request.item_ids();
  SetColumns(attributes, 0, write.batch);
  write.columns = attributes.schema;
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

absl::StatusOr<CheckedWrite> CheckAddition(std::string_view wire, const ClusterSchema& schema,
                                           const std::vector<KeptGeneration>& kept) {
  v1::AddItemsRequest request;
  ASSIGN_OR_RETURN(const GivenColumns given,
                   ParseWithColumns(wire, v1::AddItemsRequest::kAttributesFieldNumber, request));
  RETURN_IF_ERROR(FindRun(kept, request.training_run()).status());
  ASSIGN_OR_RETURN(CheckedWrite write,
                   WriteOf(request, given, WriteSchema(schema, kept, request.training_run())));
  write.generation = ForemostOf(kept, request.training_run());
  RETURN_IF_ERROR(CheckVectors(write.generation->index, request.item_ids(), request.vectors()));
  RETURN_IF_ERROR(CheckTags(request, write.generation->index));
  write.batch.mutable_vectors()->Swap(request.mutable_vectors());
  return write;
}

absl::StatusOr<CheckedWrite> CheckChange(std::string_view wire, const ClusterSchema& schema,
                                         const std::vector<KeptGeneration>& kept) {
  v1::SetAttributesRequest request;
  ASSIGN_OR_RETURN(const GivenColumns given,
                   ParseWithColumns(wire, v1::SetAttributesRequest::kAttributesFieldNumber, request));
  if (given.attributes.schema.empty()) return absl::InvalidArgumentError("the request has no attributes");
  return WriteOf(request, given, WriteSchema(schema, kept));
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
    const pb::IndexDescription& index = ForemostOf(kept, run.name())->index;
    run.set_dim(index.dim());
    run.set_checkpoint(index.seal().checkpoint());
    *run.mutable_steps() = index.seal().steps();
  }
  return state;
}

}  // namespace genpin
