// The cluster's one schema. An attribute has one name and one type for good, and names that differ only in
// case or separators are one name. See journal/one-schema.md.
//
// An attribute is declared when something first rests on it: a generation that has it is about to serve, or
// the item log is about to get a value. So an export that is refused, held or aborted leaves no trace.
//
// Releases before 0.8 had no schema, and may have left a name with several spellings or types. Such a name is
// *in doubt*: writes reach each spelling, and no export may have it until an operator has settled it.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "genpin/internal/schema.pb.h"
#include "rollout/items/kept_runs.h"
#include "search/filter/attributes.h"

namespace genpin {

// An operator's word on a name. Each other spelling that was found must be in one of the lists.
struct Settlement {
  pb::Attribute attribute;
  std::vector<std::string> same;      // their values are this attribute's
  std::vector<std::string> separate;  // they are other attributes, which no later export may have
};

// No I/O; stored_schema.h has that. Repeating any change is harmless. After an error, discard the object.
class ClusterSchema {
 public:
  static constexpr uint32_t kFormat = 1;

  ClusterSchema() { stored_.set_format(kFormat); }
  explicit ClusterSchema(pb::StoredSchema stored) : stored_(std::move(stored)) {}
  const pb::StoredSchema& stored() const { return stored_; }
  bool operator==(const ClusterSchema& other) const {
    return stored_.SerializeAsString() == other.stored_.SerializeAsString();
  }
  void set_surveyed(uint64_t position) { stored_.set_surveyed(position); }

  // Null if nothing goes by that name.
  const pb::SchemaEntry* Find(std::string_view name) const;
  // What a write may name, for KnownAttribute. Where a type is in doubt, it is that in `preferred`, if any.
  Schema Known(const Schema& preferred = {}) const;

  // Takes in the attributes of a generation that has served, whatever they are.
  void Adopt(const Schema& served);
  void Adopt(const std::vector<KeptGeneration>& kept);
  // Puts the name in doubt, unless this spelling and type of it are known.
  void Doubt(const pb::Attribute& found);

  // For an export. FAILED_PRECONDITION says how it does not fit, and what to do. On success, each of
  // `attributes` is `not_for` the spellings that are separate from it.
  absl::Status DeclareExport(Schema& attributes);
  // For the columns of a write. ABORTED if one has been declared otherwise since they were resolved.
  absl::Status DeclareWritten(const Schema& columns);
  // Declares a name that is new or in doubt. Until an export or a write has used that, it may be corrected.
  absl::Status Settle(const Settlement& settlement);

 private:
  pb::SchemaEntry& EntryFor(std::string_view name);

  pb::StoredSchema stored_;
};

// For an entry that is in doubt: what was found, and the command that settles it.
std::string DescribeDoubt(const pb::SchemaEntry& entry);

}  // namespace genpin
