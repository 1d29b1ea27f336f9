// The generations that serve, may come to, or may again. Items can be added to their training runs.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "io/etcd/etcd.h"
#include "rollout/record/store/inventory.h"
#include "search/filter/attributes.h"

namespace genpin {

struct KeptGeneration {
  enum class Role : uint8_t { kStaged, kServing, kRollbackTarget };

  uint64_t id = 0;
  Role role = Role::kServing;
  pb::IndexDescription index;
  ModelName model;
  bool lost = false;  // its manifest was lost before it was entered, and `index` has only the run's name
};

// One of the record's or of the inventory's, as if it served. The inventory stands in for a lost manifest.
absl::StatusOr<KeptGeneration> KeptAs(const StoreLayout& catalog, const pb::Inventory& inventory,
                                      const pb::Record& record, const pb::GenerationRef& generation);
// DATA_LOSS.
absl::Status LostManifest(const KeptGeneration& generation);

// Those of `default`, whose catalog and record these are, and then those of each other model. The newest of
// each come first. Those whose manifests are lost come last of all, so that their additions are kept until
// the manifests are restored. A staged one can serve no sooner, so it counts as a rollback target.
absl::StatusOr<std::vector<KeptGeneration>> ReadKeptGenerations(Etcd& etcd, const StoreLayout& catalog,
                                                                const pb::Record& record);
// The same, by the record that etcd has now.
absl::StatusOr<std::vector<KeptGeneration>> ReadKeptGenerations(Etcd& etcd, Store& store);
// What the log may be trimmed by: those, and every other generation that the inventory has not released.
absl::StatusOr<std::vector<KeptGeneration>> ReadUnreleased(Etcd& etcd, Store& store);

// The newest of that run that is not lost. FAILED_PRECONDITION names the runs that there are.
absl::StatusOr<const KeptGeneration*> FindRun(const std::vector<KeptGeneration>& kept,
                                              std::string_view training_run);

}  // namespace genpin
