#include "rollout/record/status_view.h"

#include <gtest/gtest.h>

#include "rollout/record/readiness.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

class WaitingForTest : public testing::Test {
 protected:
  WaitingForTest() {
    cluster_.Fill();
    *cluster_.record.mutable_staged() = SampleGeneration(1);
    reason_ = Lacking(GroupsOf(cluster_.nodes, cluster_.record.config()), SampleGeneration(1), Quorum::kOne);
    cluster_.SetAll(1, pb::GenerationStatus::READY);
  }

  std::string Shown() const {
    return BuildStatus(
               {.record = cluster_.record, .leader = "c", .waiting_for = reason_, .nodes = cluster_.nodes})
        .waiting_for();
  }

  SampleCluster cluster_{3, 1};
  std::string reason_;  // from when no node was ready
};

TEST_F(WaitingForTest, NamesOnlyShardsThatTheCountsLack) {
  EXPECT_EQ(Shown(), "the controller's next step");
  cluster_.Set("2a", 1, pb::GenerationStatus::LOADING);
  EXPECT_EQ(Shown(), "a replica of shard 2 to be ready on generation 1");
}

TEST_F(WaitingForTest, KeepsWhatOnlyAProbeCanShow) {
  reason_ += kUnanswered;
  EXPECT_EQ(Shown(), reason_);
}

}  // namespace
}  // namespace genpin
