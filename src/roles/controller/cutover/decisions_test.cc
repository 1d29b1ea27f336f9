// What an operator has decided is not undone by a scheduler.
#include <gmock/gmock.h>

#include "roles/controller/test_cluster.h"
#include "roles/controller/upkeep/sweep.h"

namespace genpin {
namespace {

using testing::HasSubstr;

class Decisions : public TestCluster {
 protected:
  Decisions() { EXPECT_TRUE(Publish(1).ok() && Publish(2).ok()); }

  // What it is held for; empty if it serves.
  std::string HoldOf(const pb::Manifest& manifest, const StageOptions& options = {}) {
    return std::string(Follow(cluster, Stage(cluster, manifest, options)).message());
  }

  // Another export of a model, under a name of its own.
  static pb::Manifest Renamed(uint64_t model) {
    pb::Manifest manifest = Model(99);
    manifest.set_model_digest(Model(model).model_digest());
    return manifest;
  }

  // The same run with another catalog.
  static pb::Manifest Refreshed(uint64_t model) {
    pb::Manifest manifest = Model(97);
    manifest.set_training_run(Model(model).training_run());
    return manifest;
  }

  void PublishManyAndSweep() {
    for (uint64_t model = 10; model < 10 + (2 * StoreLayout::kNumbersKept); ++model) {
      ASSERT_EQ(Publish(model), absl::OkStatus());
      ASSERT_EQ(SweepStore(catalog, *this, memory), absl::OkStatus());
    }
    ASSERT_FALSE(catalog.ReadClaim(2).ok());
  }

  SweepMemory memory{.wait = {}};
};

TEST_F(Decisions, APublishDoesNotSupersedeARollback) {
  const pb::Claim rollback = *cluster.StageRollback(1);
  EXPECT_THAT(Stage(cluster, Model(3)).status().message(), HasSubstr("a rollback, is under way"));
  EXPECT_EQ(Follow(cluster, rollback), absl::OkStatus());
  EXPECT_EQ(Publish(3), absl::OkStatus());
}

TEST_F(Decisions, NorDoesOneThatClaimedItsIdLater) {
  absl::StatusOr<pb::Claim> rollback;
  store->before_create = [&, first = true](std::string_view key) mutable {
    if (key.starts_with(StoreLayout::kClaims) && std::exchange(first, false))
      rollback = cluster.StageRollback(1);
  };
  EXPECT_TRUE(absl::IsAborted(Stage(cluster, Model(3)).status()));
  EXPECT_EQ(Follow(cluster, rollback), absl::OkStatus());
}

TEST_F(Decisions, ARefreshOfTheServingRunDoesNotSupersedeANewModel) {
  const pb::Claim model = *Stage(cluster, Model(3));
  for (const StageOptions& options : {StageOptions{.if_serving = 2}, StageOptions{}})
    EXPECT_THAT(Stage(cluster, Refreshed(2), options).status().message(), HasSubstr("\"run-3\" is newer"));
  EXPECT_EQ(Follow(cluster, model), absl::OkStatus());
}

TEST_F(Decisions, NorOneThatIsStagedWhileTheRefreshClaimsItsId) {
  absl::StatusOr<pb::Claim> model;
  store->before_create = [&, first = true](std::string_view key) mutable {
    if (key.starts_with(StoreLayout::kClaims) && std::exchange(first, false))
      model = Stage(cluster, Model(3));
  };
  EXPECT_TRUE(absl::IsAborted(Stage(cluster, Refreshed(2)).status()));
  EXPECT_EQ(Follow(cluster, model), absl::OkStatus());
}

TEST_F(Decisions, NorDoesTheRetryOfAJobThatTheNewModelOvertook) {
  ASSERT_TRUE(Stage(cluster, Model(3)).ok() && Stage(cluster, Model(4)).ok());
  EXPECT_THAT(Stage(cluster, Model(3)).status().message(), HasSubstr("\"run-4\" is newer"));
  EXPECT_EQ(Publish(3, {.allow_older = true}), absl::OkStatus());
}

TEST_F(Decisions, NorARunThatTheRecordHasLongForgotten) {
  PublishManyAndSweep();
  ASSERT_TRUE(Stage(cluster, Model(3)).ok());
  EXPECT_THAT(Stage(cluster, Refreshed(1)).status().message(), HasSubstr("\"run-3\" is newer"));
}

TEST_F(Decisions, ARefreshSupersedesItsOwnRunAnOlderOneAndOneThatWasRolledBack) {
  ASSERT_TRUE(Publish(3).ok() && RollBack(2).ok());
  for (const uint64_t staged : {1, 2, 3}) {
    ASSERT_TRUE(Stage(cluster, Model(staged)).ok());
    EXPECT_EQ(HoldOf(Refreshed(2)), "") << staged;
  }
}

TEST_F(Decisions, ARollbackDoesNotLoseToAPublishThatIsStagedFirst) {
  etcd->before_next_write = [&] { ASSERT_TRUE(Stage(cluster, Model(3)).ok()); };
  EXPECT_EQ(RollBack(1), absl::OkStatus());
  EXPECT_EQ(ServingRun(), "run-1");
}

TEST_F(Decisions, ARolledBackModelIsHeldHoweverLongAgo) {
  ASSERT_TRUE(RollBack(1).ok());
  PublishManyAndSweep();
  EXPECT_THAT(HoldOf(Model(2), {.allow_older = true}),
              HasSubstr("\"run-2\", from which generation 3 rolled back"));
}

TEST_F(Decisions, AndUnderAnotherName) {
  ASSERT_TRUE(RollBack(1).ok());
  pb::Manifest named = Model(98);
  named.set_same_as("run-2");
  EXPECT_THAT(HoldOf(named), HasSubstr("--for rolled-back`"));
  PublishManyAndSweep();
  EXPECT_THAT(HoldOf(Renamed(2)), HasSubstr("\"run-2\", from which generation 3 rolled back"));
}

TEST_F(Decisions, AndThoughItResemblesTheOneThatServesAgain) {
  ASSERT_TRUE(RollBack(1).ok());
  pb::Manifest refreshed = Model(2);
  refreshed.set_pair_digest("another catalog");
  refreshed.set_model_digest("another catalog");
  refreshed.set_same_as("run-1");
  EXPECT_THAT(HoldOf(refreshed), HasSubstr("--for rolled-back`"));
}

TEST_F(Decisions, AndIfItWasStagedJustAsTheRollbackWasCommitted) {
  absl::StatusOr<pb::Claim> retried;
  store->before_create = [&, first = true](std::string_view key) mutable {
    if (key.starts_with(catalog.floors()) && std::exchange(first, false)) retried = Stage(cluster, Model(2));
  };
  ASSERT_TRUE(RollBack(1).ok());
  EXPECT_THAT(Follow(cluster, retried).message(), HasSubstr("--for rolled-back`"));
}

TEST_F(Decisions, AModelThatWasReplacedIsHeldUnlessThatIsAllowed) {
  EXPECT_THAT(HoldOf(Model(1), {.accept_cost = true}), HasSubstr("--for older`"));
  EXPECT_THAT(HoldOf(Renamed(1)), HasSubstr("--for older`"));
  PublishManyAndSweep();
  EXPECT_THAT(HoldOf(Model(1)), HasSubstr("--for older`"));
  EXPECT_EQ(HoldOf(Model(1), {.allow_older = true}), "");
}

TEST_F(Decisions, SoIsOneThatANewerOneOvertookAndAnEarlierCatalog) {
  ASSERT_TRUE(Stage(cluster, Model(3)).ok() && Publish(4).ok());
  EXPECT_THAT(HoldOf(Model(3)), HasSubstr("--for older`"));

  pb::Manifest grown = Model(5);
  grown.set_training_run("run-4");
  EXPECT_EQ(HoldOf(grown), "");
  EXPECT_THAT(HoldOf(Model(4)), HasSubstr("--for older`"));
}

TEST_F(Decisions, TheServingModelAndARetryOfTheNewestAreNot) {
  ASSERT_TRUE(Stage(cluster, Model(3)).ok() && cluster.Abort().ok());
  EXPECT_EQ(HoldOf(Model(2)), "");
  EXPECT_EQ(HoldOf(Renamed(2)), "");
  EXPECT_EQ(HoldOf(Model(3)), "");
  ASSERT_TRUE(RollBack(2).ok());
  EXPECT_EQ(HoldOf(Model(2)), "");
}

TEST_F(Decisions, ARollbackThatOnlyRenumbersARestoredStoreUndoesNothing) {
  const pb::Claim later = *Stage(cluster, Model(3));
  ASSERT_TRUE(catalog.GiveVerdictOn(later, Verdict::kCleared).ok());
  etcd->values.clear();
  ASSERT_TRUE(cluster.Recover().ok());
  ASSERT_TRUE(Follow(cluster, cluster.StageRollback(2, {.above = 1000})).ok());
  EXPECT_EQ(HoldOf(Model(3)), "");
}

TEST_F(Decisions, AnAcceptanceEndsWithItsGenerationWhoeverStagesTheNext) {
  ASSERT_TRUE(Stage(cluster, Model(3)).ok());
  pb::Record record = Record();
  Object(record, {"small", "quality"});
  ASSERT_TRUE(AcceptStaged(record, {3, {"small"}}).ok());
  EXPECT_TRUE(IsAccepted(*ParseRecord(record.SerializeAsString()), "small"));

  // As the command of 0.2.0 stages, which keeps the fields that it does not know.
  record.mutable_staged()->set_id(4);
  *record.add_history()->mutable_claim()->mutable_generation() = record.staged();
  record = *ParseRecord(record.SerializeAsString());
  EXPECT_FALSE(IsAccepted(record, "small"));
  EXPECT_THAT(record.objections(), testing::IsEmpty());
}

}  // namespace
}  // namespace genpin
