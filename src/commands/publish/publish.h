// From a training run's files to a manifest in the store, ready to be staged.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "base/progress.h"
#include "commands/publish/baseline.h"
#include "commands/publish/quality/affinity.h"
#include "commands/publish/quality/appraisals.h"
#include "genpin/internal/manifest.pb.h"
#include "genpin/internal/publishing.pb.h"
#include "rollout/operator/reservation.h"
#include "search/fit/fit.h"

namespace genpin {

struct PublishOptions {
  Path tower;
  Path index;
  Path histories;
  Path holdout;           // requests that training has not seen; if empty, quality is compared on `histories`
  std::string tower_run;  // for a tower without metadata
  pb::TowerPorts ports;   // those that the operator stated
  FitOptions search;
  std::vector<std::string> bounded_features;  // the tower may fail on values of these that the sample lacks
  std::vector<std::string> required_filters;
  bool unsealed = false;
  bool allow_weak_pair = false;
  // Each lets that half of an unsealed export be an earlier run's. They are off because a late job looks the
  // same, and are for teams that train only the other half (journal/one-run.md).
  bool frozen_item_tower = false;
  bool frozen_user_tower = false;
};

// A tower and an index that belong together.
struct CheckedPair {
  pb::Manifest manifest;
  std::map<std::string, Path> sources;  // where each of its files is, by digest
  Affinity affinity;
  pb::RunRecord run;
  pb::Manifest serving;                 // empty if nothing serves, or if it is lost
  std::optional<CatalogChange> change;  // against that, if its index could be read
  std::vector<std::string> notes;       // sentences for the operator
};

// Checks the pair and fits its search. Changes nothing.
absl::StatusOr<CheckedPair> CheckPair(const PublishOptions& options, std::string_view cluster_id,
                                      const StoreLayout& catalog, const Baseline& baseline,
                                      const Progress& progress);

// The pair's size and cost, for the operator to read.
std::string Report(const CheckedPair& pair);

struct StoredPair {
  std::string manifest_digest;
  Reservation reservation;  // hold it until the manifest is staged
};

// Stores the files, then the record of the run, and last the manifest.
absl::StatusOr<StoredPair> StorePair(const StoreLayout& catalog, const CheckedPair& pair,
                                     const Progress& progress);

}  // namespace genpin
