#include "commands/items/declare_attribute.h"

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/conversion/attributes.h"
#include "rollout/items/stored_schema.h"
#include "search/filter/declaration.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

absl::StatusOr<std::vector<KeptGeneration>> ReadKept(Operator& cluster) {
  RETURN_IF_ERROR(cluster.ReadConfig().status());
  return ReadKeptGenerations(cluster.etcd(), cluster.catalog().store());
}

absl::Status CheckHoldsLog(Operator& cluster, const pb::Attribute& attribute) {
  const ItemLog log(cluster.catalog());
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, log.ReadHead(cluster.etcd()));
  ASSIGN_OR_RETURN(const std::vector<int64_t> ids, FindUnheldValues(log, head, attribute));
  if (ids.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("%s cannot hold what `items set` or `items add` gave %d items, such as %d. Choose a "
                      "type that can, or give "
                      "--allow-unreadable. They then fail every filter on \"%s\" until you set them again, "
                      "or publish an export "
                      "that is later than those writes",
                      TypeName(attribute), ids.size(), ids.front(), attribute.name()));
}

}  // namespace

absl::StatusOr<ClusterSchema> ReadWholeSchema(Operator& cluster) {
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept, ReadKept(cluster));
  ASSIGN_OR_RETURN(ClusterSchema schema, ReadSchema(cluster.catalog()));
  schema.Adopt(kept);
  return schema;
}

absl::StatusOr<std::vector<std::string>> DeclareAttribute(Operator& cluster, const Settlement& settlement,
                                                          bool allow_unreadable) {
  const std::string& name = settlement.attribute.name();
  ASSIGN_OR_RETURN(const std::vector<KeptGeneration> kept, ReadKept(cluster));
  ASSIGN_OR_RETURN(ClusterSchema tried, AdoptKept(cluster.catalog(), kept));
  RETURN_IF_ERROR(tried.Settle(settlement));
  const pb::SchemaEntry& entry = *tried.Find(name);
  const pb::Attribute& declared = entry.declared();
  if (entry.unused() && !entry.found().empty() && !allow_unreadable)
    RETURN_IF_ERROR(CheckHoldsLog(cluster, declared));
  const auto settle = [&](ClusterSchema& schema) { return schema.Settle(settlement); };
  RETURN_IF_ERROR(ChangeSchema(cluster.catalog(), settle).status());

  std::vector<std::string> notes = {absl::StrFormat("The cluster has %s.", DeclarationOf(declared))};
  for (const KeptGeneration& generation : kept) {
    for (const std::string& other : declared.not_for()) {
      const pb::Attribute* const own = KnownAttribute(generation.index.attributes(), other);
      if (own == nullptr || own->name() == other || std::ranges::count(own->not_for(), other) > 0) continue;
      notes.push_back(absl::StrFormat("Generation %d may still take earlier values of \"%s\" for \"%s\". %s",
                                      generation.id, other, own->name(),
                                      generation.role == KeptGeneration::Role::kRollbackTarget
                                          ? "Do not roll back to it."
                                          : "Publish an export in its place."));
    }
  }
  return notes;
}

}  // namespace genpin
