#include "roles/node/membership/replica_directory.h"

#include <gmock/gmock.h>

#include "io/frames/frame.h"
#include "rollout/record/keys.h"
#include "rollout/record/record.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;

pb::ClusterConfig Config() {
  pb::ClusterConfig config;
  config.set_cluster_id("ours");
  config.set_shards(4);
  return config;
}

Etcd::Entry Floor(uint64_t id) {
  pb::Record record = NewRecord(Config());
  record.mutable_floor()->set_id(id);
  return {keys::kRecord, record.SerializeAsString()};
}

struct Replica {
  std::string name = "a";
  std::vector<uint64_t> ready = {5};
  bool draining = false;
  std::string cluster = "ours";
  uint32_t frames = kFrameVersion;
  std::string address = "host:1";
  uint32_t record_format = kNewestRecordFormat;

  operator Etcd::Entry() const {
    pb::Member member;
    member.set_cluster_id(cluster);
    member.set_name(name);
    member.mutable_release()->set_frames(frames);
    member.mutable_release()->set_record_format(record_format);
    member.set_address(address);
    pb::Assignment::Layout& layout = *member.mutable_assignment()->add_layouts();
    layout.set_shard_count(4);
    layout.add_shards(1);
    layout.add_shards(3);
    for (const uint64_t id : ready) {
      member.add_ready()->set_generation(id);
      member.mutable_ready()->rbegin()->add_shards(1);
    }
    member.set_draining(draining);
    return {keys::Member(name), member.SerializeAsString()};
  }
};

class ReplicaDirectoryTest : public testing::Test {
 protected:
  ReplicaDirectoryTest() { Apply({Floor(5), Replica{}}); }
  void Apply(const std::vector<Etcd::Entry>& changes) { directory_.Apply(changes, now_); }
  std::vector<ReplicaEntry> Entries() {
    directory_.Follow(Config());
    std::vector<ReplicaEntry> entries;
    for (const auto& entry : directory_.Entries()) entries.push_back(*entry);
    return entries;
  }

  const Etcd::Entry lapsed_{keys::Member("a")};
  Instant now_;
  ReplicaDirectory directory_;
};

TEST_F(ReplicaDirectoryTest, OutlastsAWipedEtcd) {
  Apply({{keys::kRecord}, lapsed_});
  ASSERT_EQ(Entries().size(), 1);
  EXPECT_FALSE(Entries()[0].live);
  EXPECT_THAT(Entries()[0].ready, ElementsAre(Pair(5, ElementsAre(1))));
}

TEST_F(ReplicaDirectoryTest, TellsAReplicaOfAnEarlierRelease) {
  EXPECT_FALSE(Entries().at(0).before_08);
  Apply({Replica{.record_format = kRecordFormatOf07}});
  EXPECT_TRUE(Entries().at(0).before_08);
}

TEST_F(ReplicaDirectoryTest, IgnoresTheOldMembersOfARestoredEtcd) {
  Apply({Replica{.ready = {3}}, Floor(3)});
  Apply({Floor(5)});
  EXPECT_THAT(Entries().at(0).ready, ElementsAre(Pair(5, ElementsAre(1))));
}

TEST_F(ReplicaDirectoryTest, KeepsThePresentAddressBesideARestoredEtcds) {
  Apply({Replica{.address = "old:1"}});
  ASSERT_EQ(Entries().size(), 2);
  EXPECT_EQ(Entries()[0].frame_address, "host:1");
  EXPECT_THAT(Entries()[0].ready, ElementsAre(Pair(5, ElementsAre(1))));
  Apply({Replica{}});
  now_ += AddressBook::kKeptBrieflyFor;
  Apply({});
  ASSERT_EQ(Entries().size(), 1);
  EXPECT_EQ(Entries()[0].frame_address, "host:1");
}

TEST_F(ReplicaDirectoryTest, ACutoverChangesNoEntry) {
  EXPECT_THAT(Entries().at(0).held, ElementsAre(Pair(4, ElementsAre(1, 3))));
  EXPECT_FALSE(directory_.Apply({Floor(6)}, now_));
}

TEST_F(ReplicaDirectoryTest, KeepsALapsedReplicaThroughCutoversForAnHour) {
  Apply({lapsed_});
  now_ += 59min;
  Apply({Floor(6)});
  EXPECT_EQ(Entries().size(), 1);
  now_ += 1min;
  Apply({});
  EXPECT_THAT(Entries(), IsEmpty());
}

TEST_F(ReplicaDirectoryTest, KeepsAReplicaThatStoppedInGoodOrder) {
  Apply({Replica{.draining = true}});
  Apply({lapsed_});
  ASSERT_EQ(Entries().size(), 1);
  EXPECT_FALSE(Entries()[0].draining);
}

TEST_F(ReplicaDirectoryTest, ForgetsAReplicaWhoseAddressAnotherHasTaken) {
  Apply({lapsed_, Replica{.name = "b"}});
  ASSERT_EQ(Entries().size(), 1);
  EXPECT_EQ(Entries()[0].name, "b");
}

TEST_F(ReplicaDirectoryTest, ListsNoReplicaOfAnotherCluster) {
  Apply({Replica{.name = "b", .cluster = "theirs"}});
  EXPECT_EQ(Entries().size(), 1);
}

TEST(ReplicaDirectory, NamesAShardThatOnlyAnotherReleaseHolds) {
  ReplicaDirectory directory;
  directory.Apply({Floor(5), Replica{.name = "old", .frames = 0}, Replica{.ready = {}}}, {});
  directory.Follow(Config());
  EXPECT_EQ(directory.Entries().size(), 1);
  EXPECT_EQ(directory.OnlyInOtherReleases(5), 1);
  directory.Apply({Replica{}}, {});
  EXPECT_EQ(directory.OnlyInOtherReleases(5), std::nullopt);
}

TEST_F(ReplicaDirectoryTest, ARosterAddsUnknownAddressesUntilEtcdKnowsBetter) {
  pb::Roster roster;
  for (const char* address : {"host:1", "host:2"}) {
    ASSERT_TRUE(roster.add_replicas()->ParseFromString(*Etcd::Entry(Replica{}).value));
    roster.mutable_replicas()->rbegin()->set_address(address);
    roster.mutable_replicas()->rbegin()->clear_ready();
  }
  EXPECT_TRUE(directory_.Add(roster, now_));
  Apply({Floor(6)});
  ASSERT_EQ(Entries().size(), 2);
  EXPECT_TRUE(Entries()[0].live);
  EXPECT_EQ(Entries()[1].frame_address, "host:2");
  now_ += AddressBook::kKeptBrieflyFor;
  Apply({});
  EXPECT_EQ(Entries().size(), 1);
  EXPECT_TRUE(directory_.Add(roster, now_));
  EXPECT_FALSE(directory_.Add(roster, now_));
}

TEST_F(ReplicaDirectoryTest, ForgetsAnOrderlyDepartureOnlyOnceOthersOwnItsShards) {
  Apply({Replica{.draining = true}});
  Apply({lapsed_});
  now_ += 10min;
  Apply({});
  ASSERT_EQ(Entries().size(), 1);
  now_ += 1min;
  Apply({Replica{.name = "b", .address = "host:2"}});
  ASSERT_EQ(Entries().size(), 1);
  EXPECT_EQ(Entries()[0].name, "b");
}

TEST_F(ReplicaDirectoryTest, AChangeMakesOnlyItsOwnEntryAnew) {
  Apply({Replica{.name = "b", .address = "host:2"}});
  directory_.Follow(Config());
  const ReplicaList before = directory_.Entries();
  Apply({Replica{.name = "b", .ready = {5, 6}, .address = "host:2"}});
  const ReplicaList after = directory_.Entries();
  EXPECT_EQ(after.at(0), before.at(0));
  EXPECT_THAT(after.at(1)->ready, ElementsAre(Key(5), Key(6)));
}

}  // namespace
}  // namespace genpin
