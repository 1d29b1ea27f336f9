#include "roles/node/view/takedown_follower.h"

#include <utility>

#include "absl/log/log.h"
#include "base/pause.h"
#include "base/status.h"
#include "io/store/deadline.h"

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

absl::Status ReadOwnStamp(const StoreLayout& catalog, ClusterView& view) {
  const absl::StatusOr<std::string> stamp = catalog.ReadStamp();
  if (stamp.ok()) view.HearStamp(*stamp);
  return absl::IsNotFound(stamp.status()) ? absl::OkStatus() : stamp.status();
}

TakedownFollower::TakedownFollower(NodeContext& node, StoreLayout catalog)
    : node_(node), catalog_(catalog), follower_([this](const std::stop_token& stop) { Follow(stop); }) {
  if (!node.gateway()) return;
  scout_ = std::jthread([this](const std::stop_token& stop) { Scout(stop); });
  relay_.emplace(node, [this](Takedowns list) { SetAhead(std::move(list)); });
}

TakedownLog TakedownFollower::Log() const {
  return TakedownLog(catalog_, node_.view.ReadShared().cluster_id);
}

Takedowns TakedownFollower::Ahead() {
  const absl::MutexLock lock(mutex_);
  return ahead_;
}

void TakedownFollower::SetAhead(Takedowns list) {
  const absl::MutexLock lock(mutex_);
  std::swap(ahead_, list);
  node_.status.SetTakedownsRead(ahead_.key());
}

void TakedownFollower::Follow(const std::stop_token& stop) {
  const StoreDeadline deadline(stop);
  for (Takedowns known; !stop.stop_requested();) {
    const ClusterView::Shared heard = node_.view.ReadShared();
    const TakedownKey& wanted = heard.takedowns_wanted;
    if (!known.vouched && known.key() == heard.takedowns_bound) {
      known.vouched = true;
      node_.view.ApplyTakedowns(known);
    }
    if (!known.Lacks(wanted)) {
      node_.wakeups.takedown_follower.Wait(stop, JudgeBranch(known, heard) ? 1h : kRecheckInterval);
      continue;
    }
    const absl::StatusOr<Takedowns> list = Reach(wanted, known);
    if (list.ok()) {
      known = *list;
      known.vouched = known.key() == heard.takedowns_bound;
      node_.view.ApplyTakedowns(known);
      node_.wakeups.takedown_scout.Notify();
      LOG(INFO) << "applied takedown list " << known.version << ", of " << known.ids->size() << " items";
    }
    node_.status.SetProblem(
        OwnStatus::Concern::kTakedowns,
        Annotate(list.status(), absl::StrCat("cannot read takedown list ", wanted.version)));
    Pause(stop, list.ok() ? kLeastInterval : kRetryInterval);
  }
}

// A list that is ahead of the record's may come from a copy of the store that has gone its own way. Returns
// whether that is settled.
bool TakedownFollower::JudgeBranch(const Takedowns& known, const ClusterView::Shared& heard) {
  const TakedownKey& bound = heard.takedowns_bound;
  // A copy's own versions may allow what the cluster has taken down, whatever they are built on.
  const bool own_way = heard.on_copy && bound.version > 0 && known.version > bound.version;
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

absl::StatusOr<Takedowns> TakedownFollower::Reach(const TakedownKey& wanted, const Takedowns& known) {
  const TakedownLog log = Log();
  // A marker names only a number.
  ASSIGN_OR_RETURN(const TakedownKey key, log.Identify(wanted));
  if (Takedowns list = Ahead(); list.key() == key) return list;
  return log.Read(key, known);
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
  const ClusterView::Shared heard = node_.view.ReadShared();
  const Takedowns applied = node_.serving.Get(&Serving::Terms::takedowns);
  const TakedownKey held = Ahead().key();
  // It is about to be applied, and the next is then built on it.
  if (held == heard.takedowns_wanted && applied.Lacks(held)) return absl::OkStatus();
  TakedownKey next = heard.takedowns_offered.value_or(TakedownKey());
  if (!heard.takedowns_offered) {
    ASSIGN_OR_RETURN(const uint64_t newest, Log().Newest());
    ASSIGN_OR_RETURN(next, Log().KeyAt(newest > applied.version ? newest : 0));
  }
  if (next == held && applied.Lacks(next)) return absl::OkStatus();
  if (held != applied.key()) SetAhead(applied);
  // The follower reads what is in force.
  if (next.version <= std::max(applied.version, heard.takedowns_wanted.version)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const Takedowns list, Log().Read(next, applied));
  SetAhead(list);
  return absl::OkStatus();
}

absl::Status TakedownFollower::CheckStore() const {
  RETURN_IF_ERROR(catalog_.ReadConfig().status());
  RETURN_IF_ERROR(ReadOwnStamp(catalog_, node_.view));
  if (node_.view.ReadShared().on_copy)
    return absl::FailedPreconditionError(
        "its store is not the leading controller's, so one is a copy; check --store");
  RETURN_IF_ERROR(catalog_.ReadFence().status());
  return Log().CheckComplete(node_.view.ReadShared().takedowns_wanted.version);
}

}  // namespace genpin
