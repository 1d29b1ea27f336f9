// `genpin keep`, `forget` and `rollback`, against the leader's clean-up.
#include <gmock/gmock.h>

#include "roles/controller/upkeep/model_records.h"
#include "roles/controller/upkeep/test_sweeping.h"
#include "rollout/record/lineup.h"
#include "rollout/record/status/status_view.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class Retention : public SweepingCluster {
 protected:
  Retention() { EXPECT_TRUE(Publish(1).ok() && Publish(2).ok()); }

  void WipeEtcd() {
    ASSERT_EQ(MendFormat(*etcd, catalog, Record()), absl::OkStatus());
    etcd->values.clear();
    ASSERT_TRUE(cluster.Recover().ok());
    RestartSweeper();
    Pass(10s);
  }
  void PublishUpTo(uint64_t last) {
    for (uint64_t model = 3; model <= last; ++model) ASSERT_EQ(Publish(model), absl::OkStatus());
  }
  // Runs `action` when the next version of the inventory is about to be stored.
  void BeforeNextVersion(std::function<void()> action) const {
    store->before_create = [action = std::move(action), first = true](std::string_view key) mutable {
      if (key.starts_with(kInventory) && std::exchange(first, false)) action();
    };
  }
  bool IsWhole(uint64_t model) const { return catalog.CheckFilesStored(Model(model)).ok(); }
};

TEST_F(Retention, AKeptGenerationOutlastsEtcdAndTheHistoryAndIsShown) {
  ASSERT_EQ(cluster.Keep(1), absl::OkStatus());
  WipeEtcd();
  for (uint64_t model = 3; model <= 40; ++model) ASSERT_EQ(Publish(model), absl::OkStatus());
  const pb::ClusterStatus status = *cluster.ReadStatus();
  EXPECT_THAT(status.kept(), ElementsAre(1));
  EXPECT_THAT(status.rollback_targets(), ElementsAre(39, 38, 37, 1));
  EXPECT_THAT(StatusText(status), testing::ContainsRegex(" 1 retired +run-1\n"));
  EXPECT_EQ(RollBack(1), absl::OkStatus());
  EXPECT_EQ(ServingRun(), "run-1");
}

TEST_F(Retention, AReleaseWaitsSixHoursThatOutlastTheControllers) {
  PublishUpTo(5);
  ASSERT_TRUE(PutSample(catalog, Model(9)).ok() && cluster.CallForSweep().ok());
  for (int hours = 0; hours < 5; ++hours) {
    Idle(1h + 1min);
    RestartSweeper();
  }
  Idle(50min);
  EXPECT_TRUE(IsWhole(1) && IsWhole(9));
  Idle(30min);
  EXPECT_FALSE(IsWhole(1) || IsWhole(9));
  EXPECT_TRUE(IsWhole(2));
}

TEST_F(Retention, AFullStoreEndsTheWaitWithinSeconds) {
  PublishUpTo(5);
  Pass(1min);
  ASSERT_TRUE(IsWhole(1) && store->Create(StoreLayout::kFull, "").ok());
  Pass(15s);
  EXPECT_FALSE(IsWhole(1));
}

TEST_F(Retention, ForgetMakesRoomForItselfInAFullStore) {
  // It has room only while the ballast is gone.
  struct Full final : MemoryStore {
    explicit Full(const MemoryStore& store) : MemoryStore(store) {}
    absl::Status Create(std::string_view key, std::string_view content) override {
      return content.empty() || !Get("default/ballast").ok() ? MemoryStore::Create(key, content)
                                                             : absl::ResourceExhaustedError("full");
    }
  };
  const auto full = std::make_shared<Full>(*store);
  Through(full).Forget(1).IgnoreError();  // The leader has another store, and so confirms nothing.
  EXPECT_TRUE(ReadInventory(*full)->generations(0).forgotten());
}

TEST_F(Retention, AKeepThatAReleaseOvertakesIsRefused) {
  BeforeNextVersion([&] { PublishUpTo(5); });
  EXPECT_THAT(cluster.Keep(1).message(), HasSubstr("publish its export again"));
}

TEST_F(Retention, AReleaseThatAKeepOvertakesDoesNotHappen) {
  PublishUpTo(4);
  sweeper.reset();
  ASSERT_EQ(Publish(5), absl::OkStatus());
  RestartSweeper();
  BeforeNextVersion([&] { EXPECT_TRUE(absl::IsUnknown(cluster.Keep(1))); });  // The leader is held up.
  Idle(7h);
  EXPECT_EQ(RollBack(1), absl::OkStatus());
}

// Its additions may be trimmed from then on.
TEST_F(Retention, ARollbackThatAReleaseOvertakesIsRefusedAndNeverServes) {
  PublishUpTo(4);
  sweeper.reset();
  ASSERT_EQ(Publish(5), absl::OkStatus());
  RestartSweeper();
  store->before_create = [&, first = true](std::string_view key) mutable {
    if (key.starts_with(StoreLayout::kClaims) && std::exchange(first, false)) Pass(1s);
  };
  EXPECT_THAT(RollBack(1).message(),
              HasSubstr("generation 6 could not be staged: generation 1 has been cleaned"));
  EXPECT_TRUE(IsWhole(1));
  EXPECT_EQ(*catalog.ReadVerdict(6), Verdict::kDead);
}

TEST_F(Retention, AForgetThatARollbackOvertakesIsRefused) {
  BeforeNextVersion([&] { ASSERT_TRUE(cluster.StageRollback(1).ok()); });
  EXPECT_THAT(cluster.Forget(1).status().message(), HasSubstr("generation 3, which is staged"));
}

TEST_F(Retention, WhatIsReleasedOrNeverServedCannotBeKeptButCanBeForgotten) {
  PublishUpTo(5);
  ASSERT_TRUE(Stage(cluster, Model(6)).ok() && cluster.Abort().ok());
  EXPECT_THAT(cluster.Keep(1).message(), HasSubstr("publish its export again"));
  EXPECT_THAT(cluster.Keep(6).message(), HasSubstr("has never served"));
  ASSERT_TRUE(IsWhole(1) && IsWhole(6));
  EXPECT_TRUE(cluster.Forget(1).ok() && cluster.Forget(6).ok());
  EXPECT_FALSE(IsWhole(1) || IsWhole(6));
}

TEST_F(Retention, AKeepOutlastsTheLossOfAnyOfTheInventory) {
  for (const std::vector<const char*>& folders : std::vector<std::vector<const char*>>{
           {kInventory}, {kInventorySpares}, {kInventory, kInventorySpares}}) {
    ASSERT_EQ(cluster.StopKeeping(1), absl::OkStatus());
    const uint64_t before = ReadInventory(*store)->version();
    ASSERT_EQ(cluster.Keep(1), absl::OkStatus());
    for (const char* folder : folders) {
      for (const auto versions = *catalog.ListNumbers(folder); const uint64_t version : versions) {
        if (version > before) store->Delete(StoreLayout::NumberedKey(folder, version)).IgnoreError();
      }
    }
    ASSERT_TRUE(cluster.CallForSweep().ok());
    Pass(1s);
    // Once both copies are lost, nothing tells which was kept.
    EXPECT_THAT(cluster.ReadStatus()->kept(), testing::SizeIs(folders.size()));
    EXPECT_THAT(cluster.ReadStatus()->kept(), testing::Contains(1));
  }
}

TEST_F(Retention, AnotherKeepDoesNotHideThatOneWasLost) {  // B3145
  const uint64_t before = ReadInventory(*store)->version();
  ASSERT_EQ(cluster.Keep(1), absl::OkStatus());
  for (const char* folder : {kInventory, kInventorySpares}) {
    for (const auto versions = *catalog.ListNumbers(folder); const uint64_t version : versions) {
      if (version > before) store->Delete(StoreLayout::NumberedKey(folder, version)).IgnoreError();
    }
  }
  ASSERT_EQ(cluster.Keep(2), absl::OkStatus());
  EXPECT_THAT(cluster.ReadStatus()->kept(), testing::UnorderedElementsAre(1, 2));
}

TEST_F(Retention, NeitherSucceedsThroughACopyOrWithoutALeader) {
  EXPECT_TRUE(absl::IsUnknown(Through(CopyOfStore()).Keep(1)));
  EXPECT_TRUE(absl::IsUnknown(Through(CopyOfStore()).Forget(1).status()));
  driver.reset();
  EXPECT_TRUE(absl::IsUnknown(cluster.Keep(2)));
  EXPECT_TRUE(absl::IsUnknown(cluster.Forget(1).status()));
}

TEST_F(Retention, ForgettingDeletesAModelUnderAllItsIdsAndRemembersWhatItsRollbackUndid) {
  ASSERT_TRUE(RollBack(1).ok() && Publish(4).ok());
  for (int times = 0; times < 2; ++times) EXPECT_THAT(*cluster.Forget(1), ElementsAre(1, 3));
  EXPECT_EQ(store->List(StoreLayout::kFiles)->size(), 2 * AllFiles(Model(1)).size());
  WipeEtcd();
  EXPECT_EQ(Record().forgotten(), 3);
  EXPECT_THAT(cluster.ReadStatus()->rollback_targets(), ElementsAre(2));
  EXPECT_THAT(RollBack(3).message(), HasSubstr("cleaned up"));
  EXPECT_THAT(Publish(2).message(), HasSubstr("--for rolled-back`"));
}

TEST_F(Retention, NothingInUseIsForgotten) {
  const auto refusal = [&](uint64_t id) { return std::string(cluster.Forget(id).status().message()); };
  EXPECT_THAT(refusal(2), HasSubstr("generation 2 still serves"));
  ASSERT_TRUE(cluster.Keep(1).ok());
  EXPECT_THAT(refusal(1), HasSubstr("`genpin keep --undo 1`"));
  ASSERT_TRUE(cluster.StopKeeping(1).ok());
  const pb::Claim rollback = *cluster.StageRollback(1);
  EXPECT_THAT(refusal(1), HasSubstr("generation 3, which is staged"));
  Pass(std::chrono::seconds(1));
  EXPECT_THAT(refusal(2), HasSubstr("generation 2 still serves"));
  ASSERT_TRUE(Follow(cluster, rollback).ok());
  EXPECT_THAT(refusal(1), HasSubstr("generation 3, which still serves"));
  EXPECT_TRUE(std::ranges::none_of(ReadInventory(*store).value().generations(), IsReleased));
}

TEST_F(Retention, NeitherIsConfirmedWhileAnEarlierReleaseMayLead) {
  pb::Record record = Record();
  record.set_format(kRecordFormatOf07);
  etcd->values[keys::kRecord] = record.SerializeAsString();
  ASSERT_TRUE(store->Delete("default/upgraded-0.8").ok());
  etcd->values[std::string(keys::kControllers) + "old#1"] = "";
  EXPECT_THAT(cluster.Keep(1).message(), HasSubstr("finish the upgrade"));
  EXPECT_THAT(cluster.Forget(1).status().message(), HasSubstr("finish the upgrade"));
  WipeEtcd();
  EXPECT_EQ(Record().format(), kRecordFormatOf07);
}

TEST_F(Retention, TheClustersSettingsOutlastTheirFileAndEtcd) {
  const std::string id = Record().config().cluster_id();
  ASSERT_TRUE(store->Replace("default/cluster.json", "damaged").ok());
  EXPECT_THAT(cluster.ReadConfig().status().message(), HasSubstr("run `genpin recover`"));
  etcd->values.clear();
  ASSERT_EQ(cluster.Recover().status(), absl::OkStatus());
  ASSERT_TRUE(store->Delete("default/cluster.json").ok());
  etcd->values.clear();
  EnsureCluster(*etcd, catalog, *this, 1, 1).IgnoreError();
  EXPECT_EQ(catalog.ReadConfig()->cluster_id(), id);
}

TEST_F(Retention, EveryModelsRecordLocksEarlierReleasesOut) {
  ClusterState state{{.record = Record()}};
  ASSERT_EQ(AddModel(*state.record->mutable_lineup(), "exp"), absl::OkStatus());
  const std::string key = keys::Record(ModelName::Parse("exp").value());
  state.Apply({key, etcd->values[key] = NewRecord(Record().config()).SerializeAsString()});
  ASSERT_EQ(KeepModelRecords(*etcd, catalog, state), absl::OkStatus());
  EXPECT_EQ(ParseRecord(etcd->values[key])->format(), kNewestRecordFormat);
}

TEST_F(Retention, TheEndOfAnUpgradeOutlastsEtcd) {
  WipeEtcd();
  pb::Record restored = Record();
  EXPECT_EQ(restored.format(), kNewestRecordFormat);
  restored.set_format(kControlFormat);
  etcd->values[keys::kRecord] = restored.SerializeAsString();
  ASSERT_EQ(MendFormat(*etcd, catalog, restored), absl::OkStatus());
  EXPECT_EQ(Record().format(), kNewestRecordFormat);
}

}  // namespace
}  // namespace genpin
