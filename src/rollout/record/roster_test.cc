#include "rollout/record/roster.h"

#include <gtest/gtest.h>

#include "absl/time/clock.h"
#include "testing/memory_store.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

class Roster : public testing::Test, protected SampleCluster {
 protected:
  Roster() : SampleCluster(2, 1) { Fill(); }

  // How many replicas a reader newly learns of after the controller's turn, or -1 if it learns nothing.
  int KeepAndRead() {
    EXPECT_TRUE(KeepRoster(catalog, RosterOf(nodes, record.config())).ok());
    const std::optional<pb::Roster> roster = ReadNewRoster(catalog, known).value();
    return roster ? roster->replicas_size() : -1;
  }

  MemoryStore store{absl::Now};
  StoreLayout catalog{store};
  uint64_t known = 0;
};

TEST_F(Roster, ChangesWithTheReplicasAndNotWithWhatTheyHold) {
  EXPECT_EQ(KeepAndRead(), 2);
  nodes["0a"].mutable_member()->add_ready()->set_generation(1);
  EXPECT_EQ(KeepAndRead(), -1);
  for (int count = 3; count < 7; ++count) {
    AddReplica(absl::StrCat(count), std::nullopt);
    EXPECT_EQ(KeepAndRead(), count);
  }
  EXPECT_EQ(store.List("")->size(), 2);
}

TEST_F(Roster, ADamagedOneIsReplaced) {
  ASSERT_TRUE(store.Create("default/rosters/0000000001", "damaged").ok());
  EXPECT_TRUE(absl::IsDataLoss(ReadNewRoster(catalog, known).status()));
  EXPECT_EQ(KeepAndRead(), 2);
}

}  // namespace
}  // namespace genpin
