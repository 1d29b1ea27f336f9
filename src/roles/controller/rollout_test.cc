// Each test is a transcript: what happens to the cluster, and what the controller then does.
#include "roles/controller/rollout.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "absl/strings/str_join.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using State = pb::GenerationStatus;
using testing::HasSubstr;

constexpr char kCutover[] =
    "probe; clear; committed generation 2; mark 2/0; wait: permits from before generation 2 to run out";

// Two shards of three replicas serve generation 1, under a controller that has taken over.
class Rollout : public testing::Test, protected SampleCluster {
 protected:
  Rollout() : SampleCluster(2, 3) {
    Fill();
    Serve(1);
    EXPECT_EQ(Advance(), "took over the rollout; wait: ");
  }

  void Stage(uint64_t id) {
    pb::Claim claim;
    *claim.mutable_generation() = SampleGeneration(id);
    ASSERT_TRUE(StageIn(record, claim, false).ok());
  }

  void StageReady(uint64_t id) {
    Stage(id);
    SetAll(id, State::READY);
  }

  Step Next() {
    memory.Observe(record, nodes, now);
    return NextStep(record, nodes, memory, now);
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

  RolloutMemory memory;
  std::set<std::string> silent;  // their leases run, but they answer no probe
  Verdict verdict = Verdict::kCleared;
  CostChange cost;

 private:
  static std::string Do(const step::Wait& step) { return "wait: " + step.reason; }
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
  std::string Do(const step::ReadCost& /*step*/) {
    memory.staged.cost = cost;
    return "read cost";
  }
  std::string Do(const step::Probe& step) {
    memory.staged.probe = {now};
    for (const pb::Member& node : step.nodes) {
      if (!silent.contains(node.name())) memory.staged.probe->replies[node.name()] = nodes.at(node.name());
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
  EXPECT_EQ(Advance(), "wait: 0b, 0c to be ready on generation 2");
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
  EXPECT_EQ(Advance(), "probe; wait: a replica of shard 1 to be ready on generation 2: no answer to a probe");
  silent.erase("1b");
  now += 2s;
  EXPECT_EQ(Advance(), kCutover);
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
  EXPECT_THAT(Advance(), testing::StartsWith("probe; clear; committed generation 3"));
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

TEST_F(Rollout, HoldsAGenerationThatCostsTooMuchUntilItIsAccepted) {
  nodes["ga"].set_requests_per_second(7000);
  cost = {.serving = {.replica_us = 100}, .staged = {.replica_us = 2000}};
  StageReady(2);
  EXPECT_EQ(
      Advance(),
      "read cost; wait: `genpin accept` or `genpin abort`: generation 2 costs the replicas 2000 us a request "
      "instead of 100, so 7000 requests/s would need 20 cores, and they have 6");
  record.set_cost_accepted(true);
  EXPECT_EQ(Advance(), kCutover);
}

TEST_F(Rollout, NodesOnOneHostShareItsCores) {
  for (auto& [name, node] : nodes) node.mutable_member()->set_host("one");
  nodes["ga"].set_requests_per_second(1000);
  cost = {.serving = {100, 100}, .staged = {500, 500}};
  StageReady(2);
  EXPECT_THAT(Advance(), HasSubstr("costs the machines 1000 us a request instead of 200"));
}

TEST_F(Rollout, AnOverloadedClusterMayStillMoveToALikeGeneration) {
  nodes["ga"].set_requests_per_second(1e6);
  cost = {.serving = {50, 100}, .staged = {55, 110}};
  StageReady(2);
  EXPECT_THAT(Advance(), HasSubstr(kCutover));
}

}  // namespace
}  // namespace genpin
