#include "roles/gateway/trial/trial_tally.h"

#include "absl/strings/match.h"
#include "base/text.h"

namespace genpin {
namespace {

// A smaller difference seldom changes what a run may borrow.
constexpr uint64_t kClearlyLarger = 12 << 20;

bool LacksRoom(const absl::Status& refusal) {
  return absl::StrContains(refusal.message(), "this gateway's limit leaves");
}

// One of these tells of the cluster at the moment, and not of the generation.
bool IsPassing(const absl::Status& refusal) {
  // A run that the memory limit has no room for finds none on an idle gateway either.
  if (LacksRoom(refusal)) return false;
  return absl::IsUnavailable(refusal) || absl::IsDeadlineExceeded(refusal) ||
         absl::IsResourceExhausted(refusal);
}

bool IsFinal(const absl::Status& outcome) { return !outcome.ok() && !IsPassing(outcome); }

}  // namespace

void TrialTally::SetSizes(uint64_t serving_bytes, uint64_t staged_bytes) {
  staged_is_larger_ = staged_bytes > serving_bytes + kClearlyLarger;
}

bool TrialTally::BlamesStaged(const Outcome& serving, const absl::Status& why) const {
  if (staged_is_larger_ && LacksRoom(why) && LacksRoom(serving.tower.ok() ? serving.path : serving.tower))
    return true;
  return serving.tower.ok() && !IsFinal(serving.path);
}

void TrialTally::Add(const Outcome& serving, const Outcome& staged) {
  ++requests_;
  const absl::Status& why = staged.tower.ok() || IsFinal(staged.path) ? staged.path : staged.tower;
  if (why.ok()) {
    ++answered_;
  } else if (IsPassing(why)) {
    ++unanswered_;
    if (!(staged.tower.ok() ? serving.answered() : serving.tower.ok())) return;
    ++missed_;
    miss_ = why.message();
  } else if (BlamesStaged(serving, why)) {
    ++refused_;
    refusal_ = why.message();
  }
}

void TrialTally::AddChosen(const Outcome& serving, const Outcome& staged) {
  TrialTally with = *this;
  with.Add(serving, staged);
  if (with.refused_ > refused_) chosen_refusal_ = with.refusal_;
}

void TrialTally::Report(pb::TrialReport& report) const {
  const uint32_t failed = fails_silently() ? missed_ : 0;
  report.set_requests(requests_);
  report.set_unanswered(unanswered_ - failed);
  report.set_refused(refused_ + failed);
  report.set_refusal(ValidUtf8(refused_ == 0 && failed > 0 ? miss_ : refusal_));
  if (report.refused() > 0 || !chosen_refusal_) return;
  report.set_refused(1);
  report.set_refusal(ValidUtf8(*chosen_refusal_));
}

}  // namespace genpin
