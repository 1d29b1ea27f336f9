// What an operator has decided is not undone by a scheduler.
#include <gmock/gmock.h>

#include "roles/controller/test_cluster.h"

namespace genpin {
namespace {

using testing::HasSubstr;

class Decisions : public TestCluster {
 protected:
  Decisions() { EXPECT_TRUE(Publish(1).ok() && Publish(2).ok()); }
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

TEST_F(Decisions, ARollbackDoesNotLoseToAPublishThatIsStagedFirst) {
  etcd->before_next_write = [&] { ASSERT_TRUE(Stage(cluster, Model(3)).ok()); };
  EXPECT_EQ(RollBack(1), absl::OkStatus());
  EXPECT_EQ(ServingRun(), "run-1");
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
