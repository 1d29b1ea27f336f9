#include "commands/input/table_requests.h"

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/scalar.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <parquet/exception.h>

#include <cmath>

#include "absl/algorithm/container.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/json.h"
#include "base/status.h"
#include "base/text.h"
#include "commands/input/ids.h"
#include "commands/input/table.h"
#include "genpin/v1/candidates.pb.h"
#include "google/protobuf/wrappers.pb.h"

namespace genpin {
namespace {

using google::protobuf::FieldDescriptor;

std::string Quoted(std::string text) {
  google::protobuf::StringValue value;
  value.set_value(std::move(text));
  return ToJson(value);
}

// These throw, which the table reports.
std::string Json(const arrow::Scalar& value, bool in_list = false);

std::shared_ptr<arrow::Scalar> At(const arrow::Array& array, int64_t i) {
  PARQUET_ASSIGN_OR_THROW(auto value, array.GetScalar(i));
  return value;
}

std::string Object(const arrow::StructScalar& fields) {
  std::vector<std::string> members;
  for (int i = 0; i < fields.type->num_fields(); ++i) {
    // A struct has every key that any row has, with null where this row lacks it.
    if (!fields.value[i]->is_valid) continue;
    const std::string& name = fields.type->field(i)->name();
    const arrow::Type::type type = fields.value[i]->type->id();
    const auto* bytes = dynamic_cast<const arrow::BaseBinaryScalar*>(fields.value[i].get());
    const bool is_bitset = bytes != nullptr && !arrow::is_string(type) && type != arrow::Type::STRING_VIEW &&
                           PlainName(name) == "excludebloom";
    const bool is_key = bytes != nullptr && PlainName(name) == "routingkey";
    members.push_back(absl::StrCat(
        Quoted(name), ":",
        is_bitset || is_key ? Quoted(absl::Base64Escape(bytes->view())) : Json(*fields.value[i])));
  }
  return absl::StrCat("{", absl::StrJoin(members, ","), "}");
}

std::string ListOrMap(const arrow::BaseListScalar& list) {
  const bool is_map = list.type->id() == arrow::Type::MAP;
  std::vector<std::string> elements;
  for (int64_t i = 0; i < list.value->length(); ++i) {
    const auto element = At(*list.value, i);
    if (is_map) {
      const arrow::ScalarVector& entry = static_cast<const arrow::StructScalar&>(*element).value;
      elements.push_back(absl::StrCat(Json(*entry[0]), ":", Json(*entry[1])));
    } else {
      elements.push_back(Json(*element, true));
    }
  }
  return absl::StrCat(is_map ? "{" : "[", absl::StrJoin(elements, ","), is_map ? "}" : "]");
}

std::string Json(const arrow::Scalar& value, bool in_list) {
  const arrow::Type::type type = value.type->id();
  // pandas writes a NaN as a null.
  if (!value.is_valid) return in_list && arrow::is_floating(type) ? Quoted("NaN") : "null";
  if (type == arrow::Type::STRUCT) return Object(static_cast<const arrow::StructScalar&>(value));
  if (const auto* list = dynamic_cast<const arrow::BaseListScalar*>(&value)) return ListOrMap(*list);
  if (const auto* code = dynamic_cast<const arrow::DictionaryScalar*>(&value)) {
    PARQUET_ASSIGN_OR_THROW(const auto decoded, code->GetEncodedValue());
    return Json(*decoded);
  }
  if (const auto* extension = dynamic_cast<const arrow::ExtensionScalar*>(&value)) {
    if (!IsJson(*value.type)) return Json(*extension->value);
    return std::string(static_cast<const arrow::BaseBinaryScalar&>(*extension->value).view());
  }
  if (const auto* text = dynamic_cast<const arrow::BaseBinaryScalar*>(&value)) {
    return Quoted(ValidUtf8(text->view()));
  }
  if (!arrow::is_floating(type)) return value.ToString();
  // With an exponent, so that the parser knows it for a float and refuses it as an id above 2^53.
  PARQUET_ASSIGN_OR_THROW(const auto wide, value.CastTo(arrow::float64()));
  const double number = static_cast<const arrow::DoubleScalar&>(*wide).value;
  if (std::isfinite(number)) return absl::StrFormat("%.16e", number);
  if (!in_list) return "null";  // a field that this row lacks
  google::protobuf::DoubleValue named;
  named.set_value(number);
  return ToJson(named);
}

absl::StatusOr<std::vector<std::string>> RequestColumns(const arrow::Schema& schema) {
  const google::protobuf::Descriptor& request = *v1::CandidatesRequest::descriptor();
  std::vector<std::string> columns;
  bool has_history = false;
  for (const auto& column : schema.fields()) {
    const FieldDescriptor* field = request.FindFieldByName(column->name());
    if (field == nullptr) field = request.FindFieldByCamelcaseName(column->name());
    if (field == nullptr) continue;
    RETURN_IF_ERROR(CheckMeaningIsKnown(*column));
    const arrow::DataType& type = StorageOf(*column->type());
    const auto element = type.num_fields() == 1 ? type.field(0)->type() : column->type();
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_INT64 && arrow::is_floating(element->id()) &&
        element->id() != arrow::Type::DOUBLE) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "column %s is %s, which rounds ids; keep ids as integers", column->name(), type.ToString()));
    }
    has_history |= field->name() == "item_ids" || field->name() == "like_item_ids" ||
                   field->name() == "query_vectors" || field->name() == "sources";
    columns.push_back(column->name());
  }
  if (!has_history) {
    return absl::InvalidArgumentError(
        absl::StrFormat("item_ids is not among its columns (%s); put each history there, as a list of ids",
                        absl::StrJoin(schema.field_names(), ", ")));
  }
  absl::c_sort(columns);
  return columns;
}

}  // namespace

absl::Status VisitTableRequests(const Path& path,
                                absl::FunctionRef<absl::Status(size_t, std::string_view)> visit) {
  ASSIGN_OR_RETURN(const Table table, Table::Open(path, RequestColumns));
  return table.VisitAll([&](size_t first, const arrow::RecordBatch& batch) {
    PARQUET_ASSIGN_OR_THROW(const auto objects, batch.ToStructArray());
    for (int64_t i = 0; i < objects->length(); ++i) RETURN_IF_ERROR(visit(first + i, Json(*At(*objects, i))));
    return absl::OkStatus();
  });
}

}  // namespace genpin
