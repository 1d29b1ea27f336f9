// A store or an etcd that has lost something, or was restored.
#include <gmock/gmock.h>

#include <map>

#include "roles/controller/test_cluster.h"
#include "roles/controller/upkeep/model_records.h"
#include "rollout/record/lineup.h"
#include "rollout/record/status/status_view.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

class Recovering : public TestCluster {
 protected:
  std::map<uint64_t, std::string> States() {
    std::map<uint64_t, std::string> states;
    const pb::ClusterStatus status = BuildStatus({{.record = Record()}}, ModelName::Default());
    for (const auto& generation : status.history()) states[generation.id()] = generation.state();
    return states;
  }

  void Delete(const std::string& key) { ASSERT_TRUE(store->Delete(key).ok()); }
  void Overwrite(const std::string& key, std::string_view content) {
    Delete(key);
    ASSERT_TRUE(store->Create(key, content).ok());
  }
  static std::string ClaimKey(uint64_t id) { return StoreLayout::NumberedKey(StoreLayout::kClaims, id); }
  static std::string VerdictKey(uint64_t id) { return StoreLayout::NumberedKey(StoreLayout::kVerdicts, id); }

  std::vector<std::string> RecoverEmptyEtcd() {
    etcd->values.clear();
    RestartController(*store);
    const absl::StatusOr<Recovery> recovery = cluster.Recover();
    EXPECT_EQ(recovery.status(), absl::OkStatus());
    return recovery.value_or(Recovery()).problems;
  }
};

// Each folder of the copy is from before the rollback and the publish, or from after them.
TEST_F(Recovering, ACopyTakenInAnyOrderServesOrNamesAWholeGenerationAndReusesNoId) {
  ASSERT_TRUE(Publish(1).ok() && Publish(2).ok());
  const std::shared_ptr<MemoryStore> early = CopyOfStore();
  ASSERT_TRUE(RollBack(1).ok() && Publish(4).ok());
  const std::shared_ptr<MemoryStore> late = CopyOfStore();
  const std::vector<std::string> folders = {catalog.floors(), StoreLayout::kClaims, StoreLayout::kVerdicts,
                                            StoreLayout::kFiles, StoreLayout::kManifests};
  for (unsigned are_late = 0; are_late < 1U << folders.size(); ++are_late) {
    SCOPED_TRACE(are_late);
    static_cast<MemoryStore&>(*store) = *early;
    for (size_t folder = 0; folder < folders.size(); ++folder) {
      if ((are_late >> folder & 1) == 0) continue;
      const std::vector<StoredObject> objects = *late->List(folders[folder]);
      for (const StoredObject& object : objects) Overwrite(object.key, *late->Get(object.key));
    }
    const bool marked = (are_late & 1) != 0;
    const std::vector<std::string> problems = RecoverEmptyEtcd();
    EXPECT_EQ(Record().floor().id(), marked ? 4 : 2);
    if (marked && are_late >> 3 != 3) {
      EXPECT_THAT(problems, ElementsAre(HasSubstr("genpin rollback --to 3")));
    } else {
      EXPECT_THAT(problems, IsEmpty());
    }
    ASSERT_EQ(RollBack(2), absl::OkStatus());
    EXPECT_EQ(Record().floor().id(), (are_late & 7) != 0 ? 5 : 3);
    ASSERT_EQ(RollBack(marked ? 3 : 1), absl::OkStatus());
    EXPECT_EQ(ServingRun(), "run-1");
  }
}

TEST_F(Recovering, ARollbackGoesByTheMarkerWhereAnEarlierReleaseClaimedItsIdAgain) {
  ASSERT_TRUE(Publish(1).ok() && Publish(2).ok());
  Overwrite(ClaimKey(1), *store->Get(ClaimKey(2)));
  ASSERT_EQ(RollBack(1), absl::OkStatus());
  EXPECT_EQ(ServingRun(), "run-1");
}

TEST_F(Recovering, ATakedownListThatTheCopyLacksIsNamed) {
  ASSERT_TRUE(catalog.WriteMarker({.takedowns = 1}).ok());
  EXPECT_TRUE(*catalog.HasPast());
  EXPECT_THAT(RecoverEmptyEtcd(), ElementsAre(HasSubstr("genpin takedown replace")));
}

TEST_F(Recovering, DamagedClaimsAndVerdictsStopNothing) {
  ASSERT_TRUE(Publish(1).ok());
  for (uint64_t id = 2; const char* damage : {"", "{\"format\": 1, \"gener", "{}"}) {
    for (const std::string& key : {ClaimKey(id - 1), VerdictKey(id - 1)}) Overwrite(key, damage);
    ASSERT_EQ(Publish(id), absl::OkStatus()) << damage;
    EXPECT_THAT(RecoverEmptyEtcd(), IsEmpty());
    EXPECT_EQ(catalog.ReadClaim(id - 1)->training_run(), absl::StrCat("run-", id - 1));
    ++id;
  }
}

TEST_F(Recovering, OtherProgramsFilesAmongTheMarkersStopNothing) {
  for (const char* name : {".DS_Store", "Thumbs.db", "@eaDir/0000000009-0000000000-x"})
    ASSERT_TRUE(store->Create(absl::StrCat(catalog.floors(), name), "x").ok());
  EXPECT_EQ(Publish(1), absl::OkStatus());
  EXPECT_THAT(RecoverEmptyEtcd(), IsEmpty());
  EXPECT_THAT(States(), ElementsAre(Pair(1, "committed")));
}

TEST_F(Recovering, AGenerationThatServedIsNeverShownAsSuperseded) {
  ASSERT_TRUE(Publish(1).ok());
  const pb::Claim second = *Stage(cluster, Model(2));
  const KeyValues snapshot = etcd->values;
  ASSERT_TRUE(Follow(cluster, second).ok() && Publish(3).ok());
  etcd->values = snapshot;
  for (int second = 0; second < 30; ++second) {
    Pass(1s);
    ASSERT_NE(States()[2], "superseded");
  }
  EXPECT_THAT(States(), ElementsAre(Pair(1, "retired"), Pair(2, "retired"), Pair(3, "serving")));
}

TEST_F(Recovering, OneThatWasSupersededIsShownSoAfterARestore) {
  ASSERT_TRUE(Publish(1).ok() && Stage(cluster, Model(2)).ok());
  const KeyValues snapshot = etcd->values;
  ASSERT_TRUE(Publish(3).ok());
  etcd->values = snapshot;
  Pass(30s);
  EXPECT_THAT(States(), ElementsAre(Pair(1, "retired"), Pair(2, "superseded"), Pair(3, "serving")));
}

TEST_F(Recovering, ADeadGenerationThatASnapshotStagesIsWithdrawnThoughNoNodeCanLoadIt) {
  ASSERT_TRUE(Publish(1).ok() && Stage(cluster, Model(2)).ok());
  const KeyValues snapshot = etcd->values;
  ASSERT_TRUE(cluster.Abort().ok());
  etcd->values = snapshot;
  nodes_load = false;
  Pass(30s);
  EXPECT_THAT(States(), ElementsAre(Pair(1, "serving"), Pair(2, "aborted")));
}

TEST_F(Recovering, TheRolloutsOwnStepsDoNotWaitForTheHistory) {
  const KeyValues snapshot = etcd->values;
  for (uint64_t model = 1; model <= kHistoryLength; ++model) ASSERT_TRUE(Publish(model).ok());
  etcd->values = snapshot;
  int reads = 0;
  store->before_read = [&](std::string_view) { ++reads; };
  for (int second = 0; second < 30; ++second) {
    time += absl::Seconds(1);
    reads = 0;
    ASSERT_TRUE(driver->Advance({}, {}).ok());
    ASSERT_LT(reads, kHistoryLength / 2);
  }
  ASSERT_EQ(MendHistory(*etcd, catalog, Record()), absl::OkStatus());
  EXPECT_EQ(Record().history_size(), kHistoryLength);
}

TEST_F(Recovering, TheHistoryAlwaysHasTheServingGeneration) {
  const KeyValues snapshot = etcd->values;
  ASSERT_TRUE(Publish(1).ok());
  const int64_t published = catalog.ReadClaim(1)->time().seconds();
  for (int attempt = 0; attempt < 2 * kHistoryLength; ++attempt) ASSERT_TRUE(Stage(cluster, Model(2)).ok());
  ASSERT_TRUE(cluster.Abort().ok());
  EXPECT_EQ(Record().history_size(), kHistoryLength);
  EXPECT_EQ(States()[1], "serving");

  etcd->values = snapshot;
  Pass(30s);
  EXPECT_EQ(States()[1], "serving");
  EXPECT_EQ(ClaimInHistory(Record(), Record().floor()).time().seconds(), published);
}

TEST_F(Recovering, ACommandThatSleptThroughTheCleanUpLearnsThatItsGenerationHasServed) {
  const pb::Claim first = *Stage(cluster, Model(1));
  Pass(10s);
  for (uint64_t model = 2; model < 20; ++model) ASSERT_TRUE(Publish(model).ok());
  for (const std::string& key : {ClaimKey(1), VerdictKey(1), (*store->List(catalog.floors()))[1].key})
    Delete(key);
  EXPECT_EQ(Follow(cluster, first), absl::OkStatus());
  EXPECT_EQ(*catalog.ReadVerdict(1), std::nullopt);
}

TEST_F(Recovering, ANewClusterCanGoOnAboveTheIdsOfALostOne) {
  ASSERT_EQ(Publish(1, {.above = 40}), absl::OkStatus());
  ASSERT_EQ(Publish(2), absl::OkStatus());
  EXPECT_THAT(States(), ElementsAre(Pair(41, "retired"), Pair(42, "serving")));
}

TEST_F(Recovering, AnotherClustersLateMarkerIsPassedOverAndDeleted) {
  ASSERT_EQ(Publish(1), absl::OkStatus());
  std::vector<std::string> ours;
  ASSERT_EQ(catalog.ReadFence("another", {}, &ours)->floor.id, 0);
  ASSERT_EQ(catalog.WriteMarker({{6, Sha256Of("its manifest")}, 1}, "another"), absl::OkStatus());
  Pass(30s);
  EXPECT_EQ(Record().floor().id(), 1);
  EXPECT_EQ(KeepMarker(catalog, Record()), absl::OkStatus());
  EXPECT_EQ(*catalog.ReadFence(), FenceOf(Record()));

  Overwrite(ours.at(0), "damaged");
  EXPECT_EQ(*catalog.ReadFence(Record().config().cluster_id()), FenceOf(Record()));
}

TEST_F(Recovering, TheNumberOfALineupThatOnlyANodeHasIsNotUsedAgain) {
  const auto report = [&](uint64_t lineup) {
    pb::NodeStatus node = Nodes().begin()->second;
    node.set_lineup(lineup);
    etcd->values[absl::StrCat(keys::kStatuses, node.member().name())] = node.SerializeAsString();
    ClusterState state;
    for (const auto& [key, value] : etcd->values) state.Apply({key, value});
    return state;
  };
  report(2);
  ASSERT_EQ(cluster.ChangeLineup([](pb::Lineup& lineup) {
    lineup.add_routes()->set_name("feed");
    return absl::OkStatus();
  }),
            absl::OkStatus());
  EXPECT_EQ(Record().lineup().version(), 3);
  const auto names_it = testing::Contains(HasSubstr("make it again"));
  EXPECT_THAT(BuildStatus(report(3), ModelName::Default()).problems(), testing::Not(names_it));
  EXPECT_THAT(BuildStatus(report(5), ModelName::Default()).problems(), names_it);
}

TEST_F(Recovering, ADamagedLineupGivesWayToTheOneBefore) {
  for (const char* model : {"first", "second"})
    ASSERT_TRUE(catalog.ChangeLineup([&](pb::Lineup& lineup) { return AddModel(lineup, model); }).ok());
  Overwrite(StoreLayout::NumberedKey(StoreLayout::kLineups, 2), "damaged");
  EXPECT_THAT(RecoverEmptyEtcd(), ElementsAre(HasSubstr("make it again")));
  EXPECT_THAT(catalog.ReadLineup().value_or(pb::Lineup()).models(), ElementsAre("first"));
}

}  // namespace
}  // namespace genpin
