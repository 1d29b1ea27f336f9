#include "roles/gateway/trial_tally.h"

#include "absl/strings/match.h"
#include "base/text.h"

namespace genpin {
namespace {

// One of these tells of the cluster at the moment, and not of the generation.
bool IsPassing(const absl::Status& refusal) {
  // A run that the memory limit has no room for finds none on an idle gateway either.
  if (absl::StrContains(refusal.message(), "this gateway's limit leaves")) return false;
  return absl::IsUnavailable(refusal) || absl::IsDeadlineExceeded(refusal) ||
         absl::IsResourceExhausted(refusal);
}

bool IsFinal(const absl::Status& outcome) { return !outcome.ok() && !IsPassing(outcome); }

}  // namespace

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
  } else if (serving.tower.ok() && !IsFinal(serving.path)) {
    ++refused_;
    refusal_ = why.message();
  }
}

void TrialTally::Report(pb::TrialReport& report) const {
  const uint32_t failed = fails_silently() ? missed_ : 0;
  report.set_requests(requests_);
  report.set_unanswered(unanswered_ - failed);
  report.set_refused(refused_ + failed);
  report.set_refusal(ValidUtf8(refused_ == 0 && failed > 0 ? miss_ : refusal_));
}

}  // namespace genpin
