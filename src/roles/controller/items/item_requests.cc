#include "roles/controller/items/item_requests.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/item_client.h"
#include "rollout/manifest/row_tags.h"

namespace genpin {
namespace {

// False if `given` is of another type.
bool ValuesOf(const v1::AttributeValue& given, const pb::Attribute& attribute, std::vector<Value>& values) {
  values.clear();
  const size_t count = given.strings_size() + given.ints_size() + given.floats_size();
  size_t no_numbers = 0;
  if (attribute.type() == pb::Attribute::STRING) {
    std::ranges::transform(given.strings(), std::back_inserter(values), StringValue);
  } else if (attribute.type() == pb::Attribute::INT64) {
    values.assign(given.ints().begin(), given.ints().end());
  } else {
    for (const int64_t number : given.ints()) values.push_back(FloatValue(static_cast<double>(number)));
    for (const double number : given.floats()) {
      if (std::isnan(number)) {
        ++no_numbers;
      } else {
        values.push_back(FloatValue(number));
      }
    }
  }
  return values.size() + no_numbers == count && (attribute.list() || count <= 1);
}

absl::StatusOr<pb::ItemBatch> BatchOf(
    std::span<const int64_t> ids, const google::protobuf::RepeatedPtrField<v1::AttributeColumn>& columns,
    absl::FunctionRef<absl::StatusOr<const pb::Attribute*>(std::string_view)> find) {
  if (ids.empty()) return absl::InvalidArgumentError("the request has no item_ids");
  Attributes attributes;
  std::vector<Value> values;
  for (const v1::AttributeColumn& given : columns) {
    ASSIGN_OR_RETURN(const pb::Attribute* const attribute, find(given.name()));
    if (std::cmp_not_equal(given.values_size(), ids.size())) {
      return absl::InvalidArgumentError(absl::StrFormat("the attribute \"%s\" has %d values for %d ids",
                                                        given.name(), given.values_size(), ids.size()));
    }
    ColumnBuilder column;
    for (size_t item = 0; const v1::AttributeValue& value : given.values()) {
      if (!ValuesOf(value, *attribute, values)) {
        return absl::InvalidArgumentError(
            absl::StrFormat("the attribute \"%s\" is %s, and item %d has something else", given.name(),
                            TypeName(*attribute), ids[item]));
      }
      column.Add(values);
      ++item;
    }
    *attributes.schema.Add() = *attribute;
    attributes.columns.push_back(std::move(column).Build());
    RETURN_IF_ERROR(CheckSchema(attributes.schema));
  }
  pb::ItemBatch batch;
  batch.mutable_ids()->Assign(ids.begin(), ids.end());
  SetColumns(attributes, 0, batch);
  return batch;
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

absl::StatusOr<pb::ItemBatch> BatchOf(const v1::AddItemsRequest& request, const pb::IndexDescription& index,
                                      const Schema& known) {
  // A writer sends the same attributes to every run, of which some may lack one.
  const auto find = [&](std::string_view name) {
    return FindKnownAttribute(FindAttribute(index.attributes(), name) ? index.attributes() : known, name);
  };
  ASSIGN_OR_RETURN(pb::ItemBatch batch, BatchOf(request.item_ids(), request.attributes(), find));
  RETURN_IF_ERROR(CheckVectors(index, request.item_ids(), request.vectors()));
  RETURN_IF_ERROR(CheckTags(request, index));
  *batch.mutable_vectors() = request.vectors();
  return batch;
}

absl::StatusOr<pb::ItemBatch> BatchOf(const v1::SetAttributesRequest& request, const Schema& known) {
  if (request.attributes().empty()) return absl::InvalidArgumentError("the request has no attributes");
  return BatchOf(request.item_ids(), request.attributes(),
                 [&](std::string_view name) { return FindKnownAttribute(known, name); });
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
    run.set_dim(one.index.dim());
    run.set_checkpoint(one.index.seal().checkpoint());
    *run.mutable_steps() = one.index.seal().steps();
  }
  return state;
}

}  // namespace genpin
