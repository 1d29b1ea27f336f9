#include "commands/input/item_columns.h"

#include <arrow/extension/fixed_shape_tensor.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <re2/re2.h>

#include <algorithm>

#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "commands/input/ids.h"
#include "commands/input/table.h"

namespace genpin {
namespace {

constexpr std::string_view kRowLabels = "__index_level_0__";  // an index of pandas that has no name

struct Role {
  std::string_view what;
  std::string_view flag;
  std::string_view types;
  bool (*readable)(const arrow::DataType&);
};

bool HoldsIds(const arrow::DataType& type) {
  const arrow::Type::type id = type.id();
  if (id == arrow::Type::DICTIONARY)
    return HoldsIds(*static_cast<const arrow::DictionaryType&>(type).value_type());
  return arrow::is_integer(id) || arrow::is_decimal(id) || arrow::is_string(id) ||
         id == arrow::Type::STRING_VIEW || id == arrow::Type::FLOAT || id == arrow::Type::DOUBLE;
}

// A tensor with two long axes is stored as one list too, but is several vectors.
bool HoldsVectors(const arrow::DataType& type) {
  const auto* tensor = dynamic_cast<const arrow::extension::FixedShapeTensorType*>(&type);
  return IsListOfFloats(type) &&
         (tensor == nullptr || std::ranges::count_if(tensor->shape(), [](int64_t n) { return n > 1; }) <= 1);
}

// Whether the writer may have meant it as the ids, readable or not.
bool MayBeIds(const arrow::Field& field) {
  const arrow::Type::type id = StorageOf(*field.type()).id();
  return id != arrow::Type::BOOL && !arrow::is_temporal(id) && !arrow::is_list(id) &&
         !IsListOfFloats(*field.type()) && !absl::EqualsIgnoreCase(field.name(), kTagColumn);
}

bool MayBeVectors(const arrow::Field& field) {
  static const LazyRE2 kUsual = {"(item|video)?(embedding|vector)s?"};
  return IsListOfFloats(*field.type()) || RE2::FullMatch(PlainName(field.name()), *kUsual);
}

std::vector<size_t> Where(const arrow::Schema& schema, absl::FunctionRef<bool(const arrow::Field&)> matches) {
  std::vector<size_t> found;
  for (size_t i = 0; i < schema.fields().size(); ++i) {
    if (matches(*schema.fields()[i])) found.push_back(i);
  }
  return found;
}

absl::StatusOr<std::string> TheOnly(const std::vector<size_t>& found, const arrow::Schema& schema,
                                    const std::string& wanted, const Role& role) {
  if (found.size() == 1) {
    const arrow::Field& field = *schema.fields()[found[0]];
    if (role.readable(*field.type())) return field.name();
    return absl::InvalidArgumentError(
        absl::StrFormat("column %s is %s, but %s must be %s; convert it, or name another with %s",
                        field.name(), field.type()->ToString(), role.what, role.types, role.flag));
  }
  const auto describe = [](std::string* out, const auto& field) { out->append(field->ToString()); };
  return absl::InvalidArgumentError(
      absl::StrFormat("%s among its columns (%s); name a column of %s with %s",
                      wanted.empty() ? absl::StrCat("cannot tell the ", role.what)
                                     : absl::StrCat(wanted, found.empty() ? " is not" : " is repeated"),
                      absl::StrJoin(schema.fields(), ", ", describe), role.types, role.flag));
}

}  // namespace

absl::StatusOr<std::string> ChooseIdColumn(const arrow::Schema& schema, const std::string& wanted) {
  constexpr Role kRole{"ids", "--id-column", "whole numbers", HoldsIds};
  std::vector<std::string> names = schema.field_names();
  const std::string index = RangeIndex::Of(schema).value_or(RangeIndex()).name;  // one that does not fit
  if (!index.empty()) names.push_back(index);
  std::vector<size_t> found = FindIdColumns(names, wanted);
  if (!index.empty() && (found.empty() ? wanted.empty() : found.back() == names.size() - 1)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "pandas did not store its index %s as a column; save it after reset_index(), or name the ids with %s",
        index, kRole.flag));
  }
  if (found.empty() && wanted.empty()) {
    found = Where(schema, MayBeIds);
    if (found.size() == 1 && names[found[0]] == kRowLabels) found.clear();
  }
  if (found.size() == 1) RETURN_IF_ERROR(CheckMeaningIsKnown(*schema.fields()[found[0]]));
  return TheOnly(found, schema, wanted, kRole);
}

std::vector<std::string> PossibleIdColumns(const arrow::Schema& schema) {
  std::vector<std::string> names;
  for (const auto& field : schema.fields()) {
    if (MayBeIds(*field) && HoldsIds(*field->type()) && field->name() != kRowLabels)
      names.push_back(field->name());
  }
  return names;
}

absl::StatusOr<std::string> ChooseVectorColumn(const arrow::Schema& schema, const std::string& wanted) {
  constexpr Role kRole{"vectors", "--vector-column", "flat lists of floats", HoldsVectors};
  const auto matches = [&](const arrow::Field& field) {
    return wanted.empty() ? MayBeVectors(field) : field.name() == wanted;
  };
  return TheOnly(Where(schema, matches), schema, wanted, kRole);
}

bool IsListOfFloats(const arrow::DataType& type) {
  const arrow::DataType& list = IsSparkVector(type) ? *type.field(3)->type() : StorageOf(type);
  return arrow::is_list(list.id()) && arrow::is_floating(list.field(0)->type()->id());
}

bool IsSparkVector(const arrow::DataType& type) {
  return type.id() == arrow::Type::STRUCT && type.num_fields() == 4 && type.field(0)->name() == "type" &&
         type.field(0)->type()->id() == arrow::Type::INT8 && type.field(3)->name() == "values";
}

}  // namespace genpin
