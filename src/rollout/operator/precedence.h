// Which staged generation a new one may supersede.
//
// A rollback supersedes anything. A publish supersedes no rollback, and no training run that is newer than
// its own, since jobs on a schedule would otherwise undo each other: a refresh of the serving run's catalog,
// or the retry of an old job, would cost the cluster its new model. Runs are as old as their first staging.
// Nothing supersedes a canary, but for a rollback once it is retreating. And a publish follows no other
// generation than the one that it was compared with.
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

  // FAILED_PRECONDITION if the record's staged generation comes first. It reads nothing twice, and so may be
  // called for each attempt at a swap.
  absl::Status Check(const pb::Record& record);

 private:
  absl::Status CheckBaseline(const pb::Record& record);

  const StoreLayout catalog_;
  const pb::Claim claim_;
  std::optional<pb::Judgement> judgement_;
  std::optional<std::vector<PastGeneration>> past_;
};

}  // namespace genpin
