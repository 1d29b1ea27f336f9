#include "roles/controller/upkeep/takedown_keeper.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>

#include "roles/controller/cutover/rollout_driver.h"
#include "rollout/record/keys.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// A stream of takedowns, so that the version in force is never the acknowledged one.
class TakedownKeeperTest : public testing::Test {
 protected:
  TakedownKeeperTest() {
    pb::ClusterConfig config;
    config.set_format(kControlFormat);
    config.set_cluster_id("sample");
    record = NewRecord(*catalog.CreateConfig(config));
    EXPECT_EQ(catalog.WriteMarker({}), absl::OkStatus());
    for (int i = 0; i < 3; ++i) Bind(Offer());
  }

  TakedownKey Offer() {
    const TakedownKey key = *log.Append({.added = {++items}}, RealEnvironment());
    record.set_takedowns_call(items);
    Keep(50ms);
    return key;
  }
  void Bind(const TakedownKey& key) {
    record.set_acknowledged_takedowns(record.takedowns());
    record.set_takedowns(key.version);
    *record.mutable_takedowns_bound() = TakedownRefOf(key);
  }
  void Keep(Duration later) { EXPECT_EQ(keeper.Keep(record, now += later), absl::OkStatus()); }
  void DamageFirstEntry() {
    const std::string key = StoreLayout::NumberedKey(StoreLayout::kTakedowns, 1);
    ASSERT_TRUE(store.Upload(key, std::string(100, 'x'), "").ok());
  }
  int64_t StoredItems() const {
    return static_cast<int64_t>(log.Read(TakedownsInForce(record)).value_or(Takedowns()).ids->size());
  }

  HookedStore store{absl::UnixEpoch};
  StoreLayout catalog{store};
  TakedownLog log{catalog};
  TakedownKeeper keeper{catalog};
  pb::Record record;
  Instant now = BootClock::now();
  int64_t items = 0;
};

TEST_F(TakedownKeeperTest, StoresAgainAVersionThatWasLostAsItCameIntoForce) {
  const TakedownKey key = Offer();
  const std::vector<StoredObject> entries = *store.List(StoreLayout::kTakedowns);
  for (const StoredObject& entry : entries) ASSERT_TRUE(store.Delete(entry.key).ok());
  Bind(key);
  Keep(5s);
  EXPECT_EQ(StoredItems(), items);
  // Commands of 0.3.0 go on from the highest entry.
  EXPECT_THAT(*catalog.ListNumbers(StoreLayout::kTakedowns), testing::ElementsAre(key.version));
}

TEST_F(TakedownKeeperTest, ANewNodeDoesNotReadEveryRepetitionOfALongChange) {
  std::vector<int64_t> ids(600'000);
  std::iota(ids.begin(), ids.end(), 1);
  for (int day = 0; day < 3; ++day) Bind(*log.Append({.added = ids}, RealEnvironment()));
  Keep(5s);
  record.set_acknowledged_takedowns(record.takedowns());
  Keep(5s);
  const std::vector<TakedownStep> steps = *log.ReadSteps(TakedownsInForce(record), {});
  ASSERT_EQ(steps.size(), 1);
  EXPECT_EQ(steps[0].changes.added, ids);

  const std::string checkpoint =
      StoreLayout::NumberedKey(StoreLayout::kTakedownCheckpoints, record.takedowns());
  ASSERT_TRUE(store.Upload(checkpoint, std::string(100, 'x'), "").ok());
  EXPECT_EQ(StoredItems(), ids.size());
}

// A known issue. Such a command numbers its change by the entries, and succeeds once that is acknowledged.
TEST_F(TakedownKeeperTest, ACommandOfRelease3JustAfterALossTakesItsItemDown) {
  Keep(5s);
  const std::vector<StoredObject> entries = *store.List(StoreLayout::kTakedowns);
  for (const StoredObject& entry : entries) ASSERT_TRUE(store.Delete(entry.key).ok());
  pb::TakedownEntry change;
  change.set_format(2);
  change.add_added(77);
  const uint64_t version =
      *catalog.Append(StoreLayout::kTakedowns, [&](uint64_t) { return StoreLayout::Seal(change); });
  ASSERT_GE(record.acknowledged_takedowns(), version);
  Keep(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(log.Read(TakedownsInForce(record))->ids->contains(77)), "contains(77)");
}

TEST_F(TakedownKeeperTest, MendsADamagedEntryWithinAMinute) {
  DamageFirstEntry();
  Keep(1min);
  EXPECT_EQ(StoredItems(), items);
}

TEST_F(TakedownKeeperTest, SaysSoForAsLongAsItCannotMendTheList) {
  DamageFirstEntry();
  TakedownKeeper restarted(catalog);
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(absl::IsDataLoss(restarted.Keep(record, now += 300ms)));
}

TEST_F(TakedownKeeperTest, LeavesFewVersionsForANodeThatStartsToRead) {
  while (items < 1000) Bind(Offer());
  int reads = 0;
  store.before_read = [&](std::string_view) { ++reads; };
  EXPECT_EQ(StoredItems(), items);
  EXPECT_LT(reads, 250);
}

TEST_F(TakedownKeeperTest, ALeaderMarksOnlyAListThatItsOwnStoreHas) {
  HookedStore copy = store;
  Bind(Offer());
  MemoryEtcd etcd;
  ASSERT_TRUE(etcd.Run({.writes = {{keys::kRecord, record.SerializeAsString()}}}).ok());
  for (HookedStore* own : {&copy, &store}) {
    RolloutDriver driver(etcd, StoreLayout(*own), RealEnvironment(), nullptr);
    EXPECT_EQ(driver.Advance({}, {}).ok(), own == &store);
    EXPECT_EQ(StoreLayout(*own).ReadFence()->takedowns == record.takedowns(), own == &store);
  }
}

}  // namespace
}  // namespace genpin
