#include "rollout/record/fleet/short_status.h"

#include <gtest/gtest.h>

#include "testing/sample_cluster.h"

namespace genpin {
namespace {

TEST(ShortStatus, TakesAboutAByteForEachCopyAndLosesNoState) {
  constexpr uint32_t kShards = 65'535;
  pb::NodeStatus status;
  for (const uint64_t id : {1, 2}) {
    for (uint32_t shard = 0; shard < kShards; ++shard) {
      pb::GenerationStatus& held = *status.add_generations();
      *held.mutable_generation() = SampleGeneration(id);
      held.set_shard(shard);
      held.set_state(id == 1 || shard % 3 == 0 ? pb::GenerationStatus::READY : pb::GenerationStatus::WAITING);
      held.set_bytes_total(100);
      if (id == 2 && shard == 7) held.set_problem("it is damaged");
    }
  }
  const std::string written = Shortened(status).SerializeAsString();
  EXPECT_LT(written.size(), (2 * kShards) + 1000);
  ClusterState state;
  state.Apply({keys::Status("a"), written});
  EXPECT_TRUE(state.nodes["a"].SerializeAsString() == status.SerializeAsString());
  for (uint32_t shard = 0; shard < kShards; ++shard)
    ASSERT_EQ(IsReady(state.nodes["a"], SampleGeneration(2), shard), shard % 3 == 0);
  EXPECT_TRUE(HasFailed(state.nodes["a"], SampleGeneration(2), 7));
}

}  // namespace
}  // namespace genpin
