#include "simulation/simulation.h"

#include <algorithm>
#include <array>
#include <deque>

#include "absl/log/check.h"
#include "absl/strings/match.h"
#include "roles/controller/upkeep/founding.h"
#include "simulation/commands.h"
#include "simulation/cutover_rules.h"
#include "simulation/simulated_controller.h"
#include "simulation/simulated_node.h"

namespace genpin::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kShards = 2;
constexpr uint32_t kOtherShards = 4;
constexpr size_t kControllers = 2;
constexpr Duration kLongestFault = 15s;
constexpr Duration kTimeToHeal = 60s;
// A probe's life, and the longest that the commit's write can take to arrive.
constexpr Duration kReadyBeforeCommit = kProbeLife + 8100ms;

// Copies are dealt out in turn.
pb::Assignment ShareOf(uint32_t process, uint32_t processes, uint32_t replicas) {
  pb::Assignment assignment;
  for (const uint32_t shards : {kShards, kOtherShards}) {
    pb::Assignment::Layout& layout = *assignment.add_layouts();
    layout.set_shard_count(shards);
    for (uint32_t copy = process; copy < shards * replicas; copy += processes)
      layout.add_shards(copy / replicas);
  }
  return assignment;
}

struct Storm {
  Duration length = 55s;
  int retries = 2;
  bool copies = false;
  bool takedowns = false;
  bool canaries = false;
};

class Run {
 public:
  Run(uint64_t seed, Bug bug, std::string* trace) : world_(seed, bug, trace), scheduler_(world_.scheduler) {
    world_.on_commit = std::bind_front(&Run::CheckCommit, this);
  }
  // Threads unwind while the nodes and controllers that they belong to are still there.
  ~Run() { scheduler_.Shutdown(); }

  Outcome Play(const Storm& storm) {
    world_.retries = storm.retries;
    Found();
    if (storm.canaries) BeginCanary();
    const Instant calm = scheduler_.now() + storm.length;
    if (!storm.canaries && scheduler_.Chance(0.4)) BeginTraffic(storm.length);
    if (storm.canaries) {
      world_.flaw_chance = world_.rate > 0 ? 0.2 : 0;
      scheduler_.Every(50s, calm, [this] { StartPromote(world_); });
      scheduler_.Every(50s, calm, [this] { StartRetreat(world_); });
    }
    scheduler_.Chance(0.1) ? BeginStraggler() : BeginStorm(calm);
    if (storm.copies) {
      scheduler_.Every(24s, calm, [this] { world_.copies.emplace_back(world_.store).address = "copy"; });
      scheduler_.Every(20s, calm, [this] { UseACopy(); });
    }
    if (storm.takedowns) {
      world_.weather.held_up = 0.02 * scheduler_.Share();
      scheduler_.Every(3s, calm, [this] { TakeDown(); });
      scheduler_.Every(20s, calm, [this] { both_lead_until_ = FaultEnd(); });
    }
    scheduler_.Run(calm, [&] { return world_.checker.failed(); });

    scheduler_.Trace("no more faults");
    world_.weather = {};
    world_.calm = true;
    scheduler_.After(kLongestFault, [&] {
      world_.broken_disks.clear();
      world_.slow_links.clear();
      StartLastPublish(world_, kShards, [&](uint64_t id) { last_ = id; });
    });
    scheduler_.Run(calm + kLongestFault + kTimeToHeal, [&] { return world_.checker.failed() || Settled(); });
    world_.checker.Require(world_.checker.highest_committed().id >= world_.checker.highest_opened(),
                           "the floor stayed below a canary for good");
    world_.checker.Require(Settled(), "the cluster did not heal");
    return world_.checker.outcome;
  }

 private:
  void Found() {
    const std::shared_ptr<Process> founder = world_.NewProcess("founder");
    scheduler_.Spawn(founder, [&] {
      CHECK_OK(
          EnsureCluster(*ConnectEtcd(world_, *founder), StoreLayout(world_.store), *founder, kShards, 2));
    });
    scheduler_.Run(Instant::max(), [] { return false; });
    config_ = ParseRecord(*world_.record())->config();

    const uint32_t replicas = 1 + scheduler_.Below(2);
    const uint32_t processes = replicas + scheduler_.Below(replicas + 1);
    reshards_ = scheduler_.Chance(0.3);
    for (uint32_t index = 0; index < processes; ++index) {
      nodes_.push_back(&lives_.emplace_back(world_, config_, absl::StrCat("replica", index),
                                            ShareOf(index, processes, replicas)));
    }
    for (const char* name : {"gateway0", "gateway1"}) {
      nodes_.push_back(&lives_.emplace_back(world_, config_, name, std::nullopt));
    }
    for (size_t index = 0; index < kControllers; ++index) StartController(index);
    scheduler_.Every(4s, Instant::max(), [this] { Supervise(); });
  }

  void Publish() { StartPublish(world_, reshards_ && scheduler_.Chance(0.5) ? kOtherShards : kShards); }

  // A job still names the place that the store was moved from. The copy may be level, or behind.
  void UseACopy() {
    if (world_.copies.empty()) return;
    MemoryStore* copy = &world_.copies[scheduler_.Below(world_.copies.size())];
    scheduler_.Chance(0.5) ? StartPublish(world_, kShards, copy) : StartRollback(world_, copy);
  }

  void TakeDown() {
    const bool astray = !world_.copies.empty() && scheduler_.Chance(0.1);
    StartTakedown(world_, astray ? &world_.copies.back() : nullptr,
                  scheduler_.Chance(0.3) ? std::optional(scheduler_.UpTo(1s)) : std::nullopt);
  }

  void StartController(size_t index) {
    controllers_[index] = &controller_lives_.emplace_back(
        world_, config_, absl::StrCat("controller", index),
        [this, index] { return index == leader_ || scheduler_.now() < both_lead_until_; },
        [this](const std::vector<pb::Member>& members, const pb::GenerationRef&) { return Probe(members); });
  }

  LiveNodes Probe(const std::vector<pb::Member>& members) {
    if (world_.bug == Bug::kNoProbe) return world_.Statuses();
    LiveNodes replies;
    for (const SimulatedNode* node : nodes_) {
      const std::string& name = node->process().name();
      const bool asked = std::ranges::find(members, name, &pb::Member::name) != members.end();
      if (asked && node->process().running() && !scheduler_.Chance(world_.weather.loss))
        replies[name] = node->Status();
    }
    return replies;
  }

  void CheckCommit(const pb::Record& before, const Process& controller) {
    // Without delays on the network, the write follows the probe closely.
    const Instant since = controller.RunningSince(delays_ ? kReadyBeforeCommit : kProbeLife + 50ms);
    const auto writer =
        std::ranges::find(controller_lives_, &controller, [](auto& life) { return &life.process(); });
    world_.checker.Require(writer != controller_lives_.end(), "a generation was committed by no controller");
    if (writer != controller_lives_.end()) CheckCopies(world_, before, writer->seen(), lives_, since);
    CheckFitToServe(world_, before);
  }

  // Restarts what has died, and passes on the lead as a lease would.
  void Supervise() {
    for (SimulatedNode*& node : nodes_) {
      if (node->process().alive() || scheduler_.Chance(0.3)) continue;
      node = &lives_.emplace_back(world_, config_, node->process().name(), node->assignment());
    }
    const Process& leader = controllers_[leader_]->process();
    if (!leader.running() || scheduler_.now() < leader.cut_from_etcd_until)
      leader_ = (leader_ + 1) % kControllers;
    for (size_t index = 0; index < kControllers; ++index) {
      if (!controllers_[index]->process().alive()) StartController(index);
    }
  }

  Process& AnyProcess() {
    const size_t index = scheduler_.Below(nodes_.size() + kControllers);
    return index < nodes_.size() ? nodes_[index]->process() : controllers_[index - nodes_.size()]->process();
  }
  Process& AnyGateway() { return nodes_[nodes_.size() - 1 - scheduler_.Below(2)]->process(); }
  Instant FaultEnd() { return scheduler_.now() + scheduler_.UpTo(kLongestFault); }

  void CutOff(Process& process) { process.cut_from_etcd_until = process.cut_from_store_until = FaultEnd(); }

  // Faults at random times seldom meet in the moments that matter. These two aim at them.
  void PauseAcrossRestore(Process& process) {
    const Duration pause = 1s + scheduler_.UpTo(kLongestFault - 1s);
    process.Pause(pause);
    if (scheduler_.Chance(0.5))
      scheduler_.After(pause - scheduler_.UpTo(300ms), [this] { world_.RestoreEtcd(); });
  }
  void StrikeCutover() {
    const auto perhaps = [&](Duration within, std::function<void()> fault) {
      if (scheduler_.Chance(0.5)) scheduler_.After(scheduler_.UpTo(within), std::move(fault));
    };
    perhaps(500ms, [this] { world_.RestoreEtcd(); });
    perhaps(500ms, [this] { controllers_[leader_]->process().Pause(scheduler_.UpTo(5s)); });
    perhaps(3s, [this] { CutOff(AnyGateway()); });
    if (scheduler_.Chance(0.5)) PauseAcrossRestore(AnyGateway());
  }

  // Day turns to night, and later the day's peak is forgotten.
  void BeginTraffic(Duration storm_length) {
    world_.rate = kDayRate;
    world_.flaw_chance = scheduler_.Share();
    const Duration dusk = scheduler_.UpTo(storm_length);
    scheduler_.After(dusk, [this] { world_.rate = kNightRate; });
    scheduler_.After(dusk + scheduler_.UpTo(storm_length), [this] { world_.peaks.Clear(); });
  }

  // Few would get as far in a storm. So that begins at any time from the staging of one to the end of its
  // bake.
  void BeginCanary() {
    Publish();
    scheduler_.Run(scheduler_.now() + 15s, [] { return false; });
    world_.rate = scheduler_.Chance(0.9) ? kDayRate : 0;
    world_.canary_chance = 1;
    Publish();
    world_.canary_chance = 0.7;
    scheduler_.Run(scheduler_.now() + 5s + scheduler_.UpTo(25s), [] { return false; });
  }

  // One node falls behind for longer than a commit's patience. In a storm, no rollout would last that long.
  void BeginStraggler() {
    Publish();
    scheduler_.After(8s, [this] {
      const std::string& name = nodes_[scheduler_.Below(nodes_.size())]->process().name();
      (scheduler_.Chance(0.5) ? world_.broken_disks : world_.slow_links).insert(name);
      Publish();
    });
  }

  void BeginStorm(Instant end) {
    const auto perhaps = [&](double most) { return scheduler_.Chance(0.35) ? most * scheduler_.Share() : 0; };
    world_.weather = {.delay = perhaps(0.15),
                      .loss = perhaps(0.05),
                      .repeat = perhaps(0.2),
                      .stale_read = perhaps(0.6),
                      .pause = perhaps(0.02),
                      .crash = perhaps(0.01)};
    delays_ = world_.weather.delay > 0;
    world_.on_fence = [this, end, chance = perhaps(1)] {
      if (scheduler_.now() + 3s < end && scheduler_.Chance(chance)) StrikeCutover();
    };

    Publish();
    scheduler_.Every(24s, end, [this] { Publish(); });
    const auto sometimes = [&](Duration longest_gap, const std::function<void()>& action) {
      if (scheduler_.Chance(0.4)) scheduler_.Every(longest_gap, end, action);
    };
    sometimes(24s, [this] { StartRollback(world_); });
    sometimes(10s, [this] { StartAbort(world_); });
    sometimes(60s, [this] { StartAccept(world_); });
    sometimes(16s, [this] { StartTakedown(world_); });
    sometimes(12s, [this] { AnyProcess().Kill(); });
    sometimes(16s, [this] { AnyProcess().Pause(scheduler_.UpTo(kLongestFault)); });
    sometimes(20s, [this] { PauseAcrossRestore(AnyGateway()); });
    sometimes(20s, [this] { AnyProcess().cut_from_etcd_until = FaultEnd(); });
    sometimes(20s, [this] { AnyProcess().cut_from_store_until = FaultEnd(); });
    sometimes(16s, [this] { CutOff(AnyGateway()); });
    sometimes(90s, [this] { world_.etcd_away_until = FaultEnd(); });
    sometimes(90s, [this] { world_.store_away_until = FaultEnd(); });
    sometimes(60s, [this] { both_lead_until_ = FaultEnd(); });
    sometimes(16s, [this] {
      scheduler_.Chance(0.8) ? world_.RestoreEtcd() : world_.WipeEtcd();
      if (!world_.record() || scheduler_.Chance(0.3))
        scheduler_.After(scheduler_.UpTo(8s), [this] { StartRecover(world_); });
    });
  }

  bool Settled() const {
    const auto is_ticket = [](const auto& entry) { return absl::StrContains(entry.first, keys::kTickets); };
    if (last_ == 0 || std::ranges::any_of(world_.queue(), is_ticket)) return false;
    const uint64_t floor = world_.checker.highest_committed().id;
    return std::ranges::all_of(nodes_, [&](const SimulatedNode* node) { return node->ServesOnly(floor); });
  }

  World world_;
  Scheduler& scheduler_;
  pb::ClusterConfig config_;
  std::deque<SimulatedNode> lives_;
  std::vector<SimulatedNode*> nodes_;  // the latest life of each; the gateways are last
  std::deque<SimulatedController> controller_lives_;
  std::array<SimulatedController*, kControllers> controllers_{};
  size_t leader_ = 0;
  Instant both_lead_until_;
  bool delays_ = false;
  bool reshards_ = false;
  uint64_t last_ = 0;  // the generation published after the storm, once it is acknowledged
};

}  // namespace

Outcome Simulate(uint64_t seed, Bug bug, std::string* trace) { return Run(seed, bug, trace).Play({}); }

Outcome SimulateWithoutRetries(uint64_t seed, Bug bug, std::string* trace) {
  return Run(seed, bug, trace).Play({.length = 45s, .retries = 0});
}

Outcome SimulateWithCopies(uint64_t seed, Bug bug, std::string* trace) {
  return Run(seed, bug, trace).Play({.copies = true});
}

Outcome SimulateCanaries(uint64_t seed, Bug bug, std::string* trace) {
  return Run(seed, bug, trace).Play({.copies = seed % 4 == 0, .canaries = true});
}

Outcome SimulateTakedowns(uint64_t seed, Bug bug, std::string* trace) {
  return Run(seed, bug, trace).Play({.copies = true, .takedowns = true});
}

}  // namespace genpin::simulation
