#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <latch>
#include <numeric>
#include <thread>

#include "rollout/operator/operator.h"
#include "rollout/operator/takedown_writers.h"
#include "rollout/record/keys.h"
#include "rollout/record/takedowns/takedown_log.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr char kLastSign[] = "killed";

std::vector<int64_t> Ids(int64_t first, size_t count) {
  std::vector<int64_t> all(count);
  std::iota(all.begin(), all.end(), first);
  return all;
}

// One gateway and a leader, which act whenever a command sleeps.
class TakedownTest : public testing::Test, public Environment {
 protected:
  TakedownTest() {
    pb::ClusterConfig config = sample.record.config();
    config.set_format(kControlFormat);
    EXPECT_TRUE(StoreLayout(*store).CreateConfig(config).ok());
    Put(keys::kRecord, NewRecord(config));
    EXPECT_TRUE(etcd->Run({.writes = {{keys::kLeader, "leader#1"}}}).ok());
    pb::ControllerReport report;
    report.set_name("leader");
    Put(std::string(keys::kControllers) + "leader#1", report);
    Report();
    EXPECT_TRUE(cluster.ChangeTakedowns({.added = {1}}).ok());
  }

  Instant Now() override { return now; }
  uint64_t Random() override { return RealEnvironment().Random(); }
  void Sleep(Duration duration) override {
    now += duration;
    RenewSigns();
    if (meanwhile) std::exchange(meanwhile, nullptr)();
    Report();
  }

  void Put(const std::string& key, const google::protobuf::Message& value) const {
    EXPECT_TRUE(etcd->Run({.writes = {{key, value.SerializeAsString()}}}).ok());
  }
  void Report() {
    const absl::StatusOr<TakedownKey> newest = log.KeyAt(*log.Newest());
    if (!newest.ok()) return;
    pb::NodeStatus& gateway = sample.AddGateway("gateway");
    *gateway.mutable_takedowns_read() = TakedownRefOf(*newest);
    if (gateway_reads) Put(keys::Status("gateway"), gateway);
    if (now >= leader_reads_from) Put(keys::kTakedownsRead, TakedownRefOf(*newest));
  }
  // Of the commands that wait, but for one that was killed.
  void RenewSigns() {
    const Etcd::Result signs = *etcd->Run({.reads = {keys::kTakedownWriters}});
    for (const auto& [key, sign] : signs.values) {
      if (sign == kLastSign ? now < end_of_lease : now < next_signs) continue;
      const auto next = sign == kLastSign ? std::nullopt : std::optional(std::to_string(Random()));
      ASSERT_TRUE(etcd->Run({.writes = {{key, next}}}).ok());
    }
    if (now >= next_signs) next_signs = now + 2s;
  }
  // A command that was killed, and whose lease etcd has just renewed as it started.
  void LeaveWithKey(const IdChanges& changes) {
    ASSERT_TRUE(
        etcd->Run({.writes = {{keys::TakedownWriter(log.Append(changes, *this)->version), kLastSign}}}).ok());
    end_of_lease = now + 6s;
  }
  void Lose(uint64_t version) const {
    ASSERT_TRUE(store->Delete(StoreLayout::NumberedKey(StoreLayout::kTakedowns, version)).ok());
  }

  // The change of a command that waits, or that has died and whose lease has run out.
  void Leave(const IdChanges& changes, bool alive) {
    const uint64_t version = log.Append(changes, *this)->version;
    if (alive) SetAlive(version, true);
  }
  void SetAlive(uint64_t version, bool alive) const {
    const auto value = alive ? std::optional<std::string>("waiting") : std::nullopt;
    ASSERT_TRUE(etcd->Run({.writes = {{keys::TakedownWriter(version), value}}}).ok());
  }
  void AddNodeWithRoom(uint64_t mebibytes) const {
    pb::NodeStatus replica;
    replica.set_memory_limit(mebibytes << 20);
    Put(keys::Status("tight"), replica);
  }
  void Acknowledge() {
    pb::Record record = *cluster.ReadRecord();
    ASSERT_EQ(StoreLayout(*store).WriteMarker(FenceOf(record)), absl::OkStatus());
    record.set_acknowledged_takedowns(record.takedowns());
    Put(keys::kRecord, record);
  }

  // A `replace` that is stopped once the gateway has read it. `then` comes just before it withdraws.
  absl::Status StopAReplacement(const std::function<void()>& then = [] {}) {
    const auto stopped = [&, began = now] {
      if (now == began) return false;
      then();
      return true;
    };
    return cluster.ReplaceTakedowns({99}, stopped).status();
  }

  // The list after an addition that sees a removal's command alive, and stands still while that is killed.
  std::vector<int64_t> ListAfterAStall(bool in_its_write) {
    Leave({.removed = {1}}, /*alive=*/true);
    bool killed = false;
    bool looked = false;
    const Instant began = now;  // no sign counts at first sight
    next_signs = now;
    etcd->before_run = [&](const Etcd::Transaction& transaction) {
      const auto reads = [&](const char* key) { return std::ranges::count(transaction.reads, key) > 0; };
      const bool after_look = std::exchange(looked, reads(keys::kTakedownWriters)) && reads(keys::kRecord);
      const bool binds =
          !transaction.expect.empty() && ParseRecord(*transaction.writes[0].value)->takedowns() == 3;
      if (!(in_its_write ? binds : after_look && now > began) || std::exchange(killed, true)) return;
      SetAlive(2, false);
      now += 8s;
    };
    EXPECT_TRUE(cluster.ChangeTakedowns({.added = {2}}).ok());
    EXPECT_TRUE(killed);
    etcd->before_run = nullptr;
    return *cluster.ListTakedowns();
  }

  SampleCluster sample{1, 1};
  std::shared_ptr<MemoryEtcd> etcd = std::make_shared<MemoryEtcd>();
  std::shared_ptr<HookedStore> store = std::make_shared<HookedStore>(absl::UnixEpoch);
  TakedownLog log{StoreLayout(*store)};
  Instant now;
  std::function<void()> meanwhile;
  bool gateway_reads = true;
  Instant leader_reads_from;
  Instant next_signs;
  Instant end_of_lease;
  Operator cluster{etcd, store, *this};
};

// Each key is a call to etcd, and in a stream several commands wait at any time.
TEST_F(TakedownTest, AWaitingCommandReadsOnlyWhatTellsWhoHasItsVersion) {
  const auto keys_read_in = [&](Duration wait) {
    leader_reads_from = now + wait;
    size_t keys = 0;
    etcd->before_run = [&](const Etcd::Transaction& run) { keys += run.reads.size(); };
    EXPECT_TRUE(cluster.ChangeTakedowns({.added = {2}}).ok());
    etcd->before_run = nullptr;
    return keys;
  };
  const size_t in_five_more_looks = keys_read_in(1400ms) - keys_read_in(400ms);
  EXPECT_EQ(in_five_more_looks, 5 * (5 + 1));  // one is this test's own
}

TEST_F(TakedownTest, AChangeWhoseNumberAnotherHasTakenFails) {
  for (const int later_changes : {1, 2}) {
    meanwhile = [&] {
      Lose(*log.Newest());
      for (int i = 0; i < later_changes; ++i) ASSERT_TRUE(cluster.ChangeTakedowns({.added = {5}}).ok());
    };
    EXPECT_THAT(cluster.ChangeTakedowns({.added = {203}}).status().message(), HasSubstr("NOT in force"));
    EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 5));
  }
}

TEST_F(TakedownTest, AChangeIsKnownByTheListOnceItsVersionIsCleanedUp) {
  for (const bool undone : {false, true}) {
    meanwhile = [&] {
      uint64_t version = 0;
      for (int i = 0; i < 20; ++i)
        version = cluster.ChangeTakedowns({.removed = {undone ? 203 : 5}})->key.version;
      ASSERT_EQ(log.Compact(version), absl::OkStatus());
    };
    EXPECT_EQ(cluster.ChangeTakedowns({.added = {203}}).ok(), !undone);
  }
}

TEST_F(TakedownTest, AChangeThatFailsDoesNotComeWithTheNext) {
  const std::vector<std::function<absl::Status()>> failures = {
      [&] { return cluster.ChangeTakedowns({.removed = {1}}).status(); },
      [&] { return cluster.ChangeTakedowns({.added = {1, 7}}).status(); },
      [&] { return cluster.ReplaceTakedowns({7}).status(); },
      [&] {
        return cluster.ChangeTakedowns({.removed = {1}}, [&, began = now] { return now > began; }).status();
      },
  };
  for (const auto& fail : failures) {
    gateway_reads = false;
    EXPECT_THAT(fail().message(), HasSubstr("NOT in force"));
    gateway_reads = true;
    ASSERT_TRUE(cluster.ChangeTakedowns({.added = {2}}).ok());
    EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 2));
  }
}

TEST_F(TakedownTest, AWithdrawnChangeIsNotPutInForceWithoutItsWithdrawal) {
  meanwhile = [&] {
    EXPECT_THAT(StopAReplacement().message(), testing::EndsWith("has been withdrawn"));
    gateway_reads = false;
    meanwhile = [&] { gateway_reads = true; };
  };
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {8}}).ok());
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 8));
}

TEST_F(TakedownTest, NorIfItIsWithdrawnJustBeforeAnothersWriteOfTheRecord) {
  // The replacement is version 2. The addition is 3, and pauses between its look at the log and its write.
  std::latch paused(1);
  std::latch withdrawn(1);
  std::jthread adding;
  const absl::Status stopped = StopAReplacement([&] {
    meanwhile = [&] {
      store->before_read = [&](std::string_view key) {
        if (key != StoreLayout::NumberedKey(StoreLayout::kTakedowns, 3) || paused.try_wait()) return;
        paused.count_down();
        withdrawn.wait();
      };
    };
    adding = std::jthread([&] { EXPECT_TRUE(cluster.ChangeTakedowns({.added = {8}}).ok()); });
    paused.wait();
  });
  withdrawn.count_down();
  adding.join();
  EXPECT_THAT(stopped.message(), testing::EndsWith("has been withdrawn"));
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 8));
}

TEST_F(TakedownTest, AChangeThatGoesIntoForceAsItIsWithdrawnIsUndoneAtOnce) {
  const absl::Status stopped =
      StopAReplacement([&] { ASSERT_TRUE(cluster.ChangeTakedowns({.added = {8}}).ok()); });
  EXPECT_THAT(stopped.message(), HasSubstr("Another command had put it in force"));
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 8));
}

TEST_F(TakedownTest, AListAfterARestoreOfEtcdHasWhatWasAcknowledgedSince) {
  const pb::Record snapshot = *cluster.ReadRecord();
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {203}}).ok());
  ASSERT_EQ(StoreLayout(*store).WriteMarker(FenceOf(*cluster.ReadRecord())), absl::OkStatus());
  Put(keys::kRecord, snapshot);
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 203));
}

TEST_F(TakedownTest, AChangeWaitsUntilTheLeaderCouldStoreItAgain) {
  leader_reads_from = now + 5s;
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {2}}).ok());
  EXPECT_GE(now, leader_reads_from);
  leader_reads_from = Instant::max();
  EXPECT_TRUE(cluster.ChangeTakedowns({.added = {3}}).ok());
}

TEST_F(TakedownTest, ALeaderOfAnEarlierReleaseIsNotHeldToAnothersWord) {
  gateway_reads = false;
  leader_reads_from = Instant::max();
  ASSERT_TRUE(etcd->Run({.writes = {{keys::Status("gateway")}}}).ok());
  EXPECT_THAT(cluster.ChangeTakedowns({.added = {2}}).status().message(), HasSubstr("the controller"));
  ASSERT_TRUE(etcd->Run({.writes = {{std::string(keys::kControllers) + "leader#1"}}}).ok());
  EXPECT_TRUE(cluster.ChangeTakedowns({.added = {2}}).ok());
}

TEST_F(TakedownTest, OneWriteOfTheRecordDoesForABurst) {
  meanwhile = [&] {
    for (const int64_t id : {3, 4}) Leave({.added = {id}}, /*alive=*/true);
  };
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {2}}).ok());
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 2, 3, 4));

  // With another's change waiting, a command leaves the call to that one.
  const uint64_t call = cluster.ReadRecord()->takedowns_call();
  Leave({.added = {5}}, /*alive=*/true);
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {6}}).ok());
  EXPECT_EQ(cluster.ReadRecord()->takedowns_call(), call);
}

TEST_F(TakedownTest, ALongChangeIsRefusedIfANodeLacksTheMemoryAndAShortOneNotYet) {
  pb::NodeStatus replica;
  replica.set_memory_limit(100 << 20);
  replica.set_reserved_memory(40 << 20);
  pb::GenerationStatus& shard = *replica.add_generations();
  shard.set_state(pb::GenerationStatus::READY);
  shard.set_load_bytes(50 << 20);
  Put(keys::Status("tight"), replica);
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = Ids(0, 200'000)}).ok());
  for (const absl::Status& status : {cluster.ChangeTakedowns({.added = Ids(200'000, 300'000)}).status(),
                                     cluster.ReplaceTakedowns(Ids(0, 500'000)).status()})
    EXPECT_THAT(status.message(), HasSubstr("nothing was changed: a list of 500000 ids needs"));
  replica.set_memory_limit(90 << 20);
  Put(keys::Status("tight"), replica);
  EXPECT_TRUE(cluster.ChangeTakedowns({.added = {-1}}).ok());
}

// A table has room for 229,376 ids in 2.25 MiB, and then for 458,752 in 4.5.
TEST_F(TakedownTest, AShortChangeIsRefusedOnlyIfItDoublesTablesThatThenDoNotFit) {
  AddNodeWithRoom(8);
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = Ids(0, 229'000)}).ok());
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = Ids(0, 1000)}).ok());  // again
  EXPECT_THAT(cluster.ChangeTakedowns({.added = Ids(229'000, 1000)}).status().message(),
              HasSubstr("nothing was changed: a list of 230000 ids needs"));
  AddNodeWithRoom(1);
  EXPECT_TRUE(cluster.ChangeTakedowns({.added = {-1}}).ok());
  EXPECT_TRUE(cluster.ChangeTakedowns({.removed = {0}}).ok());
  AddNodeWithRoom(10);
  EXPECT_TRUE(cluster.ChangeTakedowns({.added = Ids(229'000, 1000)}).ok());
}

TEST_F(TakedownTest, TheRoomForAChangeIsCountedWithOneThatComesFirst) {
  AddNodeWithRoom(8);
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = Ids(0, 150'000)}).ok());
  bool first = true;
  store->before_create = [&](std::string_view) {
    if (std::exchange(first, false)) Leave({.added = Ids(150'000, 50'000)}, /*alive=*/true);
  };
  EXPECT_THAT(cluster.ChangeTakedowns({.added = Ids(200'000, 50'000)}).status().message(),
              HasSubstr("nothing was changed: a list of 250000 ids needs"));
}

TEST_F(TakedownTest, AlsoWithTheListsThatNodesHoldForChangesThatWait) {
  AddNodeWithRoom(8);
  Leave({.added = Ids(0, 200'000)}, /*alive=*/false);
  // One that was killed does not keep its repetition out.
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = Ids(0, 200'000)}).ok());
  for (int i = 0; i < 2; ++i) Leave({.added = Ids(0, 200'000)}, /*alive=*/true);
  for (const absl::Status& status : {cluster.ChangeTakedowns({.added = Ids(0, 200'000)}).status(),
                                     cluster.ReplaceTakedowns(Ids(0, 200'000)).status()})
    EXPECT_THAT(status.message(), HasSubstr("other long changes are waiting"));
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {-1}}).ok());
  EXPECT_TRUE(cluster.ChangeTakedowns({.added = Ids(0, 200'000)}).ok());
}

// Without Sleep, which would renew the key in the command's place.
TEST_F(TakedownTest, ACommandShowsItselfForAsLongAsItWaits) {
  TakedownWriters waiting(*etcd, *this);
  TakedownWriters other(*etcd, *this);
  ASSERT_TRUE(other.Look().ok());
  for (int second = 0; second < 20; ++second, now += 1s) {
    waiting.ShowAlive(2);
    EXPECT_THAT(*other.FindSilent(0, 2), ElementsAre(1)) << second;
  }
  now += 6s;
  EXPECT_THAT(*other.FindSilent(0, 2), ElementsAre(1, 2));
}

TEST(TakedownWriters, ACommandThatHangsInACallStillShowsItself) {
  MemoryEtcd etcd;
  TakedownWriters hanging(etcd, RealEnvironment());
  TakedownWriters other(etcd, RealEnvironment());
  hanging.KeepShowingAlive(2);
  for (int tries = 0; tries < 600 && other.FindSilent(0, 2)->size() == 2; ++tries)
    RealEnvironment().Sleep(100ms);
  EXPECT_THAT(*other.FindSilent(0, 2), ElementsAre(1));
}

// An open fault.
TEST_F(TakedownTest, AGatewayWithoutTheStoreIsStillStoppedByAChange) {
  pb::NodeStatus& cut_off = sample.AddGateway("cut-off");
  *cut_off.mutable_takedowns_read() = TakedownRefOf(*log.KeyAt(1));
  Put(keys::Status("cut-off"), cut_off);
  const TakedownOutcome outcome = cluster.ChangeTakedowns({.added = {2}}).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(outcome.behind, testing::IsEmpty()), "cut-off");
}

TEST_F(TakedownTest, TheChangesOfCommandsThatWereKilledDoNotComeWithTheNext) {
  Leave({.removed = {1}}, /*alive=*/false);
  Leave({.added = {3}}, /*alive=*/true);
  ASSERT_TRUE(log.Replace({4}, 0, *this).ok());
  Leave({.added = {2, 5}}, /*alive=*/false);
  EXPECT_EQ(cluster.ChangeTakedowns({.added = {2}})->abandoned, 3);
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 2, 3));
}

TEST_F(TakedownTest, NorIfEtcdHasRenewedTheirLeases) {
  LeaveWithKey({.removed = {1}});
  Leave({.added = {3}}, /*alive=*/true);
  EXPECT_EQ(cluster.ChangeTakedowns({.added = {2}})->abandoned, 1);
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 2, 3));

  // Here the last sign is new to the command, but may be as old as the outage.
  meanwhile = [&] {
    now += 20s;
    LeaveWithKey({.removed = {1}});
  };
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {4}}).ok());
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 2, 3, 4));
}

TEST_F(TakedownTest, NorWithOneThatStoodStillAfterItSawThemAlive) {
  EXPECT_THAT(ListAfterAStall(/*in_its_write=*/false), ElementsAre(1, 2));
}

TEST_F(TakedownTest, ACommandThatIsSlowEachTimeStillCarriesThoseThatWait) {
  Leave({.added = {3}}, /*alive=*/true);
  const Instant began = now;
  int stalls = 0;
  bool looked = false;
  next_signs = now;
  etcd->before_run = [&](const Etcd::Transaction& transaction) {
    const auto reads = [&](const char* key) { return std::ranges::count(transaction.reads, key) > 0; };
    const bool after_look = std::exchange(looked, reads(keys::kTakedownWriters)) && reads(keys::kRecord);
    if (!after_look || now == began || ++stalls > 20) return;
    now += 8s;
    RenewSigns();
  };
  EXPECT_EQ(cluster.ChangeTakedowns({.added = {2}})->abandoned, 0);
  etcd->before_run = nullptr;
  EXPECT_GT(stalls, 0);
  EXPECT_LT(stalls, 20);
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 2, 3));
}

// An open fault.
TEST_F(TakedownTest, AWriteThatIsHeldUpStillBringsAKilledChange) {
  const std::vector<int64_t> list = ListAfterAStall(/*in_its_write=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list, ElementsAre(1, 2)), "list");
}

TEST_F(TakedownTest, NorWithOneThatWasStoredBefore) {
  meanwhile = [&] { Leave({.removed = {1}}, /*alive=*/false); };
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {2}}).ok());
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 2));
}

TEST_F(TakedownTest, TheChangeOfAnEarlierReleasesCommandIsNotWithdrawn) {
  pb::TakedownEntry entry;
  entry.set_format(2);
  entry.add_added(3);
  ASSERT_TRUE(
      store->Create(StoreLayout::NumberedKey(StoreLayout::kTakedowns, 2), StoreLayout::Seal(entry)).ok());
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {2}}).ok());
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 2, 3));
}

TEST_F(TakedownTest, ACommandIsNotTakenForDeadWhileItsLeaseLasts) {
  Leave({.added = {3}}, /*alive=*/true);
  next_signs = now + 5s;
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {2}}).ok());
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 2, 3));
}

TEST_F(TakedownTest, ACommandThatWasTakenForDeadFails) {
  meanwhile = [&] {
    SetAlive(2, false);
    ASSERT_TRUE(cluster.ChangeTakedowns({.added = {8}}).ok());
  };
  EXPECT_THAT(cluster.ChangeTakedowns({.added = {7}}).status().message(), HasSubstr("was held up"));
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 8));
}

TEST_F(TakedownTest, AlsoIfEtcdHasLostThatItsChangeWasInForce) {
  const pb::Record snapshot = *cluster.ReadRecord();
  const TakedownOutcome outcome = *cluster.ChangeTakedowns({.added = {7}});
  Put(keys::kRecord, snapshot);
  SetAlive(outcome.stored.version, false);
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {8}}).ok());
  Acknowledge();
  EXPECT_THAT(cluster.AwaitTakedowns(outcome).message(), HasSubstr("was held up"));
}

TEST_F(TakedownTest, TheWaitForAnAcknowledgementEnds) {
  const TakedownOutcome outcome = *cluster.ChangeTakedowns({.added = {7}});
  const auto await = [&] {
    const Instant began = now;
    const absl::Status status = cluster.AwaitTakedowns(outcome, [&](const pb::ClusterStatus&) {
      now += 10s;
      return now - began < 10min ? absl::OkStatus() : absl::CancelledError("it hangs");
    });
    EXPECT_GE(now - began, 2min);
    EXPECT_TRUE(absl::IsDeadlineExceeded(status)) << status;
    return std::string(status.message());
  };
  EXPECT_THAT(await(), HasSubstr("no controller has confirmed"));
  ASSERT_TRUE(etcd->Run({.writes = {{keys::kRecord, std::nullopt}}}, 1s).ok());
  EXPECT_THAT(await(), HasSubstr("genpin recover"));
}

TEST_F(TakedownTest, AChangeThatIsAcknowledgedAsItsCommandIsTakenForDeadStands) {
  const pb::Record snapshot = *cluster.ReadRecord();
  const TakedownOutcome outcome = *cluster.ChangeTakedowns({.added = {7}});
  Put(keys::kRecord, snapshot);
  SetAlive(outcome.stored.version, false);
  store->before_create = [&](std::string_view key) {
    if (!key.starts_with("default/takedown-notices/")) return;
    ASSERT_EQ(StoreLayout(*store).WriteMarker({.takedowns = outcome.key.version}), absl::OkStatus());
  };
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {8}}).ok());
  EXPECT_THAT(*cluster.ListTakedowns(), ElementsAre(1, 7, 8));
}

}  // namespace
}  // namespace genpin
