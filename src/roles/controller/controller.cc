#include "roles/controller/controller.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <thread>

#include "absl/log/log.h"
#include "base/pause.h"
#include "base/status.h"
#include "base/threads.h"
#include "io/http/node_routes.h"
#include "io/store/deadline.h"
#include "io/tls/asio.h"
#include "roles/controller/cutover/prober.h"
#include "roles/controller/duties/canary_duty.h"
#include "roles/controller/duties/etcd_duty.h"
#include "roles/controller/duties/gateway_duty.h"
#include "roles/controller/duties/join_duty.h"
#include "roles/controller/duties/model_duty.h"
#include "roles/controller/duties/plan_duty.h"
#include "roles/controller/duties/rollout_duty.h"
#include "roles/controller/duties/roster_duty.h"
#include "roles/controller/duties/store_duty.h"
#include "roles/controller/duties/sweep_duty.h"
#include "roles/controller/duties/takedown_duty.h"
#include "roles/controller/etcd_view.h"
#include "roles/controller/fitness.h"
#include "roles/controller/items/item_duties.h"
#include "roles/controller/items/item_service.h"
#include "roles/controller/leadership.h"
#include "roles/controller/metrics.h"
#include "roles/controller/status_page/page.h"
#include "rollout/record/keys.h"
#include "rollout/record/status/status_view.h"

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
constexpr Duration kStoreCheckInterval = 2s;
constexpr Duration kEtcdCheckInterval = 2500ms;

// Gives each duty a thread of its own, so that a slow store holds up neither the lease nor placement.
class RunningController final : public Controller {
 public:
  RunningController(const ControllerOptions& options, std::unique_ptr<Etcd> etcd,
                    std::unique_ptr<Store> store, Prober prober)
      : options_(options),
        etcd_(std::move(etcd)),
        store_(std::move(store)),
        leadership_(*etcd_, options.name),
        prober_(std::move(prober)),
        metrics_([this] { return Shown(); }, [this] { return leadership_.term() != nullptr; }),
        view_(*etcd_) {}

  absl::Status Begin() {
    if (const absl::Status status = join_.Step(); absl::IsInvalidArgument(status)) return status;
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
          &RunningController::KeepIdentity, &RunningController::CheckEtcd, &RunningController::KeepModels,
          &RunningController::KnowGateways}) {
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
    return store_check_.Found();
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
    for (const std::string& problem : etcd_check_.Problems()) report.add_problems(problem);
    if (const std::string problem = takedowns_.Problem(); !problem.empty()) report.add_problems(problem);
    for (const std::string& problem : sweep_.Problems()) report.add_problems(problem);
    if (leadership_.term() != nullptr) *report.mutable_placement() = plans_.Report();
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
      const absl::Status status = join_.joined() && has_record ? absl::OkStatus() : join_.Step();
      LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), DutyContext::kSecondsBetweenWarnings) << status.message();
      const bool led = leadership_.term() != nullptr;
      if (!led || !has_record) {
        fitness_.Note(Fitness::Duty::kRollout, absl::OkStatus(), BootClock::now());
        if (!roster_.on_probation())
          fitness_.Note(Fitness::Duty::kRoster, absl::OkStatus(), BootClock::now());
      }
      // A long list may take its time, and a store that hangs shows in the other duties.
      fitness_.NoteProgress(Fitness::Duty::kTakedowns, BootClock::now());
      const std::string unfit = fitness_.Unfit(BootClock::now());
      const bool willing = unfit.empty() || !AnotherIsFit();
      if (led && !willing) {
        LOG(WARNING) << "giving way, as this controller " << unfit;
        leadership_.Resign();
        roster_.set_on_probation(true);
        Pause(stop, 2 * kLeadInterval);
        continue;
      }
      if (join_.joined()) leadership_.Renew(willing);
    } while (Pause(stop, kLeadInterval));
  }

  // What a leader may act on: a recent view that is from within its term, and has a record. Or else null.
  std::shared_ptr<const ClusterState> StateFor(const Leadership::Term* term) {
    if (term == nullptr) return nullptr;
    std::shared_ptr<const ClusterState> state =
        view_.Since(std::max(term->began, BootClock::now() - kOldestToActOn));
    return state != nullptr && state->record.ok() ? state : nullptr;
  }

  std::shared_ptr<const ClusterState> Led() { return StateFor(leadership_.term().get()); }

  // The same for what writes to the store. In a copy, that would be confirmed and reach no node.
  std::shared_ptr<const ClusterState> LedOnOwnStore() {
    std::shared_ptr<const ClusterState> state = Led();
    return state != nullptr && identity_.CheckMayAct(*state).ok() ? state : nullptr;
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

  void Plan(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      plans_.BeginTerm(term->guard);
      During(*term, stop, kTick, [&](const ClusterState& state, Instant /*as_of*/) {
        if (BootClock::now() >= view_.went_back() + kDoubtAfterRestore)
          plans_.Step(state, view_.Unconfirmed(), roster_.Listed());
        return false;
      });
    }
  }

  void Roll(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      rollouts_.BeginTerm();
      During(*term, stop, kTick, [&](const ClusterState& state, Instant as_of) {
        const StoreDeadline cancellation(stop);
        if (absl::IsUnavailable(identity_.CheckMayAct(state))) return true;
        return rollouts_.Step(state, {.as_of = as_of,
                                      .in_doubt = as_of < view_.went_back() + kDoubtAfterRestore ||
                                                  NodesMayBeReturning(state, as_of - term->began)});
      });
    }
  }

  void KnowGateways(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      gateways_.BeginTerm();
      During(*term, stop, kIdleInterval, [&](const ClusterState& state, Instant /*as_of*/) {
        gateways_.Step(state);
        return true;
      });
    }
  }

  void GuardCanaries(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      canaries_.BeginTerm();
      During(*term, stop, kTick, [&](const ClusterState& state, Instant as_of) {
        canaries_.Step(state, as_of);
        return false;
      });
    }
  }

  void Sweep(const std::stop_token& stop) {
    const StoreDeadline cancellation(stop);
    while (Pause(stop, kIdleInterval)) {
      if (const std::shared_ptr<const ClusterState> state = LedOnOwnStore()) {
        sweep_.Step(*state);
      } else {
        sweep_.StandBy();
      }
    }
  }

  void KeepTakedowns(const std::stop_token& stop) {
    const StoreDeadline cancellation(stop);
    while (Pause(stop, kTick)) {
      const std::shared_ptr<const ClusterState> led = LedOnOwnStore();
      takedowns_.Step(*(led != nullptr ? led : State()), led != nullptr);
    }
  }

  void ListReplicas(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      roster_.BeginTerm();
      During(*term, stop, kIdleInterval, [&](const ClusterState& state, Instant /*as_of*/) {
        const StoreDeadline cancellation(stop);
        roster_.Step(state);
        return true;
      });
    }
  }

  void CheckStore(const std::stop_token& stop) {
    do {
      const std::shared_ptr<const ClusterState> state = State();
      const StoreDeadline deadline(DutyContext::kStoreTimeout * std::ssize(state->Models()), stop);
      if (const absl::Status fatal = store_check_.Step(*state, leadership_.term() != nullptr); !fatal.ok())
        return options_.give_up(fatal);
      if (leadership_.term() != nullptr) roster_.set_on_probation(false);
      if (const auto recent = view_.Since(BootClock::now() - kOldestToActOn)) roster_.TryAsStandby(*recent);
    } while (Pause(stop, kStoreCheckInterval));
  }

  void KeepIdentity(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      identity_.BeginTerm(term->guard);
      During(*term, stop, kTick, [&](const ClusterState& state, Instant /*as_of*/) {
        const StoreDeadline deadline(2 * DutyContext::kStoreTimeout, stop);
        identity_.Step(state);
        return !identity_.IsProven(state);
      });
    }
  }

  void KeepModels(const std::stop_token& stop) {
    while (const auto term = NextTerm(stop)) {
      models_.BeginTerm();
      During(*term, stop, kIdleInterval, [&](const ClusterState& state, Instant /*as_of*/) {
        const StoreDeadline deadline(DutyContext::kStoreTimeout * std::ssize(state.Models()), stop);
        if (!identity_.CheckMayAct(state).ok()) return true;
        models_.Step(state);
        return false;
      });
    }
  }

  void CheckEtcd(const std::stop_token& stop) {
    while (Pause(stop, kEtcdCheckInterval)) {
      absl::StatusOr<std::vector<std::string>> alarms = etcd_->Alarms(DutyContext::kEtcdTimeout);
      if (alarms.ok()) view_.SetAlarms(*std::move(alarms));
      etcd_check_.Step();
    }
  }

  const ControllerOptions options_;
  const std::unique_ptr<Etcd> etcd_;
  const std::unique_ptr<Store> store_;
  Fitness fitness_{BootClock::now()};
  const TlsContext watched_tls_ = TlsServerContext(options_.security, Audience::kClients).value_or(nullptr);
  Leadership leadership_;
  const Prober prober_;
  const ControllerMetrics metrics_;

  const DutyContext context_{*etcd_, *store_, RealEnvironment(), fitness_,
                             [this] { return leadership_.Guard(); }};
  JoinDuty join_{context_, {options_.store, options_.shards, options_.replicas, options_.row_width}};
  PlanDuty plans_{context_, options_.store_cap, options_.row_width};
  CanaryDuty canaries_{context_, prober_};
  GatewayDuty gateways_{context_, prober_};
  SweepDuty sweep_{context_};
  TakedownDuty takedowns_{context_, options_.name};
  RosterDuty roster_{context_};
  IdentityKeeper identity_{*etcd_, StoreLayout(*store_), RealEnvironment(), options_.store};
  StoreDuty store_check_{context_, identity_, [this] { return items_.CheckStore(); }};
  ModelDuty models_{context_};
  EtcdDuty etcd_check_{context_};
  RolloutDuty rollouts_{
      context_,
      prober_,
      {.gap = [this](const ModelName& model,
                     const pb::Record& record) { return items_.gap(model).Objection(record); },
       .bake = std::bind_front(&CanaryDuty::WaitingFor, &canaries_),
       .store_in_use = std::bind_front(&IdentityKeeper::CheckMayAct, &identity_)}};

  // These run threads, so they go first.
  EtcdView view_;
  ItemDuties items_{*etcd_, StoreLayout(*store_), [this] {
                      std::shared_ptr<const ClusterState> state = Led();
                      return state != nullptr && identity_.IsProven(*state) ? state : nullptr;
                    }};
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
