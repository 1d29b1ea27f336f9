// Rollouts in fleets that never stand still. Each must be committed in time, and never ask for an operator.
#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <random>

#include "roles/controller/cutover/rollout.h"
#include "rollout/record/keys.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using State = pb::GenerationStatus;

constexpr uint32_t kSets = 16;
constexpr int kNever = 1'000'000;
constexpr int kGivingUp = 200;

// Time is in seconds from the staging of generation 2. A dead node stays in etcd for its lease.
class Fleet : public SampleCluster {
 public:
  Fleet(uint32_t copies, int gateways, bool rollback)
      : SampleCluster(kSets, std::min(copies, 3U)), rollback_(rollback) {
    for (uint32_t index = 0; index < kSets * copies; ++index) {
      const std::string name = absl::StrCat("replica-", index);
      AddReplica(name, index % kSets);
      Begin(name, absl::StrCat(index / kSets % 3));
    }
    for (int index = 0; index < gateways; ++index) {
      const std::string name = absl::StrCat("gateway-", index);
      AddGateway(name);
      nodes[name].set_requests_per_second(1000 - index);
      Begin(name, absl::StrCat(index % 3));
    }
    Serve(1);
  }

  void Kill(const std::string& name) { lives_[name].died = std::min(lives_[name].died, second_); }
  // Another process takes its place, under a new name.
  std::string Replace(const std::string& name, bool in_good_order) {
    std::string successor = name + "'";
    pb::NodeStatus& node = nodes[successor] = nodes.at(name);
    node.mutable_member()->set_name(successor);
    node.mutable_member()->set_incarnation(++starts);
    node.clear_trial();
    lives_[successor].began = second_;
    if (in_good_order) nodes.erase(name);  // sooner than the controller can look
    Kill(name);
    return successor;
  }
  std::vector<std::string> Zone(std::string_view zone) const {
    std::vector<std::string> names;
    for (const auto& [name, node] : nodes) {
      if (node.member().zone() == zone) names.push_back(name);
    }
    return names;
  }
  void LoseController() { memory_ = {}; }
  // The next one finds in etcd for how long this one has waited.
  void ChangeLeader() { memory_ = {.recalled = {.waited = memory_.Waited()}}; }
  // It runs on, but never loads the generation or, if it is a gateway, never ends its trial.
  void Wedge(const std::string& name) { lives_[name].wedged = true; }
  bool WasAsked(const std::string& name) { return lives_[name].asked != kNever; }

  // Calls `events` every second, from half a minute before the staging.
  int SecondsToCommit(const std::function<void(int)>& events) {
    for (second_ = -30; second_ < kGivingUp; ++second_, now += std::chrono::seconds(1)) {
      if (second_ == 0) {
        pb::Claim claim;
        claim.set_rollback_of(rollback_ ? 1 : 0);
        *claim.mutable_generation() = Generation(2);
        EXPECT_TRUE(StageIn(record, claim, false).ok());
      }
      events(second_);
      RunNodes();
      do {
        memory_.Observe(record, nodes, now);
      } while (std::visit([this](const auto& step) { return Do(step); },
                          NextStep(record, nodes, peak, memory_, now)));
      if (record.floor().id() == 2) return second_;
      if (!record.objections().empty()) return kNever;
    }
    return kGivingUp;
  }

  pb::Traffic peak;

 private:
  struct Life {
    int began = -kNever;
    int asked = kNever;
    int died = kNever;
    bool wedged = false;
  };

  void Begin(const std::string& name, const std::string& zone) {
    nodes[name].mutable_member()->set_zone(zone);
  }

  // A generation takes a node two seconds to load, and a gateway four to try.
  void RunNodes() {
    std::erase_if(
        nodes, [&](const auto& one) { return second_ >= lives_[one.first].died + keys::kNodeLease.count(); });
    for (const pb::Trial::Gateway& asked : record.trial().gateways())
      lives_[asked.name()].asked = std::min(lives_[asked.name()].asked, second_);
    for (auto& [name, node] : nodes) {
      const Life& life = lives_[name];
      if (second_ >= life.died) continue;
      node.set_epoch(record.epoch());
      Set(name, 1, second_ >= life.began + 2 ? State::READY : State::LOADING);
      if (second_ >= 0)
        Set(name, 2, second_ >= std::max(life.began + 2, 0) + 2 ? State::READY : State::LOADING);
      if (life.wedged && !IsGateway(node)) Set(name, 2, State::LOADING);
      if (!life.wedged && second_ >= life.asked + (rollback_ ? 1 : 4))
        node.mutable_trial()->set_generation(2);
    }
  }

  // Each says whether there is more to do.
  static bool Do(const step::Wait& /*step*/) { return false; }
  static bool Do(const step::Retreat& /*step*/) { return false; }
  static bool Do(const step::WriteMarker& /*step*/) { return false; }
  bool Do(const step::Rewrite& step) {
    const pb::Record before = std::exchange(record, step.record);
    record.set_epoch(before.epoch() + 1);
    memory_.Wrote(before, record);
    return true;
  }
  bool Do(const step::ReadProfiles& /*step*/) {
    memory_.staged.profiles.emplace();
    return true;
  }
  bool Do(const step::Probe& step) {
    RolloutMemory::Probe& probe = memory_.staged.probe.emplace(now, now);
    for (const pb::Member& node : step.nodes) {
      if (second_ < lives_[node.name()].died) probe.replies[node.name()] = nodes.at(node.name());
    }
    return true;
  }
  bool Do(const step::Clear& /*step*/) {
    memory_.staged.verdict = Verdict::kCleared;
    return true;
  }

  const bool rollback_;
  int second_ = 0;
  std::map<std::string, Life> lives_;
  RolloutMemory memory_;
};

// One node of the role is replaced every `gap` seconds, each in its turn.
int SecondsUnderChurn(Fleet fleet, std::string_view role, size_t count, int gap, bool in_good_order) {
  std::vector<std::string> names(count);
  for (size_t index = 0; index < count; ++index) names[index] = absl::StrCat(role, "-", index);
  size_t turn = 0;
  return fleet.SecondsToCommit([&](int second) {
    if (second % gap != 0) return;
    std::string& name = names[turn++ % count];
    name = fleet.Replace(name, in_good_order);
  });
}

TEST(Churn, AReplicaIsReplacedEveryThreeSeconds) {
  for (const size_t copies : {2, 3, 54}) {
    for (const bool rollback : {false, true}) {
      for (const bool in_good_order : {false, true}) {
        EXPECT_LE(SecondsUnderChurn(Fleet(copies, 3, rollback), "replica", kSets * copies, 3, in_good_order),
                  rollback ? 23 : 60)
            << copies << " copies, in good order: " << in_good_order;
      }
    }
  }
}

TEST(Churn, OneOfManyGatewaysIsReplacedEverySecond) {
  for (const bool rollback : {false, true}) {
    for (const bool in_good_order : {false, true}) {
      EXPECT_LE(SecondsUnderChurn(Fleet(3, 143, rollback), "gateway", 143, 1, in_good_order),
                rollback ? 23 : 90)
          << "in good order: " << in_good_order;
    }
  }
}

TEST(Churn, AZoneIsLostAtAnyMomentAndAtAnyPace) {
  for (int seed = 0; seed < 120; ++seed) {
    std::mt19937 random(seed);
    const auto below = [&](int bound) { return static_cast<int>(random() % bound); };
    Fleet fleet(3, std::array{3, 6, 6, 143}[seed % 4], /*rollback=*/false);
    const int began = below(14);
    const int lasts = 1 + below(20);
    std::map<std::string, int> deaths;
    for (const std::string& name : fleet.Zone(absl::StrCat(below(2)))) deaths[name] = began + below(lasts);
    const int controller_dies = below(2) == 0 ? began + below(lasts) : kNever;
    const int seconds = fleet.SecondsToCommit([&](int second) {
      if (second == controller_dies) fleet.LoseController();
      for (const auto& [name, death] : deaths) {
        if (death == second) fleet.Kill(name);
      }
    });
    EXPECT_LE(seconds, 60) << "seed " << seed;
  }
}

TEST(Churn, LeadersThatEachLastLessThanAWaitEndItTogether) {
  for (const std::string trouble : {"replica-0", "gateway-5", "a lull"}) {
    for (const int term : {8, 15, 25}) {
      Fleet fleet(3, 12, /*rollback=*/false);
      fleet.Wedge(trouble);
      const int seconds = fleet.SecondsToCommit([&](int second) {
        if (second % term == 0) fleet.ChangeLeader();
        if (trouble != "a lull") return;
        fleet.peak.set_requests_per_second(1000);
        for (auto& [name, node] : fleet.nodes) node.clear_requests_per_second();
      });
      EXPECT_GE(seconds, 30) << trouble << ", terms of " << term << " s";
      EXPECT_LE(seconds, 100) << trouble << ", terms of " << term << " s";
    }
  }
}

TEST(Churn, AGenerationThatKillsAZonesGatewaysIsNoLossOfThatZone) {
  for (const int gateways : {6, 9, 143}) {
    Fleet fleet(3, gateways, /*rollback=*/false);
    const int seconds = fleet.SecondsToCommit([&](int /*second*/) {
      for (const std::string& name : fleet.Zone("1")) {
        if (fleet.WasAsked(name)) fleet.Kill(name);
      }
    });
    EXPECT_EQ(seconds, kNever) << gateways << " gateways";
  }
}

}  // namespace
}  // namespace genpin
