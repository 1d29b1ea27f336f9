#include "rollout/items/stored_schema.h"

#include <algorithm>
#include <ranges>

#include "base/status.h"
#include "rollout/items/separations.h"

namespace genpin {
namespace {

constexpr int kMostAttempts = 32;

struct Newest {
  ClusterSchema schema;
  uint64_t highest = 0;  // of the numbers that are taken
  bool has_spare = true;
};

absl::StatusOr<Newest> ReadNewest(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, catalog.ListNumbers(kSchemas));
  Newest newest{.highest = numbers.empty() ? 0 : numbers.back()};
  for (const uint64_t number : numbers | std::views::reverse) {
    const std::string key = StoreLayout::NumberedKey(kSchemas, number);
    pb::StoredSchema schema;
    absl::Status read = catalog.Unseal(key, schema);
    if (IsLost(read)) read = catalog.Unseal(key, schema);  // A reply may be bad.
    if (IsLost(read)) continue;
    RETURN_IF_ERROR(read);
    if (schema.format() > ClusterSchema::kFormat)
      return absl::UnimplementedError(absl::StrCat(key, " is from a later release of genpin; upgrade"));
    if (!newest.has_spare) {
      newest.has_spare = ClusterSchema(schema) == newest.schema;
      break;
    }
    newest.schema = ClusterSchema(std::move(schema));
    newest.has_spare = false;
  }
  return newest;
}

}  // namespace

absl::StatusOr<ClusterSchema> ReadSchema(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(Newest newest, ReadNewest(catalog));
  return std::move(newest.schema);
}

absl::StatusOr<ClusterSchema> ChangeSchema(const StoreLayout& catalog,
                                           absl::FunctionRef<absl::Status(ClusterSchema&)> change) {
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    ASSIGN_OR_RETURN(const Newest newest, ReadNewest(catalog));
    ClusterSchema schema = newest.schema;
    RETURN_IF_ERROR(change(schema));
    if (newest.has_spare && schema == newest.schema) return schema;
    const absl::Status created = catalog.store().Create(
        StoreLayout::NumberedKey(kSchemas, newest.highest + 1), StoreLayout::Seal(schema.stored()));
    if (!absl::IsAlreadyExists(created)) RETURN_IF_ERROR(created);
  }
  return absl::UnavailableError(
      "too many are changing the schema at once, or the store drops what is written; try again");
}

absl::StatusOr<Schema> ReadClusterSchema(Store& store) {
  ASSIGN_OR_RETURN(const ClusterSchema schema, ReadSchema(StoreLayout(store)));
  Schema known;
  for (pb::Attribute& attribute : schema.Known()) {
    // Whether an earlier release's float is a time is then the file's to say, or --schema's.
    if (attribute.time() && !schema.Find(attribute.name())->declared().time()) continue;
    attribute.clear_not_for();
    *known.Add() = std::move(attribute);
  }
  return known;
}

absl::Status FitToSchema(const StoreLayout& catalog, const std::vector<KeptGeneration>& kept,
                         pb::IndexDescription& index) {
  if (index.attributes().empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(ClusterSchema schema, ReadSchema(catalog));
  schema.Adopt(kept);
  return schema.DeclareExport(*index.mutable_attributes());
}

absl::StatusOr<std::string> DeclareServed(const StoreLayout& catalog, const Schema& attributes) {
  if (attributes.empty()) return "";
  std::string misfit;
  const auto declare = [&](ClusterSchema& schema) {
    Schema marked = attributes;
    misfit = schema.DeclareExport(marked).message();
    if (misfit.empty() && !std::ranges::equal(attributes, marked, TakesTheSame))
      misfit = "it was checked before `genpin schema declare` settled an attribute; publish it again";
    return misfit.empty() ? absl::OkStatus() : absl::CancelledError();
  };
  const absl::Status declared = ChangeSchema(catalog, declare).status();
  if (misfit.empty()) RETURN_IF_ERROR(declared);
  return misfit;
}

absl::StatusOr<ClusterSchema> DeclareWritten(const StoreLayout& catalog,
                                             const std::vector<KeptGeneration>& kept, const Schema& columns) {
  return ChangeSchema(catalog, [&](ClusterSchema& schema) {
    schema.Adopt(kept);
    return schema.DeclareWritten(columns);
  });
}

}  // namespace genpin
