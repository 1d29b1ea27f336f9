// Two models on one etcd and one store, each with an Operator and a RolloutDriver of its own.
#include <gmock/gmock.h>

#include "roles/controller/test_cluster.h"
#include "roles/controller/upkeep/sweep.h"
#include "rollout/record/lineup.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Models : public TestCluster {
 protected:
  Models() {
    EXPECT_EQ(other.catalog().RegisterModel(), absl::OkStatus());
    etcd->values[keys::Record(name)] = NewRecord(Record().config()).SerializeAsString();
  }

  void Sleep(Duration duration) override {
    TestCluster::Sleep(duration);
    other_driver_.Advance(OthersNodes(), {}).IgnoreError();
  }

  absl::Status PublishOther(uint64_t model) { return Follow(other, Stage(other, Model(model))); }
  // Puts the other model in the lineup, and gives it all users of a route.
  void Route() {
    pb::Record record = Record();
    *record.mutable_lineup() = *catalog.ChangeLineup([](pb::Lineup& lineup) {
      RETURN_IF_ERROR(AddModel(lineup, "other"));
      return SetRoute(lineup, "feed", std::vector<RouteArm>{{"other", 100}});
    });
    etcd->values[keys::kRecord] = record.SerializeAsString();
  }
  void Lose(std::string_view prefix) {
    const std::vector<StoredObject> objects = *store->List(prefix);
    for (const StoredObject& object : objects) ASSERT_TRUE(store->Delete(object.key).ok());
  }
  absl::Status Sweep() { return SweepStore(catalog, *this, memory_); }

  const ModelName name = *ModelName::Parse("other");
  Operator other{etcd, store, *this, name};

 private:
  LiveNodes OthersNodes() { return Nodes(*other.ReadRecord()); }

  RolloutDriver other_driver_{*etcd, other.catalog(), *this,
                              [this](const auto&, const auto&) { return OthersNodes(); }};
  SweepMemory memory_{.wait = {}};
};

TEST_F(Models, ShareTheIdsAndNothingOfTheirFloors) {
  ASSERT_TRUE(Publish(1).ok() && PublishOther(2).ok() && Publish(3).ok());
  heard_by_a_gateway = FenceOf(Record());
  Pass(std::chrono::seconds(20));
  EXPECT_EQ(cluster.ReadStatus()->serving().number_value(), 3);
  EXPECT_EQ(other.ReadStatus()->serving().number_value(), 2);
  EXPECT_EQ(store->List("other/floors/0000000002-")->size(), 1);
  EXPECT_THAT(RollBack(2).message(), HasSubstr("has never served"));
  EXPECT_EQ(ReadStoredHistory(catalog)->size(), 2);
  EXPECT_EQ(Publish(2), absl::OkStatus());  // the winner of an experiment is not an older model
}

TEST_F(Models, ABusyOneCostsAQuietOneNothingAndBothAreCleanedUp) {
  ASSERT_TRUE(PublishOther(1).ok() && PublishOther(2).ok());
  for (uint64_t model = 3; model <= 40; ++model) ASSERT_TRUE(Publish(model).ok() && Sweep().ok()) << model;
  EXPECT_TRUE(catalog.ReadClaim(1).ok());
  EXPECT_FALSE(catalog.ReadClaim(3).ok());
  EXPECT_EQ(Follow(other, other.StageRollback(1)), absl::OkStatus());

  for (uint64_t model = 42; model <= 80; ++model)
    ASSERT_TRUE(PublishOther(model).ok() && Sweep().ok()) << model;
  EXPECT_THAT(DescribeRollbackTargets(*ReadInventory(*store), {}).ids(), ElementsAre(40, 39, 38, 37));
  EXPECT_THAT(DescribeRollbackTargets(*ReadInventory(*store), name).ids(), ElementsAre(80, 79, 78, 77, 41));
  EXPECT_EQ(store->List(StoreLayout::kManifests)->size(), 9);
  EXPECT_FALSE(catalog.ReadClaim(42).ok());
}

TEST_F(Models, OneThatOnlyTheLineupNamesKeepsItsFiles) {
  Route();
  ASSERT_TRUE(PublishOther(1).ok());
  Lose("default/models/");
  ASSERT_TRUE(Publish(2).ok() && Sweep().ok());
  EXPECT_EQ(Follow(other, other.StageRollback(1)), absl::OkStatus());
}

TEST_F(Models, AStoreThatIsBehindInOneIsRefusedForAllUntilItIsAdopted) {
  ASSERT_TRUE(Publish(1).ok() && PublishOther(2).ok());
  const std::shared_ptr<MemoryStore> backup = CopyOfStore();
  Route();
  ASSERT_TRUE(PublishOther(3).ok());
  static_cast<MemoryStore&>(*store) = *backup;
  EXPECT_THAT(Stage(cluster, Model(4)).status().message(), HasSubstr("this store lacks generation 3"));
  EXPECT_THAT(cluster.Recover().status().message(), HasSubstr("--adopt-store"));

  EXPECT_THAT(cluster.Recover({.adopt_store = true}).value().problems,
              ElementsAre(HasSubstr("--model other")));
  EXPECT_EQ(catalog.ReadLineup()->version(), Record().lineup().version());
  ASSERT_EQ(Publish(4), absl::OkStatus());
  EXPECT_EQ(Record().floor().id(), 4);
  EXPECT_EQ(Follow(other, other.StageRollback(2)), absl::OkStatus());
}

TEST_F(Models, AnIdIsUsedUpByAnyModelsMarker) {
  ASSERT_TRUE(PublishOther(1).ok());
  Lose(StoreLayout::kClaims);
  Lose(StoreLayout::kVerdicts);
  EXPECT_EQ(catalog.ClaimId({})->generation().id(), 2);
}

TEST_F(Models, ARecoveryNamesARouteToOneThatTheBackupLacksAndLetsItBePublished) {
  Route();
  Lose("other/");
  etcd->values.clear();
  EXPECT_THAT(cluster.Recover().value().problems, ElementsAre(HasSubstr("in the route feed are refused")));
  EXPECT_EQ(other.catalog().ReadFence().status(), absl::OkStatus());
}

TEST_F(Models, TheLeaderStoresALostOrDamagedLineupAgain) {
  Route();
  for (const bool damaged : {false, true}) {
    const std::string key = StoreLayout::NumberedKey(StoreLayout::kLineups, 1);
    ASSERT_EQ(damaged ? store->Replace(key, "x") : store->Delete(key), absl::OkStatus());
    MendLineup(*etcd, catalog, Record()).IgnoreError();
    EXPECT_EQ(catalog.ReadLineup().value_or(pb::Lineup()).routes_size(), 1);
  }
}

TEST(ModelName, IsFitForAKey) {
  for (const char* name : {"", "default"}) EXPECT_EQ(keys::Record(*ModelName::Parse(name)), keys::kRecord);
  EXPECT_EQ(keys::Record(*ModelName::Parse("exp-2_b")), "/genpin/exp-2_b/record");
  for (const char* name : {"a/b", "..", "Exp", "7", "a b"}) EXPECT_FALSE(ModelName::Parse(name).ok()) << name;
  EXPECT_FALSE(ModelName::Parse(std::string(64, 'a')).ok());
}

}  // namespace
}  // namespace genpin
