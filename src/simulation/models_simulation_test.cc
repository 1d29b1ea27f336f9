// Two models and a route between them, under rollouts, canaries, takedowns and changes of the shares.
// Processes are killed, paused and cut off, and etcd is restored and wiped. Requests take the real pins.
#include <gmock/gmock.h>

#include <deque>

#include "absl/log/check.h"
#include "roles/controller/cutover/canary_guard.h"
#include "roles/controller/cutover/rollout_driver.h"
#include "roles/controller/upkeep/founding.h"
#include "roles/controller/upkeep/mend_history.h"
#include "roles/controller/upkeep/model_records.h"
#include "roles/controller/upkeep/sweep.h"
#include "roles/controller/upkeep/takedown_writer.h"
#include "rollout/operator/operator.h"
#include "rollout/operator/reservation.h"
#include "rollout/record/canary.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/stored_history.h"
#include "simulation/model_node.h"
#include "simulation/test_seeds.h"
#include "testing/sample_manifest.h"

namespace genpin::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSeeds = 300;
constexpr uint64_t kScripts = 40;
constexpr int kScriptSteps = 5;
constexpr Duration kStormy = 70s;
constexpr Duration kLongestFault = 20s;
// A publish waits out the notice of a clean-up that was cut off.
constexpr Duration kTimeToHeal = kSweepLife + 30s;

struct ModelOutcome {
  std::string violation;
  std::array<int, 2> cutovers{};     // by model
  std::array<int, 2> canaries{};     // that have answered
  std::vector<std::string> results;  // of a script's steps
  int takedowns = 0;
  int routes = 0;
  int restores = 0;
};

class ModelRun {
 public:
  static ModelOutcome Simulate(uint64_t seed, ModelBug bug, std::string* trace) {
    return ModelRun(seed, bug, trace).Play();
  }
  static ModelOutcome SimulateCanaries(uint64_t seed, ModelBug bug, std::string* trace) {
    ModelRun run(seed, bug, trace);
    run.with_canaries_ = true;
    return run.Play();
  }
  // Seeds 2N and 2N + 1 have the same script, for `default` and for the named model.
  static ModelOutcome SimulateScript(uint64_t seed, ModelBug bug, std::string* trace) {
    ModelRun run(seed, bug, trace);
    run.with_canaries_ = run.scripted_ = true;
    return run.PlayScript(std::mt19937(seed / 2), run.models_[seed % 2]);
  }
  ~ModelRun() { scheduler_.Shutdown(); }

 private:
  using Command = absl::Status (ModelRun::*)(Operator&, Process&);

  // A request that may still be answered.
  struct Request {
    Instant ends;
    ModelName model;
    uint64_t generation;
    uint64_t takedowns;
    uint64_t lineup;
  };

  ModelRun(uint64_t seed, ModelBug bug, std::string* trace)
      : bug_(bug), services_(seed, ServiceBug::kNone, trace) {}

  ModelOutcome Play() {
    Found();
    for (const ModelName& model : models_) Start(&ModelRun::Publish, model);
    const Instant calm = scheduler_.now() + kStormy;
    services_.fault_chance = scheduler_.Share() * scheduler_.Share() / 100;
    for (const ModelName& model : models_) {
      scheduler_.Every(30s, calm, [=, this] { Start(&ModelRun::Publish, model); });
      scheduler_.Every(90s, calm, [=, this] { Start(&ModelRun::RollBack, model); });
      if (!with_canaries_) continue;
      scheduler_.Every(20s, calm, [=, this] { Start(&ModelRun::OpenCanary, model); });
      scheduler_.Every(40s, calm, [=, this] {
        Start(scheduler_.Chance(0.5) ? &ModelRun::Promote : &ModelRun::Retreat, model);
      });
    }
    scheduler_.Every(30s, calm, [this] { Start(&ModelRun::TakeDown); });
    scheduler_.Every(30s, calm, [this] { Start(&ModelRun::Route); });
    scheduler_.Every(4s + scheduler_.UpTo(20s), calm, [this] { Strike(); });
    RunUntil(calm, [] { return false; });

    scheduler_.Trace("no more faults");
    services_.fault_chance = 0;
    RunUntil(calm + kLongestFault, [] { return false; });
    Await(&ModelRun::Recover);
    RunUntil(scheduler_.now() + kLongestFault, [] { return false; });
    // Only the store keeps a route's earlier versions.
    const std::string stored = ForRecord(*StoreLayout(services_.store).ReadLineup()).SerializeAsString();
    for (const ModelNode* node : nodes_)
      Require(ForRecord(*node->serving().Get(&Serving::Terms::lineup)).SerializeAsString() == stored,
              "a node went by an old route for good");
    for (const ModelName& model : models_)
      Await(with_canaries_ ? &ModelRun::RetreatAndPublish : &ModelRun::Publish, model);
    RunUntil(scheduler_.now() + kTimeToHeal, [this] { return AllAnswer(); });
    Require(AllAnswer(), "an arm did not heal");
    return outcome_;
  }

  // One operator sees each step through, so no fault may change its result. The other model stays idle.
  ModelOutcome PlayScript(std::mt19937 script, const ModelName& model) {
    Found();
    Await(&ModelRun::Publish, model);
    for (int step = 0; step < kScriptSteps; ++step) {
      Await(&ModelRun::NoteResult, model);
      const std::vector<std::vector<Command>> choices = {
          {&ModelRun::Publish},
          {&ModelRun::Publish, &ModelRun::RollBackOneStep},
          {&ModelRun::OpenCanary, &ModelRun::Promote},
          {&ModelRun::OpenCanary, &ModelRun::Retreat},
          {&ModelRun::OpenCanary, &ModelRun::WipeEtcd, &ModelRun::Recover},
          {&ModelRun::OpenCanary, &ModelRun::Retreat, &ModelRun::WipeEtcd, &ModelRun::Recover}};
      for (const Command command : choices[script() % choices.size()])
        Await(command, command == &ModelRun::Recover ? ModelName::Default() : model);
    }
    Await(&ModelRun::NoteResult, model);
    return outcome_;
  }

  void Found() {
    const std::shared_ptr<Process> founder = NewProcess("founder");
    scheduler_.Spawn(founder, [&] {
      CHECK_OK(EnsureCluster(*services_.ConnectEtcd(*founder), StoreLayout(services_.store), *founder, 1, 1));
    });
    scheduler_.Run(Instant::max(), [] { return false; });
    Restart();
    scheduler_.Every(4s, Instant::max(), [this] { Restart(); });
    scheduler_.Every(400ms, Instant::max(), [this] { SendRequests(); });
    Await(&ModelRun::Route);
  }

  void Require(bool holds, std::string_view violation) {
    if (holds || !outcome_.violation.empty()) return;
    scheduler_.Trace("VIOLATION: %s", violation);
    outcome_.violation = violation;
  }

  void RunUntil(Instant end, const std::function<bool()>& done) {
    scheduler_.Run(end, [&] { return !outcome_.violation.empty() || done(); });
  }

  std::shared_ptr<Process> NewProcess(std::string name) {
    return std::make_shared<Process>(scheduler_, std::move(name), 1 + (0.099 * scheduler_.Share()));
  }

  // Faults.

  bool ReachesEtcd(const Process& process) const {
    return process.running() && scheduler_.now() >= process.cut_from_etcd_until;
  }

  void Restart() {
    for (size_t index = 0; ModelNode*& node : nodes_) {
      const bool gateway = index++ > 0;
      if (node != nullptr && node->process().alive()) continue;
      node = &lives_.emplace_back(services_, NewProcess(absl::StrCat("node", index)), gateway, bug_);
    }
    // A leader that has only been away finishes its turn beside its successor.
    if (leader_ != nullptr && ReachesEtcd(*leader_)) return;
    leader_ = NewProcess("controller");
    for (const auto job : {&ModelRun::Roll, &ModelRun::KeepUp})
      scheduler_.Spawn(leader_, [this, job, &process = *leader_] { (this->*job)(process); });
  }

  void Strike() {
    const size_t index = scheduler_.Below(nodes_.size() + 1);
    Process& process = index < nodes_.size() ? nodes_[index]->process() : *leader_;
    const Duration length = scheduler_.UpTo(kLongestFault);
    scheduler_.After(keys::kNodeLease, [this, &process] {
      if (process.alive() && !ReachesEtcd(process))
        services_.Execute({.writes = {{keys::Status(process.name())}}});
    });
    if (!scripted_ && scheduler_.Chance(0.2)) {
      services_.RestoreEtcd();
      ++outcome_.restores;
      scheduler_.After(length / 4, [this] { Start(&ModelRun::Recover); });
    } else if (scheduler_.Chance(0.4)) {
      scheduler_.Chance(0.5) ? process.Kill() : process.Pause(length);
    } else {
      scheduler_.Trace("%s is cut off for %d ms", process.name(), length / 1ms);
      const uint64_t links = scheduler_.Below(3);
      if (links != 0) process.cut_from_etcd_until = scheduler_.now() + length;
      if (links != 1) process.cut_from_store_until = scheduler_.now() + length;
    }
  }

  // The controller.

  void WhileLeading(Process& process, Etcd& etcd,
                    absl::FunctionRef<void(const ClusterState&, Instant)> turn) {
    for (; leader_.get() == &process; process.Sleep(scheduler_.UpTo(600ms))) {
      const Instant as_of = process.Now();
      ClusterState state;
      const Etcd::Result all = etcd.Run({.reads = {keys::kAll}}, 2s).value_or(Etcd::Result());
      for (const auto& [key, value] : all.values) state.Apply({key, value});
      if (state.record.ok()) turn(state, as_of);
    }
  }

  void Roll(Process& process) {
    const std::unique_ptr<Etcd> etcd = services_.ConnectEtcd(process);
    const std::unique_ptr<Store> store = services_.ConnectStore(process);
    std::map<ModelName, RolloutDriver> drivers;
    std::map<ModelName, CanaryGuard> guards;
    ClusterState own;
    const Prober trust_statuses = [&](const auto&, const auto&) { return own.nodes; };
    WhileLeading(process, *etcd, [&](const ClusterState& state, Instant as_of) {
      for (const ModelName& model : state.Models()) {
        own = state.For(model);
        guards.try_emplace(model, *etcd, model, trust_statuses);
        guards.at(model).Watch(*own.record, own.nodes, {}, as_of).IgnoreError();
        drivers.try_emplace(model, *etcd, StoreLayout(*store, model), process, trust_statuses);
        const auto wait = drivers.at(model).Advance(own.nodes, {}, {as_of, own.record->epoch()});
        scheduler_.Trace("%s waits for %s", model.text(), wait.ok() ? wait->text : wait.status().ToString());
      }
    });
  }

  void KeepUp(Process& process) {
    const std::unique_ptr<Etcd> etcd = services_.ConnectEtcd(process);
    const std::unique_ptr<Store> store = services_.ConnectStore(process);
    const StoreLayout catalog(*store);
    TakedownKeeper keeper(catalog);
    TakedownWriter writer(*etcd, catalog, process, keeper);
    SweepMemory swept{.wait = {}};
    WhileLeading(process, *etcd, [&](const ClusterState& state, Instant /*as_of*/) {
      keeper.Keep(*state.record, process.Now()).IgnoreError();
      writer.Advance(state).IgnoreError();
      KeepModelRecords(*etcd, catalog, state).IgnoreError();
      MendLineup(*etcd, catalog, *state.record).IgnoreError();
      for (const ModelName& model : state.Models()) {
        if (const pb::Record& record = *state.Of(model).record; with_canaries_ && LacksHistory(record))
          MendHistory(*etcd, StoreLayout(*store, model), record).IgnoreError();
      }
      if (scheduler_.Chance(0.03)) SweepStore(catalog, process, swept).IgnoreError();
    });
  }

  // Commands.

  void Start(Command command, ModelName model = {}, const std::shared_ptr<bool>& until_done = nullptr) {
    const std::shared_ptr<Process> own = NewProcess(absl::StrCat("a command for ", model.text()));
    scheduler_.Spawn(own, [=, this, &process = *own] {
      for (;; process.Sleep(1s)) {
        Operator cluster(services_.ConnectEtcd(process), services_.ConnectStore(process), process, model);
        const absl::Status status = (this->*command)(cluster, process);
        scheduler_.Trace("%s ends: %s", process.name(), status.ToString());
        if (until_done == nullptr) return;
        *until_done = status.ok();
        if (status.ok()) return;
      }
    });
  }

  void Await(Command command, ModelName model = {}) {
    const auto done = std::make_shared<bool>();
    Start(command, model, done);
    if (scripted_) {
      services_.fault_chance = scheduler_.Share() * scheduler_.Share() / 100;
      scheduler_.Every(20s, scheduler_.now() + kStormy, [this, done] {
        if (!*done) Strike();
      });
      RunUntil(scheduler_.now() + kStormy, [&] { return *done; });
      services_.fault_chance = 0;
      RunUntil(scheduler_.now() + kLongestFault, [&] { return *done; });
    }
    RunUntil(scheduler_.now() + kTimeToHeal, [&] { return *done; });
    Require(*done, "a command never succeeded, though there was no fault");
  }

  absl::Status Follow(Operator& cluster, const absl::StatusOr<pb::Claim>& claim) {
    RETURN_IF_ERROR(claim.status());
    RETURN_IF_ERROR(cluster.AwaitAcknowledgement(*claim));
    const ModelName model = cluster.catalog().model();
    scheduler_.Trace("generation %d of %s is acknowledged", claim->generation().id(), model.text());
    acknowledged_[model].insert(claim->generation().id());
    ++outcome_.cutovers[model.is_default() ? 0 : 1];
    return absl::OkStatus();
  }

  absl::Status Publish(Operator& cluster, Process& process) {
    return PublishAs(cluster, process, std::nullopt);
  }

  // The models often share files.
  absl::Status PublishAs(Operator& cluster, Process& process, const std::optional<pb::CanaryTerms>& canary) {
    const uint64_t tower = scheduler_.Below(6);
    pb::Manifest manifest = SampleManifest(tower, scheduler_.Below(6), 1);
    manifest.set_training_run(absl::StrCat(process.Random()));
    ASSIGN_OR_RETURN(const Reservation reservation, Reservation::Make(cluster.catalog(), manifest, process));
    ASSIGN_OR_RETURN(const std::string digest, PutSample(cluster.catalog(), manifest));
    published_to_[digest] = cluster.catalog().model();
    published_in_[digest] = outcome_.results.size();
    const absl::StatusOr<pb::Claim> claim = cluster.Stage(digest, {.allow_older = true, .canary = canary});
    return canary ? claim.status() : Follow(cluster, claim);
  }

  static absl::Status Unless(bool done) {
    return done ? absl::OkStatus() : absl::UnavailableError("not yet");
  }

  absl::StatusOr<pb::Record> ReadRecord(Operator& cluster) {
    ASSIGN_OR_RETURN(pb::Record record, cluster.ReadRecord());
    if (record.acknowledged() != 0) acknowledged_[cluster.catalog().model()].insert(record.acknowledged());
    return record;
  }

  static bool IsAtRest(const pb::Record& record) {
    return !record.has_staged() && IsAcknowledged(record, FenceOf(record)) && !LacksHistory(record);
  }

  absl::Status OpenCanary(Operator& cluster, Process& process) {
    ASSIGN_OR_RETURN(const pb::Record record, ReadRecord(cluster));
    pb::CanaryTerms terms;
    terms.set_percent(50);
    if (!record.has_staged()) RETURN_IF_ERROR(PublishAs(cluster, process, terms));
    last_canary_ = record.canary().generation().id();
    return Unless(IsOpenEverywhere(record) && owners_.contains(last_canary_));
  }

  absl::Status Promote(Operator& cluster, Process& /*process*/) {
    ASSIGN_OR_RETURN(const pb::Record record, ReadRecord(cluster));
    if (!record.has_canary()) return absl::OkStatus();
    return Follow(cluster, cluster.Promote(record.canary().generation().id()));
  }

  absl::Status Retreat(Operator& cluster, Process& /*process*/) {
    ASSIGN_OR_RETURN(const pb::Record record, ReadRecord(cluster));
    if (record.has_canary())
      RETURN_IF_ERROR(cluster.Retreat(record.canary().generation().id(), "it looks bad").status());
    return Unless(IsAtRest(record));
  }

  absl::Status RetreatAndPublish(Operator& cluster, Process& process) {
    RETURN_IF_ERROR(Retreat(cluster, process));
    return Publish(cluster, process);
  }

  absl::Status RollBackOneStep(Operator& cluster, Process& /*process*/) {
    return Follow(cluster, cluster.StageRollback(last_floor_));
  }

  absl::Status WipeEtcd(Operator& /*cluster*/, Process& /*process*/) {
    for (const auto& [key, value] : services_.Execute({.reads = {keys::kAll}}).values)
      services_.Execute({.writes = {{key}}});
    return absl::OkStatus();
  }

  absl::Status NoteResult(Operator& cluster, Process& /*process*/) {
    ASSIGN_OR_RETURN(const pb::Record record, ReadRecord(cluster));
    RETURN_IF_ERROR(Unless(IsAtRest(record)));
    for (const ModelNode* gateway : nodes_ | std::views::drop(1)) {
      ASSIGN_OR_RETURN(const Pin pin, gateway->serving().PinFloor(cluster.catalog().model()));
      RETURN_IF_ERROR(Unless(pin.generation->key == KeyOf(record.floor()) && pin.canary_id == 0));
    }
    std::string result = absl::StrCat("step ", published_in_.at(record.floor().manifest()), " serves");
    if (const pb::HistoryEntry* canary = FindInHistory(record, std::exchange(last_canary_, 0))) {
      absl::StrAppend(&result, "; ", pb::HistoryEntry::Outcome_Name(canary->outcome()), " ",
                      canary->retreat_reason());
    }
    outcome_.results.push_back(result);
    last_floor_ = record.floor().id();
    return absl::OkStatus();
  }

  absl::Status RollBack(Operator& cluster, Process& /*process*/) {
    const std::set<uint64_t>& served = acknowledged_[cluster.catalog().model()];
    if (served.empty()) return absl::OkStatus();
    const auto place = static_cast<ptrdiff_t>(scheduler_.Below(served.size()));
    return Follow(cluster, cluster.StageRollback(*std::next(served.begin(), place)));
  }

  absl::Status TakeDown(Operator& cluster, Process& process) {
    const auto item = static_cast<int64_t>(process.Random());
    ASSIGN_OR_RETURN(const TakedownOutcome change, cluster.ChangeTakedowns({.added = {item}}));
    RETURN_IF_ERROR(cluster.AwaitTakedowns(change));
    taken_down_ = std::max(taken_down_, change.version);
    ++outcome_.takedowns;
    return absl::OkStatus();
  }

  absl::Status Route(Operator& cluster, Process& /*process*/) {
    const auto percent = static_cast<double>(10 + scheduler_.Below(80));
    uint64_t version = 0;
    RETURN_IF_ERROR(cluster.ChangeLineup([&](pb::Lineup& lineup) -> absl::Status {
      version = lineup.version() + 1;
      RETURN_IF_ERROR(AddModel(lineup, "exp"));
      return SetRoute(lineup, "feed", std::vector<RouteArm>{{"default", 100 - percent}, {"exp", percent}});
    }));
    routed_ = std::max(routed_, version);
    ++outcome_.routes;
    return absl::OkStatus();
  }

  absl::Status Recover(Operator& cluster, Process& /*process*/) {
    scheduler_.Trace("recovery begins");
    return cluster.Recover().status();
  }

  // The promises.

  void SendRequests() {
    for (const ModelNode* node : nodes_) {
      if (node->gateway() && node->process().running()) Send(*node);
    }
    std::erase_if(requests_, [&](const Request& request) { return request.ends <= scheduler_.now(); });
    for (const Request& request : requests_) {
      const std::set<uint64_t>& acknowledged = acknowledged_[request.model];
      Require(acknowledged.upper_bound(request.generation) == acknowledged.end(),
              "an older generation served after an acknowledgement");
      Require(request.takedowns >= taken_down_, "an older takedown list served after an acknowledgement");
      Require(request.lineup >= routed_, "an older route served after its change had returned");
    }
  }

  void Send(const ModelNode& gateway) {
    const std::shared_ptr<const pb::Lineup> lineup = gateway.serving().PinLineup().value_or(nullptr);
    if (lineup == nullptr) return;
    Require(std::exchange(lineups_[&gateway], lineup->version()) <= lineup->version(),
            "a gateway went back to an older route");
    const pb::Route* const route = FindRoute(*lineup, "feed");
    Require(route != nullptr || routed_ == 0, "a gateway denied that the route exists");
    if (route == nullptr) return;
    const auto place = static_cast<uint32_t>(scheduler_.Below(20) * kRoutePlaces / 20);
    const ModelName model = *ModelName::Parse(ModelAt(*route, place));
    // With two arms, a key must change sides at one share, whatever the shares have been.
    auto& [most_out, least_in] = sides_.try_emplace(place, 0, kRoutePlaces).first->second;
    const uint32_t share = PlacesOf(*route)["exp"];
    if (model.is_default()) most_out = std::max(most_out, share);
    if (!model.is_default()) least_in = std::min(least_in, share);
    Require(most_out < least_in, "a key changed its arm without need");

    const absl::StatusOr<Pin> pin = gateway.serving().PinFloor(model);
    if (!pin.ok()) return;
    const bool by_canary = pin->canary != nullptr && scheduler_.Chance(pin->canary_percent / 100);
    const GenerationKey& key = (by_canary ? pin->canary : pin->generation)->key;
    if (by_canary && !owners_.contains(key.id)) ++outcome_.canaries[model.is_default() ? 0 : 1];
    Require(published_to_.at(key.manifest) == model, "an arm was answered by another model");
    Require(owners_.try_emplace(key.id, model).first->second == model, "two models used one id");
    requests_.push_back({gateway.process().TrueTime(gateway.process().Now() + kRequestLife), model, key.id,
                         pin->takedown_version, lineup->version()});
  }

  bool AllAnswer() const {
    return std::ranges::all_of(nodes_, [this](const ModelNode* node) {
      const auto answers = [&](const ModelName& model) { return node->serving().PinFloor(model).ok(); };
      return !node->gateway() || std::ranges::all_of(models_, answers);
    });
  }

  const ModelBug bug_;
  bool with_canaries_ = false;
  bool scripted_ = false;
  const std::array<ModelName, 2> models_ = {ModelName(), *ModelName::Parse("exp")};
  Services services_;
  Scheduler& scheduler_ = services_.scheduler;
  std::deque<ModelNode> lives_;
  std::array<ModelNode*, 3> nodes_{};  // the latest life of the replica, and of two gateways
  std::shared_ptr<Process> leader_;
  ModelOutcome outcome_;

  // What operators have been told.
  std::map<std::string, ModelName> published_to_;  // by manifest
  std::map<ModelName, std::set<uint64_t>> acknowledged_;
  std::map<std::string, size_t> published_in_;  // the step of the script, by manifest
  uint64_t last_floor_ = 0;                     // before the present step
  uint64_t last_canary_ = 0;
  uint64_t taken_down_ = 0;
  uint64_t routed_ = 0;  // a version of the lineup
  // What callers have seen.
  std::vector<Request> requests_;
  std::map<uint64_t, ModelName> owners_;
  std::map<const ModelNode*, uint64_t> lineups_;
  std::map<uint32_t, std::pair<uint32_t, uint32_t>> sides_;  // by place
};

TEST(ModelSimulation, EachArmKeepsEveryPromiseAndHeals) {
  const auto outcomes =
      Play(ModelRun::Simulate, 0, Setting("GENPIN_SEEDS").value_or(kSeeds), ModelBug::kNone);
  ModelOutcome total;
  for (size_t seed = 0; const ModelOutcome& outcome : outcomes) {
    EXPECT_EQ(outcome.violation, "") << "replay with GENPIN_SEED=" << seed;
    ++seed;
    for (const size_t model : {0, 1}) total.cutovers[model] += outcome.cutovers[model];
    total.takedowns += outcome.takedowns;
    total.routes += outcome.routes;
    total.restores += outcome.restores;
  }
  std::cout << outcomes.size() << " runs: " << total.cutovers[0] << " and " << total.cutovers[1]
            << " cutovers, " << total.takedowns << " takedowns, " << total.routes << " changes of the route, "
            << total.restores << " restores of etcd\n";
  if (outcomes.size() < kSeeds) return;
  EXPECT_GT(std::min({total.cutovers[0], total.cutovers[1], total.takedowns, total.routes}),
            2 * outcomes.size());
  EXPECT_GT(total.restores, outcomes.size());
}

TEST(ModelSimulation, SoDoTheirCanaries) {
  const auto outcomes =
      Play(ModelRun::SimulateCanaries, 0, Setting("GENPIN_SEEDS").value_or(kSeeds / 2), ModelBug::kNone);
  std::array<size_t, 2> canaries{};
  for (size_t seed = 0; seed < outcomes.size(); ++seed) {
    EXPECT_EQ(outcomes[seed].violation, "") << "replay with GENPIN_SEED=" << seed;
    for (const size_t model : {0, 1}) canaries[model] += outcomes[seed].canaries[model];
  }
  std::cout << outcomes.size() << " runs: " << canaries[0] << " and " << canaries[1]
            << " canaries answered\n";
  if (outcomes.size() < kSeeds / 2) return;
  EXPECT_GT(std::ranges::min(canaries), outcomes.size() / 5);
}

TEST(ModelSimulation, RolloutsEndInANamedModelAsTheyDoInDefault) {
  const auto outcomes =
      Play(ModelRun::SimulateScript, 0, Setting("GENPIN_SEEDS").value_or(2 * kScripts), ModelBug::kNone);
  std::vector<std::string> all;
  for (size_t seed = 0; seed < outcomes.size(); ++seed) {
    EXPECT_EQ(outcomes[seed].violation, "") << "replay with GENPIN_SEED=" << seed;
    EXPECT_EQ(outcomes[seed].results, outcomes[seed - (seed % 2)].results) << "seed " << seed;
    all.insert(all.end(), outcomes[seed].results.begin(), outcomes[seed].results.end());
  }
  if (outcomes.size() < 2 * kScripts) return;
  for (const char* end : {"ACKNOWLEDGED ", "RETREATED it looks bad", "RETREATED etcd had forgotten it"})
    EXPECT_THAT(all, testing::Contains(testing::EndsWith(end)));
}

TEST(ModelSimulation, FindsPlantedBugs) {
  for (const auto& [bug, violation] :
       {std::pair(ModelBug::kOneRoundForAll, "an older generation served after an acknowledgement"),
        std::pair(ModelBug::kRoutesOnlyInEtcd, "an older route served after its change had returned")}) {
    const auto outcomes = Play(ModelRun::Simulate, 0, kSeeds / 2, bug);
    const auto found = std::ranges::count(outcomes, violation, &ModelOutcome::violation);
    std::cout << found << " of " << outcomes.size() << " runs: " << violation << "\n";
    EXPECT_GT(found, 0);
  }
}

}  // namespace
}  // namespace genpin::simulation
