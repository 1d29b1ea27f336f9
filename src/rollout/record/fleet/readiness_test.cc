#include "rollout/record/fleet/readiness.h"

#include <gtest/gtest.h>

#include "testing/sample_cluster.h"

namespace genpin {
namespace {

TEST(Readiness, AGatewayThatIsStillLoadingASupersededGenerationIsWaitedFor) {
  SampleCluster cluster(1, 1);
  cluster.Fill();
  cluster.Serve(1);
  *cluster.record.mutable_staged() = cluster.Generation(3);
  cluster.Set("ga", 3, pb::GenerationStatus::READY);
  cluster.Set("gb", 2, pb::GenerationStatus::LOADING);
  EXPECT_EQ(WithoutStragglers(cluster.nodes, cluster.record).back(), 2);
  cluster.Set("gb", 2, pb::GenerationStatus::FETCHED).set_problem("it needs more memory");
  EXPECT_EQ(WithoutStragglers(cluster.nodes, cluster.record).back(), 1);
}

TEST(Readiness, ACommitWaitsForNodesThatWouldIgnoreTheManifestsSettings) {
  SampleCluster cluster(1, 2);
  cluster.Fill();
  cluster.Serve(1);
  pb::Claim claim;
  *claim.mutable_generation() = cluster.Generation(2);
  ASSERT_TRUE(StageIn(cluster.record, claim, /*cost_accepted=*/true).ok());
  const auto run = [&](const char* name, const char* version) {
    cluster.nodes[name].mutable_member()->mutable_release()->set_version(version);
    const std::string unable = CannotRead(cluster.nodes, cluster.record);
    return unable.substr(0, unable.find(" to run"));
  };
  EXPECT_EQ(run("0a", "0.3.0"), "");
  EXPECT_EQ(run("ga", "0.3.0"), "ga");
  cluster.Set("0b", 2, pb::GenerationStatus::READY).set_mean_recall(0.9F);
  EXPECT_EQ(run("ga", "0.4.0"), "0a");
  cluster.record.mutable_history()->rbegin()->mutable_claim()->set_rollback_of(1);
  EXPECT_EQ(run("ga", "0.3.0"), "");
}

}  // namespace
}  // namespace genpin
