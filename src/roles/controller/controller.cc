#include "roles/controller/controller.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <thread>

#include "absl/log/log.h"
#include "absl/synchronization/mutex.h"
#include "absl/time/clock.h"
#include "base/pause.h"
#include "base/sha256.h"
#include "base/status.h"
#include "base/text.h"
#include "base/threads.h"
#include "io/http/node_routes.h"
#include "io/store/deadline.h"
#include "io/tls/asio.h"
#include "roles/controller/cutover/canary_guard.h"
#include "roles/controller/cutover/known_gateways.h"
#include "roles/controller/cutover/prober.h"
#include "roles/controller/cutover/rollout_driver.h"
#include "roles/controller/duty_store.h"
#include "roles/controller/etcd_view.h"
#include "roles/controller/fitness.h"
#include "roles/controller/items/item_duties.h"
#include "roles/controller/items/item_service.h"
#include "roles/controller/leadership.h"
#include "roles/controller/metrics.h"
#include "roles/controller/placement/plan_writer.h"
#include "roles/controller/status_page/page.h"
#include "roles/controller/upkeep/founding.h"
#include "roles/controller/upkeep/mend_history.h"
#include "roles/controller/upkeep/model_records.h"
#include "roles/controller/upkeep/sweep.h"
#include "roles/controller/upkeep/takedown_writer.h"
#include "rollout/record/fleet/roster.h"
#include "rollout/record/fleet/traffic.h"
#include "rollout/record/keys.h"
#include "rollout/record/status/status_view.h"
#include "rollout/record/store/own_store.h"
#include "rollout/record/store/stored_history.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 50ms;
constexpr Duration kLeadInterval = 500ms;
// While nothing changes in etcd, only timers can make work.
constexpr Duration kIdleInterval = 500ms;
// A large fleet always has news, and each turn reads all of it. So a job rests this many times as long as it
// worked.
constexpr double kRestForWork = 9;
constexpr Duration kReportInterval = 900ms;
// No controller shows an older view of etcd.
constexpr Duration kOldestToShow = 10s;
// A restored etcd has old statuses, until their nodes write again or their leases end.
constexpr Duration kDoubtAfterRestore = keys::kNodeLease + 2s;
constexpr Duration kSweepInterval = 10min;
constexpr Duration kSweepRetry = 1min;
constexpr Duration kMendingInterval = 5s;
constexpr Duration kStoreCheckInterval = 2s;
constexpr Duration kStoreTimeout = 5s;  // for each model
// A briefer failure is not shown.
constexpr Duration kPatienceWithWriter = 3s;
constexpr Duration kEtcdCheckInterval = 2500ms;
constexpr Duration kMemberTimeout = 1s;
// A member that restarts is no problem.
constexpr Duration kMemberPatience = 10s;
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
        prober_(std::move(prober)),
        metrics_([this] { return Shown(); }, [this] { return leadership_.term() != nullptr; }),
        view_(*etcd_) {}

  absl::Status Begin() {
    if (const absl::Status status = Join(); absl::IsInvalidArgument(status)) return status;
    HttpRoutes routes = NodeRoutes(metrics_, [this] { return Readiness(); });
    routes.get["/"] = [] {
      return HttpResponse{.content_type = "text/html; charset=utf-8", .body = std::string(StatusPage())};
    };
    routes.get["/status.json"] = [this] {
      return HttpResponse{.content_type = "application/json",
                          .body = StatusJson(BuildStatus(*Shown(), ModelName::Default()))};
    };
    ASSIGN_OR_RETURN(http_, HttpServer::Start({options_.listen, options_.security}, std::move(routes)));
    if (!options_.items_listen.empty())
      RETURN_IF_ERROR(item_service_.emplace(*etcd_, *store_, [this] { return State(); })
                          .Listen(options_.items_listen, options_.security));
    for (const auto job :
         {&RunningController::Lead, &RunningController::KeepReporting, &RunningController::Plan,
          &RunningController::Roll, &RunningController::GuardCanaries, &RunningController::Sweep,
          &RunningController::KeepTakedowns, &RunningController::ListReplicas, &RunningController::CheckStore,
          &RunningController::CheckEtcd, &RunningController::KeepModels, &RunningController::KnowGateways}) {
      threads_.emplace_back([this, job](const std::stop_token& stop) { (this->*job)(stop); });
    }
    return absl::OkStatus();
  }

 private:
  std::shared_ptr<const ClusterState> State() { return view_.Last(); }

  // For people and for metrics, which must not take the past for the present.
  std::shared_ptr<const ClusterState> Shown() {
    if (auto state = view_.Since(BootClock::now() - kOldestToShow)) return state;
    const auto unknown = std::make_shared<ClusterState>();
    unknown->record = absl::UnavailableError("etcd, which this controller cannot read; ask another");
    unknown->alarms = {"this controller cannot read etcd, and so knows nothing of the cluster"};
    return unknown;
  }

  // An outage of the store leaves it ready, since that meets all controllers, and their status is needed
  // then.
  absl::Status Readiness() {
    RETURN_IF_ERROR(Shown()->record.status());
    const absl::MutexLock lock(mutex_);
    return store_found_;
  }

  // Whether etcd shows that this controller has the --store and the --replicas of the last leader.
  bool IsLikeLastLeader() {
    const absl::StatusOr<Etcd::Result> shown =
        etcd_->Run({.reads = {keys::kRecord, keys::kStoreUrl}}, kEtcdTimeout);
    if (!shown.ok() || shown->Find(keys::kStoreUrl) != Sha256Of(options_.store)) return false;
    const absl::StatusOr<pb::Record> record = ParseRecord(shown->Find(keys::kRecord).value_or(""));
    return record.ok() && (options_.replicas == 0 || options_.replicas == record->config().replicas());
  }

  // Placement and the guard of canaries need no store, so its outage must not leave the cluster without a
  // leader. The jobs that do need it check whose it is.
  absl::Status Join() {
    const bool known = !joined_ && IsLikeLastLeader();
    std::optional<StoreDeadline> deadline;
    if (known) deadline.emplace(kStoreTimeout);
    absl::Status status =
        EnsureCluster(*etcd_, catalog_, RealEnvironment(), options_.shards, options_.replicas);
    if (known && !status.ok() && !IsWrongStore(status)) {
      LOG(WARNING) << "joining without the store: " << status.message();
      status = absl::OkStatus();
    }
    LOG_IF(INFO, status.ok() && !joined_) << "joined the cluster, with a row width of " << options_.row_width;
    joined_ = joined_ || status.ok();
    return status;
  }

  // Whether giving way could help. We cannot tell without a view.
  bool AnotherIsFit() {
    const std::shared_ptr<const ClusterState> state = view_.Since(BootClock::now() - kOldestToShow);
    return state == nullptr || std::ranges::any_of(state->controllers, [&](const auto& other) {
             return keys::kControllers + other.first != leadership_.report_key() &&
                    other.second.unfit().empty();
           });
  }

  void Report() {
    pb::ControllerReport report;
    report.set_name(options_.name);
    report.set_record_format(kNewestRecordFormat);
    report.set_unfit(fitness_.Unfit(BootClock::now()));
    if (const absl::Status usable = watched_tls_ ? CheckExpiry(*watched_tls_) : absl::OkStatus();
        !usable.ok())
      report.add_problems(absl::StrCat(options_.name, ": ", usable.message()));
    {
      const absl::MutexLock lock(mutex_);
      report.mutable_problems()->Add(absent_members_.begin(), absent_members_.end());
      if (!takedown_problem_.empty()) report.add_problems(takedown_problem_);
      if (!sweep_problem_.empty()) report.add_problems(sweep_problem_);
      if (leadership_.term() != nullptr) *report.mutable_placement() = placement_report_;
    }
    for (const std::string& problem : items_.Problems())
      report.add_problems(absl::StrCat(options_.name, ": ", problem));
    leadership_.Report(report).IgnoreError();
    view_.Check(leadership_.report_key());
  }

  // At once for a new term, which needs a view of its own.
  void KeepReporting(const std::stop_token& stop) {
    std::shared_ptr<const Leadership::Term> term;
    for (Instant due; Pause(stop, kTick);) {
      const auto before = std::exchange(term, leadership_.term());
      if (term == before && BootClock::now() < due) continue;
      due = BootClock::now() + kReportInterval;
      Report();
    }
  }

  // Each further call to etcd here would put off the lease's renewal.
  void Lead(const std::stop_token& stop) {
    do {
      const bool has_record = State()->record.ok();
      const absl::Status status = joined_ && has_record ? absl::OkStatus() : Join();
      LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), kSecondsBetweenWarnings) << status.message();
      const bool led = leadership_.term() != nullptr;
      if (!led || !has_record) {
        fitness_.Note(Fitness::Duty::kRollout, absl::OkStatus(), BootClock::now());
        if (!on_probation_) fitness_.Note(Fitness::Duty::kRoster, absl::OkStatus(), BootClock::now());
      }
      // A long list may take its time, and a store that hangs shows in the other duties.
      fitness_.NoteProgress(Fitness::Duty::kTakedowns, BootClock::now());
      const std::string unfit = fitness_.Unfit(BootClock::now());
      const bool willing = unfit.empty() || !AnotherIsFit();
      if (led && !willing) {
        LOG(WARNING) << "giving way, as this controller " << unfit;
        leadership_.Resign();
        on_probation_ = true;
        Pause(stop, 2 * kLeadInterval);
        continue;
      }
      if (joined_) leadership_.Renew(willing);
    } while (Pause(stop, kLeadInterval));
  }

  // What a leader may act on: a recent view that is from within its term, and has a record. Or else null.
  std::shared_ptr<const ClusterState> StateFor(const Leadership::Term* term) {
    if (term == nullptr) return nullptr;
    std::shared_ptr<const ClusterState> state =
        view_.Since(std::max(term->began, BootClock::now() - kOldestToActOn));
    return state != nullptr && state->record.ok() ? state : nullptr;
  }

  // Calls `job` until the term ends: soon after each change, and now and then without one. `job` also gets
  // the time that the state is of, and returns whether it wants to be called on every tick.
  void During(const Leadership::Term& term, const std::stop_token& stop, Duration tick,
              absl::FunctionRef<bool(const ClusterState&, Instant)> job) {
    std::shared_ptr<const ClusterState> seen;
    for (Instant due; leadership_.term().get() == &term && !stop.stop_requested(); Pause(stop, tick)) {
      const Instant as_of = view_.as_of();
      std::shared_ptr<const ClusterState> state = StateFor(&term);
      if (state == nullptr || (state == seen && BootClock::now() < due)) continue;
      seen = std::move(state);
      const double cpu_before = ThreadCpuSeconds();
      due = job(*seen, as_of) ? Instant() : BootClock::now() + kIdleInterval;
      const auto rest =
          std::chrono::duration_cast<Duration>(kRestForWork * (ThreadCpuSeconds() - cpu_before) * 1s);
      if (rest > tick) Pause(stop, std::min(rest - tick, kIdleInterval));
    }
  }

  // Null on `stop`.
  std::shared_ptr<const Leadership::Term> NextTerm(const std::stop_token& stop) {
    while (Pause(stop, kTick)) {
      if (auto term = leadership_.term()) return term;
    }
    return nullptr;
  }

  // A gateway that etcd has lost may be serving on, and knows only the replicas of the stored roster.
  std::set<std::string> Doubted(const ClusterState& state) {
    std::set<std::string> doubted = view_.Unconfirmed();
    const bool gateway_lost = std::ranges::any_of(state.plans, [&](const Plans::value_type& plan) {
      return plan.second.role() == pb::GATEWAY && !state.nodes.contains(plan.first);
    });
    const absl::MutexLock lock(mutex_);
    for (const auto& [name, node] : state.nodes) {
      if (gateway_lost && !in_roster_.contains(node.member().address())) doubted.insert(name);
    }
    return doubted;
  }

  void Plan(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      PlanWriter writer(*etcd_, term->guard, options_.store_cap, options_.row_width);
      During(*term, stop, kTick, [&](const ClusterState& state, Instant /*as_of*/) {
        if (BootClock::now() < view_.went_back() + kDoubtAfterRestore) return false;
        const absl::Status status = writer.Update(state, BootClock::now(), Doubted(state));
        LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), kSecondsBetweenWarnings)
            << "cannot plan: " << status.message();
        const absl::MutexLock lock(mutex_);
        placement_report_ = writer.report();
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
    const bool of_a_model = model_peaks_.Note(state, BootClock::now(), peaks);
    if (NoteTraffic(recent_traffic_.Sustained(traffic, BootClock::now()), absl::Now(), peaks) || of_a_model)
      WriteAsLeader({{keys::kPeaks, peaks.SerializeAsString()}}).IgnoreError();
    return std::ranges::max(PeakOf(peaks, absl::Now()), recent_traffic_.AtBestLatency(traffic), {},
                            &pb::Traffic::requests_per_second);
  }

  RolloutDriver& DriverOf(const ModelName& model) {
    const auto find_gap = [this, model](const pb::Record& record) {
      return items_.gap(model).Objection(record);
    };
    const auto read_bake = [this, model] {
      const absl::MutexLock lock(mutex_);
      return bakes_[model];
    };
    return drivers_
        .try_emplace(model, *etcd_, StoreLayout(rollout_store_, model), RealEnvironment(), prober_, find_gap,
                     read_bake)
        .first->second;
  }

  // `state` is as if the cluster had only its model.
  step::Wait RollModel(const ClusterState& state, const pb::Traffic& peak, ViewDate date,
                       const absl::Status& in_use, const Crowding& crowding = {}) {
    date.epoch = state.record->epoch();
    RolloutDriver& driver = DriverOf(state.model);
    driver.Recall({AttributesInUse(state.known_gateways, state.model), state.waited});
    const absl::StatusOr<step::Wait> advanced =
        in_use.ok() ? driver.Advance(state.nodes, peak, date, crowding) : in_use;
    step::Wait wait = advanced.value_or(
        step::Wait{pb::WAIT_FAULT, absl::StrCat("a fault to clear: ", advanced.status().message())});
    if (wait.for_view) return wait;
    wait.text = NamingModel(wait.text, state.model);
    LOG_IF_EVERY_N_SEC(INFO, !wait.text.empty(), kSecondsBetweenWarnings) << "waiting for " << wait.text;
    if (wait.text != state.waiting_for || wait.reason != state.wait_reason) {
      WriteAsLeader({{keys::WaitingFor(state.model), wait.text},
                     {keys::WaitReason(state.model), pb::WaitReason_Name(wait.reason)}})
          .IgnoreError();
    }
    if (const std::string waited = driver.Waited().SerializeAsString();
        advanced.ok() && waited != state.waited.SerializeAsString())
      WriteAsLeader({{keys::Waited(state.model), waited}}).IgnoreError();
    return wait;
  }

  // Nodes watch only the record of `default`.
  void AnnounceOtherRecords(const ClusterState& state, std::string& announced) {
    std::string records;
    for (const ModelName& model : state.Models() | std::views::drop(1))
      records += state.Of(model).record->SerializeAsString();
    if (records != announced && WriteAsLeader({{keys::kModelsStamp, Sha256Of(records)}}).ok())
      announced = std::move(records);
  }

  // A marker in a copy of the store would not reach the nodes that go by the store alone. This goes by the
  // last stamp that was read, so that an outage holds up no acknowledgement.
  absl::Status CheckStoreInUse(const ClusterState& state) {
    const absl::MutexLock lock(mutex_);
    return store_stamp_.empty() ? absl::OkStatus() : CheckInUse(store_stamp_, state);
  }

  void Roll(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      std::string announced;
      During(*term, stop, kTick, [&](const ClusterState& state, Instant as_of) {
        const StoreDeadline cancellation(stop);
        const ViewDate date{.as_of = as_of,
                            .in_doubt = as_of < view_.went_back() + kDoubtAfterRestore ||
                                        NodesMayBeReturning(state, as_of - term->began)};
        AnnounceOtherRecords(state, announced);
        const pb::Traffic peak = FollowTraffic(state);
        std::vector<ModelName> models = state.Models();
        // The view ages while one model's probe waits, so they take turns to go first.
        std::ranges::rotate(models, models.begin() + static_cast<ptrdiff_t>(++turns_ % models.size()));
        const absl::Status in_use = CheckStoreInUse(state);
        absl::Status duty;
        bool soon = false;
        for (const ModelName& model : models) {
          const step::Wait wait = models.size() == 1
                                      ? RollModel(state, peak, date, in_use)
                                      : RollModel(state.For(model), costs_.PeakOf(state, model, peak), date,
                                                  in_use, CrowdsOthersOut(state, model));
          if (wait.for_view) return true;
          if (wait.reason == pb::WAIT_FAULT || wait.reason == pb::WAIT_PROBE)
            duty.Update(absl::UnavailableError("waiting for " + wait.text));
          // A publisher is waiting for the moment that the acknowledgement is due.
          const pb::Record& record = *state.Of(model).record;
          soon = soon || (wait.reason != pb::WAIT_FAULT && !IsAcknowledged(record, FenceOf(record)));
        }
        fitness_.Note(Fitness::Duty::kRollout, duty, BootClock::now());
        return soon;
      });
    }
  }

  void KnowGateways(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      LiveNodes replies;
      Instant next_probe;
      During(*term, stop, kIdleInterval, [&](const ClusterState& state, Instant /*as_of*/) {
        if (BootClock::now() >= next_probe) {
          replies = prober_(Unlisted(state.known_gateways, state.nodes), {});
          next_probe = BootClock::now() + kUnlistedProbeInterval;
        }
        LiveNodes heard = replies;
        for (const auto& [name, node] : state.nodes) {
          if (IsGateway(node)) heard[name] = node;
        }
        const std::string known =
            Remembering(state.known_gateways, heard, state.record->config(), absl::Now()).SerializeAsString();
        if (known != state.known_gateways.SerializeAsString())
          WriteAsLeader({{keys::kKnownGateways, known}}).IgnoreError();
        return true;
      });
    }
  }

  void GuardCanaries(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      std::map<ModelName, CanaryGuard> guards;
      During(*term, stop, kTick, [&](const ClusterState& state, Instant as_of) {
        std::map<ModelName, std::string> bakes;
        for (const ModelName& model : state.Models()) {
          if (!state.Of(model).record->has_canary()) continue;
          const ClusterState own = state.For(model);
          CanaryGuard& guard = guards.try_emplace(model, *etcd_, model, prober_).first->second;
          bakes[model] =
              guard.Watch(*own.record, own.nodes, Unlisted(state.known_gateways, state.nodes), as_of)
                  .value_or("");
        }
        const absl::MutexLock lock(mutex_);
        bakes_ = std::move(bakes);
        return false;
      });
    }
  }

  // For `status`, which needs etcd alone.
  absl::Status ListRollbackTargets(const StoreLayout& catalog) {
    ASSIGN_OR_RETURN(const pb::GenerationIds ids, DescribeRollbackTargets(catalog));
    return WriteAsLeader({{keys::RollbackTargets(catalog.model()), ids.SerializeAsString()}});
  }

  void SetSweepProblem(std::string problem) {
    const absl::MutexLock lock(mutex_);
    sweep_problem_ = std::move(problem);
  }

  void Sweep(const std::stop_token& stop) {
    std::vector<uint64_t> swept_after;
    SweepMemory memory;
    Instant next_mending;
    for (Instant due; Pause(stop, kIdleInterval);) {
      const std::shared_ptr<const ClusterState> state = StateFor(leadership_.term().get());
      if (state == nullptr) {
        SetSweepProblem("");
        due = {};
        continue;
      }
      const StoreDeadline cancellation(stop);
      const bool may_mend = BootClock::now() >= next_mending;
      std::vector<uint64_t> occasion;
      for (const ModelName& model : state->Models()) {
        const pb::Record& record = *state->Of(model).record;
        occasion.insert(occasion.end(), {record.acknowledged(), record.sweep_call()});
        if (!LacksHistory(record) || !may_mend) continue;
        // It is only shown to people, so a failure just waits for the next time.
        MendHistory(*etcd_, StoreLayout(*store_, model), record).IgnoreError();
        next_mending = BootClock::now() + kMendingInterval;
      }
      if (std::exchange(swept_after, occasion) == occasion && BootClock::now() < due) continue;
      absl::Status status = CheckCurrentStore(catalog_, *state);
      for (const ModelName& model : state->Models()) {
        if (status.ok()) status = RestoreLostRecords(StoreLayout(*store_, model), state->Of(model));
      }
      absl::Status announced;
      if (status.ok()) {
        for (const ModelName& model : state->Models()) {
          const StoreLayout own(*store_, model);
          announced.Update(AnnounceForgotten(*etcd_, own, *state->Of(model).record));
          announced.Update(ListRollbackTargets(own));
        }
        status = catalog_.KeepSpareConfig(state->record->config());
        status.Update(SweepStore(catalog_, RealEnvironment(), memory, state->queued_takedowns));
      }
      // An outage, or any fault of etcd, shows in other ways, and may be over long before the next attempt.
      const bool lasting = !status.ok() && !absl::IsUnavailable(status);
      SetSweepProblem(lasting ? absl::StrCat("the store's clean-up: ", status.message()) : "");
      status.Update(announced);
      due = BootClock::now() + (status.ok() ? kSweepInterval : kSweepRetry);
      LOG_IF(WARNING, !status.ok()) << "the store's clean-up will be tried again: " << status.message();
    }
  }

  // Standbys too, so that they have the list when they are needed.
  void KeepTakedowns(const std::stop_token& stop) {
    const StoreDeadline deadline(stop);
    TakedownKeeper keeper(catalog_);
    TakedownWriter writer(*etcd_, catalog_, RealEnvironment(), keeper);
    for (Instant last_written = BootClock::now(); Pause(stop, kTick);) {
      const std::shared_ptr<const ClusterState> led = StateFor(leadership_.term().get());
      const std::shared_ptr<const ClusterState> state = led != nullptr ? led : State();
      if (led == nullptr) fitness_.Note(Fitness::Duty::kTakedowns, absl::OkStatus(), BootClock::now());
      if (!state->record.ok()) continue;
      const absl::Status status =
          Annotate(keeper.Keep(*state->record, BootClock::now()), "cannot check the stored takedown list");
      LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), kSecondsBetweenWarnings) << status.message();
      const absl::Status written = led != nullptr ? writer.Advance(*led) : absl::OkStatus();
      fitness_.Note(Fitness::Duty::kTakedowns, written, BootClock::now());
      LOG_IF_EVERY_N_SEC(WARNING, !written.ok(), kSecondsBetweenWarnings)
          << "cannot write takedowns: " << written.message();
      if (written.ok()) last_written = BootClock::now();
      // An outage of the store shows by itself, unless a takedown waits for it.
      absl::Status shown = absl::IsDataLoss(status) ? status : absl::OkStatus();
      if (BootClock::now() - last_written >= kPatienceWithWriter)
        shown.Update(Annotate(written, "cannot write takedowns"));
      const absl::MutexLock lock(mutex_);
      takedown_problem_ = ValidUtf8(Annotate(shown, options_.name).message());
    }
  }

  // A joiner is listed within a second, so a permit from before that has run out by the time that a copy is
  // dropped in its favour.
  void ListReplicas(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      DutyStore store(*store_, fitness_, Fitness::Duty::kRoster);
      RosterKeeper keeper{StoreLayout(store)};
      During(*term, stop, kIdleInterval, [&](const ClusterState& state, Instant /*as_of*/) {
        const StoreDeadline cancellation(stop);
        const absl::Status status = keeper.Keep(state.nodes, *state.record, BootClock::now());
        fitness_.Note(Fitness::Duty::kRoster, status, BootClock::now());
        LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), kSecondsBetweenWarnings)
            << "cannot store the replicas' addresses: " << status.message();
        if (!status.ok()) return true;
        const absl::MutexLock lock(mutex_);
        in_roster_.clear();
        for (const auto& [name, node] : state.nodes) in_roster_.insert(node.member().address());
        return true;
      });
    }
  }

  // A standby that forgot why it gave way would get the lead back from a successor with the same trouble.
  void TryToStoreRoster() {
    if (leadership_.term() != nullptr) on_probation_ = false;
    const std::shared_ptr<const ClusterState> state = view_.Since(BootClock::now() - kOldestToActOn);
    if (!on_probation_ || state == nullptr || !state->record.ok()) return;
    const absl::Status status = RosterKeeper(catalog_).Keep(state->nodes, *state->record, BootClock::now());
    fitness_.Note(Fitness::Duty::kRoster, status, BootClock::now());
    on_probation_ = !status.ok();
  }

  // For commands, which cannot else tell a copy of the store that is level.
  absl::Status ShowStoreStamp() {
    ASSIGN_OR_RETURN(const std::string whole, catalog_.ReadStamp());
    const std::string stamp(ArrivalIn(whole));
    const std::string url = Sha256Of(options_.store);
    ASSIGN_OR_RETURN(const Etcd::Result shown,
                     etcd_->Run({.reads = {keys::kStoreStamp, keys::kStoreUrl}}, kEtcdTimeout));
    if (shown.Find(keys::kStoreStamp) == stamp && shown.Find(keys::kStoreUrl) == url) return absl::OkStatus();
    return WriteAsLeader({{keys::kStoreStamp, stamp}, {keys::kStoreUrl, url}});
  }

  // Standbys too, so that the lead goes to one that can use it.
  void CheckStore(const std::stop_token& stop) {
    do {
      const std::shared_ptr<const ClusterState> state = State();
      const StoreDeadline deadline(kStoreTimeout * std::ssize(state->Models()), stop);
      if (absl::StatusOr<std::string> stamp = catalog_.ReadStamp(); stamp.ok()) {
        const absl::MutexLock lock(mutex_);
        store_stamp_ = *std::move(stamp);
      }
      const absl::Status status =
          state->record.ok() ? CheckCurrentStore(catalog_, *state) : catalog_.ReadConfig().status();
      {
        const absl::MutexLock lock(mutex_);
        store_found_ = absl::IsNotFound(status) ? status : absl::OkStatus();
      }
      fitness_.Note(Fitness::Duty::kStore, status.ok() ? items_.CheckStore() : status, BootClock::now());
      TryToStoreRoster();
      if (const absl::Status sound = store_->CheckCreateOnly(); absl::IsFailedPrecondition(sound))
        return options_.give_up(sound);
      if (status.ok() && leadership_.term() != nullptr) ShowStoreStamp().IgnoreError();
    } while (Pause(stop, kStoreCheckInterval));
  }

  void KeepModels(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      Instant next_look;
      During(*term, stop, kIdleInterval, [&](const ClusterState& state, Instant /*as_of*/) {
        const StoreDeadline deadline(kStoreTimeout * std::ssize(state.Models()), stop);
        absl::Status status = KeepModelRecords(*etcd_, catalog_, state);
        if (BootClock::now() >= next_look) {
          next_look = BootClock::now() + kMendingInterval;
          status.Update(MendLineup(*etcd_, catalog_, *state.record));
          status.Update(MendDrains(*etcd_, catalog_, state));
          status.Update(MendFormat(*etcd_, catalog_, *state.record));
          status.Update(AnnounceStamp(*etcd_, catalog_, state));
          // TakedownKeeper has that of `default`.
          for (const ModelName& model : state.Models() | std::views::drop(1))
            status.Update(KeepMarker(StoreLayout(*store_, model), *state.Of(model).record));
        }
        LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), kSecondsBetweenWarnings)
            << "cannot follow the models: " << status.message();
        return false;
      });
    }
  }

  void CheckEtcd(const std::stop_token& stop) {
    for (std::map<std::string, Instant> absent_since; Pause(stop, kEtcdCheckInterval);) {
      absl::StatusOr<std::vector<std::string>> alarms = etcd_->Alarms(kEtcdTimeout);
      if (alarms.ok()) view_.SetAlarms(*std::move(alarms));
      std::map<std::string, Instant> before = std::exchange(absent_since, {});
      std::vector<std::string> problems;
      for (const std::string& name :
           etcd_->AbsentMembers(kMemberTimeout).value_or(std::vector<std::string>())) {
        absent_since[name] = before.try_emplace(name, BootClock::now()).first->second;
        if (BootClock::now() - absent_since[name] < kMemberPatience) continue;
        problems.push_back(
            absl::StrCat("etcd's member ", name,
                         " does not answer; start it, or if it has lost its data, replace it as "
                         "docs/tasks/recover.md says"));
      }
      const absl::MutexLock lock(mutex_);
      absent_members_ = std::move(problems);
    }
  }

  const ControllerOptions options_;
  const std::unique_ptr<Etcd> etcd_;
  const std::unique_ptr<Store> store_;
  const StoreLayout catalog_;
  Fitness fitness_{BootClock::now()};
  DutyStore rollout_store_{*store_, fitness_, Fitness::Duty::kRollout};
  const TlsContext watched_tls_ = TlsServerContext(options_.security, Audience::kClients).value_or(nullptr);
  Leadership leadership_;
  std::atomic<bool> on_probation_ = false;  // it has given way, and has not found the roster in order since
  bool joined_ = false;                     // Lead's
  const Prober prober_;
  std::map<ModelName, RolloutDriver> drivers_;     // Roll's
  ModelCosts costs_{StoreLayout(rollout_store_)};  // Roll's
  size_t turns_ = 0;                               // Roll's
  ModelPeaks model_peaks_;
  RecentTraffic recent_traffic_;  // Roll's
  const ControllerMetrics metrics_;

  absl::Mutex mutex_;
  std::vector<std::string> absent_members_ ABSL_GUARDED_BY(mutex_);  // as problems
  std::set<std::string> in_roster_ ABSL_GUARDED_BY(mutex_);          // addresses
  pb::PlacementReport placement_report_ ABSL_GUARDED_BY(mutex_);
  std::map<ModelName, std::string> bakes_ ABSL_GUARDED_BY(mutex_);  // what each canary waits for
  std::string store_stamp_ ABSL_GUARDED_BY(mutex_);
  absl::Status store_found_ ABSL_GUARDED_BY(mutex_) =
      absl::UnavailableError("the store is yet to be checked");
  std::string sweep_problem_ ABSL_GUARDED_BY(mutex_);
  std::string takedown_problem_ ABSL_GUARDED_BY(mutex_);

  // These run threads, so they go first.
  EtcdView view_;
  ItemDuties items_{*etcd_, catalog_, [this] { return StateFor(leadership_.term().get()); }};
  std::unique_ptr<HttpServer> http_;
  std::vector<std::jthread> threads_;
  std::optional<ItemService> item_service_;  // drains while the log is still written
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
