// The cluster's schema in the store, which alone has it.
//
//   default/schemas/NUMBER   a sealed StoredSchema. The highest that is intact counts, and each change is
//   stored
//                            under two numbers. None is ever deleted.
#pragma once

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "rollout/items/cluster_schema.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

inline constexpr char kSchemas[] = "default/schemas/";

// An empty one if there is none.
absl::StatusOr<ClusterSchema> ReadSchema(const StoreLayout& catalog);
// Stores what `change` makes of the newest, if that is anything new. It is called until it changes nothing.
absl::StatusOr<ClusterSchema> ChangeSchema(const StoreLayout& catalog,
                                           absl::FunctionRef<absl::Status(ClusterSchema&)> change);

// The names and types by which to read a file of attributes.
absl::StatusOr<Schema> ReadClusterSchema(Store& store);

// What `publish` checks. It declares nothing, and marks `index` as ClusterSchema::DeclareExport does.
absl::Status FitToSchema(const StoreLayout& catalog, const std::vector<KeptGeneration>& kept,
                         pb::IndexDescription& index);
// What the leader does before a generation first serves. Returns how it does not fit, or nothing.
absl::StatusOr<std::string> DeclareServed(const StoreLayout& catalog, const Schema& attributes);
// Before a write with these columns is appended. The result has adopted `kept`.
absl::StatusOr<ClusterSchema> DeclareWritten(const StoreLayout& catalog,
                                             const std::vector<KeptGeneration>& kept, const Schema& columns);
inline absl::StatusOr<ClusterSchema> AdoptKept(const StoreLayout& catalog,
                                               const std::vector<KeptGeneration>& kept) {
  return DeclareWritten(catalog, kept, {});
}

}  // namespace genpin
