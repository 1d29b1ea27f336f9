#include "roles/controller/upkeep/takedown_keeper.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "roles/controller/cutover/rollout_driver.h"
#include "rollout/record/keys.h"
#include "rollout/record/takedowns/test_log.h"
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
    const TakedownKey key = AppendTakedowns(catalog, {.added = {++items}});
    *record.mutable_takedowns_offered() = TakedownRefOf(key);
    Keep(50ms);
    return key;
  }
  void Bind(const TakedownKey& key) {
    record.set_acknowledged_takedowns(record.takedowns());
    SetTakedownsInForce(record, key);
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
  EXPECT_THAT(*catalog.ListNumbers(StoreLayout::kTakedowns), testing::ElementsAre(key.version));
}

TEST_F(TakedownKeeperTest, ANewNodeDoesNotReadEveryRepetitionOfALongChange) {
  std::vector<int64_t> ids(600'000);
  std::iota(ids.begin(), ids.end(), 1);
  for (int day = 0; day < 3; ++day) Bind(AppendTakedowns(catalog, {.added = ids}));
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
