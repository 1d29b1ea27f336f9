#include "roles/controller/upkeep/takedown_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <bitset>
#include <numeric>
#include <set>

#include "absl/time/clock.h"
#include "roles/controller/cutover/rollout_driver.h"
#include "rollout/items/item_log.h"
#include "rollout/operator/operator.h"
#include "rollout/record/status/status_view.h"
#include "rollout/record/store/identity.h"
#include "rollout/record/takedowns/test_log.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<int64_t> Ids(int64_t first, size_t count) {
  std::vector<int64_t> all(count);
  std::iota(all.begin(), all.end(), first);
  return all;
}

// The real command and leader, with item 1 taken down. The leader and the gateways act whenever a command
// sleeps.
class TakedownTest : public testing::Test, public Environment {
 protected:
  struct Killed {};

  TakedownTest() {
    pb::ClusterConfig config = sample.record.config();
    config.set_format(kControlFormat);
    EXPECT_TRUE(catalog.CreateConfig(config).ok());
    EXPECT_TRUE(catalog.WriteMarker({}).ok());
    pb::Record record = NewRecord(config);
    EXPECT_EQ(ClaimStore(catalog, 1, record), absl::OkStatus());
    Put(keys::kRecord, record);
    EXPECT_TRUE(etcd->Run({.writes = {{keys::kLeader, "leader#1"}}}).ok());
    StartLeader(*store);
    EXPECT_EQ(Change({.added = {1}}), absl::OkStatus());
  }

  Instant Now() override { return now; }
  uint64_t Random() override { return RealEnvironment().Random(); }
  void Sleep(Duration duration) override {
    if (meanwhile) std::exchange(meanwhile, nullptr)();
    now += duration;
    if (!State().record.ok()) return;
    for (const auto& [name, reads] : gateways) {
      pb::NodeStatus& gateway = sample.nodes.contains(name) ? sample.nodes[name] : sample.AddGateway(name);
      const pb::Record record = Record();
      if (reads) gateway.set_takedowns(record.takedowns());
      if (reads && record.has_takedowns_offered() &&
          TakedownLog(catalog).CheckHolds(KeyOf(record.takedowns_offered())).ok())
        *gateway.mutable_takedowns_read() = record.takedowns_offered();
      Put(keys::Status(name), gateway);
    }
    keeper->Keep(Record(), now).IgnoreError();
    if (writer) written = writer->Advance(State());
    if (driver) driver->Advance({}, {}).IgnoreError();
  }
  void Pass(Duration duration) {
    for (const Instant end = now + duration; now < end;) Sleep(250ms);
  }

  void StartLeader(Store& its_store) {
    const StoreLayout its(its_store);
    writer.emplace(*etcd, its, *this, keeper.emplace(its));
    driver.emplace(*etcd, its, *this, nullptr);
  }
  ClusterState State() const {
    ClusterState state;
    const Etcd::Result all = *etcd->Run({.reads = {keys::kAll}});
    for (const auto& [key, value] : all.values) state.Apply({key, value});
    return state;
  }
  pb::Record Record() { return cluster.ReadRecord().value(); }
  void Put(const std::string& key, const google::protobuf::Message& value) const {
    EXPECT_TRUE(etcd->Run({.writes = {{key, value.SerializeAsString()}}}).ok());
  }
  void Lose(std::string_view prefix) const {
    const std::vector<StoredObject> objects = *store->List(prefix);
    for (const StoredObject& object : objects) ASSERT_TRUE(store->Delete(object.key).ok());
  }
  void WipeEtcdAndRecover() {
    ASSERT_TRUE(etcd->Run({.writes = {{keys::kRecord}}}).ok());
    ASSERT_EQ(cluster.Recover().status(), absl::OkStatus());
  }
  void AddNodeWithRoom(uint64_t mebibytes) const {
    pb::NodeStatus replica;
    replica.set_memory_limit(mebibytes << 20);
    Put(keys::Status("tight"), replica);
  }
  // The gateways are of 0.5.0 until FinishUpgrade.
  void BeginUpgrade() {
    pb::Record record = Record();
    record.set_format(kControlFormat);
    Put(keys::kRecord, record);
  }
  void FinishUpgrade(uint32_t format = kRecordFormat) {
    for (auto& [name, node] : sample.nodes)
      node.mutable_member()->mutable_release()->set_record_format(format);
  }
  void LeaveAsAnEarlierCommand(uint64_t version, const IdChanges& changes) const {
    ASSERT_TRUE(store
                    ->Create(StoreLayout::NumberedKey(StoreLayout::kTakedowns, version),
                             StoreLayout::Seal(TakedownEntryOf(kTakedownChange, changes)))
                    .ok());
  }

  absl::Status Change(const IdChanges& changes) {
    ASSIGN_OR_RETURN(const TakedownOutcome outcome, cluster.ChangeTakedowns(changes));
    return cluster.AwaitTakedowns(outcome);
  }
  // Its command is killed as soon as it is queued.
  void Queue(const IdChanges& changes) {
    meanwhile = [] { throw Killed(); };
    EXPECT_THROW(cluster.ChangeTakedowns(changes).IgnoreError(), Killed);
  }
  // Takes item 1 down again and again, until the clean-up deletes version 2.
  void MoveOnAndCleanUp() {
    for (int i = 0; i < 40; ++i) ASSERT_TRUE(cluster.ChangeTakedowns({.added = {1}}).ok());
    ASSERT_EQ(TakedownLog(catalog).Compact(Record().takedowns()), absl::OkStatus());
    ASSERT_GT(catalog.ListNumbers(StoreLayout::kTakedowns)->front(), 2);
  }
  std::vector<int64_t> List() { return cluster.ListTakedowns().value(); }

  SampleCluster sample{1, 1};
  std::shared_ptr<MemoryEtcd> etcd = std::make_shared<MemoryEtcd>();
  std::shared_ptr<HookedStore> store = std::make_shared<HookedStore>(absl::UnixEpoch);
  const StoreLayout catalog{*store};
  Instant now;
  std::function<void()> meanwhile;
  std::map<std::string, bool> gateways{{"gateway", true}};  // whether each can read
  std::optional<TakedownKeeper> keeper;
  std::optional<TakedownWriter> writer;
  std::optional<RolloutDriver> driver;
  absl::Status written;
  Operator cluster{etcd, store, *this, ModelName::Default()};
};

TEST_F(TakedownTest, AKilledChangeIsShownAndComesBeforeTheNext) {
  Queue({.removed = {1, 2}});
  EXPECT_THAT(*cluster.ListPendingTakedowns(), ElementsAre("remove 2 ids: 1, 2"));
  EXPECT_THAT(StatusText(*cluster.ReadStatus()), HasSubstr("1 pending"));
  ASSERT_EQ(Change({.added = {2}}), absl::OkStatus());
  EXPECT_THAT(List(), ElementsAre(2));
  EXPECT_THAT(*cluster.ListPendingTakedowns(), IsEmpty());
  EXPECT_EQ(cluster.ReadStatus()->takedowns_pending(), 0);
}

TEST_F(TakedownTest, ALeaseOutlastsChangesLeadersAndTheCleanUp) {
  const auto until = [&] { return TakedownLog(catalog).Read(TakedownsInForce(Record()))->lease.until; };
  EXPECT_EQ(until(), 0);
  ASSERT_TRUE(cluster.LeaseTakedowns({2000}).ok());
  ASSERT_TRUE(cluster.ReplaceTakedowns({1, 7}).ok());
  StartLeader(*store);
  MoveOnAndCleanUp();
  EXPECT_EQ(until(), 2000);
  for (const int64_t next : {1000, 0}) {
    ASSERT_TRUE(cluster.LeaseTakedowns({next}).ok());
    EXPECT_EQ(until(), next);
  }
  EXPECT_THAT(List(), ElementsAre(1, 7));
}

TEST_F(TakedownTest, NoLeaseIsGivenWhileAGatewayMayIgnoreIt) {
  BeginUpgrade();
  EXPECT_THAT(cluster.LeaseTakedowns({2000}).status().message(), HasSubstr("finish the upgrade"));
}

TEST_F(TakedownTest, AStreamMakesAVersionASecond) {
  for (int64_t id = 2; id <= 101; ++id) {
    Queue({.added = {id}});
    Sleep(100ms);
  }
  Pass(2s);
  EXPECT_EQ(List(), Ids(1, 101));
  EXPECT_LE(Record().takedowns(), 12);
}

TEST_F(TakedownTest, AChangeThatMostGatewaysCannotReadStaysPendingAndItsOppositeUndoesIt) {
  gateways["gateway"] = false;
  const Instant began = now;
  EXPECT_THAT(Change({.removed = {1}}).message(), HasSubstr("NOT in force yet: it waits for the gateways"));
  EXPECT_LE(now - began, 22s);
  EXPECT_THAT(cluster.ReadStatus()->takedowns_wait_for(), HasSubstr("gateway: has not found it"));
  EXPECT_THAT(List(), ElementsAre(1));
  gateways["gateway"] = true;
  ASSERT_EQ(Change({.added = {1}}), absl::OkStatus());
  Pass(2min);
  EXPECT_THAT(List(), ElementsAre(1));
}

TEST_F(TakedownTest, AFewGatewaysHoldUpOneChangeAndAreNamed) {
  gateways["cut-off"] = true;
  Pass(1s);
  gateways["cut-off"] = false;
  for (const bool first : {true, false}) {
    const Instant began = now;
    EXPECT_THAT(cluster.ChangeTakedowns({.added = {2}})->behind, ElementsAre(HasSubstr("cut-off")));
    EXPECT_EQ(now - began >= 8s, first);
  }
}

TEST_F(TakedownTest, TheTimeToPassAChangeOnCountsFromItsFirstReader) {
  gateways["cut-off"] = true;
  Pass(1s);
  gateways["gateway"] = gateways["cut-off"] = false;
  Queue({.added = {2}});
  Pass(20s);
  gateways["gateway"] = true;
  Pass(7s);
  EXPECT_THAT(Record().takedown_sources(), ElementsAre("gateway"));
  EXPECT_THAT(List(), ElementsAre(1));
  Pass(3s);
  EXPECT_THAT(List(), ElementsAre(1, 2));
}

TEST_F(TakedownTest, EveryNodeTakesItsTurnAsASourceForAsLongAsAGatewayIsBehind) {
  for (int i = 0; i < 20; ++i) {
    gateways[absl::StrCat("gateway", i)] = true;
    Put(keys::Status(absl::StrCat("replica", i)), sample.AddReplica(absl::StrCat("replica", i), 0));
  }
  gateways["gateway"] = false;
  ASSERT_EQ(Change({.added = {2}}), absl::OkStatus());
  std::set<std::string> named;
  for (int second = 0; second < 30; ++second, Pass(1s)) {
    const pb::Record record = Record();
    EXPECT_LE(record.takedown_sources_size(), 9);
    named.insert(record.takedown_sources().begin(), record.takedown_sources().end());
  }
  EXPECT_EQ(named.size(), 40);
  EXPECT_FALSE(named.contains("gateway"));
  *sample.nodes["gateway"].mutable_takedowns_read() = Record().takedowns_bound();
  Pass(2s);
  EXPECT_THAT(Record().takedown_sources(), IsEmpty());
}

TEST_F(TakedownTest, AListThatIsLostAtAnyStepOfAChangeComesBackWithIt) {
  for (int64_t step = 0; step < 8; ++step) {
    Queue({.added = {2 + step}});
    Pass(step * 250ms);
    Lose(StoreLayout::kTakedowns);
    Lose(StoreLayout::kTakedownCheckpoints);
    Pass(20s);
    EXPECT_EQ(List(), Ids(1, 2 + step));
    EXPECT_EQ(Record().acknowledged_takedowns(), Record().takedowns());
  }
}

TEST_F(TakedownTest, AChangeWaitsUntilTheLeaderCouldStoreItAgain) {
  gateways.clear();
  ASSERT_TRUE(etcd->Run({.writes = {{keys::Status("gateway")}}}).ok());
  Queue({.added = {2}});
  for (int step = 0; step < 40; ++step, now += 250ms) writer->Advance(State()).IgnoreError();
  EXPECT_EQ(Record().takedowns_offered().version(), 2);
  EXPECT_THAT(List(), ElementsAre(1));
  Pass(2s);
  EXPECT_THAT(List(), ElementsAre(1, 2));
}

TEST_F(TakedownTest, ADamagedVersionIsNotBuiltOn) {
  Queue({.added = {2}});
  const std::string key = StoreLayout::NumberedKey(StoreLayout::kTakedowns, 1);
  std::string bytes = *store->Get(key);
  bytes.back() ^= 1;
  ASSERT_TRUE(store->Upload(key, bytes, "").ok());
  StartLeader(*store);
  EXPECT_THAT(Change({.added = {3}}).message(), HasSubstr("genpin takedown replace"));
  EXPECT_EQ(*TakedownLog(catalog).Newest(), 1);
}

TEST_F(TakedownTest, AVersionNamesItsCluster) {
  const TakedownKey key = TakedownsInForce(Record());
  EXPECT_TRUE(TakedownLog(catalog, Record().config().cluster_id()).Read(key).ok());
  EXPECT_TRUE(absl::IsDataLoss(TakedownLog(catalog, "another").Read(key).status()));
}

TEST_F(TakedownTest, AChangeToALongListIsWrittenWithoutReadingTheList) {
  ASSERT_EQ(Change({.added = Ids(1, 100'000)}), absl::OkStatus());
  ASSERT_EQ(Change({.added = {-1}}), absl::OkStatus());
  store->before_read = [](std::string_view key) {
    EXPECT_NE(key, StoreLayout::NumberedKey(StoreLayout::kTakedowns, 2));
  };
  ASSERT_EQ(Change({.added = {-2}, .removed = {7}}), absl::OkStatus());
  EXPECT_LT(store->List(StoreLayout::kTakedowns)->back().bytes, 300);
}

TEST_F(TakedownTest, ACommandThatSleptThroughACleanUpLearnsOfItsSuccess) {
  meanwhile = [&] { MoveOnAndCleanUp(); };
  EXPECT_EQ(Change({.added = {2}}), absl::OkStatus());
  EXPECT_THAT(List(), ElementsAre(1, 2));
}

TEST_F(TakedownTest, ALeaderThatSleptThroughACleanUpRepeatsNoRemoval) {
  Queue({.removed = {1}});
  const TakedownKeeper its_list = *keeper;
  TakedownWriter deposed(*etcd, catalog, *this, its_list);
  const std::string key = StoreLayout::NumberedKey(StoreLayout::kTakedowns, 2);
  bool slept = false;
  store->before_create = [&](std::string_view created) {
    if (created == key && !std::exchange(slept, true)) MoveOnAndCleanUp();
  };
  for (int step = 0; step < 40; ++step, Sleep(250ms)) deposed.Advance(State()).IgnoreError();
  ASSERT_TRUE(slept && store->Get(key).ok());
  StartLeader(*store);
  ASSERT_EQ(Change({.added = {2}}), absl::OkStatus());
  EXPECT_THAT(List(), ElementsAre(1, 2));
}

TEST_F(TakedownTest, AListThatNobodyHasKeepsNoReplacementWaiting) {
  meanwhile = [&] {
    Lose(StoreLayout::kTakedowns);
    StartLeader(*store);
  };
  EXPECT_THAT(Change({.added = {2}}).message(), HasSubstr("genpin takedown replace"));
  EXPECT_THAT(Change({.added = {2}}).message(), HasSubstr("nothing was changed"));
  ASSERT_TRUE(cluster.ReplaceTakedowns({3}).ok());
  EXPECT_THAT(List(), ElementsAre(3));
}

TEST_F(TakedownTest, ALeaderOnACopyWritesNothingAndLeavesTheChangeToAnother) {
  HookedStore copy = *store;
  copy.address = "elsewhere";
  StartLeader(copy);
  Queue({.added = {2}});
  Pass(12s);
  EXPECT_THAT(written.message(), HasSubstr("--store"));
  EXPECT_EQ(copy.List(StoreLayout::kTakedowns)->size(), 1);
  StartLeader(*store);
  Pass(2s);
  EXPECT_THAT(List(), ElementsAre(1, 2));
}

TEST_F(TakedownTest, ARemovalInARestoredQueueDoesNotUndoALaterTakedown) {
  for (const bool leader_restarts : {false, true}) {
    Queue({.removed = {1}});
    const int64_t snapshot = etcd->Run({})->revision;
    Pass(2s);
    ASSERT_EQ(Change({.added = {1, 2}}), absl::OkStatus());
    etcd->Restore(snapshot);
    EXPECT_THAT(List(), ElementsAre(1, 2));
    if (leader_restarts) StartLeader(*store);
    ASSERT_EQ(Change({.removed = {2}}), absl::OkStatus());
    EXPECT_THAT(List(), ElementsAre(1));
  }
}

TEST_F(TakedownTest, ARestoredEtcdUsesNoNumberThatWasCleanedUp) {
  const int64_t snapshot = etcd->Run({})->revision;
  for (int64_t id = 2; id <= 40; ++id) ASSERT_TRUE(cluster.ChangeTakedowns({.added = {id}}).ok());
  ASSERT_EQ(TakedownLog(catalog).Compact(40), absl::OkStatus());
  etcd->Restore(snapshot);
  StartLeader(*store);
  driver.reset();
  EXPECT_EQ(cluster.ChangeTakedowns({.added = {41}}).value().version, 41);
  EXPECT_EQ(List(), Ids(1, 41));
}

TEST_F(TakedownTest, AChangeWhoseNumberAnotherHasTakenFails) {
  driver.reset();
  const int64_t snapshot = etcd->Run({})->revision;
  const TakedownOutcome lost = cluster.ChangeTakedowns({.added = {203}}).value();
  etcd->Restore(snapshot);
  Lose(StoreLayout::NumberedKey(StoreLayout::kTakedowns, lost.version));
  StartLeader(*store);
  ASSERT_EQ(Change({.added = {5}}), absl::OkStatus());
  ASSERT_EQ(Record().acknowledged_takedowns(), lost.version);
  EXPECT_THAT(cluster.AwaitTakedowns(lost).message(), HasSubstr("cannot tell"));
}

TEST_F(TakedownTest, EveryWaitEnds) {
  driver.reset();
  const TakedownOutcome outcome = cluster.ChangeTakedowns({.added = {7}}).value();
  const Instant began = now;
  EXPECT_THAT(cluster.AwaitTakedowns(outcome).message(), HasSubstr("no controller has confirmed"));
  writer.reset();
  ASSERT_TRUE(etcd->Run({.writes = {{keys::kLeader}}}).ok());
  EXPECT_THAT(Change({.added = {8}}).message(), HasSubstr("a controller: none is running. It stays pending"));
  ASSERT_TRUE(etcd->Run({.writes = {{keys::kRecord}}}).ok());
  EXPECT_THAT(cluster.AwaitTakedowns(outcome).message(), HasSubstr("genpin recover"));
  EXPECT_EQ(std::chrono::floor<std::chrono::minutes>(now - began), 3 * 2min);
}

class StoreThatDeniesChanges final : public MemoryStore {
 public:
  explicit StoreThatDeniesChanges(const MemoryStore& objects) : MemoryStore(objects) {}

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    return key.starts_with(StoreLayout::kTakedownChanges) ? absl::PermissionDeniedError("denied")
                                                          : MemoryStore::Read(key, offset, sink);
  }
};

TEST_F(TakedownTest, AChangeThatTheLeaderCannotReadIsNotCalledPending) {
  StoreThatDeniesChanges denying(*store);
  StartLeader(denying);
  EXPECT_THAT(Change({.added = Ids(7, 1000)}).message(),
              HasSubstr("denied. It is DROPPED as soon as another is queued"));
}

TEST_F(TakedownTest, AShortChangeThatWasCalledPendingTakesEffectThoughTheStoreLosesIt) {
  writer.reset();
  ASSERT_THAT(Change({.added = {7, 8}}).message(), HasSubstr("It stays pending"));
  Lose(StoreLayout::kTakedownChanges);
  StartLeader(*store);
  Pass(2 * LogWriter::kPatienceWithMissing);
  ASSERT_EQ(Change({.removed = {8}}), absl::OkStatus());
  EXPECT_THAT(List(), ElementsAre(1, 7));
}

TEST_F(TakedownTest, ALongPendingChangeThatTheStoreLosesShowsUntilItIsRepeated) {
  const auto failures = [&] {
    std::vector<std::string> problems;
    for (const auto status = cluster.ReadStatus(); const std::string& problem : status->problems()) {
      if (problem.starts_with("a pending takedown has failed")) problems.push_back(problem);
    }
    return problems;
  };
  writer.reset();
  for (const int64_t first : {100, 2000})
    ASSERT_THAT(Change({.added = Ids(first, 1000)}).message(), HasSubstr("It stays pending"));
  Lose(StoreLayout::kTakedownChanges);
  StartLeader(*store);
  ASSERT_EQ(Change({.added = {7}}), absl::OkStatus());
  EXPECT_THAT(failures(),
              testing::UnorderedElementsAre(HasSubstr("1000 ids: 100, "), HasSubstr("1000 ids: 2000, ")));
  std::vector<int64_t> again = Ids(100, 1000);
  std::ranges::reverse(again);
  ASSERT_EQ(Change({.added = again}), absl::OkStatus());
  EXPECT_THAT(failures(), ElementsAre(HasSubstr("1000 ids: 2000, ")));
  ASSERT_EQ(cluster.ReplaceTakedowns({7}).status(), absl::OkStatus());
  EXPECT_THAT(failures(), IsEmpty());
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
  EXPECT_EQ(List(), Ids(-1, 200'001));
  EXPECT_THAT(*store->List(StoreLayout::kTakedownChanges), IsEmpty());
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
  Queue({.added = Ids(150'000, 50'000)});
  EXPECT_THAT(cluster.ChangeTakedowns({.added = Ids(200'000, 50'000)}).status().message(),
              HasSubstr("nothing was changed: a list of 250000 ids needs"));
}

TEST_F(TakedownTest, LongChangesReachTheNodesOneAtATimeAndWithoutWhatIsListed) {
  AddNodeWithRoom(8);
  gateways["gateway"] = false;
  for (int i = 0; i < 3; ++i) Queue({.added = Ids(0, 200'000)});
  Pass(30s);
  EXPECT_EQ(*TakedownLog(catalog).Newest(), 2);
  gateways["gateway"] = true;
  EXPECT_EQ(cluster.ChangeTakedowns({.added = Ids(0, 200'000)}).value().version, 5);
  EXPECT_LT(store->List(StoreLayout::kTakedowns)->back().bytes, 300);
}

TEST_F(TakedownTest, TheListHasALimit) {
  const auto refusal = [&](const IdChanges& changes) {
    return cluster.ChangeTakedowns(changes).status().ToString();
  };
  EXPECT_THAT(refusal({.added = Ids(1, kMostTakedowns + 1)}), HasSubstr("the most is"));
  EXPECT_TRUE(absl::IsInvalidArgument(cluster.ReplaceTakedowns(Ids(1, kMostTakedowns + 1)).status()));
  EXPECT_EQ(refusal({.added = Ids(1, kMostTakedowns)}), "OK");
  EXPECT_THAT(refusal({.added = {1, -1}}), HasSubstr("the most is"));
  Queue({.removed = {2}});
  EXPECT_EQ(refusal({.added = {1, -1}}), "OK");
}

// Each key is a call to etcd, and in a stream several commands wait at any time.
TEST_F(TakedownTest, AWaitingCommandReadsLittle) {
  writer.reset();
  driver.reset();
  size_t keys = 0;
  etcd->before_run = [&](const Etcd::Transaction& run) {
    // The others are this test's own.
    keys += std::ranges::count_if(
        run.reads, [](const std::string& key) { return key != keys::kAll && key != keys::kRecord; });
  };
  const Instant began = now;
  ASSERT_FALSE(cluster.ChangeTakedowns({.added = {2}}).ok());
  EXPECT_LT(keys, 6 * ((now - began) / 1s));
}

TEST_F(TakedownTest, ALeaderOfTheEarlierReleaseIsGivenNoChange) {
  BeginUpgrade();
  pb::ControllerReport report;
  report.set_name("leader");
  Put(std::string(keys::kControllers) + "leader#1", report);
  EXPECT_THAT(Change({.added = {2}}).message(), HasSubstr("nothing was changed: the leading controller"));
  EXPECT_THAT(*cluster.ListPendingTakedowns(), IsEmpty());
}

TEST_F(TakedownTest, EarlierReleasesAreLockedOutOnceNoneOfThemRuns) {
  const auto format_after_a_minute = [&] {
    Pass(1min);
    return Record().format();
  };
  BeginUpgrade();
  EXPECT_EQ(Change({.added = {2}}), absl::OkStatus());
  EXPECT_EQ(format_after_a_minute(), 1);
  FinishUpgrade();
  const std::string standby = std::string(keys::kControllers) + "standby#1";
  Put(standby, pb::ControllerReport());
  EXPECT_EQ(format_after_a_minute(), 1);
  ASSERT_TRUE(etcd->Run({.writes = {{standby}, {keys::Plan("absent"), ""}}}).ok());
  EXPECT_EQ(format_after_a_minute(), 1);
  ASSERT_TRUE(etcd->Run({.writes = {{keys::Plan("absent")}}}).ok());
  EXPECT_EQ(format_after_a_minute(), 2);
  EXPECT_EQ(format_after_a_minute(), 2);
  FinishUpgrade(kRecordFormatOf07);
  EXPECT_EQ(format_after_a_minute(), 3);
  FinishUpgrade(kNewestRecordFormat);
  EXPECT_EQ(format_after_a_minute(), 4);
}

TEST_F(TakedownTest, WhatAnEarlierCommandLeftNeverTakesEffect) {
  BeginUpgrade();
  LeaveAsAnEarlierCommand(2, {.removed = {1}});
  LeaveAsAnEarlierCommand(4, {.added = {9}});  // after a gap, as in a copy of a running store
  EXPECT_THAT(Change({.added = {2}}).message(), HasSubstr("the end of the upgrade"));
  FinishUpgrade();
  ASSERT_EQ(Change({.added = {3}}), absl::OkStatus());
  StartLeader(*store);
  ASSERT_EQ(Change({.added = {4}}), absl::OkStatus());
  EXPECT_THAT(List(), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(*store->List(StoreLayout::kTakedownCheckpoints), IsEmpty());
}

// Versions 2 to 5 set a long lease, a fence, a shorter lease and an id. Any of the five may be lost, and
// etcd.
class LostTerms : public TakedownTest, public testing::WithParamInterface<unsigned> {};
INSTANTIATE_TEST_SUITE_P(, LostTerms, testing::Range(0U, 64U));

TEST_P(LostTerms, AReplacementLowersNoFenceAndLengthensNoLease) {
  const int64_t until = absl::ToUnixSeconds(absl::Now() + absl::Hours(24));
  pb::ItemLogEntry change;
  change.set_format(kItemLogFormat);
  change.add_streams()->add_recent(SegmentName::After({}, 1, std::string(64, 'a')).ToString());
  ASSERT_TRUE(store->Create(StoreLayout::NumberedKey(ItemLog::kEntries, 1), StoreLayout::Seal(change)).ok());
  ASSERT_TRUE(cluster.LeaseTakedowns({until + 1000}).ok() && cluster.RequireItemPosition(1).ok());
  ASSERT_TRUE(cluster.LeaseTakedowns({until}).ok() && Change({.added = {2}}).ok());

  const std::bitset<6> lost(GetParam());
  for (uint64_t version = 1; version <= 5; ++version) {
    if (lost[version]) Lose(StoreLayout::NumberedKey(StoreLayout::kTakedowns, version));
  }
  StartLeader(*store);
  if (lost[0]) WipeEtcdAndRecover();
  ASSERT_EQ(cluster.ReplaceTakedowns({7}).status(), absl::OkStatus());
  const Takedowns list = TakedownLog(catalog).Read(TakedownsInForce(Record())).value();
  EXPECT_EQ(list.item_position, 1);
  if (lost[0] && lost[5]) {
    EXPECT_THAT(list.lease.until,
                testing::AllOf(testing::Gt(0), testing::Le(absl::ToUnixSeconds(absl::Now()))));
  } else {
    EXPECT_EQ(list.lease.until, until);
  }
}

TEST_F(TakedownTest, AClusterThatNeverHadALeaseGetsNoneByALoss) {
  Lose(StoreLayout::kTakedowns);
  StartLeader(*store);
  WipeEtcdAndRecover();
  ASSERT_EQ(cluster.ReplaceTakedowns({7}).status(), absl::OkStatus());
  EXPECT_EQ(TakedownLog(catalog).Read(TakedownsInForce(Record()))->lease.until, 0);
}

TEST_F(TakedownTest, AVersionThatIsPendingOnALostListKeepsNoReplacementWaiting) {
  gateways["gateway"] = false;
  Queue({.added = {2}});
  Pass(2s);
  ASSERT_EQ(*TakedownLog(catalog).Newest(), 2);
  Lose(StoreLayout::NumberedKey(StoreLayout::kTakedowns, 1));
  StartLeader(*store);
  sample.nodes.erase("gateway");  // It restarts, and has no list.
  Pass(15s);
  gateways["gateway"] = true;
  ASSERT_EQ(cluster.ReplaceTakedowns({1, 2}).status(), absl::OkStatus());
  EXPECT_THAT(List(), ElementsAre(1, 2));
}

TEST_F(TakedownTest, GatewaysThatHaveStoppedAlreadyBlockNothing) {
  gateways.insert({{"stopped-a", false}, {"stopped-b", false}});
  EXPECT_EQ(Change({.added = {2}}), absl::OkStatus());
}

TEST_F(TakedownTest, ARecoveryPassesOverALostClustersVersion) {
  const HookedStore early = *store;
  const int64_t snapshot = etcd->Run({})->revision;
  ASSERT_TRUE(Change({.added = {2}}).ok() && Change({.added = {3}}).ok());
  HookedStore late = std::exchange(*store, early);
  for (const char* key : {"default/takedowns/0000000003", "default/takedown-heads/0000000003"})
    ASSERT_TRUE(store->Create(key, *late.Get(key)).ok());
  etcd->Restore(snapshot);
  sample.nodes.erase("gateway");
  StartLeader(*store);
  ASSERT_EQ(Change({.added = {4}}), absl::OkStatus());
  WipeEtcdAndRecover();
  ASSERT_EQ(Record().takedowns(), 2);
  EXPECT_THAT(List(), ElementsAre(1, 4));
}

TEST_F(TakedownTest, TheNewestWholeListIsOneThatCanBeRead) {
  ASSERT_TRUE(Change({.added = {2}}).ok() && Change({.added = {3}}).ok());
  for (uint64_t version = 3; version > 0; --version) {
    ASSERT_TRUE(
        store->Replace(StoreLayout::NumberedKey(StoreLayout::kTakedowns, version), std::string(100, 'x'))
            .ok());
    EXPECT_EQ(cluster.ListTakedowns(/*newest_whole=*/true).value_or(std::vector<int64_t>{-1}),
              Ids(1, version - 1));
  }
}

}  // namespace
}  // namespace genpin
