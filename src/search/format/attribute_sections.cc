#include "search/format/attribute_sections.h"

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr std::string_view kSchema = "attributes";
std::string ValuesOf(size_t attribute) { return absl::StrCat("values.", attribute); }
std::string StartsOf(size_t attribute) { return absl::StrCat("starts.", attribute); }

}  // namespace

AttributeSections::AttributeSections(const Attributes& attributes) {
  if (attributes.schema.empty()) return;
  pb::AttributeSchema schema;
  *schema.mutable_attributes() = attributes.schema;
  schema_ = schema.SerializeAsString();
  sections_.emplace_back(kSchema, std::as_bytes(std::span(schema_)));
  for (size_t number = 0; const Column& column : attributes.columns) {
    sections_.emplace_back(ValuesOf(number), std::as_bytes(column.values()));
    sections_.emplace_back(StartsOf(number++), std::as_bytes(column.starts()));
  }
}

void AttributeSections::AddTo(SectionTable& table) const {
  for (const auto& [name, bytes] : sections_)
    table.entries.push_back({.name = name, .bytes = bytes.size(), .required = false});
}

absl::Status AttributeSections::Write(const SectionTable& table, const File& file) const {
  for (const auto& [name, bytes] : sections_)
    RETURN_IF_ERROR(file.Write(table.Find(name)->offset, bytes.data(), bytes.size()));
  return absl::OkStatus();
}

absl::StatusOr<Attributes> ReadAttributes(const SectionFile& file, size_t items) {
  const std::span bytes = file.Section<char>(kSchema);
  pb::AttributeSchema schema;
  if (!schema.ParseFromString({bytes.data(), bytes.size()}) || !CheckSchema(schema.attributes()).ok())
    return file.Damaged();
  Attributes attributes{.schema = schema.attributes()};
  const auto storage = std::make_shared<const SectionFile>(file);
  for (int number = 0; number < attributes.schema.size(); ++number) {
    std::optional<Column> column =
        Column::Of(file.Section<uint32_t>(StartsOf(number)), file.Section<Value>(ValuesOf(number)), storage);
    if (!column) return file.Damaged();
    attributes.columns.push_back(*std::move(column));
  }
  if (!attributes.Check(items).ok()) return file.Damaged();
  return attributes;
}

}  // namespace genpin
