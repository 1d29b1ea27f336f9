#include "rollout/record/record.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/strings/escaping.h"
#include "google/protobuf/text_format.h"
#include "rollout/record/status/status_view.h"

namespace genpin {
namespace {

using testing::HasSubstr;

absl::Status StageId(pb::Record& record, uint64_t id) {
  pb::Claim claim;
  claim.mutable_generation()->set_id(id);
  return StageIn(record, claim, false);
}

TEST(Record, StagingNeedsAHigherIdAndSupersedes) {
  pb::Record record;
  ASSERT_TRUE(StageId(record, 2).ok());
  EXPECT_TRUE(absl::IsAborted(StageId(record, 1)));
  record.set_cost_accepted(true);
  ASSERT_TRUE(StageId(record, 3).ok());
  EXPECT_EQ(FindInHistory(record, 2)->outcome(), pb::HistoryEntry::SUPERSEDED);
  EXPECT_FALSE(record.cost_accepted());
  WithdrawStaged(record, pb::HistoryEntry::ABORTED);
  EXPECT_TRUE(absl::IsAborted(StageId(record, 3)));
}

TEST(Record, TheHistoryIsBounded) {
  pb::Record record;
  for (uint64_t id = 1; id <= 100; ++id) ASSERT_TRUE(StageId(record, id).ok());
  EXPECT_EQ(record.history_size(), kHistoryLength);
  EXPECT_NE(FindInHistory(record, 100), nullptr);
}

TEST(Record, CatchingUpLowersNothingAndAcknowledgesNothing) {
  pb::Record record;
  ASSERT_TRUE(StageId(record, 7).ok());
  CatchUp(record, {{5, "five"}, 2});
  CatchUp(record, {{4, "four"}, 1});
  EXPECT_EQ(FenceOf(record), (Fence{{5, "five"}, 2}));
  EXPECT_EQ(record.staged().id(), 7);
  EXPECT_EQ(record.acknowledged(), 0);
}

TEST(Record, Format1StaysReadableAndOthersAreRefused) {
  std::string stored;
  ASSERT_TRUE(
      absl::HexStringToBytes("0801120a1840200328882730e807220508071201662a05080812017330064002", &stored));
  pb::Record record = ParseRecord(stored).value();
  EXPECT_EQ(FenceOf(record), (Fence{{7, "f"}, 2}));
  EXPECT_EQ(record.staged().id(), 8);
  EXPECT_EQ(record.acknowledged(), 6);
  EXPECT_EQ(PermitLife(record.config()), std::chrono::seconds(5));
  record.set_format(5);
  EXPECT_THAT(ParseRecord(record.SerializeAsString()).status().message(), HasSubstr("format version 5"));
}

// Written by format 1, with every field set. etcd keeps it across upgrades.
TEST(Record, EveryFieldOfFormat1KeepsItsMeaning) {
  std::string stored;
  ASSERT_TRUE(absl::HexStringToBytes(
      "0801120f08011201631840200328882730e80718ffffffffffffffffff01220508071201662a05080a12017330063a05"
      "08061201704005480450015a0210025a0210015a0210035a0210045a160a1408011205080a1201731a0372756e20022a"
      "020809",
      &stored));
  pb::Record expected;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
      R"pb(
        format: 1
        config { format: 1 cluster_id: "c" shards: 64 replicas: 3 permit_ms: 5000 request_ms: 1000 }
        epoch: 18446744073709551615
        floor { id: 7 manifest: "f" }
        staged { id: 10 manifest: "s" }
        acknowledged: 6
        predecessor { id: 6 manifest: "p" }
        takedowns: 5
        acknowledged_takedowns: 4
        cost_accepted: true
        history { outcome: ACKNOWLEDGED }
        history { outcome: COMMITTED }
        history { outcome: ABORTED }
        history { outcome: SUPERSEDED }
        history {
          claim {
            format: 1
            generation { id: 10 manifest: "s" }
            training_run: "run"
            rollback_of: 2
            time { seconds: 9 }
          }
          outcome: STAGED
        }
      )pb",
      &expected));
  EXPECT_EQ(ParseRecord(stored).value().SerializeAsString(), expected.SerializeAsString());
}

TEST(Status, IdsAreNumbersOrNull) {
  ClusterState state{{.record = NewRecord({})}};
  state.record->mutable_floor()->set_id(7);
  EXPECT_THAT(StatusJson(BuildStatus(state, ModelName::Default())),
              HasSubstr(R"("serving":7,"staged":null,"acknowledged":null,"waiting_for":"a controller)"));
}

TEST(Status, AWipedEtcdPointsToRecover) {
  EXPECT_THAT(StatusText(BuildStatus({}, ModelName::Default())), HasSubstr("genpin recover"));
}

}  // namespace
}  // namespace genpin
