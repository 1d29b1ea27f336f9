#include "roles/controller/duties/takedown_duty.h"

#include "absl/log/log.h"
#include "base/status.h"
#include "base/text.h"

namespace genpin {
namespace {

// A briefer failure is not shown.
constexpr std::chrono::seconds kPatienceWithWriter{3};

}  // namespace

void TakedownDuty::Step(const ClusterState& state, bool leads) {
  if (!leads) context_.fitness.Note(Fitness::Duty::kTakedowns, absl::OkStatus(), context_.Now());
  if (!state.record.ok()) return;
  const absl::Status status =
      Annotate(keeper_.Keep(*state.record, context_.Now()), "cannot check the stored takedown list");
  LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), DutyContext::kSecondsBetweenWarnings) << status.message();
  const absl::Status written = leads ? writer_.Advance(state) : absl::OkStatus();
  context_.fitness.Note(Fitness::Duty::kTakedowns, written, context_.Now());
  LOG_IF_EVERY_N_SEC(WARNING, !written.ok(), DutyContext::kSecondsBetweenWarnings)
      << "cannot write takedowns: " << written.message();
  if (written.ok()) last_written_ = context_.Now();
  // An outage of the store shows by itself, unless a takedown waits for it.
  absl::Status shown = absl::IsDataLoss(status) ? status : absl::OkStatus();
  if (context_.Now() - last_written_ >= kPatienceWithWriter)
    shown.Update(Annotate(written, "cannot write takedowns"));
  const absl::MutexLock lock(mutex_);
  problem_ = ValidUtf8(Annotate(shown, name_).message());
}

std::string TakedownDuty::Problem() const {
  const absl::MutexLock lock(mutex_);
  return problem_;
}

}  // namespace genpin
