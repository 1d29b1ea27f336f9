// Which staged generation a new one may supersede.
//
// A rollback supersedes anything. A publish supersedes no rollback, and no training run that is newer than
// its own, since jobs on a schedule would otherwise undo each other: a refresh of the serving run's catalog,
// or the retry of an old job, would cost the cluster its new model. Runs are as old as their first staging.
// Nothing supersedes a canary, but for a rollback once it is retreating.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "rollout/record/store/past.h"

namespace genpin {

class Precedence {
 public:
  // `claim` is the new generation's, and needs no id yet.
  Precedence(StoreLayout catalog, pb::Claim claim) : catalog_(catalog), claim_(std::move(claim)) {}

  // FAILED_PRECONDITION if the record's staged generation comes first. It reads the store at most once, and
  // so may be called for each attempt at a swap.
  absl::Status Check(const pb::Record& record);

 private:
  const StoreLayout catalog_;
  const pb::Claim claim_;
  std::optional<std::vector<PastGeneration>> past_;
};

}  // namespace genpin
