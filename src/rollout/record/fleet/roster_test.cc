#include "rollout/record/fleet/roster.h"

#include <gtest/gtest.h>

#include "absl/time/clock.h"
#include "testing/memory_store.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

class Roster : public testing::Test, protected SampleCluster {
 protected:
  Roster() : SampleCluster(2, 1) {
    Start("a", 0);
    Start("b", 1);
    Serve(1);
    record.mutable_config()->set_format(kControlFormat);
    EXPECT_TRUE(catalog.CreateConfig(record.config()).ok());
  }

  void Start(const std::string& name, uint32_t shard, const std::string& address = "") {
    AddReplica(name, shard).mutable_member()->set_address(address.empty() ? name : address);
    Set(name, 1, pb::GenerationStatus::READY);
  }

  // The addresses that a reader finds after the leader's turn.
  std::string KeepAndRead() {
    EXPECT_TRUE(keeper->Keep(nodes, record, now).ok());
    const pb::Roster roster = reader.Read().value();
    std::string addresses;
    for (const pb::Member& member : roster.replicas()) addresses += member.address();
    return addresses;
  }

  MemoryStore store{absl::Now};
  StoreLayout catalog{store};
  std::optional<RosterKeeper> keeper{catalog};
  RosterReader reader{catalog};
};

TEST_F(Roster, ChangesWithTheReplicasAndNotWithWhatTheyHold) {
  std::string expected = "ab";
  EXPECT_EQ(KeepAndRead(), expected);
  nodes["a"].mutable_member()->add_ready()->set_generation(1);
  EXPECT_EQ(KeepAndRead(), expected);
  EXPECT_EQ(store.List("default/rosters/")->size(), 1);
  for (const char* name : {"c", "d", "e", "f"}) {
    Start(name, 0);
    EXPECT_EQ(KeepAndRead(), expected += name);
  }
  EXPECT_EQ(store.List("default/rosters/")->size(), 2);
}

TEST_F(Roster, IsNotWrittenToAnotherClustersStore) {
  pb::ClusterConfig other = record.config();
  other.set_cluster_id("other");
  ASSERT_TRUE(store.Delete("default/cluster.json").ok() && catalog.CreateConfig(other).ok());
  EXPECT_FALSE(keeper->Keep(nodes, record, now).ok());
  EXPECT_EQ(store.List("")->size(), 1);
}

TEST_F(Roster, ADamagedOneIsReplaced) {
  ASSERT_TRUE(store.Create("default/rosters/0000000001", "damaged").ok());
  EXPECT_TRUE(absl::IsDataLoss(reader.Read().status()));
  EXPECT_EQ(KeepAndRead(), "ab");
}

TEST_F(Roster, KeepsAStoppedReplicaUntilAnotherHasLongTakenItsPlace) {
  ASSERT_EQ(KeepAndRead(), "ab");
  nodes["a"].mutable_member()->set_draining(true);
  EXPECT_EQ(KeepAndRead(), "ab");
  nodes.erase("a");
  keeper.emplace(catalog);
  EXPECT_EQ(KeepAndRead(), "ab");
  now += 24h;
  EXPECT_EQ(KeepAndRead(), "ab");
  Start("c", 0);
  EXPECT_EQ(KeepAndRead(), "bc");
}

TEST_F(Roster, KeepsAnAddressForLongerThanARestoredEtcdShowsAnother) {
  ASSERT_EQ(KeepAndRead(), "ab");
  Start("a", 0, "z");
  EXPECT_EQ(KeepAndRead(), "abz");
  now += AddressBook::kKeptBrieflyFor;
  EXPECT_EQ(KeepAndRead(), "bz");
}

TEST_F(Roster, OneThatTakesTheNumberOfALostOneIsRead) {
  ASSERT_EQ(KeepAndRead(), "ab");
  ASSERT_TRUE(store.Delete("default/rosters/0000000001").ok());
  Start("c", 0);
  EXPECT_EQ(KeepAndRead(), "abc");
}

TEST_F(Roster, KeepsAStoppedReplicaWhileAnyModelLacksAShard) {
  ASSERT_EQ(KeepAndRead(), "ab");
  pb::ModelStatus& wide = *nodes["b"].add_models();
  wide.set_name("wide");
  *wide.mutable_floor() = Generation(2);
  nodes["a"].mutable_member()->set_draining(true);
  KeepAndRead();
  nodes.erase("a");
  KeepAndRead();
  now += 24h;
  Start("c", 0);
  EXPECT_EQ(KeepAndRead(), "abc");
  SetAll(2, pb::GenerationStatus::READY);
  EXPECT_EQ(KeepAndRead(), "bc");
}

}  // namespace
}  // namespace genpin
