#include "commands/items/declare_attribute.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "rollout/conversion/attributes.h"
#include "rollout/items/attribute_fence.h"
#include "rollout/items/item_client.h"
#include "rollout/items/separations.h"
#include "rollout/items/stored_schema.h"
#include "search/filter/declaration.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

// Long enough for a standby to take the lead.
constexpr std::chrono::seconds kPatience{30};
constexpr size_t kIdsShown = 20;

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

// Whether a generation needs the log's word on that name, or has had one that `schema` may correct.
absl::StatusOr<bool> ConcernsOldGeneration(Operator& cluster, const std::vector<KeptGeneration>& kept,
                                           const ClusterSchema& schema, std::string_view name) {
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, ItemLog::ReadHint(cluster.etcd()));
  pb::ItemLogEntry said = head.entry();
  NoteSeparations(schema, said);
  const auto is_named = [&](const pb::Attribute& one) { return PlainName(one.name()) == PlainName(name); };
  if (std::ranges::any_of(head.entry().separations(), is_named)) return true;
  if (std::ranges::none_of(said.separations(), is_named)) return false;
  return std::ranges::any_of(kept, [&](const KeptGeneration& generation) {
    const Schema& own = generation.index.attributes();
    return generation.lost || !std::ranges::equal(own, Separated(own, said), TakesTheSame);
  });
}

// For the declared attribute, and for each separate one that a generation has.
absl::Status NoteSharedValues(Operator& cluster, const std::vector<KeptGeneration>& kept,
                              const ClusterSchema& schema, const pb::Attribute& declared,
                              std::vector<std::string>& notes) {
  const ItemLog log(cluster.catalog());
  ASSIGN_OR_RETURN(const pb::ItemLogHead head, log.ReadHead(cluster.etcd()));
  for (const pb::Attribute& attribute : schema.Known()) {
    const auto has_it = [&](const KeptGeneration& generation) {
      return FindAttribute(generation.index.attributes(), attribute.name()).has_value();
    };
    if (attribute.name() != declared.name() &&
        !(IsNotFor(declared, attribute) && std::ranges::any_of(kept, has_it)))
      continue;
    ASSIGN_OR_RETURN(const std::vector<int64_t> ids, FindSharedValues(log, head, attribute));
    if (ids.empty()) continue;
    notes.push_back(absl::StrFormat(
        "Warning: an earlier release logged \"%s\" of %d items under another spelling too, and not which was "
        "meant. Those values stay until you set them again, or publish a later export. The ids are %s%s.",
        attribute.name(), ids.size(),
        absl::StrJoin(std::span(ids).first(std::min(ids.size(), kIdsShown)), ", "),
        ids.size() > kIdsShown ? ", ..." : ""));
  }
  return absl::OkStatus();
}

absl::Status BindGenerations(Operator& cluster) {
  pb::ItemChange change;
  change.set_settled(true);
  const ItemClient client(cluster.etcd(), cluster.catalog(), cluster.environment());
  ASSIGN_OR_RETURN(const uint64_t position, client.Append(change, cluster.environment().Now() + kPatience));
  return FenceItemLog(cluster, position);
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
  ASSIGN_OR_RETURN(const bool concerns, ConcernsOldGeneration(cluster, kept, tried, name));
  if (concerns) {
    RETURN_IF_ERROR(cluster.AwaitUpgrade("separating the spellings that a kept generation takes for one",
                                         kNewestRecordFormat));
  }
  const auto settle = [&](ClusterSchema& schema) { return schema.Settle(settlement); };
  RETURN_IF_ERROR(ChangeSchema(cluster.catalog(), settle).status());

  std::vector<std::string> notes = {absl::StrFormat("The cluster has %s.", DeclarationOf(declared))};
  if (const absl::Status bound = concerns ? BindGenerations(cluster) : absl::OkStatus(); !bound.ok()) {
    return absl::UnavailableError(
        absl::StrCat("it is declared, but some answers may still go by the old values, so declare it again: ",
                     bound.message()));
  }
  if (declared.not_for().empty()) return notes;
  notes.emplace_back("No response gives it a value that was logged only under a separate spelling.");
  if (const absl::Status read = NoteSharedValues(cluster, kept, tried, declared, notes); !read.ok())
    notes.push_back(
        absl::StrCat("Warning: cannot look for values under both spellings: ", read.message(), "."));
  return notes;
}

}  // namespace genpin
