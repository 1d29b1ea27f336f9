#include "roles/node/takedown_follower.h"

#include <algorithm>

#include "absl/log/log.h"
#include "base/pause.h"
#include "base/status.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Lets changes that come close together share one reading.
constexpr Duration kLeastInterval = 100ms;
constexpr Duration kRetryInterval = 500ms;
// A gateway may not need the store for days. This finds a fault before a takedown or a restart does.
constexpr Duration kCheckInterval = 15s;
constexpr Duration kRecheckInterval = 2s;

}  // namespace

TakedownFollower::TakedownFollower(NodeContext& node, StoreLayout catalog)
    : node_(node), catalog_(catalog), follower_([this](const std::stop_token& stop) { Follow(stop); }) {
  if (node.gateway()) scout_ = std::jthread([this](const std::stop_token& stop) { Scout(stop); });
}

void TakedownFollower::Follow(const std::stop_token& stop) {
  for (Takedowns known; !stop.stop_requested();) {
    const TakedownKey wanted = node_.view.Read().takedowns_wanted;
    if (wanted.version <= known.version && !known.key().Contradicts(wanted)) {
      node_.wakeups.takedown_follower.Wait(stop, 1h);
      continue;
    }
    const absl::StatusOr<Takedowns> list = Reach(wanted, known);
    if (list.ok()) {
      node_.view.ApplyTakedowns(known = *list);
      LOG(INFO) << "applied takedown list " << known.version << ", of " << known.ids->size() << " items";
    }
    node_.status.SetProblem(
        OwnStatus::Concern::kTakedowns,
        Annotate(list.status(), absl::StrCat("cannot read takedown list ", wanted.version)));
    Pause(stop, list.ok() ? kLeastInterval : kRetryInterval);
  }
}

absl::StatusOr<Takedowns> TakedownFollower::Reach(const TakedownKey& wanted, const Takedowns& known) {
  absl::ReleasableMutexLock lock(mutex_);
  const TakedownKey start = ahead_of_;
  const std::shared_ptr<const Steps> steps = ahead_;
  lock.Release();
  // By digest, since a version that was not in force may have been deleted and written anew.
  const auto last = std::ranges::find(*steps, wanted, &TakedownStep::key);
  if (last != steps->end()) {
    if (start == known.key()) return known.After({steps->begin(), last + 1});
    const auto applied = std::ranges::find(steps->begin(), last, known.key(), &TakedownStep::key);
    if (applied != last) return known.After({applied + 1, last + 1});
  }
  return log_.Read(wanted, known);
}

void TakedownFollower::Scout(const std::stop_token& stop) {
  absl::Status store;
  for (Instant due; !stop.stop_requested();) {
    absl::Status outcome = ReadAhead();
    if (outcome.ok() && BootClock::now() >= due) {
      store = CheckStore();
      due = BootClock::now() + (store.ok() ? kCheckInterval : kRecheckInterval);
    }
    outcome.Update(store);
    node_.status.SetProblem(OwnStatus::Concern::kTakedownLog,
                            Annotate(outcome, "a new takedown or a restart would fail"));
    Pause(stop, kLeastInterval);
    node_.wakeups.takedown_scout.Wait(stop, outcome.ok() ? due - BootClock::now() : kRecheckInterval);
  }
}

absl::Status TakedownFollower::ReadAhead() {
  const TakedownKey applied = node_.serving.Get(&Serving::Terms::takedowns).key();
  ASSIGN_OR_RETURN(const uint64_t newest, log_.Newest());
  ASSIGN_OR_RETURN(Steps steps, log_.ReadSteps({newest}, applied));
  const TakedownKey read = steps.empty() ? applied : steps.back().key;
  {
    const absl::MutexLock lock(mutex_);
    ahead_of_ = applied;
    ahead_ = std::make_shared<Steps>(std::move(steps));
  }
  node_.status.SetTakedownsRead(read);
  return absl::OkStatus();
}

absl::Status TakedownFollower::CheckStore() const {
  RETURN_IF_ERROR(catalog_.ReadConfig().status());
  RETURN_IF_ERROR(catalog_.ReadFence().status());
  return log_.CheckComplete(node_.view.Read().fence.takedowns);
}

}  // namespace genpin
