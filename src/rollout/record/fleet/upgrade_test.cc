#include "rollout/record/fleet/upgrade.h"

#include <gmock/gmock.h>

#include "absl/strings/str_join.h"
#include "io/frames/frame.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Outdated : SampleCluster {
  Outdated(uint32_t shards, uint32_t replicas) : SampleCluster(shards, replicas) {
    Fill();
    AddGateway("gc");
    Serve(1);
    for (const auto& [name, node] : nodes) Speak(name, kOldestFrameVersion);
  }
  void Speak(const std::string& name, uint32_t frames, const char* version = "99.0.0") {
    nodes.at(name).mutable_member()->mutable_release()->set_frames(
        IsGateway(nodes.at(name)) ? frames : std::min(frames, kOldestFrameVersion));
    nodes.at(name).mutable_member()->mutable_release()->set_newest_frames(frames);
    nodes.at(name).mutable_member()->mutable_release()->set_version(version);
  }
  UpgradeStep Step() const { return NextUpgradeStep(nodes, plans, record); }
  std::vector<std::string> Steps() {
    std::vector<std::string> steps;
    for (auto next = Step().next; !next.empty(); next = Step().next) {
      steps.push_back(absl::StrJoin(next, " "));
      for (const std::string& name : next) Speak(name, kFrameVersion);
    }
    return steps;
  }

  Plans plans;
};

TEST(Upgrade, GoesARowAtATimeAndTakesTheGatewaysLast) {
  EXPECT_THAT(Outdated(2, 3).Steps(), ElementsAre("0a 1a", "0b 1b", "0c 1c", "ga", "gb", "gc"));
  Outdated ample(1, 6);
  ample.record.mutable_config()->set_replicas(3);
  EXPECT_THAT(ample.Steps(), ElementsAre("0a 0b", "0c 0d", "0e 0f", "ga", "gb", "gc"));
}

TEST(Upgrade, WithOneCopyGoesAReplicaAtATime) {
  EXPECT_THAT(Outdated(2, 1).Steps(), ElementsAre("0a", "1a", "ga", "gb", "gc"));
  Outdated cluster(2, 1);
  cluster.Speak("0a", kFrameVersion);
  cluster.Set("0a", 1, pb::GenerationStatus::LOADING);
  EXPECT_THAT(cluster.Step().next, IsEmpty());
}

TEST(Upgrade, SaysWhatItWaitsFor) {
  Outdated cluster(1, 3);
  EXPECT_EQ(cluster.Step().waits_for, "");
  cluster.nodes.erase("0a");
  EXPECT_THAT(cluster.Step().next, IsEmpty());
  EXPECT_THAT(cluster.Step().waits_for, HasSubstr("3 ready copies"));
  for (const auto& [name, node] : cluster.nodes) cluster.Speak(name, kFrameVersion);
  EXPECT_EQ(cluster.Step().waits_for, "");
}

TEST(Upgrade, TakesNoGatewayWhileTheOtherIsStoppingAwayOrLoading) {
  Outdated cluster(1, 2);
  cluster.nodes.erase("gc");
  for (const std::string name : {"0a", "0b", "ga"}) cluster.Speak(name, kFrameVersion);
  for (const std::string name : {"ga", "gb"}) cluster.plans[name].set_role(pb::GATEWAY);
  EXPECT_THAT(cluster.Step().next, ElementsAre("gb"));
  cluster.Set("ga", 1, pb::GenerationStatus::LOADING);
  EXPECT_THAT(cluster.Step().next, IsEmpty());
  cluster.Set("ga", 1, pb::GenerationStatus::READY);
  cluster.nodes["ga"].mutable_member()->set_draining(true);
  EXPECT_THAT(cluster.Step().next, IsEmpty());
  cluster.nodes.erase("ga");
  EXPECT_THAT(cluster.Step().waits_for, HasSubstr("gateways"));
  cluster.plans.erase("ga");
  EXPECT_THAT(cluster.Step().next, ElementsAre("gb"));
}

TEST(Upgrade, TakesNoGatewayWhileTheOtherRefusesOrReachesNoReplica) {
  Outdated cluster(1, 2);
  cluster.nodes.erase("gc");
  for (const std::string name : {"0a", "0b", "ga"}) cluster.Speak(name, kFrameVersion);
  pb::NodeStatus& upgraded = cluster.nodes["ga"];
  upgraded.set_refusing(true);
  EXPECT_THAT(cluster.Step().next, IsEmpty());
  upgraded.clear_refusing();
  upgraded.add_unreached(cluster.nodes["0a"].member().incarnation());
  EXPECT_THAT(cluster.Step().next, ElementsAre("gb"));
  upgraded.add_unreached(cluster.nodes["0b"].member().incarnation());
  EXPECT_THAT(cluster.Step().next, IsEmpty());
}

TEST(Upgrade, ListsNoReplicaThatDoesNotTellItsShards) {
  Outdated cluster(2, 3);
  for (auto& [name, node] : cluster.nodes) {
    node.mutable_member()->clear_release();
    node.mutable_member()->clear_assignment();
  }
  EXPECT_THAT(cluster.Step().next, IsEmpty());
  EXPECT_THAT(cluster.Step().waits_for, HasSubstr("0.1.0"));
}

TEST(Upgrade, ListsAnEarlierReleaseThatHasTheSameFrames) {
  Outdated cluster(2, 3);
  for (const auto& [name, node] : cluster.nodes) cluster.Speak(name, kFrameVersion, "0.3.0");
  EXPECT_THAT(cluster.Steps(), ElementsAre("0a 1a", "0b 1b", "0c 1c", "ga", "gb", "gc"));
}

TEST(Upgrade, TakesNoSecondCopyWhileOneIsAwayOrLoading) {
  Outdated cluster(3, 3);
  cluster.nodes.erase("0a");
  cluster.Speak("1a", kFrameVersion);
  cluster.Set("1a", 1, pb::GenerationStatus::LOADING);
  EXPECT_THAT(cluster.Step().next, ElementsAre("2a"));
}

TEST(Upgrade, ACommitWaitsForEveryReleaseThatHasAllShardsNow) {
  Outdated cluster(2, 3);
  for (const std::string name : {"0a", "0b", "1a", "1b", "ga"}) cluster.Speak(name, kFrameVersion);
  *cluster.record.mutable_staged() = cluster.Generation(2);
  cluster.SetAll(2, pb::GenerationStatus::READY);
  EXPECT_EQ(Stranded(cluster.nodes, cluster.record), "");
  cluster.Set("0c", 2, pb::GenerationStatus::FETCHING);
  EXPECT_EQ(Stranded(cluster.nodes, cluster.record), "") << "the old gateways can use the new replicas";
  for (const std::string name : {"1a", "1b"}) cluster.Set(name, 2, pb::GenerationStatus::FETCHING);
  EXPECT_THAT(Stranded(cluster.nodes, cluster.record), HasSubstr("every shard of generation 2"));
  cluster.nodes.erase("ga");
  EXPECT_EQ(Stranded(cluster.nodes, cluster.record), "");
}

TEST(Upgrade, SparesTheCopiesOfEveryModelAndCanary) {
  for (const bool canary : {false, true}) {
    Outdated cluster(2, 2);
    cluster.shard_counts[2] = 3;
    for (const auto& [name, shards] : std::map<std::string, std::vector<uint32_t>>{
             {"0a", {0}}, {"1a", {0}}, {"0b", {1, 2}}, {"1b", {1, 2}}}) {
      auto& layout = *cluster.nodes[name].mutable_member()->mutable_assignment()->add_layouts();
      layout.set_shard_count(3);
      layout.mutable_shards()->Assign(shards.begin(), shards.end());
    }
    pb::ModelStatus& wide = *cluster.nodes["ga"].add_models();
    wide.set_name("wide");
    *(canary ? wide.mutable_canary() : wide.mutable_floor()) = cluster.Generation(2);
    cluster.SetAll(2, pb::GenerationStatus::READY);
    EXPECT_THAT(cluster.Steps(), ElementsAre("0a 1b", "0b 1a", "ga", "gb", "gc"));
  }
}

}  // namespace
}  // namespace genpin
