#include "roles/controller/duties/store_duty.h"

#include "base/status.h"
#include "rollout/record/store/identity.h"
#include "rollout/record/store/own_store.h"
#include "rollout/record/store/store_asks.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kAskInterval{30};

}  // namespace

absl::Status StoreDuty::Step(const ClusterState& state, bool leads) {
  absl::Status status =
      state.record.ok() ? CheckCurrentStore(catalog_, state) : catalog_.ReadConfig().status();
  {
    const absl::MutexLock lock(mutex_);
    found_ = absl::IsNotFound(status) ? status : absl::OkStatus();
  }
  if (status.ok() && state.record.ok())
    status = leads ? identity_.Problem() : CheckAsStandby(state.record->store());
  context_.fitness.Note(Fitness::Duty::kStore, status.ok() ? check_items_() : status, context_.Now());
  if (absl::Status sound = context_.store.CheckCreateOnly(); absl::IsFailedPrecondition(sound)) return sound;
  return absl::OkStatus();
}

absl::Status StoreDuty::Found() const {
  const absl::MutexLock lock(mutex_);
  return found_;
}

absl::Status StoreDuty::CheckAsStandby(pb::StoreFacts facts) {
  // The nodes may be denying the leader's store, and then its last token is no measure of this one.
  const bool in_doubt = !facts.offered().empty();
  if (in_doubt) facts.clear_token();
  absl::Status recorded = CheckRecordedStore(catalog_, facts);
  if (!absl::IsFailedPrecondition(recorded) || in_doubt || context_.Now() < next_ask_) return recorded;
  const absl::StatusOr<bool> same =
      AskLeader(context_.etcd, catalog_, context_.environment, Asker::kController);
  if (same.ok() && !*same) next_ask_ = context_.Now() + kAskInterval;
  return same.value_or(false) ? absl::OkStatus() : recorded;
}

}  // namespace genpin
