#include "rollout/items/write_schema.h"

#include <algorithm>
#include <optional>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "search/filter/declaration.h"
#include "search/filter/spelling.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

bool Reaches(std::string_view run, const KeptGeneration& generation) {
  return run.empty() || generation.index.training_run() == run;
}

bool HasAlikeName(const Schema& schema, std::string_view name) {
  const auto plain = [](const pb::Attribute& attribute) { return PlainName(attribute.name()); };
  return std::ranges::count(schema, PlainName(name), plain) > 0;
}

std::optional<size_t> FirstUnreadable(const Column& column) {
  for (size_t item = 0; item < column.size(); ++item) {
    if (IsUnreadable(column[item])) return item;
  }
  return std::nullopt;
}

}  // namespace

const KeptGeneration* ForemostOf(const std::vector<KeptGeneration>& kept, std::string_view training_run) {
  const KeptGeneration* newest = nullptr;
  for (const KeptGeneration& generation : kept) {
    if (!Reaches(training_run, generation)) continue;
    if (generation.role == KeptGeneration::Role::kServing && !generation.lost) return &generation;
    if (newest == nullptr) newest = &generation;
  }
  return newest;
}

WriteSchema::WriteSchema(const ClusterSchema& schema, const std::vector<KeptGeneration>& kept,
                         std::string_view training_run)
    : kept_(kept), run_(training_run) {
  const KeptGeneration* const foremost = ForemostOf(kept, run_);
  known_ = foremost == nullptr ? schema.Known() : schema.Known(foremost->index.attributes());
  for (const bool reached : {true, false}) {
    for (const KeptGeneration& generation : kept) {
      if (generation.role != KeptGeneration::Role::kStaged || Reaches(run_, generation) != reached) continue;
      for (const pb::Attribute& attribute : generation.index.attributes()) {
        if (!HasAlikeName(known_, attribute.name())) *known_.Add() = attribute;
      }
    }
  }
}

absl::StatusOr<const pb::Attribute*> WriteSchema::Find(std::string_view name) const {
  const pb::Attribute* const attribute = KnownAttribute(known_, name);
  if (attribute != nullptr && std::ranges::count(attribute->not_for(), name) == 0) return attribute;
  const auto named = [](std::string* out, const pb::Attribute& one) { *out += one.name(); };
  return absl::InvalidArgumentError(
      absl::StrFormat("the cluster has no attribute \"%s\"; %s", name,
                      known_.empty() ? "give `index build` --attributes"
                                     : absl::StrCat("it has ", absl::StrJoin(known_, ", ", named),
                                                    ", and `genpin schema declare` adds one")));
}

absl::StatusOr<Attributes> WriteSchema::Resolve(const Attributes& given, std::span<const int64_t> ids,
                                                std::vector<std::string>& warnings) const {
  Attributes resolved{.texts = given.texts};
  Schema fresh;
  for (size_t number = 0; const pb::Attribute& column : given.schema) {
    const pb::Attribute* own = &column;
    if (HasAlikeName(known_, column.name())) {
      ASSIGN_OR_RETURN(own, Find(column.name()));
    } else {
      *fresh.Add() = column;
    }
    resolved.columns.push_back(ConvertedColumn(given.columns[number++], column, *own));
    if (const std::optional<size_t> row = FirstUnreadable(resolved.columns.back())) {
      return absl::InvalidArgumentError(
          absl::StrFormat("the attribute \"%s\" is %s, which cannot hold the value of item %d", own->name(),
                          TypeName(*own), ids[*row]));
    }
    pb::Attribute& logged = *resolved.schema.Add() = *own;
    if (Alike(column, *own)) logged.set_text(own->text() || column.text());
  }
  RETURN_IF_ERROR(CheckDeclarable(fresh));
  RETURN_IF_ERROR(CheckSchema(resolved.schema));
  Warn(resolved, ids, warnings);
  return resolved;
}

void WriteSchema::Warn(const Attributes& resolved, std::span<const int64_t> ids,
                       std::vector<std::string>& warnings) const {
  std::vector<bool> is_served(resolved.columns.size());
  for (const KeptGeneration& generation : kept_) {
    const Schema& schema = generation.index.attributes();
    for (int number = 0; Reaches(run_, generation) && number < schema.size(); ++number) {
      const std::optional<uint32_t> column = FindColumn(resolved.schema, schema, number);
      if (!column) continue;
      if (generation.role == KeptGeneration::Role::kServing) is_served[*column] = true;
      const pb::Attribute& logged = resolved.schema[static_cast<int>(*column)];
      if (Alike(logged, schema[number])) continue;
      const auto row = FirstUnreadable(ConvertedColumn(resolved.columns[*column], logged, schema[number]));
      if (!row) continue;
      warnings.push_back(absl::StrFormat(
          "the attribute \"%s\" is %s in generation %d, which cannot hold the value of item %d, so requests "
          "that use it there do not get that item",
          schema[number].name(), TypeName(schema[number]), generation.id, ids[*row]));
    }
  }
  for (size_t number = 0; const pb::Attribute& column : resolved.schema) {
    if (!is_served[number++] && run_.empty())
      warnings.push_back(absl::StrFormat("no serving generation has the attribute \"%s\"", column.name()));
  }
}

}  // namespace genpin
