// `genpin keep` and `genpin forget`, against a leader that cleans up when it is asked to.
#include <gmock/gmock.h>

#include "roles/controller/test_cluster.h"
#include "roles/controller/upkeep/model_records.h"
#include "roles/controller/upkeep/sweep.h"
#include "rollout/record/lineup.h"
#include "rollout/record/status/status_view.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Retention : public TestCluster {
 protected:
  Retention() { EXPECT_TRUE(Publish(1).ok() && Publish(2).ok()); }

  void Sleep(Duration duration) override {
    TestCluster::Sleep(duration);
    if (!driver || !etcd->values.contains(keys::kRecord)) return;
    const std::pair occasion(Record().acknowledged(), Record().sweep_call());
    if (std::exchange(swept_after_, occasion) != occasion) Sweep();
  }

  void Sweep() {
    EXPECT_EQ(AnnounceForgotten(*etcd, catalog, Record()), absl::OkStatus());
    etcd->values[keys::RollbackTargets({})] = DescribeRollbackTargets(catalog)->SerializeAsString();
    EXPECT_EQ(catalog.KeepSpareConfig(Record().config()), absl::OkStatus());
    EXPECT_EQ(SweepStore(catalog, *this, memory_), absl::OkStatus());
  }

  void WipeEtcd() {
    ASSERT_EQ(MendFormat(*etcd, catalog, Record()), absl::OkStatus());
    etcd->values.clear();
    ASSERT_TRUE(cluster.Recover().ok());
    Pass(std::chrono::seconds(10));
  }

 private:
  std::pair<uint64_t, uint64_t> swept_after_;
  SweepMemory memory_;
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

TEST_F(Retention, KeepingWinsARaceWithTheCleanUp) {
  store->before_create = [&, first = true](std::string_view key) mutable {
    if (!key.starts_with("default/kept/") || !std::exchange(first, false)) return;
    for (uint64_t model = 3; model <= 40; ++model) ASSERT_EQ(Publish(model), absl::OkStatus());
    ASSERT_GT(catalog.ListMarkers()->front().floor.id, 1);
  };
  ASSERT_EQ(cluster.Keep(1), absl::OkStatus());
  EXPECT_EQ(RollBack(1), absl::OkStatus());
}

TEST_F(Retention, WhatIsGoneOrNeverServedCannotBeKept) {
  for (uint64_t model = 3; model <= 5; ++model) ASSERT_EQ(Publish(model), absl::OkStatus());
  EXPECT_THAT(cluster.Keep(1).message(), HasSubstr("publish its export again"));
  EXPECT_THAT(cluster.Keep(6).message(), HasSubstr("has never served"));
  EXPECT_THAT(*ListKept(catalog), testing::IsEmpty());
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
  EXPECT_THAT(*ListForgotten(catalog), testing::IsEmpty());
}

TEST_F(Retention, LateDeletionsOfAnUndoLeaveALaterKeep) {
  ASSERT_EQ(cluster.Keep(1), absl::OkStatus());
  const std::vector<StoredObject> deleted = *store->List("default/kept/");
  ASSERT_TRUE(cluster.StopKeeping(1).ok() && cluster.Keep(1).ok());
  for (const StoredObject& again : deleted) ASSERT_TRUE(store->Delete(again.key).ok());
  for (uint64_t model = 3; model <= 7; ++model) ASSERT_EQ(Publish(model), absl::OkStatus());
  EXPECT_EQ(RollBack(1), absl::OkStatus());
}

TEST_F(Retention, TheMarkOfTheLastReleaseIsReadAndWritten) {
  const std::string mark = "default/kept/0000000002-0-" + Record().floor().manifest();
  ASSERT_TRUE(store->Create(mark, "").ok());
  EXPECT_THAT(*ListKept(catalog), ElementsAre(KeyOf(Record().floor())));
  ASSERT_TRUE(cluster.StopKeeping(2).ok() && cluster.Keep(2).ok());
  EXPECT_TRUE(store->Get(mark).ok());
}

TEST_F(Retention, NeitherIsConfirmedWhileAnEarlierReleaseMayLead) {
  pb::Record record = Record();
  record.set_format(kControlFormat);
  etcd->values[keys::kRecord] = record.SerializeAsString();
  etcd->values[std::string(keys::kControllers) + "old#1"] = "";
  EXPECT_THAT(cluster.Keep(1).message(), HasSubstr("finish the upgrade"));
  EXPECT_THAT(cluster.Forget(1).status().message(), HasSubstr("finish the upgrade"));
  WipeEtcd();
  EXPECT_EQ(Record().format(), kControlFormat);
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
