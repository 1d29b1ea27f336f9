#include "roles/controller/controller.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "absl/log/log.h"
#include "absl/synchronization/mutex.h"
#include "absl/time/clock.h"
#include "base/pause.h"
#include "base/status.h"
#include "io/etcd/etcd_mirror.h"
#include "io/http/node_routes.h"
#include "roles/controller/founding.h"
#include "roles/controller/leadership.h"
#include "roles/controller/metrics.h"
#include "roles/controller/plan_writer.h"
#include "roles/controller/prober.h"
#include "roles/controller/rollout_driver.h"
#include "roles/controller/status_page/page.h"
#include "roles/controller/sweep.h"
#include "roles/controller/takedown_keeper.h"
#include "rollout/record/keys.h"
#include "rollout/record/rollback_targets.h"
#include "rollout/record/roster.h"
#include "rollout/record/status_view.h"
#include "rollout/record/traffic.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 50ms;
constexpr Duration kLeadInterval = 500ms;
// While nothing changes in etcd, only timers can make work.
constexpr Duration kIdleInterval = 500ms;
// A leader that reaches etcd, but not the store or the nodes, must not keep a standby from trying.
constexpr Duration kStuckTime = 10s;
constexpr Duration kSweepInterval = 10min;
// Finds a roster that was lost, or replaced by a leader that had been paused.
constexpr Duration kRosterCheckInterval = 10s;
constexpr Duration kAlarmInterval = 5s;
constexpr Duration kEtcdTimeout = 3s;
constexpr int kSecondsBetweenWarnings = 10;

// Each job has a thread of its own, so that a slow store holds up neither the lease nor placement.
class RunningController final : public Controller {
 public:
  RunningController(const ControllerOptions& options, std::unique_ptr<Etcd> etcd,
                    std::unique_ptr<Store> store, Prober prober)
      : options_(options),
        etcd_(std::move(etcd)),
        store_(std::move(store)),
        catalog_(*store_),
        leadership_(*etcd_, options.name),
        driver_(*etcd_, catalog_, RealEnvironment(), std::move(prober)),
        metrics_([this] { return State(); }, [this] { return leading_.load(); }),
        mirror_(*etcd_, ClusterState::Keys(), [this](const auto& changes) { Apply(changes); }) {}

  absl::Status Begin() {
    if (const absl::Status status = Join(); absl::IsInvalidArgument(status)) return status;
    HttpRoutes routes = NodeRoutes(metrics_, [this] { return State()->record.status(); });
    routes.get["/"] = [] {
      return HttpResponse{.content_type = "text/html; charset=utf-8", .body = std::string(StatusPage())};
    };
    routes.get["/status.json"] = [this] {
      return HttpResponse{.content_type = "application/json", .body = StatusJson(BuildStatus(*State()))};
    };
    ASSIGN_OR_RETURN(http_, HttpServer::Start({options_.listen, options_.security}, std::move(routes)));
    for (const auto job : {&RunningController::Lead, &RunningController::Plan, &RunningController::Roll,
                           &RunningController::Sweep, &RunningController::KeepTakedowns,
                           &RunningController::ListReplicas, &RunningController::FollowAlarms}) {
      threads_.emplace_back([this, job](const std::stop_token& stop) { (this->*job)(stop); });
    }
    return absl::OkStatus();
  }

 private:
  void Apply(const std::vector<Etcd::Entry>& changes) {
    const absl::MutexLock lock(mutex_);
    for (const Etcd::Entry& change : changes) state_.Apply(change);
    snapshot_ = nullptr;
  }

  // A new pointer means that something has changed.
  std::shared_ptr<const ClusterState> State() {
    const absl::MutexLock lock(mutex_);
    if (snapshot_ == nullptr) snapshot_ = std::make_shared<ClusterState>(state_);
    return snapshot_;
  }

  absl::Status Join() {
    const absl::Status status =
        EnsureCluster(*etcd_, catalog_, RealEnvironment(), options_.shards, options_.replicas);
    LOG_IF(INFO, status.ok() && !joined_) << "joined the cluster, with a row width of " << options_.row_width;
    joined_ = joined_ || status.ok();
    return status;
  }

  void Lead(const std::stop_token& stop) {
    do {
      const absl::Status status = joined_ && State()->record.ok() ? absl::OkStatus() : Join();
      LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), kSecondsBetweenWarnings) << status.message();
      const bool stuck = stuck_.exchange(false);
      if (stuck) leadership_.Resign();
      const bool leads = joined_ && !stuck && leadership_.Renew();
      LOG_IF(INFO, leading_.exchange(leads) != leads) << (leads ? "leading" : "standing by");
      if (stuck) Pause(stop, 2 * kLeadInterval);
    } while (Pause(stop, kLeadInterval));
  }

  // Calls `job` while we lead: soon after each change, and now and then without one. `job` returns
  // whether it wants to be called on every tick.
  void WhileLeading(const std::stop_token& stop, absl::FunctionRef<bool(const ClusterState&)> job) {
    std::shared_ptr<const ClusterState> seen;
    for (Instant due; leading_ && !stop.stop_requested(); Pause(stop, kTick)) {
      std::shared_ptr<const ClusterState> state = State();
      if (!state->record.ok() || (state == seen && BootClock::now() < due)) continue;
      seen = std::move(state);
      due = job(*seen) ? Instant() : BootClock::now() + kIdleInterval;
    }
  }

  void Plan(const std::stop_token& stop) {
    while (Pause(stop, kTick)) {
      PlanWriter writer(*etcd_, leadership_.Guard(), options_.store_cap, options_.row_width);
      WhileLeading(stop, [&](const ClusterState& state) {
        const absl::Status status = writer.Update(*state.record, state.nodes);
        LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), kSecondsBetweenWarnings)
            << "cannot plan: " << status.message();
        return false;
      });
    }
  }

  absl::Status WriteAsLeader(std::vector<Etcd::Entry> writes) {
    return etcd_->Run({.expect = {leadership_.Guard()}, .writes = std::move(writes)}, kEtcdTimeout).status();
  }

  // Returns what a generation must carry: the present traffic or the peak, which etcd keeps for the next
  // leader.
  pb::Traffic FollowTraffic(const ClusterState& state) {
    pb::TrafficPeaks peaks = state.peaks;
    const pb::Traffic traffic = TrafficOf(Gateways(GroupsOf(state.nodes, state.record->config())));
    if (NoteTraffic(recent_traffic_.Sustained(traffic, BootClock::now()), absl::Now(), peaks))
      WriteAsLeader({{keys::kPeaks, peaks.SerializeAsString()}}).IgnoreError();
    return std::ranges::max(PeakOf(peaks, absl::Now()), traffic, {}, &pb::Traffic::requests_per_second);
  }

  void Roll(const std::stop_token& stop) {
    while (Pause(stop, kTick)) {
      Instant last_well = BootClock::now();
      WhileLeading(stop, [&](const ClusterState& state) {
        const absl::StatusOr<step::Wait> advanced = driver_.Advance(state.nodes, FollowTraffic(state));
        const step::Wait wait = advanced.value_or(
            step::Wait{pb::WAIT_FAULT, absl::StrCat("a fault to clear: ", advanced.status().message())});
        LOG_IF_EVERY_N_SEC(INFO, !wait.text.empty(), kSecondsBetweenWarnings) << "waiting for " << wait.text;
        if (wait.text != state.waiting_for || wait.reason != state.wait_reason) {
          WriteAsLeader(
              {{keys::kWaitingFor, wait.text}, {keys::kWaitReason, pb::WaitReason_Name(wait.reason)}})
              .IgnoreError();
        }
        if (wait.reason != pb::WAIT_FAULT && wait.reason != pb::WAIT_PROBE) last_well = BootClock::now();
        stuck_ = BootClock::now() - last_well > kStuckTime;
        // A publisher is waiting for the moment that the acknowledgement is due.
        return advanced.ok() && !IsAcknowledged(*state.record, FenceOf(*state.record));
      });
    }
  }

  // For `status`, which needs etcd alone.
  absl::Status ListRollbackTargets() {
    ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog_.ListMarkers());
    ASSIGN_OR_RETURN(const std::vector<GenerationKey> targets, RollbackTargets(catalog_, markers));
    pb::GenerationIds ids;
    for (const GenerationKey& target : targets) ids.add_ids(target.id);
    return WriteAsLeader({{keys::kRollbackTargets, ids.SerializeAsString()}});
  }

  void Sweep(const std::stop_token& stop) {
    uint64_t swept_after = 0;
    for (Instant due; Pause(stop, kIdleInterval);) {
      const std::shared_ptr<const ClusterState> state = leading_ ? State() : nullptr;
      if (state == nullptr || !state->record.ok()) continue;
      if (state->record->acknowledged() == swept_after && BootClock::now() < due) continue;
      swept_after = state->record->acknowledged();
      due = BootClock::now() + kSweepInterval;
      absl::Status status = ListRollbackTargets();
      status.Update(SweepStore(catalog_, RealEnvironment()));
      LOG_IF(WARNING, !status.ok()) << "the store's clean-up will be tried again: " << status.message();
    }
  }

  absl::Status TellNewestTakedowns() {
    const TakedownLog log(catalog_);
    ASSIGN_OR_RETURN(const uint64_t newest, log.Newest());
    ASSIGN_OR_RETURN(const TakedownKey key, log.KeyAt(newest));
    return WriteAsLeader({{keys::kTakedownsRead, TakedownRefOf(key).SerializeAsString()}});
  }

  // Standbys too, so that they have the list when they are needed.
  void KeepTakedowns(const std::stop_token& stop) {
    uint64_t answered = 0;
    for (TakedownKeeper keeper(catalog_); Pause(stop, kIdleInterval);) {
      const std::shared_ptr<const ClusterState> state = State();
      if (!state->record.ok()) continue;
      absl::Status status = keeper.Keep(*state->record, BootClock::now());
      if (leading_ && (!state->takedowns_read || answered != state->record->takedowns_call())) {
        const absl::Status told = TellNewestTakedowns();
        if (told.ok()) answered = state->record->takedowns_call();
        status.Update(told);
      }
      LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), kSecondsBetweenWarnings)
          << "cannot check the takedown list: " << status.message();
    }
  }

  // A joiner is listed within a second, so a permit from before that has run out by the time that a copy is
  // dropped in its favour.
  void ListReplicas(const std::stop_token& stop) {
    std::string kept;
    for (Instant due; Pause(stop, kIdleInterval);) {
      const std::shared_ptr<const ClusterState> state = leading_ ? State() : nullptr;
      if (state == nullptr || !state->record.ok()) continue;
      const pb::Roster roster = RosterOf(state->nodes, state->record->config());
      std::string wanted = roster.SerializeAsString();
      if (roster.replicas().empty() || (wanted == kept && BootClock::now() < due)) continue;
      const absl::Status status = KeepRoster(catalog_, roster);
      LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), kSecondsBetweenWarnings)
          << "cannot store the replicas' addresses: " << status.message();
      kept = status.ok() ? std::move(wanted) : "";
      due = BootClock::now() + kRosterCheckInterval;
    }
  }

  void FollowAlarms(const std::stop_token& stop) {
    while (Pause(stop, kAlarmInterval)) {
      absl::StatusOr<std::vector<std::string>> alarms = etcd_->Alarms(kEtcdTimeout);
      const absl::MutexLock lock(mutex_);
      if (!alarms.ok() || *alarms == state_.alarms) continue;
      state_.alarms = *std::move(alarms);
      snapshot_ = nullptr;
    }
  }

  const ControllerOptions options_;
  const std::unique_ptr<Etcd> etcd_;
  const std::unique_ptr<Store> store_;
  const StoreLayout catalog_;
  Leadership leadership_;         // Lead's
  bool joined_ = false;           // Lead's
  RolloutDriver driver_;          // Roll's
  RecentTraffic recent_traffic_;  // Roll's
  std::atomic<bool> leading_ = false;
  std::atomic<bool> stuck_ = false;
  const ControllerMetrics metrics_;

  absl::Mutex mutex_;
  ClusterState state_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const ClusterState> snapshot_ ABSL_GUARDED_BY(mutex_);

  // These run threads, so they go first.
  EtcdMirror mirror_;
  std::unique_ptr<HttpServer> http_;
  std::vector<std::jthread> threads_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Controller>> Controller::Start(const ControllerOptions& options) {
  ASSIGN_OR_RETURN(std::unique_ptr<Etcd> etcd, OpenEtcd(options.etcd, options.security));
  ASSIGN_OR_RETURN(std::unique_ptr<Store> store, OpenStore(options.store));
  ASSIGN_OR_RETURN(Prober prober, MakeProber(options.security));
  auto controller =
      std::make_unique<RunningController>(options, std::move(etcd), std::move(store), std::move(prober));
  RETURN_IF_ERROR(controller->Begin());
  return controller;
}

}  // namespace genpin
