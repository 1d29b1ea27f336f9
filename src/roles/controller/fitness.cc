#include "roles/controller/fitness.h"

#include "absl/strings/str_cat.h"
#include "base/text.h"

namespace genpin {

Fitness::Fitness(Instant now) { duties_.fill({now}); }

void Fitness::Note(Duty duty, const absl::Status& outcome, Instant now) {
  const absl::MutexLock lock(mutex_);
  Last& last = duties_[static_cast<size_t>(duty)];
  if (outcome.ok()) last.success = now;
  last.failure = ValidUtf8(outcome.message());
}

void Fitness::NoteProgress(Duty duty, Instant now) {
  const absl::MutexLock lock(mutex_);
  Last& last = duties_.at(static_cast<size_t>(duty));
  if (last.failure.empty()) last.success = now;
}

std::string Fitness::Unfit(Instant now) const {
  constexpr std::array kFailures = {"cannot use the store", "cannot store the replicas' addresses",
                                    "cannot advance the rollout", "cannot write takedowns"};
  const absl::MutexLock lock(mutex_);
  for (size_t duty = 0; duty < duties_.size(); ++duty) {
    const Last& last = duties_[duty];
    if (now - last.success > kPatience)
      return absl::StrCat(kFailures[duty], ": ", last.failure.empty() ? "no reply" : last.failure);
  }
  return "";
}

}  // namespace genpin
