#include "rollout/operator/precedence.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/status.h"

namespace genpin {
namespace {

// The past ends at the floor, and the record's history has what came since.
uint64_t FirstStaged(std::string_view run, const std::vector<PastGeneration>& past,
                     const pb::Record& record) {
  uint64_t first = FirstOfRun(past, run).value_or(UINT64_MAX);
  for (const pb::HistoryEntry& entry : record.history()) {
    if (entry.claim().training_run() == run) first = std::min(first, entry.claim().generation().id());
  }
  return first;
}

}  // namespace

absl::Status Precedence::CheckBaseline(const pb::Record& record) {
  if (claim_.generation().manifest().empty() || record.floor().id() == 0) return absl::OkStatus();
  if (!judgement_) {
    ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog_.ReadManifest(claim_.generation().manifest()));
    judgement_ = manifest.judgement();
  }
  const pb::Judgement::Baseline& baseline = judgement_->baseline();
  if (!judgement_->has_baseline() || record.floor().id() <= baseline.generation() ||
      record.floor().manifest() == baseline.manifest())
    return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "generation %d has just begun to serve, and this export was not compared with it; publish it again",
      record.floor().id()));
}

absl::Status Precedence::Check(const pb::Record& record) {
  if (const pb::Canary& canary = record.canary(); record.has_canary()) {
    const uint64_t id = canary.generation().id();
    if (canary.course() == pb::Canary::UNDECIDED) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "generation %d is a canary; end that first, with `genpin promote %d` or `genpin rollback --to %d`",
          id, id, record.floor().id()));
    }
    if (canary.course() == pb::Canary::PROMOTION || claim_.rollback_of() == 0) {
      return absl::FailedPreconditionError(absl::StrCat(
          "generation ", id, " is a canary, and about to end; try again once `genpin status` shows none"));
    }
  }
  if (claim_.rollback_of() != 0) return absl::OkStatus();
  RETURN_IF_ERROR(CheckBaseline(record));
  if (!record.has_staged()) return absl::OkStatus();
  if (StagedIsRollback(record)) {
    return absl::FailedPreconditionError(absl::StrCat("generation ", record.staged().id(),
                                                      ", a rollback, is under way; publish again once it ",
                                                      "serves, or withdraw it with `genpin abort`"));
  }
  const pb::Claim staged = ClaimInHistory(record, record.staged());
  // A model that was rolled back has had its turn.
  if (claim_.older_allowed() || staged.undone_by() != 0 || staged.training_run() == claim_.training_run())
    return absl::OkStatus();
  if (!past_) {
    ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog_.ListMarkers());
    ASSIGN_OR_RETURN(past_, ReadPast(catalog_, markers));
  }
  if (FirstStaged(claim_.training_run(), *past_, record) >=
      FirstStaged(staged.training_run(), *past_, record))
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("generation %d is staged, and its training run \"%s\" is newer than \"%s\". Publish "
                      "that run from now on, "
                      "or withdraw it first with `genpin abort`",
                      record.staged().id(), staged.training_run(), claim_.training_run()));
}

}  // namespace genpin
