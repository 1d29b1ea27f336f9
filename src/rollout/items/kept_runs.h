// The generations that serve, may come to, or may again. Items can be added to their training runs.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "io/etcd/etcd.h"
#include "rollout/record/store/store_layout.h"
#include "search/filter/attributes.h"

namespace genpin {

struct KeptGeneration {
  enum class Role : uint8_t { kStaged, kServing, kRollbackTarget };

  uint64_t id = 0;
  Role role = Role::kServing;
  pb::IndexDescription index;
  ModelName model;
};

// Those of `default`, whose catalog and record these are, and then those of each other model. The newest of
// each come first. It leaves out a rollback target whose manifest is lost.
absl::StatusOr<std::vector<KeptGeneration>> ReadKeptGenerations(Etcd& etcd, const StoreLayout& catalog,
                                                                const pb::Record& record);

// The newest of that run. FAILED_PRECONDITION names the runs that there are.
absl::StatusOr<const KeptGeneration*> FindRun(const std::vector<KeptGeneration>& kept,
                                              std::string_view training_run);
// The attributes that any of them has, each with the type that it has in the newest.
Schema AttributesOf(const std::vector<KeptGeneration>& kept);
// INVALID_ARGUMENT names the attributes that there are.
absl::StatusOr<const pb::Attribute*> FindKnownAttribute(const Schema& known, std::string_view name);

// Null if there is none.
const KeptGeneration* FindRole(const std::vector<KeptGeneration>& kept, KeptGeneration::Role role,
                               const ModelName& model);

}  // namespace genpin
