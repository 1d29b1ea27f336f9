// Each test is a transcript: what happens to the cluster, and what the controller then does.
#include "roles/controller/cutover/rollout.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "absl/strings/str_join.h"
#include "rollout/record/objections.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using State = pb::GenerationStatus;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr char kCutover[] =
    "probe; clear; committed generation 2; mark 2/0; wait: permits from before generation 2 to run out";

std::string Held(std::string_view objections, std::string_view why = "") {
  return absl::StrCat("wait: `genpin accept 2 --for ", objections, "` or `genpin abort`: generation 2 ", why);
}

Profiles ScanCosts(double serving, double staged) {
  return {{.replica_us = serving, .replica_work = serving}, {.replica_us = staged, .replica_work = staged}};
}

// Two shards of three replicas serve generation 1, under a controller that has taken over.
class Rollout : public testing::Test, protected SampleCluster {
 protected:
  Rollout() : SampleCluster(2, 3) {
    Fill();
    Serve(1);
    EXPECT_EQ(Advance(), "took over the rollout; wait: ");
  }

  void Stage(uint64_t id, uint64_t rollback_of = 0) {
    pb::Claim claim;
    claim.set_rollback_of(rollback_of);
    *claim.mutable_generation() = Generation(id);
    ASSERT_TRUE(StageIn(record, claim, false).ok());
  }

  void StageReady(uint64_t id, uint64_t rollback_of = 0) {
    Stage(id, rollback_of);
    SetAll(id, State::READY);
  }

  Step Next() {
    for (auto& [name, node] : nodes) {
      if (!deaf.contains(name)) node.set_epoch(record.epoch());
    }
    memory.Observe(record, nodes, now);
    if (std::holds_alternative<step::ReadProfiles>(NextStep(record, nodes, peak, memory, now)))
      memory.staged.profiles = profiles;
    return NextStep(record, nodes, peak, memory, now);
  }

  // Takes one step, which succeeds, and describes it.
  std::string Take() {
    return std::visit([this](const auto& step) { return Do(step); }, Next());
  }

  std::string Advance() {
    std::vector<std::string> steps = {Take()};
    while (!steps.back().starts_with("wait") && steps.size() < 20) steps.push_back(Take());
    return absl::StrJoin(steps, "; ");
  }

  // "ga" gets a little more than "gb".
  void SetRate(double rate) {
    nodes["ga"].set_requests_per_second(0.6 * rate);
    nodes["gb"].set_requests_per_second(0.4 * rate);
    peak.set_requests_per_second(std::max(peak.requests_per_second(), rate));
  }

  // Of 200 requests, each took both towers 0.02 ms, except that `slow` took the staged one `slow_ms`.
  pb::TrialReport& Tried(const std::string& gateway, int slow = 0, float slow_ms = 0) {
    pb::TrialReport& report = *nodes[gateway].mutable_trial() = {};
    report.set_generation(record.staged().id());
    report.set_requests(200);
    const auto add = [](pb::TrialReport::Tower& tower, float ms) {
      tower.add_alone_ms(ms);
      tower.set_batched_ms(tower.batched_ms() + ms);
    };
    for (int i = 0; i < 200; ++i) {
      add(*report.mutable_serving(), 0.02F);
      add(*report.mutable_staged(), i < slow ? slow_ms : 0.02F);
    }
    return report;
  }

  RolloutMemory memory;
  std::set<std::string> silent;     // their leases run, but they answer no probe
  std::set<std::string> restarted;  // their leases run, but they answer with the floor alone
  Duration probe_takes{};
  std::set<std::string> deaf;  // their leases run, but they read no record
  Verdict verdict = Verdict::kCleared;
  Profiles profiles;
  pb::Traffic peak;

 private:
  static std::string Do(const step::Wait& step) { return "wait: " + step.text; }
  static std::string Do(const step::Retreat& /*step*/) { return "retreat"; }
  std::string Do(const step::Rewrite& step) {
    const pb::Record before = std::exchange(record, step.record);
    record.set_epoch(++epochs_);
    memory.Wrote(before, record);
    return step.news.empty() ? "new epoch" : step.news;
  }
  std::string Do(const step::WriteMarker& step) {
    memory.marks.push_back({step.fence, now});
    return absl::StrCat("mark ", step.fence.floor.id, "/", step.fence.takedowns);
  }
  static std::string Do(const step::ReadProfiles& /*step*/) { return "read profiles again"; }
  std::string Do(const step::Probe& step) {
    memory.staged.probe = {now, now + probe_takes};
    now += probe_takes;
    for (const pb::Member& node : step.nodes) {
      if (silent.contains(node.name())) continue;
      pb::NodeStatus& reply = memory.staged.probe->replies[node.name()] = nodes.at(node.name());
      if (restarted.contains(node.name())) reply.mutable_generations()->RemoveLast();
    }
    return "probe";
  }
  std::string Do(const step::Clear& /*step*/) {
    memory.staged.verdict = verdict;
    return "clear";
  }

  uint64_t epochs_ = 0;
};

TEST_F(Rollout, CommitsWhenAllAreReadyAndAcknowledgesAfterTheWait) {
  Stage(2);
  EXPECT_EQ(Advance(), "wait: a replica of shards 0, 1 and a gateway to be ready on generation 2");
  SetAll(2, State::READY);
  EXPECT_EQ(Advance(), kCutover);
  EXPECT_EQ(record.predecessor().id(), 1);
  now += 6599ms;
  EXPECT_EQ(Advance(), "wait: permits from before generation 2 to run out");
  now += 1ms;
  EXPECT_EQ(Advance(), "acknowledged generation 2 and takedown list 0; wait: ");
}

TEST_F(Rollout, TheWaitRunsFromTheMarkerAndNotFromTheCommit) {
  StageReady(2);
  while (record.floor().id() < 2) Take();
  now += 1min;  // the store is away
  EXPECT_EQ(Advance(), "mark 2/0; wait: permits from before generation 2 to run out");
}

TEST_F(Rollout, WaitsWithoutEndForAShardAndSaysWhy) {
  StageReady(2);
  nodes.erase("1a");
  nodes.erase("1b");
  Set("1c", 2, State::PENDING).set_problem("shard-1.bin is damaged");
  Advance();
  now += 24h;
  EXPECT_EQ(Advance(), "wait: a replica of shard 1 to be ready on generation 2 (1c: shard-1.bin is damaged)");
  Set("1c", 2, State::READY);
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, GoesOnWithoutAStragglerAfterThePatience) {
  StageReady(2);
  Set("0b", 2, State::LOADING);
  EXPECT_EQ(Advance(), "wait: 0b to be ready on generation 2");
  now += kPatience;
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, NeverLeavesAShardsLoadToAMinority) {
  StageReady(2);
  Set("0b", 2, State::LOADING);
  Set("0c", 2, State::LOADING);
  Advance();
  now += 24h;
  EXPECT_EQ(Advance(),
            "new epoch; wait: 0b, 0c to be ready on generation 2, or `genpin accept 2 --for copies` to go on "
            "without");
}

TEST_F(Rollout, DrainingAndForeignNodesAndOtherManifestsDoNotCount) {
  StageReady(2);
  nodes["0a"].mutable_member()->set_draining(true);
  nodes["0b"].mutable_member()->set_cluster_id("another");
  Set("0c", 2, State::READY).mutable_generation()->set_manifest("another");
  EXPECT_EQ(Advance(), "wait: a replica of shard 0 to be ready on generation 2");
}

TEST_F(Rollout, AShardThatDiedAfterItsReportHoldsTheCommit) {
  StageReady(2);
  silent = {"1a", "1b", "1c"};
  EXPECT_EQ(Advance(),
            "probe; wait: two replicas of shard 1 to be ready on generation 2: no answer to a probe");
  silent.erase("1b");
  now += 2s;
  EXPECT_THAT(Advance(), HasSubstr("no answer to a probe"));
  silent.erase("1c");
  now += 2s;
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, AProbeThatWaitsOutItsTimeoutIsReportedBeforeTheNext) {
  StageReady(2);
  silent = {"ga", "gb"};
  probe_takes = 2s;
  EXPECT_EQ(Take(), "probe");
  EXPECT_THAT(Take(), HasSubstr("no answer to a probe"));
}

TEST_F(Rollout, AProbeDoesNotOutliveAPauseOrAnotherControllersEpoch) {
  StageReady(2);
  EXPECT_EQ(Take(), "probe");
  EXPECT_EQ(Take(), "clear");
  now += kProbeLife;
  EXPECT_EQ(Take(), "probe");
  record.set_epoch(999);
  EXPECT_EQ(Take(), "took over the rollout");
  EXPECT_EQ(Take(), "probe");
}

TEST_F(Rollout, AnotherEpochStartsTheWaitAgain) {
  StageReady(2);
  Advance();
  now += 1min;
  record.set_epoch(999);
  EXPECT_EQ(Advance(), "took over the rollout; mark 2/0; wait: permits from before generation 2 to run out");
}

TEST_F(Rollout, AGenerationMarkedDeadIsWithdrawn) {
  StageReady(2);
  verdict = Verdict::kDead;
  EXPECT_EQ(Advance(), "probe; clear; withdrew generation 2, which is marked dead; wait: ");
  EXPECT_EQ(record.floor().id(), 1);
}

TEST_F(Rollout, ASuccessorInheritsNeitherProbeNorVerdict) {
  StageReady(2);
  Take();
  EXPECT_EQ(Take(), "clear");
  StageReady(3);
  EXPECT_THAT(Advance(), StartsWith("probe; clear; committed generation 3"));
}

TEST_F(Rollout, AThirdGenerationWaitsForTheAcknowledgement) {
  StageReady(2);
  Advance();
  StageReady(3);
  EXPECT_EQ(Advance(), "wait: permits from before generation 2 to run out");
}

TEST_F(Rollout, ATakedownDoesNotPutOffAnEarlierAcknowledgement) {
  StageReady(2);
  Advance();
  now += 5s;
  record.set_takedowns(1);
  EXPECT_EQ(Advance(), "new epoch; mark 2/1; wait: permits from before generation 2 to run out");
  now += 2s;
  EXPECT_EQ(
      Advance(),
      "acknowledged generation 2 and takedown list 0; wait: permits from before takedown list 1 to run out");
  now += 5s;
  EXPECT_EQ(Advance(), "acknowledged generation 2 and takedown list 1; wait: ");
}

TEST_F(Rollout, ARestoredEtcdIsRaisedToWhatANodeHasSeenAndTheWaitStartsAgain) {
  Stage(2);
  *nodes["ga"].mutable_floor() = SampleGeneration(3);
  EXPECT_EQ(Advance(),
            "etcd had gone back; raised it to generation 3 and takedown list 0; mark 3/0; "
            "wait: permits from before generation 3 to run out");
  EXPECT_FALSE(record.has_staged());
}

TEST_F(Rollout, ARestoreThatAnOperatorMendsUnseenStillStartsTheWaitAgain) {
  const pb::Record snapshot = record;
  record.set_takedowns(1);
  Advance();
  now += 1min;
  record = snapshot;
  record.set_takedowns(1);
  EXPECT_EQ(Advance(),
            "took over the rollout; mark 1/1; wait: permits from before takedown list 1 to run out");
}

TEST_F(Rollout, DoesNotSpendAShardsLastSpareCopyUnlessThatIsAccepted) {
  StageReady(2);
  nodes.erase("0a");
  Set("0b", 2, State::PENDING).set_problem("disk full");
  record.set_cost_accepted(true);
  Advance();
  now += 24h;
  EXPECT_EQ(Advance(),
            "new epoch; wait: 0b to be ready on generation 2 (0b: disk full), or `genpin accept 2 --for "
            "copies` to go on without");
  EXPECT_TRUE(AcceptStaged(record, {}).ok());
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, AnotherShardCountNeedsItsOwnShardsAndTheirSpares) {
  shard_counts[2] = 3;
  for (const char* name : {"0a", "0b"}) {
    pb::Assignment::Layout& layout = *nodes[name].mutable_member()->mutable_assignment()->add_layouts();
    layout.set_shard_count(3);
    for (const uint32_t shard : {0, 1, 2}) layout.add_shards(shard);
  }
  StageReady(2);
  Set("0a", 2, State::LOADING, 2);
  Set("0b", 2, State::LOADING, 2);
  EXPECT_EQ(Advance(), "wait: a replica of shard 2 to be ready on generation 2");
  Set("0a", 2, State::READY, 2);
  Advance();
  now += 24h;
  EXPECT_EQ(
      Advance(),
      "new epoch; wait: 0b to be ready on generation 2, or `genpin accept 2 --for copies` to go on without");
  Set("0b", 2, State::READY, 2);
  EXPECT_EQ(Advance(), kCutover);
  EXPECT_EQ(FenceOf(record).floor.shards, 3);
}

TEST_F(Rollout, CountsNoCopyThatItsMachineIsAboutToDropForRoom) {
  for (const char* name : {"1a", "1b", "1c"}) nodes.erase(name);
  nodes["0a"].mutable_member()->mutable_assignment()->mutable_layouts(0)->add_leaving(1);
  StageReady(2);
  Set("0a", 2, State::FETCHED, 0).set_problem("out of memory");
  Advance();
  now += 1min;
  EXPECT_THAT(Advance(), StartsWith("wait: a replica of shard 1 "));
}

TEST_F(Rollout, HoldsAGenerationThatSomeNodeCannotRead) {
  for (auto& [name, node] : nodes) node.mutable_member()->mutable_release()->set_newest_index_format(4);
  nodes["1c"].mutable_member()->mutable_release()->set_newest_index_format(3);
  nodes["gb"].mutable_member()->clear_release();
  StageReady(2);
  record.mutable_history(0)->mutable_claim()->set_index_format(4);
  EXPECT_THAT(
      Advance(),
      StartsWith("new epoch; wait: 1c, gb to run a release that can serve generation 2 (index format 4)"));
  nodes["1c"].mutable_member()->mutable_release()->set_newest_index_format(4);
  nodes.erase("gb");
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, WaitsForAGatewayThatIsCopyingAndNotForOneThatHasFailed) {
  StageReady(2);
  Set("gb", 2, State::FETCHING);
  Advance();
  now += 24h;
  EXPECT_THAT(Advance(), StartsWith("new epoch; wait: gb to be ready"));
  Set("gb", 2, State::FETCHED).set_problem("it needs more memory");
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, AGatewayThatNeverHearsOfTheGenerationIsNotCopyingIt) {
  StageReady(2);
  nodes["gb"].mutable_generations()->RemoveLast();
  Advance();
  now += kPatience;
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, TheTrialPassesOverGatewaysThatAreOutOfTouch) {
  SetRate(1000);
  StageReady(2);
  EXPECT_EQ(Take(), "new epoch");
  EXPECT_EQ(Take(), "new epoch");
  deaf = {"ga"};
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
  now += 12s;
  EXPECT_THAT(Advance(), EndsWith("wait: gb to try generation 2 on live requests"));
  Tried("gb");
  EXPECT_THAT(Advance(), EndsWith(kCutover));
}

TEST_F(Rollout, HoldsAGenerationThatCostsTooMuchUntilItIsAccepted) {
  SetRate(7000);
  profiles = ScanCosts(100, 2000);
  StageReady(2);
  EXPECT_THAT(Advance(),
              EndsWith(Held("replica-cost",
                            "costs the replicas 2000 us a request instead of 100, so the peak of 7000 "
                            "requests/s would need 20.0 cores, and they have 6.0")));
  EXPECT_TRUE(AcceptStaged(record, {}).ok());
  EXPECT_FALSE(record.fewer_copies_accepted());
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
  Tried("ga");
  Tried("gb");
  EXPECT_THAT(Advance(), EndsWith(kCutover));
}

TEST_F(Rollout, AHoldOutlastsTheOtherModelsTraffic) {
  SetRate(1000);
  peak.set_other_replica_cores(3.5);
  profiles = ScanCosts(100, 1000);
  StageReady(2);
  EXPECT_THAT(Advance(), HasSubstr(Held("replica-cost")));
  peak.clear_other_replica_cores();
  EXPECT_THAT(Advance(), HasSubstr(Held("replica-cost")));
}

TEST_F(Rollout, AFirstGenerationIsHeldForOtherModelsMemory) {
  record.clear_floor();
  memory = {};
  StageReady(2);
  Next();
  memory.staged.crowding = "takes too much";
  EXPECT_THAT(Advance(), EndsWith(Held("memory", "takes too much")));
  EXPECT_TRUE(AcceptStaged(record, {}).ok());
  EXPECT_THAT(Advance(), EndsWith(kCutover));
}

TEST_F(Rollout, AcceptingOneObjectionLeavesTheTrialAndItsVerdict) {
  SetRate(1000);
  profiles = {.serving = {.items = 1000}, .staged = {.items = 400}};
  StageReady(2);
  EXPECT_FALSE(AcceptStaged(record, {}).ok());
  EXPECT_THAT(Advance(), HasSubstr(Held("small")));
  EXPECT_FALSE(AcceptStaged(record, {2, {"refusals"}}).ok());
  EXPECT_TRUE(AcceptStaged(record, {}).ok());
  Tried("ga").set_refused(200);
  EXPECT_THAT(Advance(), HasSubstr(Held("refusals")));
  // Whoever saw only the first hold releases nothing.
  EXPECT_THAT(AcceptStaged(record, {2}).message(), HasSubstr("`genpin accept 2 --for refusals`"));
  EXPECT_TRUE(AcceptStaged(record, {2, {"small"}}).ok());
  EXPECT_THAT(Advance(), HasSubstr(Held("refusals")));
  EXPECT_TRUE(AcceptStaged(record, {2, {"refusals"}}).ok());
  EXPECT_EQ(Advance(), "new epoch; wait: gb to try generation 2 on live requests");
  Tried("gb");
  EXPECT_EQ(Advance(), absl::StrCat("tried generation 2 on 400 live requests; ", kCutover));
}

TEST_F(Rollout, AcceptingTheCostAcceptsOnlyCostLatencyAndSize) {
  SetRate(7000);
  profiles = ScanCosts(100, 2000);
  profiles.serving.items = 1000;
  StageReady(2);
  record.set_cost_accepted(true);
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
  Tried("ga", 200, 50).set_refused(1);
  EXPECT_THAT(Advance(), HasSubstr(Held("refusals")));
}

TEST_F(Rollout, AcceptNeverReleasesTheSuccessorOfWhatWasReviewed) {
  profiles = {.serving = {.items = 1000}, .staged = {.items = 400}};
  StageReady(2);
  Advance();
  StageReady(3);
  Advance();
  EXPECT_FALSE(AcceptStaged(record, {}).ok());
  EXPECT_FALSE(AcceptStaged(record, {2, {"small"}}).ok());
  EXPECT_THAT(Advance(), StartsWith("wait: `genpin accept 3 --for small`"));
  EXPECT_TRUE(AcceptStaged(record, {3}).ok());
  EXPECT_THAT(Advance(), HasSubstr("committed generation 3"));
}

TEST_F(Rollout, TimesThatNoCountBearsOutHoldNothing) {
  SetRate(1e6);
  peak.set_p99_ms(39);
  // Published on a slower and busier machine, after a manifest with no count.
  profiles = {.serving = {20, 30, 124, 1000, 0}, .staged = {80, 120, 500, 1000, 7}};
  StageReady(2);
  Advance();
  memory.staged.profiles->serving.replica_work = 7;
  for (const char* gateway : {"ga", "gb"}) {
    pb::TrialReport::Tower& staged = *Tried(gateway, 3, 1).mutable_staged();
    staged.set_batched_ms(1.4 * nodes[gateway].trial().serving().batched_ms());
  }
  EXPECT_THAT(Advance(), HasSubstr(kCutover));
  EXPECT_EQ(record.history(0).questions(), 0);
}

TEST_F(Rollout, CountedWorkHoldsAGenerationThatAFasterMachineTimed) {
  SetRate(7000);
  profiles = {.serving = {.replica_us = 900, .replica_work = 1},
              .staged = {.replica_us = 900, .replica_work = 2}};
  StageReady(2);
  EXPECT_THAT(Advance(),
              HasSubstr(Held("replica-cost", "costs the replicas 900 us a request instead of 450")));
}

TEST_F(Rollout, AHoldOutlastsTheTroughThePeakAndTheControllerButNotMoreCores) {
  SetRate(7000);
  SetRate(0);
  profiles = ScanCosts(100, 2000);
  StageReady(2);
  EXPECT_THAT(Advance(), HasSubstr(Held("replica-cost")));
  peak = {};
  memory = {};
  EXPECT_THAT(Advance(), HasSubstr(Held("replica-cost")));
  nodes["0a"].mutable_member()->set_cores(16);
  EXPECT_EQ(Advance(), "new epoch; wait: live requests, which have ceased, to try generation 2 on");
  now += 30s;
  Tried("ga").set_requests(0);
  Tried("gb").set_requests(0);
  EXPECT_EQ(Advance(),
            absl::StrCat("new epoch; new epoch; tried generation 2 on 0 live requests; ", kCutover));
}

TEST_F(Rollout, NodesOnOneHostShareItsCores) {
  for (auto& [name, node] : nodes) node.mutable_member()->set_host("one");
  SetRate(1000);
  profiles = {.serving = {50, 50, 100, 1, 100}, .staged = {450, 50, 500, 1, 500}};
  StageReady(2);
  EXPECT_THAT(Advance(), HasSubstr("costs the machines 1000 us a request instead of 200"));
}

TEST_F(Rollout, AcceptingOneRolesCostDoesNotHideWhatTheOtherAddsToTheMachines) {
  for (auto& [name, node] : nodes) node.mutable_member()->set_host("one");
  SetRate(1000);
  profiles = ScanCosts(100, 750);
  StageReady(2);
  EXPECT_THAT(Advance(), HasSubstr(Held("replica-cost")));
  EXPECT_TRUE(AcceptStaged(record, {}).ok());
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
  Tried("ga", 200, 0.6F);
  EXPECT_THAT(Advance(), HasSubstr(Held("machine-cost", "costs the machines 1350 us")));
}

TEST_F(Rollout, AnOverloadedClusterMayStillMoveToALikeGeneration) {
  SetRate(1e6);
  peak.set_p99_ms(500);
  profiles = {.serving = {20, 30, 100, 1, 100}, .staged = {22, 33, 110, 1, 110}};
  StageReady(2);
  Tried("ga", 200, 0.024F);
  Tried("gb", 200, 0.024F);
  EXPECT_THAT(Advance(), HasSubstr(kCutover));
}

TEST_F(Rollout, HoldsAGenerationWithUnderHalfOfTheItemsUnlessItIsARollback) {
  profiles = {.serving = {.items = 1000}, .staged = {.items = 499}};
  StageReady(2);
  EXPECT_THAT(Advance(), EndsWith(Held("small", "has 499 items, under half of the serving one's 1000")));
  StageReady(3, /*rollback_of=*/1);
  EXPECT_THAT(Advance(), HasSubstr("committed generation 3"));
}

TEST_F(Rollout, HoldsEvenARollbackThatLacksAnAttributeInUse) {
  profiles = {.serving = {.items = 1000}, .staged = {.items = 1000}};
  pb::Attribute& region = *profiles.serving.attributes.Add();
  region.set_name("region");
  region.set_items(900);
  nodes["gb"].add_attributes_in_use("region");
  StageReady(2, /*rollback_of=*/1);
  EXPECT_THAT(Advance(), EndsWith(Held("attributes", "lacks the attribute \"region\", which requests use")));
  nodes["gb"].clear_attributes_in_use();
  EXPECT_THAT(Advance(), EndsWith(Held("attributes", "lacks the attribute \"region\"")));
  StageReady(3);
  EXPECT_THAT(Advance(), HasSubstr("committed generation 3"));
}

TEST_F(Rollout, HoldsAnAttributeInUseThatChangesItsTypeOrLosesItsValues) {
  profiles = {.serving = {.items = 1000}};
  pb::Attribute& region = *profiles.serving.attributes.Add();
  region.set_name("region");
  region.set_items(900);
  profiles.staged = profiles.serving;
  nodes["gb"].add_attributes_in_use("region");
  profiles.staged.attributes[0].set_list(true);
  StageReady(2);
  EXPECT_THAT(Advance(), HasSubstr("another type"));
  profiles.staged.attributes[0].set_list(false);
  profiles.staged.attributes[0].set_items(300);
  StageReady(3);
  EXPECT_THAT(Advance(), HasSubstr("for 300 items instead of 900"));
  profiles.staged.attributes[0].set_items(500);
  StageReady(4);
  EXPECT_THAT(Advance(), HasSubstr("committed generation 4"));
}

// Of 1,000 items, with the ids from `first_id` on.
Profile Answering(uint32_t users, std::vector<uint32_t> hits, float overlap, int64_t first_id = 1) {
  Profile profile{.items = 1000};
  profile.quality.set_users(users);
  profile.quality.mutable_hits()->Assign(hits.begin(), hits.end());
  profile.quality.set_overlap(overlap);
  for (int i = 0; i < 100; ++i) profile.quality.add_catalog_sketch(first_id + i);
  return profile;
}

TEST_F(Rollout, HoldsAGenerationThatAnswersFarWorseUnlessItIsARollback) {
  profiles = {Answering(4000, {3600, 2000}, 0.05), Answering(4000, {3500, 1000}, 0.05)};
  StageReady(2);
  EXPECT_THAT(Advance(), EndsWith(Held("quality",
                                       "ranks the next view of 25% of sample users in the best 25% of the "
                                       "catalog, where the serving one does for 50%")));
  profiles.staged = Answering(4000, {3600, 2000}, 0.4);
  StageReady(3);
  EXPECT_THAT(Advance(), EndsWith("two sample users have 40% of theirs in common instead of 5%"));
  StageReady(4, /*rollback_of=*/1);
  EXPECT_THAT(Advance(), HasSubstr("committed generation 4"));
}

TEST_F(Rollout, GoesByThePublishersComparisonWhereThereIsOne) {
  profiles = {Answering(4000, {3600, 2000}, 0.05), Answering(4000, {3500, 1000}, 0.05)};
  profiles.staged.judgement.set_compared(true);
  profiles.staged.judgement.add_doubts("is odd");
  StageReady(2);
  record.set_cost_accepted(true);
  EXPECT_THAT(Advance(), EndsWith(Held("quality", "is odd")));
}

TEST(Quality, OnlyAClearLossOnALikeCatalogCounts) {
  const Profile sound = Answering(4000, {3600, 2000}, 0.05);
  const Profile unmeasured = {.items = 1000};
  EXPECT_EQ(AnswersWorse({sound, Answering(4000, {3300, 1600}, 0.1)}), "");
  EXPECT_EQ(AnswersWorse({sound, Answering(10, {6, 2}, 0.2)}), "");
  EXPECT_EQ(AnswersWorse({sound, Answering(4000, {2000, 1000}, 0.4, /*first_id=*/5000)}), "");
  EXPECT_EQ(AnswersWorse({sound, unmeasured}), "");
  EXPECT_EQ(AnswersWorse({unmeasured, Answering(4000, {2000, 1000}, 0.4)}), "");
}

TEST_F(Rollout, TriesOneGatewayAndThenAll) {
  SetRate(1000);
  StageReady(2);
  EXPECT_EQ(Advance(), "new epoch; new epoch; wait: ga to try generation 2 on live requests");
  EXPECT_EQ(record.trial().gateways_size(), 1);
  Tried("ga");
  EXPECT_EQ(Advance(), "new epoch; wait: gb to try generation 2 on live requests");
  Tried("gb");
  EXPECT_EQ(Advance(), absl::StrCat("tried generation 2 on 400 live requests; ", kCutover));
  EXPECT_FALSE(record.has_trial());
}

TEST_F(Rollout, AGatewayThatIsAnEpochBehindIsStillAsked) {
  SetRate(1000);
  StageReady(2);
  Advance();
  deaf = {"ga", "gb"};
  record.set_epoch(1000);  // as for a takedown
  memory.epoch = 1000;
  Tried("ga");
  EXPECT_THAT(Advance(), EndsWith("wait: gb to try generation 2 on live requests"));
}

TEST_F(Rollout, TheTrialGoesOnToAllOnceTheFirstOnesHoldIsAccepted) {
  SetRate(2000);
  StageReady(2);
  Tried("ga", 1, 100);
  EXPECT_THAT(Advance(), HasSubstr(Held("slow")));
  EXPECT_TRUE(AcceptStaged(record, {}).ok());
  EXPECT_THAT(Advance(), EndsWith("wait: gb to try generation 2 on live requests"));
  Tried("gb").set_refused(200);
  EXPECT_THAT(Advance(), HasSubstr(Held("refusals")));
}

TEST_F(Rollout, AGatewayThatHasJustBegunToServeIsNotKnownToBeIdle) {
  nodes["ga"].set_just_ready(true);
  StageReady(2);
  EXPECT_EQ(Advance(), "wait: ga, which has just begun to serve, to show its traffic");
  nodes["ga"].set_just_ready(false);
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, AGatewayThatKeepsBeginningToServeEndsInAHold) {
  nodes["ga"].set_just_ready(true);
  StageReady(2);
  Advance();
  now += 60s;
  EXPECT_THAT(Advance(), HasSubstr("`genpin accept 2 --for silent-gateways`"));
  EXPECT_TRUE(AcceptStaged(record, {}).ok());
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, AClusterThatWasBusyIsGivenTimeForItsTrafficToReturn) {
  SetRate(1000);
  SetRate(0);
  StageReady(2);
  EXPECT_EQ(Advance(), "new epoch; wait: live requests, which have ceased, to try generation 2 on");
  now += 29s;
  SetRate(1000);
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
}

TEST_F(Rollout, GatewaysThatAllRefuseAreNotKnownToBeIdle) {
  for (const char* name : {"ga", "gb"}) nodes[name].set_refusing(true);
  StageReady(2);
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
}

// An open fault.
TEST_F(Rollout, AClusterThatHasBeenIdleStillHasNoTrial) {
  StageReady(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(Advance(), kCutover), "committed generation 2");
}

TEST_F(Rollout, TheTrialWaitsForAServingTowerThatIsLoadedAgain) {
  nodes["ga"].set_requests_per_second(50);
  StageReady(2);
  Set("ga", 1, State::FETCHED).set_problem("its process was lost");
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
  nodes.erase("gb");
  nodes["ga"].set_refusing(true);
  Set("ga", 1, State::LOADING).clear_problem();
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
}

TEST_F(Rollout, AServingGenerationThatNoGatewayCanLoadIsReplacedUntried) {
  SetRate(1000);
  StageReady(2);
  for (const char* name : {"ga", "gb"}) {
    Set(name, 1, State::PENDING).set_problem("it is damaged");
    nodes[name].set_refusing(true);
  }
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, ATrialThatHasBegunDoesNotEndWithItsBusyGatewaysTower) {
  nodes["ga"].set_requests_per_second(50);
  StageReady(2);
  Advance();
  now += kPatience;
  Set("ga", 2, State::FETCHED).set_problem("its process was lost");
  EXPECT_THAT(Advance(), EndsWith("wait: gb to try generation 2 on live requests"));
  Set("ga", 2, State::READY).clear_problem();
  Tried("gb").set_requests(0);
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
}

TEST_F(Rollout, ALeaderThatReturnsLeavesNoGatewayOutOfTheTrial) {
  SetRate(1000);
  StageReady(2);
  Advance();
  now += 1min;
  record.set_epoch(1000);  // another has led
  Tried("ga");
  deaf = {"gb"};  // for a moment
  nodes["gb"].set_epoch(999);
  EXPECT_EQ(Advance(), "took over the rollout; wait: gb to try generation 2 on live requests");
}

TEST_F(Rollout, ALeaderThatReturnsBeginsItsPatienceAgain) {
  StageReady(2);
  Set("0b", 2, State::LOADING);
  Advance();
  now += kPatience;
  record.set_epoch(1000);
  EXPECT_EQ(Advance(), "took over the rollout; wait: 0b to be ready on generation 2");
}

TEST_F(Rollout, AFloorThatIsRaisedIsTheOneToCompareWith) {
  profiles = {.serving = {.items = 1000}, .staged = {.items = 600}};
  StageReady(3);
  Set("0b", 3, State::LOADING);
  Advance();
  profiles.serving.items = 2000;
  *nodes["ga"].mutable_floor() = SampleGeneration(2);
  Advance();
  now += 7s;
  EXPECT_THAT(Advance(), HasSubstr("under half of the serving one's 2000"));
}

TEST_F(Rollout, TheTrialGoesWithoutAGatewayThatCannotServe) {
  SetRate(1000);
  nodes["ga"].set_refusing(true);
  StageReady(2);
  Tried("gb");
  EXPECT_THAT(Advance(), EndsWith(kCutover));
}

TEST_F(Rollout, AnOutageOfTheGatewaysDoesNotUseUpTheWaitForTraffic) {
  SetRate(1000);
  StageReady(2);
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
  SetRate(0);
  const LiveNodes all = nodes;
  nodes.erase("ga");
  nodes.erase("gb");
  now += 35s;
  EXPECT_EQ(Advance(), "wait: a gateway to be ready on generation 2");
  nodes = all;
  nodes["ga"].mutable_member()->set_incarnation(77);
  const std::string waits = "wait: live requests, which have ceased, to try generation 2 on";
  EXPECT_THAT(Advance(), EndsWith(waits));
  now += 29s;
  EXPECT_EQ(Advance(), waits);
  now += 1s;
  EXPECT_THAT(Advance(), EndsWith("to try generation 2 on live requests"));
}

TEST_F(Rollout, AGatewayThatStopsInGoodOrderWhileTheTrialWaitsIsNotCountedAsLost) {
  SetRate(1000);
  StageReady(2);
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
  Set("0a", 2, State::FETCHED);
  nodes["ga"].mutable_member()->set_draining(true);
  EXPECT_THAT(Advance(), StartsWith("wait: 0a to be ready"));
  nodes.erase("ga");
  Set("0a", 2, State::READY);
  EXPECT_THAT(Advance(), EndsWith("wait: gb to try generation 2 on live requests"));
  EXPECT_EQ(record.trial().stopped_size(), 0);
}

TEST_F(Rollout, AGatewayThatReturnsToEtcdAndDiesOfTheTrialIsSeenAsStopped) {
  SetRate(1000);
  StageReady(2);
  EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
  deaf = {"ga"};
  pb::NodeStatus ga = nodes.extract("ga").mapped();
  ga.set_epoch(0);
  Set("0a", 2, State::FETCHED);
  now += 15s;
  EXPECT_THAT(Advance(), StartsWith("wait: 0a to be ready"));
  nodes["ga"] = ga;
  Set("0a", 2, State::READY);
  EXPECT_EQ(Advance(), "wait: ga to try generation 2 on live requests");
  nodes.erase("ga");
  now += 6s;
  EXPECT_THAT(Advance(), HasSubstr("a second gateway, as ga stopped during the trial"));
}

TEST_F(Rollout, ALeaseThatHasJustEndedOrBegunSpendsNoLastSpare) {
  nodes.erase("0c");
  StageReady(2);
  nodes["0b"].mutable_generations()->RemoveLast();
  Advance();
  now += kPatience;
  EXPECT_THAT(Advance(), HasSubstr("--for copies"));
  const std::string waits = "wait: a second replica of shard 0 to report to etcd again";
  nodes.erase("0b");
  EXPECT_EQ(Advance(), waits);
  const LiveNodes rest = std::exchange(nodes, {});
  now += 1s;
  Advance();
  now += 10s;
  nodes = rest;
  EXPECT_EQ(Advance(), waits);
  now += 6s;
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, AReplicaThatRestartsAgainAndAgainAddsNothingToAnotherShardsWait) {
  nodes.erase("0b");
  nodes.erase("0c");
  StageReady(2);
  pb::NodeStatus restarting = nodes.at("1c");
  const auto come_or_go = [&] {
    now += 5s;
    restarting.mutable_member()->set_incarnation(restarting.member().incarnation() + 1);
    if (nodes.erase("1c") == 0) nodes["1c"] = restarting;
    return Advance();
  };
  for (int i = 0; i < 2; ++i)
    EXPECT_EQ(come_or_go(), "wait: a second replica of shard 0 to report to etcd again");
  EXPECT_EQ(come_or_go(), kCutover);
}

TEST_F(Rollout, AShortageIsAHoldOnlyOnceItMakesNoProgress) {
  StageReady(2);
  Set("0b", 2, State::WAITING);
  for (uint64_t bytes = 100; bytes < 1000; bytes += 100) {
    Set("0c", 2, State::FETCHING).set_bytes_done(bytes);
    EXPECT_EQ(std::get<step::Wait>(Next()).reason, pb::WAIT_QUORUM);
    now += kPatience - 1s;
  }
  now += 1s;
  EXPECT_THAT(Advance(), HasSubstr("`genpin accept 2 --for copies`"));
}

TEST_F(Rollout, ASpareThatAnswersNoProbeIsLeftInTheEndButALastCopyNever) {
  StageReady(2);
  silent = {"1b", "1c"};
  for (int probes = 0; probes < 8; ++probes, now += 1500ms) {
    EXPECT_THAT(Advance(), HasSubstr("no answer to a probe"));
    EXPECT_EQ(std::get<step::Wait>(Next()).reason, pb::WAIT_SPARE);
  }
  silent.insert("1a");
  for (int probes = 0; probes < 100; ++probes, now += 1500ms) {
    EXPECT_THAT(Advance(), HasSubstr("no answer to a probe"));
    EXPECT_EQ(std::get<step::Wait>(Next()).reason, pb::WAIT_PROBE);
  }
  silent.erase("1a");
  EXPECT_EQ(Advance(), kCutover);
}

// An open fault: B741.
TEST_F(Rollout, ACutoverStillTrustsSparesThatAnswerNoProbe) {
  StageReady(2);
  silent = {"1b", "1c"};
  for (int probes = 0; probes < 20; ++probes, now += 1500ms) Advance();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record.floor().id(), 1), "Which is: 2");
}

TEST_F(Rollout, ASpareThatAnswersWithoutTheGenerationIsAwaitedHoweverLongOthersWereSilent) {
  StageReady(2);
  silent = {"0a", "0b", "0c"};
  for (int probes = 0; probes < 20; ++probes, now += 1500ms) Advance();
  // etcd lists a process until its lease ends, and its successor serves by then.
  silent = {"1c"};
  restarted = {"1b"};
  for (int probes = 0; probes < 20; ++probes, now += 1500ms) Advance();
  EXPECT_EQ(record.floor().id(), 1);
  restarted.clear();
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, ACutoverWaitsForAZoneThatIsCutOff) {
  StageReady(2);
  Set("0a", 2, State::LOADING);
  for (const char* name : {"0b", "0c"}) nodes["ga"].add_unreached(nodes[name].member().incarnation());
  for (int second = 0; second < 60; ++second, now += 1s) Advance();
  EXPECT_EQ(record.floor().id(), 1);
  Set("0a", 2, State::READY);
  Advance();
  EXPECT_EQ(record.floor().id(), 2);
}

TEST_F(Rollout, ACutoverWaitsForTheOnlyCopyThatAGatewayReaches) {
  AddGateway("gc");
  StageReady(2);
  Set("0a", 2, State::LOADING);
  for (const char* name : {"0b", "0c"}) nodes["ga"].add_unreached(nodes[name].member().incarnation());
  for (int second = 0; second < 60; ++second, now += 1s) {
    Set("0a", 2, State::LOADING).set_bytes_done(second);
    ASSERT_THAT(Advance(), StartsWith("wait: 0a to be ready on generation 2"));
  }
  // The cut goes both ways.
  for (const char* name : {"gb", "gc"}) nodes[name].add_unreached(nodes["0a"].member().incarnation());
  now += kPatience;
  EXPECT_THAT(Advance(), HasSubstr("`genpin accept 2 --for copies`"));
  Set("0a", 2, State::READY);
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, AGenerationThatStopsOnlyOneZonesGatewaysIsHeld) {
  SetRate(1000);
  StageReady(2);
  nodes["gb"].mutable_member()->set_zone("fatal");
  Tried("ga");
  pb::NodeStatus successor = nodes["gb"];
  for (const char* name : {"gc", "gd"}) {
    ASSERT_THAT(Advance(), EndsWith(successor.member().name() + " to try generation 2 on live requests"));
    nodes.erase(successor.member().name());
    successor.mutable_member()->set_name(name);
    successor.mutable_member()->set_incarnation(++starts);
    nodes[name] = successor;
  }
  nodes.erase("gd");
  EXPECT_THAT(Advance(), HasSubstr(Held("stopped-gateways")));
}

TEST_F(Rollout, AGenerationThatStopsOneGatewayTwiceIsHeldThoughAnotherHasPassed) {
  SetRate(1000);
  StageReady(2);
  Tried("ga");
  for (int attempts = 0; attempts < 2; ++attempts) {
    EXPECT_THAT(Advance(), EndsWith("wait: gb to try generation 2 on live requests"));
    nodes["gb"].mutable_member()->set_incarnation(++starts);
  }
  EXPECT_THAT(Advance(), HasSubstr(Held("stopped-gateways")));
}

TEST_F(Rollout, RestartsElsewhereDoNotEndTheWaitForAReplicaThatHasLostEtcd) {
  nodes.erase("0c");
  StageReady(2);
  nodes["0b"].mutable_generations()->RemoveLast();
  Advance();
  pb::NodeStatus restarting = nodes.at("1c");
  const auto after_a_restart = [&] {
    now += 5s;
    restarting.mutable_member()->set_incarnation(restarting.member().incarnation() + 1);
    if (nodes.erase("1c") == 0) nodes["1c"] = restarting;
    return Advance();
  };
  for (int i = 0; i < 8; ++i) after_a_restart();
  const std::string waits = "wait: a second replica of shard 0 to report to etcd again";
  nodes.erase("0b");
  EXPECT_EQ(after_a_restart(), waits);
  const pb::NodeStatus returning = nodes.extract("0a").mapped();
  for (int i = 0; i < 4; ++i) after_a_restart();
  nodes["0a"] = returning;
  EXPECT_EQ(after_a_restart(), waits);
  EXPECT_EQ(after_a_restart(), waits);
  EXPECT_EQ(after_a_restart(), kCutover);
}

TEST_F(Rollout, AnOperatorCanEndTheWaitForAGatewaysReport) {
  SetRate(1000);
  StageReady(2);
  Tried("ga");
  EXPECT_THAT(Advance(), EndsWith("wait: gb to try generation 2 on live requests"));
  now += 60s;
  EXPECT_THAT(Advance(), EndsWith("wait: gb to try generation 2 on live requests, or `genpin accept 2 --for "
                                  "silent-gateways` to go on without"));
  EXPECT_EQ(std::get<step::Wait>(Next()).reason, pb::WAIT_OPERATOR);
  EXPECT_TRUE(AcceptStaged(record, {}).ok());
  EXPECT_THAT(Advance(), EndsWith(kCutover));
}

TEST_F(Rollout, ARollbackUnderOverloadSoonLeavesASilentTrialAndAStraggler) {
  SetRate(1e6);
  profiles = ScanCosts(100, 150);
  StageReady(2, /*rollback_of=*/1);
  Set("0b", 2, State::LOADING);
  EXPECT_EQ(Advance(), "new epoch; wait: ga to try generation 2 on live requests");
  now += 3s;
  EXPECT_EQ(Advance(), "tried generation 2 on 0 live requests; wait: 0b to be ready on generation 2");
  now += kRollbackPatience - 3s;
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, ARollbackThatRefusesLiveRequestsIsHeldAndASlowOneIsNot) {
  SetRate(4000);
  StageReady(2, /*rollback_of=*/1);
  Set("gb", 2, State::LOADING);
  EXPECT_EQ(Advance(), "wait: gb to be ready on generation 2");
  Set("gb", 2, State::READY);
  Advance();
  Tried("ga", 10, 20);
  Tried("gb").set_refused(200);
  EXPECT_THAT(Advance(), HasSubstr(Held("refusals", "refused 200 of 400")));
  EXPECT_TRUE(AcceptStaged(record, {}).ok());
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, AGatewayThatRefusesEverythingIsNotIdle) {
  nodes["gb"].add_refusals()->set_per_second(100);
  StageReady(2);
  EXPECT_THAT(Advance(), EndsWith("wait: gb to try generation 2 on live requests"));
}

TEST_F(Rollout, AFailedTrialGoesNoFurtherAndOutlivesItsGateway) {
  SetRate(1000);
  StageReady(2);
  Tried("ga").set_refused(3);
  nodes["ga"].mutable_trial()->set_refusal("no such feature");
  const std::string held =
      Held("refusals", "refused 3 of 200 live requests that the serving one answers (no such feature)");
  EXPECT_THAT(Advance(), EndsWith(held));
  nodes.erase("ga");
  nodes["gb"].set_requests_per_second(0);
  EXPECT_EQ(Advance(), held);
}

TEST_F(Rollout, JudgesATrialInTheTroughByThePeak) {
  SetRate(4000);
  SetRate(10);
  StageReady(2);
  Tried("ga", 10, 20);
  EXPECT_THAT(Advance(),
              HasSubstr("costs the gateways 1019 us a request instead of 20, so the peak of 4000"));
}

TEST_F(Rollout, HoldsATowerThatFitsButWhoseFewLongRunsDelayTheRest) {
  SetRate(2000);
  StageReady(2);
  Tried("ga", 1, 100);
  EXPECT_THAT(Advance(), HasSubstr("and the target is 40"));
  nodes["ga"].mutable_member()->set_cores(8);
  nodes["gb"].mutable_member()->set_cores(8);
  EXPECT_EQ(Advance(), "new epoch; wait: gb to try generation 2 on live requests");
  Tried("gb", 1, 100);
  EXPECT_EQ(Advance(), absl::StrCat("tried generation 2 on 400 live requests; ", kCutover));
}

TEST_F(Rollout, AGenerationThatStopsGatewaysNeverGetsTheLastOneAndIsHeld) {
  SetRate(1000);
  StageReady(2);
  Advance();
  pb::NodeStatus first = nodes.extract("ga").mapped();
  EXPECT_EQ(
      Advance(),
      "new epoch; new epoch; wait: a second gateway, as ga stopped during the trial, or `genpin accept 2 "
      "--for stopped-gateways` to go on without");
  const auto restart = [&] {
    first.mutable_member()->set_incarnation(++starts);
    nodes["ga"] = first;
  };
  restart();
  EXPECT_EQ(Advance(), "new epoch; wait: ga to try generation 2 on live requests");
  restart();
  EXPECT_THAT(Advance(),
              EndsWith(Held("stopped-gateways",
                            "was being tried on live requests when these gateways stopped: ga, ga")));
}

TEST_F(Rollout, AGatewayThatWasOnlyCutOffCountsForNothing) {
  SetRate(1000);
  StageReady(2);
  for (int times = 0; times < 3; ++times) {
    EXPECT_THAT(Advance(), EndsWith("wait: ga to try generation 2 on live requests"));
    auto away = nodes.extract("ga");
    Advance();
    nodes.insert(std::move(away));
  }
}

TEST_F(Rollout, AFilledGapEndsTheHoldOfAGenerationThatHasLostItsMemory) {
  StageReady(2);
  memory.Observe(record, nodes, now);
  memory.staged.items = {.fresh_gap = "lacks an item"};
  ASSERT_THAT(Advance(), EndsWith(Held("fresh-gap", "lacks an item")));
  SetAll(2, State::FETCHED);
  Advance();
  memory.staged.items.reset();  // as under a new leader
  Advance();
  EXPECT_TRUE(record.has_held_at());

  memory.staged.items.emplace();
  record.add_objections("quality");
  Advance();
  ASSERT_TRUE(AcceptStaged(record, {2, {"quality"}}).ok());
  EXPECT_TRUE(record.has_held_at());
  EXPECT_THAT(Advance(), StartsWith("generation 2 lacks no write now; wait"));
  EXPECT_FALSE(record.has_held_at());
}

TEST_F(Rollout, LostWritesHoldUnderANewLeaderEvenIfTheGapWasAccepted) {
  StageReady(2);
  memory.Observe(record, nodes, now);
  memory.staged.items = {.fresh_gap = "lacks an item", .lost_writes = "would undo a change"};
  Advance();
  ASSERT_TRUE(AcceptStaged(record, {2, {"fresh-gap"}}).ok());
  EXPECT_THAT(Advance(), EndsWith(Held("lost-writes", "would undo a change")));
  memory.staged.items.reset();
  EXPECT_THAT(Advance(), EndsWith("the controller to compare it with the item log"));
  memory.staged.items.emplace();
  EXPECT_THAT(Advance(), StartsWith("generation 2 lacks no write now"));
}

}  // namespace
}  // namespace genpin
