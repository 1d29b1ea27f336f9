// From a training run's files to a staged generation.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "base/progress.h"
#include "commands/publish/affinity.h"
#include "genpin/internal/manifest.pb.h"
#include "rollout/operator/operator.h"

namespace genpin {

struct PublishOptions {
  Path tower;
  Path index;
  Path histories;
  std::string tower_run;  // for a tower without metadata
  bool exact = false;
  bool allow_weak_pair = false;
};

// A tower and an index that belong together.
struct CheckedPair {
  pb::Manifest manifest;
  std::map<std::string, Path> sources;  // where each of its files is, by digest
  Affinity affinity;
};

// Checks the pair and calibrates its search, for a cluster of `shards` shards. Changes nothing.
absl::StatusOr<CheckedPair> CheckPair(const PublishOptions& options, uint32_t shards,
                                      const Progress& progress);

// The pair's recall and cost, for the operator to read.
std::string Report(const CheckedPair& pair);

// Stores the files and then the manifest, and stages it. Returns the new generation's id.
absl::StatusOr<uint64_t> StoreAndStage(Operator& cluster, const CheckedPair& pair,
                                       const StageOptions& options, const Progress& progress);

}  // namespace genpin
