// Commands and controllers that are given a copy of the store, or another cluster's.
#include <gmock/gmock.h>

#include "roles/controller/test_cluster.h"
#include "rollout/record/store/own_store.h"
#include "rollout/record/store/past.h"
#include "rollout/record/takedowns/test_log.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class StoreCopies : public TestCluster {
 protected:
  StoreCopies() {
    EXPECT_EQ(Publish(1), absl::OkStatus());
    behind = CopyOfStore();
    EXPECT_EQ(Publish(2), absl::OkStatus());
    level = CopyOfStore();
  }

  static void Drop(Store& from, std::string_view prefix) {
    const std::vector<StoredObject> objects = *from.List(prefix);
    for (const StoredObject& object : objects) ASSERT_TRUE(from.Delete(object.key).ok());
  }

  // The store is lost, and a new cluster is made in its place.
  void GiveStoreToAnotherCluster() {
    Drop(*store, "");
    TestEtcd other;
    ASSERT_EQ(EnsureCluster(other, catalog, *this, 1, 1), absl::OkStatus());
  }

  std::shared_ptr<MemoryStore> behind;
  std::shared_ptr<MemoryStore> level;
};

TEST_F(StoreCopies, EveryCommandRefusesACopyThatIsBehind) {
  Operator copy = Through(behind);
  const std::string before = Record().SerializeAsString();
  for (const absl::Status& status : {Stage(copy, Model(3)).status(), copy.StageRollback(1).status(),
                                     copy.Abort().status(), copy.Recover().status()}) {
    EXPECT_THAT(status.message(), HasSubstr("this store lacks generation 2"));
  }
  EXPECT_EQ(Record().SerializeAsString(), before);
}

TEST_F(StoreCopies, WhatIsStagedThroughALevelCopyNeverServesAndCostsNoLaterPublish) {
  Operator copy = Through(level);
  const absl::Status status = Follow(copy, copy.StageRollback(1));
  EXPECT_TRUE(absl::IsAborted(status)) << status;
  EXPECT_THAT(status.message(), HasSubstr("the same --store"));
  EXPECT_EQ(Record().floor().id(), 2);

  etcd->values.clear();
  ASSERT_TRUE(cluster.Recover().ok());
  EXPECT_EQ(Publish(3), absl::OkStatus());
  EXPECT_EQ(Record().floor().id(), 4);
  EXPECT_EQ(ServingRun(), "run-3");
}

TEST_F(StoreCopies, ACommandThatGivesUpThroughACopyTellsTheTruth) {
  Operator copy = Through(level);
  const pb::Claim claim = *copy.StageRollback(1);
  Pass(3s);
  EXPECT_TRUE(absl::IsAborted(copy.Withdraw(claim, "timed out")));
  Pass(30s);
  EXPECT_EQ(Record().floor().id(), 2);
}

TEST_F(StoreCopies, NothingIsWithdrawnThroughACopySinceARestoreOfEtcdWouldUndoThat) {
  ASSERT_TRUE(Stage(cluster, Model(3)).ok());
  const KeyValues snapshot = etcd->values;
  const auto copied = CopyOfStore();
  copied->address = "elsewhere";
  Operator copy = Through(copied);
  for (const absl::Status& status : {copy.Abort().status(), Stage(copy, Model(4)).status()})
    EXPECT_THAT(status.message(), HasSubstr("this store is a copy"));
  EXPECT_EQ(etcd->values, snapshot);

  ASSERT_TRUE(cluster.Abort().ok());
  etcd->values = snapshot;
  Pass(30s);
  EXPECT_EQ(ServingRun(), "run-2");
}

// As a volume's snapshot is, at the same path on another machine.
class CopiesAtTheSameAddress : public StoreCopies {
 protected:
  std::string ServingAfterAnAbortAndARestore(std::chrono::seconds between) {
    EXPECT_TRUE(Stage(cluster, Model(3)).ok());
    const KeyValues snapshot = etcd->values;
    EXPECT_EQ(Through(CopyOfStore()).Abort().status(), absl::OkStatus());
    Pass(between);
    etcd->values = snapshot;
    RestartController(*store);
    Pass(30s);
    return ServingRun();
  }
};

TEST_F(CopiesAtTheSameAddress, TheLeaderMarksAnAbortInItsOwnStore) {
  EXPECT_EQ(ServingAfterAnAbortAndARestore(1s), "run-2");
}

TEST_F(CopiesAtTheSameAddress, AndAGenerationThatARollbackSuperseded) {
  ASSERT_TRUE(Stage(cluster, Model(3)).ok());
  const KeyValues snapshot = etcd->values;
  ASSERT_EQ(Through(CopyOfStore()).StageRollback(1).status(), absl::OkStatus());
  Pass(1s);
  etcd->values = snapshot;
  RestartController(*store);
  Pass(30s);
  EXPECT_EQ(ServingRun(), "run-2");
}

TEST_F(CopiesAtTheSameAddress, AnAbortThatHasJustSucceededOutlastsARestore) {
  EXPECT_EQ(ServingAfterAnAbortAndARestore(0s), "run-2");
}

TEST_F(CopiesAtTheSameAddress, AnAbortThatNoLeaderSeesTakesEffectAndIsReportedAsUnknown) {
  const pb::Claim claim = *Stage(cluster, Model(3));
  driver.reset();
  Operator copy = Through(CopyOfStore());
  EXPECT_TRUE(absl::IsUnknown(copy.Abort().status()));
  EXPECT_FALSE(Record().has_staged());
  EXPECT_TRUE(absl::IsUnknown(Follow(copy, claim)));  // as `accept` follows it
  RestartController(*store);
  EXPECT_TRUE(absl::IsAborted(Follow(copy, claim)));
  EXPECT_EQ(*catalog.ReadVerdict(3), Verdict::kDead);
}

TEST_F(CopiesAtTheSameAddress, NoAbortSucceedsOfWhatTheTrueStoreHasCleared) {
  const pb::Claim claim = *Stage(cluster, Model(3));
  Operator copy = Through(CopyOfStore());
  ASSERT_TRUE(catalog.GiveVerdictOn(claim, Verdict::kCleared).ok());
  EXPECT_TRUE(absl::IsUnknown(copy.Abort().status()));
}

TEST_F(StoreCopies, APublisherNeedsNoLeaderToWithdrawItsOwnClaim) {
  driver.reset();
  const pb::Claim claim = *Stage(cluster, Model(3));
  const KeyValues snapshot = etcd->values;
  EXPECT_TRUE(absl::IsAborted(cluster.Withdraw(claim, "timed out")));
  etcd->values = snapshot;
  RestartController(*store);
  Pass(30s);
  EXPECT_EQ(ServingRun(), "run-2");
}

TEST_F(StoreCopies, TwoClaimsOfOneIdAreNotTakenForEachOther) {
  Operator copy = Through(level);
  etcd->before_next_write = [&] { ASSERT_EQ(Publish(3), absl::OkStatus()); };
  EXPECT_THAT(Stage(copy, Model(4)).status().message(),
              HasSubstr("generation 3 was staged first, and supersedes it"));
  EXPECT_EQ(ServingRun(), "run-3");
}

TEST_F(StoreCopies, AnIdThatARestoredEtcdGaveToAnotherIsNotAcknowledged) {
  Operator copy = Through(level);
  const KeyValues snapshot = etcd->values;
  const pb::Claim claim = *copy.StageRollback(1);
  etcd->values = snapshot;
  ASSERT_EQ(Publish(3), absl::OkStatus());
  ASSERT_EQ(Record().acknowledged(), claim.generation().id());
  EXPECT_TRUE(absl::IsAborted(Follow(copy, claim)));
}

TEST_F(StoreCopies, AControllerOnACopyLeavesAPublishToTheNextOne) {
  RestartController(*level);
  const pb::Claim claim = *Stage(cluster, Model(3));
  Pass(12s);
  EXPECT_THAT(waiting.status().message(), HasSubstr("staged through another --store"));
  RestartController(*store);
  EXPECT_EQ(Follow(cluster, claim), absl::OkStatus());
}

TEST_F(StoreCopies, AControllerOnACopyThatIsBehindSaysSoAndMarksNothing) {
  const size_t objects = behind->List("")->size();
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {7}}).ok());
  RestartController(*behind);
  Pass(30s);
  EXPECT_THAT(waiting.status().message(), HasSubstr("this store lacks generation 2"));
  EXPECT_EQ(Record().acknowledged_takedowns(), 0);
  EXPECT_EQ(behind->List("")->size(), objects);
}

TEST_F(StoreCopies, NothingIsWrittenToOrLearntFromANewClustersStore) {
  driver.reset();
  const pb::Claim claim = *Stage(cluster, Model(3));
  RestartController(*store);
  Pass(1s);
  GiveStoreToAnotherCluster();
  ASSERT_TRUE(catalog.WriteMarker({.takedowns = 5}).ok());
  const size_t objects = store->List("")->size();
  Pass(30s);
  EXPECT_THAT(waiting.status().message(), HasSubstr("etcd belongs to cluster"));
  EXPECT_FALSE(absl::IsAborted(cluster.Withdraw(claim, "timed out")));
  EXPECT_EQ(Record().takedowns(), 0);
  EXPECT_EQ(store->List("")->size(), objects);
}

TEST_F(StoreCopies, AcceptAndDrainRefuseAnotherClustersStore) {
  GiveStoreToAnotherCluster();
  for (const absl::Status& status :
       {cluster.Accept({}).status(), cluster.Drain({"0a"}), cluster.Undrain({"0a"})})
    EXPECT_THAT(status.message(), HasSubstr("etcd belongs to cluster"));
}

TEST_F(StoreCopies, RecoverRefusesACopyThatIsAheadOfTheControllersStore) {
  ASSERT_TRUE(StoreLayout(*level).WriteMarker({{9, Record().floor().manifest()}, 0}).ok());
  EXPECT_THAT(Through(level).Recover().status().message(), HasSubstr("no controller has found them"));
  EXPECT_EQ(Record().floor().id(), 2);
}

TEST_F(StoreCopies, ANodeOnACopyThatIsAheadRaisesNothing) {
  heard_by_a_gateway = {{9, Record().floor().manifest()}, 4};
  Pass(30s);
  EXPECT_EQ(Record().floor().id(), 2);
  EXPECT_EQ(Record().takedowns(), 0);
  EXPECT_EQ(Publish(3), absl::OkStatus());
}

TEST_F(StoreCopies, ANodeStillShowsACommitThatEtcdHasLost) {
  ASSERT_TRUE(Stage(cluster, Model(3)).ok());
  const KeyValues snapshot = etcd->values;
  Pass(1s);
  heard_by_a_gateway = FenceOf(Record());
  ASSERT_EQ(heard_by_a_gateway.floor.id, 3);
  Drop(*store, catalog.floors());
  etcd->values = snapshot;
  RestartController(*store);
  Pass(1s);
  EXPECT_TRUE(Record().history_stale());
  EXPECT_EQ(Record().floor().id(), 3);
}

TEST_F(StoreCopies, TheOwnStoreMayLoseItsClaimsOrItsMarkers) {
  for (uint64_t model = 3; const std::string& lost : {std::string(StoreLayout::kClaims), catalog.floors()}) {
    Drop(*store, lost);
    EXPECT_EQ(Publish(model), absl::OkStatus()) << lost;
    EXPECT_EQ(Record().floor().id(), model++);
  }
}

TEST_F(StoreCopies, RecoverFindsTheTakedownsWhoseMarkersACopyHasMissed) {
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {7}}).ok());
  Pass(10s);
  AppendTakedowns(catalog, {.removed = {7}});
  ASSERT_TRUE(store->Delete(store->List(catalog.floors())->back().key).ok());
  etcd->values.clear();
  EXPECT_THAT(cluster.Recover()->problems, testing::IsEmpty());
  EXPECT_THAT(*cluster.ListTakedowns(), testing::ElementsAre(7));
}

TEST_F(StoreCopies, ACopyWhoseMarkersWereReadLastNamesItsNewestWholeList) {
  ASSERT_TRUE(cluster.ChangeTakedowns({.added = {7}}).ok());
  Pass(10s);
  ASSERT_TRUE(catalog.WriteMarker({KeyOf(Record().floor()), 2}).ok());
  etcd->values.clear();
  EXPECT_THAT(cluster.Recover()->problems, testing::ElementsAre(HasSubstr("--newest-whole` prints list 1")));
  EXPECT_FALSE(cluster.ListTakedowns().ok());
  EXPECT_THAT(*cluster.ListTakedowns(/*newest_whole=*/true), testing::ElementsAre(7));
}

TEST_F(StoreCopies, AGapAboveTheListInForceFailsNoTakedown) {
  for (const int64_t id : {7, 8}) AppendTakedowns(catalog, {.added = {id}});
  ASSERT_TRUE(store->Delete(StoreLayout::NumberedKey(StoreLayout::kTakedowns, 1)).ok());
  for (const int64_t id : {9, 10}) ASSERT_TRUE(cluster.ChangeTakedowns({.added = {id}}).ok());
  EXPECT_THAT(*cluster.ListTakedowns(), testing::ElementsAre(9, 10));
  EXPECT_THAT(cluster.Recover()->problems, testing::IsEmpty());
}

TEST_F(StoreCopies, AnAdoptedStoreKnowsWhatWasRolledBack) {
  ASSERT_EQ(RollBack(1), absl::OkStatus());
  RestartController(*behind);
  Operator set_back = Through(behind);
  ASSERT_TRUE(set_back.Recover({.adopt_store = true}).ok());
  EXPECT_EQ(FindPrecedent(set_back.catalog(), Model(2))->undone_by, 3);
  EXPECT_THAT(set_back.StageRollback(2).status().message(), HasSubstr("publish its export again"));
}

TEST_F(StoreCopies, AStoreThatWasSetBackIsAdoptedOnRequest) {
  RestartController(*behind);
  Operator set_back = Through(behind);
  EXPECT_THAT(set_back.Recover({.adopt_store = true})->problems,
              testing::ElementsAre(HasSubstr("genpin rollback --to 1")));
  EXPECT_EQ(Follow(set_back, Stage(set_back, Model(3))), absl::OkStatus());
  EXPECT_EQ(Record().floor().id(), 3);
}

}  // namespace
}  // namespace genpin
