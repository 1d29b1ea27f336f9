#include <gmock/gmock.h>

#include "roles/controller/test_cluster.h"

namespace genpin {
namespace {

using Baseline = TestCluster;

TEST_F(Baseline, AGenerationReplacesOnlyTheOneThatItWasComparedWith) {
  ASSERT_EQ(Publish(1), absl::OkStatus());
  pb::Manifest late = Model(3);
  pb::Judgement::Baseline& baseline = *late.mutable_judgement()->mutable_baseline();
  baseline.set_generation(1);
  baseline.set_manifest(Record().floor().manifest());
  ASSERT_EQ(Publish(2), absl::OkStatus());
  EXPECT_THAT(Stage(cluster, late).status().message(), testing::HasSubstr("has just begun to serve"));
  baseline.set_generation(2);  // as if it were another store's
  EXPECT_THAT(Follow(cluster, Stage(cluster, late)).message(),
              testing::HasSubstr("was not compared with generation 2"));
}

}  // namespace
}  // namespace genpin
