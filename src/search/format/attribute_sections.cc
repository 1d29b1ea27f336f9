#include "search/format/attribute_sections.h"

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr std::string_view kSchema = "attributes";
constexpr std::string_view kTexts = "texts";
std::string ValuesOf(size_t attribute) { return absl::StrCat("values.", attribute); }
std::string StartsOf(size_t attribute) { return absl::StrCat("starts.", attribute); }

using Bytes = std::span<const char>;

template <class T>
std::span<const T> As(Bytes bytes) {
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

// `storage` keeps what `section` returns.
absl::StatusOr<Attributes> Assemble(absl::FunctionRef<absl::StatusOr<Bytes>(std::string_view)> section,
                                    const std::shared_ptr<const void>& storage, size_t items,
                                    const absl::Status& damaged) {
  ASSIGN_OR_RETURN(const Bytes bytes, section(kSchema));
  pb::AttributeSchema schema;
  if (!schema.ParseFromString({bytes.data(), bytes.size()}) || !CheckSchema(schema.attributes()).ok())
    return damaged;
  Attributes attributes{.schema = schema.attributes()};
  for (int number = 0; number < attributes.schema.size(); ++number) {
    ASSIGN_OR_RETURN(const Bytes starts, section(StartsOf(number)));
    ASSIGN_OR_RETURN(const Bytes values, section(ValuesOf(number)));
    std::optional<Column> column = Column::Of(As<uint32_t>(starts), As<Value>(values), storage);
    if (!column) return damaged;
    attributes.columns.push_back(*std::move(column));
  }
  if (!attributes.Check(items).ok()) return damaged;
  return attributes;
}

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
  texts_ = attributes.TextsOf(0, attributes.columns.front().size());
  if (texts_.size() > 0) sections_.emplace_back(kTexts, std::as_bytes(texts_.words()));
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
  const auto section = [&](std::string_view name) { return file.Section<char>(name); };
  ASSIGN_OR_RETURN(Attributes attributes,
                   Assemble(section, std::make_shared<const SectionFile>(file), items, file.Damaged()));
  std::optional<Texts> texts = Texts::Of(file.Section<int64_t>(kTexts));
  if (!texts) return file.Damaged();
  attributes.texts = *std::move(texts);
  return attributes;
}

absl::StatusOr<Attributes> ReadAttributes(ReadRange read, size_t items) {
  ASSIGN_OR_RETURN(const SectionTable table, SectionTable::Read("a shard", read));
  const auto storage = std::make_shared<std::vector<std::vector<char>>>();
  const auto section = [&](std::string_view name) -> absl::StatusOr<Bytes> {
    const SectionTable::Entry* const entry = table.Find(name);
    if (entry == nullptr || entry->bytes == 0) return Bytes();
    ASSIGN_OR_RETURN(const std::string bytes, read(entry->offset, entry->bytes));
    return Bytes(storage->emplace_back(bytes.begin(), bytes.end()));
  };
  return Assemble(section, storage, items, DamagedIndexFile("a shard"));
}

}  // namespace genpin
