#include "roles/controller/test_cluster.h"

namespace genpin {
namespace {

using RollbackFlags = TestCluster;

TEST_F(RollbackFlags, AboveHoldsBesideACanary) {
  ASSERT_EQ(Publish(1), absl::OkStatus());
  pb::CanaryTerms terms;
  terms.set_percent(10);
  // The first retreat gets id 3, which will do.
  for (const uint64_t above : {2, 1000}) {
    ASSERT_TRUE(Stage(cluster, Model(above), {.canary = terms}).ok());
    Pass(std::chrono::seconds(20));
    ASSERT_TRUE(Record().has_canary());
    ASSERT_EQ(Follow(cluster, cluster.StageRollback(1, {.above = above})), absl::OkStatus());
    EXPECT_EQ(Record().acknowledged(), above + 1);
    EXPECT_EQ(ServingRun(), "run-1");
  }
}

}  // namespace
}  // namespace genpin
