#include "roles/node/view/takedown_follower.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "absl/log/log.h"
#include "absl/random/random.h"
#include "base/pause.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "roles/node/view/takedown_copy.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Lets changes that come close together share one reading.
constexpr Duration kLeastInterval = 100ms;
constexpr Duration kRetryInterval = 500ms;
// A gateway may not need the store for days. This finds a fault before a takedown or a restart does.
constexpr Duration kCheckInterval = 15s;
constexpr Duration kRecheckInterval = 2s;
// Before peers are asked. The leader waits 8 s.
constexpr Duration kPatienceWithStore = 1s;
constexpr Duration kRelayInterval = 200ms;
constexpr int kSecondsBetweenWarnings = 10;

}  // namespace

TakedownFollower::TakedownFollower(NodeContext& node, StoreLayout catalog)
    : node_(node), catalog_(catalog), follower_([this](const std::stop_token& stop) { Follow(stop); }) {
  if (!node.gateway()) return;
  scout_ = std::jthread([this](const std::stop_token& stop) { Scout(stop); });
  relay_ = std::jthread([this](const std::stop_token& stop) { Relay(stop); });
}

TakedownLog TakedownFollower::Log() const {
  return TakedownLog(catalog_, node_.view.ReadShared().cluster_id);
}

void TakedownFollower::Apply(Takedowns list, const ClusterView::Shared& heard) {
  LOG_IF(INFO, list.key() != Applied().key())
      << "applied takedown list " << list.version << ", of " << list.ids->size() << " items";
  list.vouched = list.key() == heard.takedowns_bound;
  node_.view.ApplyTakedowns(list);
  if (node_.gateway()) SetAhead(std::move(list));
  node_.wakeups.takedown_scout.Notify();
  node_.wakeups.takedown_follower.Notify();
}

void TakedownFollower::ApplyIfRead(const TakedownKey& in_force, const ClusterView::Shared& heard) {
  if (Applied().Lacks(in_force) && Ahead().key() == in_force) Apply(Ahead(), heard);
}

void TakedownFollower::SetAhead(Takedowns list) {
  const TakedownKey key = list.key();
  node_.takedowns_read = std::make_shared<const Takedowns>(std::move(list));
  node_.status.SetTakedownsRead(key);
}

ClusterView::Shared TakedownFollower::Settle() {
  const absl::MutexLock lock(mutex_);
  ClusterView::Shared heard = node_.view.ReadShared();
  ApplyIfRead(heard.takedowns_wanted, heard);
  if (!Applied().vouched && Applied().key() == heard.takedowns_bound) Apply(Applied(), heard);
  if (heard.upgraded && !Applied().Lacks(heard.takedowns_wanted)) started_ = true;
  // The offer may have been withdrawn.
  if (heard.takedowns_offered && Ahead().key() != heard.takedowns_offered &&
      Ahead().version > heard.takedowns_wanted.version)
    SetAhead(Applied());
  return heard;
}

absl::Status TakedownFollower::Obtain(const TakedownKey& key, bool in_force, StepReader read) {
  const TakedownKey known = Applied().key();
  if (!Lacks(key)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<TakedownStep> steps, read(known));
  const absl::MutexLock lock(mutex_);
  const ClusterView::Shared heard = node_.view.ReadShared();
  if (Applied().key() != known || !Lacks(key)) return absl::OkStatus();
  if (in_force || key == heard.takedowns_wanted) {
    Apply(Applied().After(steps), heard);
  } else if (key == heard.takedowns_offered.value_or(key)) {
    SetAhead(Applied().After(steps));
  }
  return absl::OkStatus();
}

absl::Status TakedownFollower::ReadFromStore(const TakedownKey& key, bool in_force) {
  return Obtain(key, in_force, [&](const TakedownKey& known) { return Log().ReadStepsFromAny(key, known); });
}

void TakedownFollower::Follow(const std::stop_token& stop) {
  const StoreDeadline deadline(stop);
  while (!stop.stop_requested()) {
    const ClusterView::Shared heard = Settle();
    const TakedownKey& wanted = heard.takedowns_wanted;
    if (!Applied().Lacks(wanted)) {
      node_.wakeups.takedown_follower.Wait(stop, JudgeBranch() ? 1h : kRecheckInterval);
      continue;
    }
    const absl::Status status = Reach(wanted);
    node_.status.SetProblem(OwnStatus::Concern::kTakedowns,
                            Annotate(status, absl::StrCat("cannot read takedown list ", wanted.version)));
    Pause(stop, status.ok() ? kLeastInterval : kRetryInterval);
  }
}

// A list that is ahead of the record's may come from a copy of the store that has gone its own way. Returns
// whether that is settled.
bool TakedownFollower::JudgeBranch() {
  // In this order, so that a list that is applied just now does not seem to be ahead.
  const TakedownKey known = Applied().key();
  const ClusterView::Shared heard = node_.view.ReadShared();
  const TakedownKey& bound = heard.takedowns_bound;
  // A copy's own versions may allow what the cluster has taken down, whatever they are built on.
  const bool own_way = heard.store.OnCopy() && bound.version > 0 && known.version > bound.version;
  const absl::StatusOr<TakedownKey> ours = known.version > bound.version ? Log().KeyAt(bound.version) : bound;
  if (!own_way && !ours.ok()) return absl::IsDataLoss(ours.status());  // It has been cleaned up.
  const bool stray = own_way || ours->Contradicts(bound);
  node_.view.JudgeTakedowns(stray);
  node_.status.SetProblem(OwnStatus::Concern::kTakedowns,
                          stray
                              ? absl::FailedPreconditionError(
                                    "its store has another takedown list than the cluster; check its --store")
                              : absl::OkStatus());
  return true;
}

absl::Status TakedownFollower::Reach(const TakedownKey& wanted) {
  // A marker names only a number.
  ASSIGN_OR_RETURN(const TakedownKey key, Log().Identify(wanted));
  RETURN_IF_ERROR(ReadFromStore(key, /*in_force=*/true));
  const absl::MutexLock lock(mutex_);
  ApplyIfRead(key, node_.view.ReadShared());
  return absl::OkStatus();
}

void TakedownFollower::Scout(const std::stop_token& stop) {
  const StoreDeadline deadline(stop);
  absl::Status store;
  for (Instant due; !stop.stop_requested();) {
    // A gateway may start before its cluster is founded. Until it joins, the store reader reports on the
    // store.
    const bool joined = !node_.view.ReadShared().cluster_id.empty();
    absl::Status outcome = joined ? ReadAhead() : absl::OkStatus();
    if (joined && outcome.ok() && BootClock::now() >= due) {
      store = CheckStore();
      due = BootClock::now() + (store.ok() ? kCheckInterval : kRecheckInterval);
    }
    outcome.Update(store);
    node_.status.SetProblem(OwnStatus::Concern::kTakedownLog,
                            Annotate(outcome, "a new takedown or a restart would fail"));
    Pause(stop, kLeastInterval);
    node_.wakeups.takedown_scout.Wait(stop,
                                      joined && outcome.ok() ? due - BootClock::now() : kRecheckInterval);
  }
}

absl::Status TakedownFollower::ReadAhead() {
  const ClusterView::Shared heard = Settle();
  TakedownKey next = heard.takedowns_offered.value_or(TakedownKey());
  if (!heard.takedowns_offered) {
    ASSIGN_OR_RETURN(const uint64_t newest, Log().Newest());
    ASSIGN_OR_RETURN(next, Log().KeyAt(newest > Applied().version ? newest : 0));
    const absl::MutexLock lock(mutex_);
    if (next != Ahead().key() && Ahead().version > node_.view.ReadShared().takedowns_wanted.version)
      SetAhead(Applied());
  }
  // The follower reads what is in force.
  if (next.version <= std::max(Applied().version, heard.takedowns_wanted.version)) return absl::OkStatus();
  return ReadFromStore(next, /*in_force=*/false);
}

absl::Status TakedownFollower::CheckStore() const {
  RETURN_IF_ERROR(catalog_.ReadConfig().status());
  RETURN_IF_ERROR(catalog_.ReadFence().status());
  return Log().CheckComplete(node_.view.ReadShared().takedowns_wanted.version);
}

void TakedownFollower::Relay(const std::stop_token& stop) {
  absl::InsecureBitGen random;
  for (std::optional<Instant> lacking_since; !stop.stop_requested();) {
    ClusterView::Shared heard = Settle();
    // Only a digest says which list is the cluster's.
    const bool in_force = !heard.takedowns_wanted.digest.empty() && Lacks(heard.takedowns_wanted);
    const TakedownKey key =
        in_force ? heard.takedowns_wanted : heard.takedowns_offered.value_or(TakedownKey());
    if (!in_force && (key.version <= Applied().version || !Lacks(key))) {
      lacking_since.reset();
      node_.wakeups.takedown_relay.Wait(stop, 1h);
      continue;
    }
    if (!lacking_since) lacking_since = BootClock::now();
    if (started_ && BootClock::now() - *lacking_since >= kPatienceWithStore &&
        !heard.takedown_sources.empty()) {
      std::ranges::shuffle(heard.takedown_sources, random);
      const absl::Status status = Obtain(key, in_force, [&](const TakedownKey& known) {
        return CopyTakedowns(heard.takedown_sources, node_.tls, key, known, stop);
      });
      if (status.ok()) continue;
      LOG_EVERY_N_SEC(INFO, kSecondsBetweenWarnings)
          << "cannot copy takedown list " << key.version << " from another node yet: " << status.message();
    }
    node_.wakeups.takedown_relay.Wait(stop, kRelayInterval);
  }
}

}  // namespace genpin
