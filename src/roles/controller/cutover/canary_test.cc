// A canary's course through the real commands and driver.
#include "rollout/record/canary.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>
#include <random>

#include "roles/controller/test_cluster.h"
#include "roles/controller/upkeep/sweep.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

pb::ArmCounts Arm(double answered, double refused = 0, double late = 0, double partial = 0) {
  pb::ArmCounts arm;
  arm.set_answered(answered);
  arm.set_refused(refused);
  arm.add_late(late);
  arm.set_partial(partial);
  return arm;
}

pb::CanaryReport Figures(const pb::ArmCounts& canary, const pb::ArmCounts& stable) {
  pb::CanaryReport figures;
  *figures.mutable_canary() = canary;
  *figures.mutable_stable() = stable;
  return figures;
}

// Generations 1 and 2 have served.
class Canary : public TestCluster {
 protected:
  void SetUp() override {
    ASSERT_EQ(Publish(1), absl::OkStatus());
    ASSERT_EQ(Publish(2), absl::OkStatus());
  }

  void Sleep(Duration duration) override {
    if (etcd->values.contains(keys::kRecord) && OpenPercent(Record()) > 0) {
      canary_report.set_generation(Record().canary().generation().id());
      AddCounts(each_second, canary_report, duration / 1.0s);
    }
    TestCluster::Sleep(duration);
  }

  pb::Claim Open(double bake_seconds = 0, const std::string& judge = "") {
    pb::CanaryTerms terms;
    terms.set_percent(10);
    terms.set_bake_seconds(bake_seconds);
    terms.set_judge(judge);
    const pb::Claim claim = *Stage(cluster, Model(3), {.canary = terms});
    Pass(6s);
    EXPECT_EQ(OpenPercent(Record()), 0);
    Pass(2s);
    EXPECT_EQ(OpenPercent(Record()), 10);
    return claim;
  }

  std::string Retreat(const pb::Claim& claim) {
    const absl::Status status = Follow(cluster, claim);
    EXPECT_TRUE(HasRetreated(status)) << status;
    EXPECT_EQ(ServingRun(), "run-2");
    EXPECT_EQ(Record().acknowledged(), 4);
    return std::string(status.message());
  }

  std::string ReasonInHistory() const {
    const pb::Record record = Record();
    const pb::HistoryEntry* entry = FindInHistory(record, 3);
    return entry != nullptr && entry->outcome() == pb::HistoryEntry::RETREATED ? entry->retreat_reason()
                                                                               : "none";
  }

  pb::CanaryReport each_second = Figures(Arm(100), Arm(900));
};

TEST_F(Canary, WaitsForAnOperatorUnlessItBakes) {
  Open();
  Pass(300s);
  EXPECT_EQ(Record().floor().id(), 2);
  EXPECT_THAT(Publish(4).message(), HasSubstr("`genpin promote 3` or `genpin rollback --to 2`"));
  EXPECT_THAT(cluster.Abort().status().message(), HasSubstr("is a canary"));
  EXPECT_EQ(Follow(cluster, cluster.Promote(3)), absl::OkStatus());
  EXPECT_EQ(Follow(cluster, cluster.Promote(3)), absl::OkStatus());
  EXPECT_FALSE(Record().has_canary() || Record().has_staged());
  EXPECT_EQ(Publish(4), absl::OkStatus());
  EXPECT_EQ(RollBack(3), absl::OkStatus());
}

TEST_F(Canary, APromotionIsHeldForAnAttributeThatHasComeIntoUse) {
  pb::Manifest rated = Model(4);
  rated.mutable_index()->add_attributes()->set_name("age");
  ASSERT_EQ(Follow(cluster, Stage(cluster, rated)), absl::OkStatus());
  Open();
  const auto filter_for_a_minute = [&] {
    for (int second = 0; second < 60; ++second, time += absl::Seconds(1)) {
      LiveNodes nodes = Nodes();
      nodes.at("gb").add_attributes_in_use("age");
      waiting = driver->Advance(nodes, {});
    }
    return waiting->text;
  };
  ASSERT_TRUE(cluster.Promote(4).ok());
  EXPECT_THAT(filter_for_a_minute(), HasSubstr("which requests use"));
  ASSERT_EQ(RollBack(3), absl::OkStatus());

  pb::CanaryTerms terms;
  terms.set_percent(10);
  ASSERT_TRUE(Stage(cluster, Model(5), {.canary = terms}).ok());
  filter_for_a_minute();
  ASSERT_TRUE(cluster.Accept({6, {"attributes"}}).ok());
  filter_for_a_minute();
  ASSERT_TRUE(cluster.Promote(6).ok());
  filter_for_a_minute();
  EXPECT_EQ(ServingRun(), "run-5");
}

TEST_F(Canary, ANewLeaderBakesItAnew) {
  const pb::Claim claim = Open(30);
  Pass(25s);
  RestartController(*store);
  Pass(25s);
  EXPECT_EQ(Record().floor().id(), 2);
  EXPECT_EQ(Follow(cluster, claim), absl::OkStatus());
}

TEST_F(Canary, ARetreatedModelIsHeldEvenAfterTheCleanUp) {
  Open();
  EXPECT_EQ(RollBack(2), absl::OkStatus());
  EXPECT_EQ(Record().floor().id(), 4);
  EXPECT_THAT(cluster.Promote(3).status().message(), HasSubstr("an operator rolled back"));
  EXPECT_THAT(RollBack(3).message(), HasSubstr("never served all requests"));
  SweepMemory memory{.wait = {}};
  for (uint64_t model = 10; model < 30; ++model) {
    ASSERT_EQ(SweepStore(catalog, *this, memory), absl::OkStatus());
    ASSERT_EQ(Publish(model), absl::OkStatus());
  }
  EXPECT_THAT(*store->List(catalog.floors() + "canary-"), testing::IsEmpty());
  EXPECT_THAT(Publish(3).message(), HasSubstr("from which generation 4 rolled back"));
}

TEST_F(Canary, ARollbackToAnotherModelRetreatsFirst) {
  Open();
  EXPECT_THAT(RollBack(3).message(), HasSubstr("cannot be rolled back to"));
  EXPECT_EQ(OpenPercent(Record()), 10);
  EXPECT_EQ(Follow(cluster, cluster.StageRollback(1, {.if_serving = 2})), absl::OkStatus());
  EXPECT_EQ(Record().floor().id(), 5);
  EXPECT_EQ(ServingRun(), "run-1");
}

TEST_F(Canary, RetreatsWhenItGetsSlowAfterAGoodDay) {
  const pb::Claim claim = Open();
  AddCounts(each_second, canary_report, 86'400);
  Pass(90s);
  each_second = Figures(Arm(100, 0, 20), Arm(900, 0, 5));
  EXPECT_THAT(Retreat(claim), HasSubstr("answers took over 40 ms"));
}

TEST_F(Canary, AnOverloadCountsAgainstNeither) {
  each_second = Figures(Arm(50, 50, 30, 5), Arm(450, 450, 250, 45));
  EXPECT_EQ(Follow(cluster, Open(60)), absl::OkStatus());
}

TEST_F(Canary, AShortBakeDoesNotPassWorseFigures) {
  each_second = Figures(Arm(50, 50), Arm(900));
  EXPECT_THAT(Retreat(Open(2)), HasSubstr("50.0% of its requests failed"));
}

TEST_F(Canary, IsNotPromotedWithoutAnswers) {
  each_second.Clear();
  EXPECT_THAT(Retreat(Open(10)), HasSubstr("routing_key"));
}

TEST_F(Canary, RetreatsFromASilentJudge) {
  judge_reply = {.text = "no route"};
  EXPECT_THAT(Retreat(Open(3, "url")), HasSubstr("silent for 20 s (no route)"));
}

TEST_F(Canary, OutlastsARestartOfItsJudge) {
  const pb::Claim claim = Open(3, "url");
  Pass(15s);
  judge_reply.word = JudgeReply::Word::kConsent;
  EXPECT_EQ(Follow(cluster, claim), absl::OkStatus());
}

TEST_F(Canary, ANewLeaderClosesItsShareWithoutTheStore) {
  judge_reply.word = JudgeReply::Word::kConsent;
  Open(0, "url");
  MemoryStore lost([this] { return time; });
  RestartController(lost);
  judge_reply.word = JudgeReply::Word::kObjection;
  Pass(3s);
  EXPECT_EQ(OpenPercent(Record()), 0);
}

TEST_F(Canary, AGatewayThatEtcdHasLostStillCountsAgainstIt) {
  const pb::Claim claim = Open();
  Pass(2s);
  unlisted = "gb";
  canary_report.set_failed_alone(1);
  EXPECT_THAT(Retreat(claim), HasSubstr("failed on a live request"));
}

TEST_F(Canary, ABakeAsksEveryGatewayAtItsEnd) {
  const pb::Claim claim = Open(4);
  Pass(2s);
  unlisted = "gb";
  canary_report.set_failed_alone(1);
  EXPECT_THAT(Retreat(claim), HasSubstr("failed on a live request"));
}

TEST_F(Canary, AGatewayThatThisLeaderNeverSawIsAsked) {
  unlisted = "gb";
  RestartController(*store);
  Open();
  canary_report.set_failed_alone(1);
  Pass(12s);
  EXPECT_EQ(OpenPercent(Record()), 0);
}

// An open fault: B2078.
TEST_F(Canary, AGatewayThatEtcdNeverListedIsStillNotAsked) {
  unlisted = "gb";
  known_gateways.Clear();
  Open();
  canary_report.set_failed_alone(1);
  Pass(12s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(OpenPercent(Record()), 0), "OpenPercent");
}

TEST_F(Canary, RetreatsAfterEtcdIsWiped) {
  Open();
  etcd->values.clear();
  ASSERT_EQ(cluster.Recover().status(), absl::OkStatus());
  Pass(20s);
  EXPECT_EQ(Record().acknowledged(), 4);
  EXPECT_EQ(ServingRun(), "run-2");
  EXPECT_EQ(ReasonInHistory(), "etcd had forgotten it");
}

TEST_F(Canary, TheReasonForARetreatOutlastsEtcd) {
  const KeyValues before = etcd->values;
  Open();
  const KeyValues meanwhile = etcd->values;
  ASSERT_EQ(cluster.Retreat(3, "it looks bad").status(), absl::OkStatus());
  Pass(20s);
  for (const KeyValues& snapshot : {KeyValues(), before, meanwhile}) {
    etcd->values = snapshot;
    ASSERT_EQ(cluster.Recover().status(), absl::OkStatus());
    Pass(20s);
    EXPECT_EQ(ReasonInHistory(), "it looks bad");
  }
}

TEST_F(Canary, ARestoredOneDoesNotUndoWhatCameAfterIt) {
  Open();
  const KeyValues snapshot = etcd->values;
  ASSERT_EQ(Follow(cluster, cluster.Promote(3)), absl::OkStatus());
  ASSERT_EQ(Publish(4), absl::OkStatus());
  etcd->values = snapshot;
  ASSERT_EQ(cluster.Retreat(3, "it looks bad").status(), absl::OkStatus());
  RestartController(*store);
  Pass(30s);
  EXPECT_EQ(ServingRun(), "run-4");
  EXPECT_FALSE(Record().has_canary() || Record().has_staged());
}

TEST_F(Canary, TheStoreHasItsShareUntilARetreatIsOrdered) {
  Open();
  EXPECT_EQ(catalog.ReadFence()->share, CanaryShare(pb::Canary::OPEN, 10));
  EXPECT_EQ(cluster.ReadStatus()->canary().state(), "opening");
  Pass(7s);
  EXPECT_EQ(cluster.ReadStatus()->canary().state(), "open");
  nodes_load = false;
  ASSERT_EQ(cluster.Retreat(3, "it looks bad").status(), absl::OkStatus());
  Pass(1s);
  EXPECT_EQ(catalog.ReadFence()->share, CanaryShare(pb::Canary::CLOSED));
}

TEST_F(Canary, ARestoredEtcdDoesNotOpenAClosedShareAgain) {
  const pb::Claim claim = Open();
  const KeyValues snapshot = etcd->values;
  nodes_load = false;
  ASSERT_EQ(cluster.Retreat(3, "it looks bad").status(), absl::OkStatus());
  Pass(1s);
  etcd->values = snapshot;
  nodes_load = true;
  EXPECT_THAT(Follow(cluster, claim).message(), HasSubstr("ordered before etcd went back"));
  EXPECT_EQ(ServingRun(), "run-2");
}

TEST_F(Canary, IsRefusedWhileAnEarlierReleaseMayRun) {
  pb::Record record = Record();
  record.set_format(kControlFormat);
  etcd->values[keys::kRecord] = record.SerializeAsString();
  pb::ControllerReport earlier;
  earlier.set_name("earlier");
  etcd->values[keys::kControllers + earlier.name()] = earlier.SerializeAsString();
  EXPECT_THAT(Publish(3, {.canary = pb::CanaryTerms()}).message(), HasSubstr("finish the upgrade"));
}

TEST_F(Canary, AsksForNoUpgradeIfOnlyTheLeadersWordIsMissing) {
  etcd->values.clear();
  ASSERT_EQ(cluster.Recover().status(), absl::OkStatus());
  driver.reset();
  EXPECT_THAT(Publish(3, {.canary = pb::CanaryTerms()}).message(), HasSubstr("must wait until a controller"));
}

TEST_F(Canary, NeedsAShareThatIsANumber) {
  pb::CanaryTerms terms;
  terms.set_percent(std::nan(""));
  EXPECT_THAT(Publish(3, {.canary = terms}).message(), HasSubstr("take a number"));
}

TEST(FaresWorse, NotByChanceHoweverOftenItLooks) {
  std::mt19937 random(1);
  for (const double chance : {0.0005, 0.01, 0.3}) {
    for (int run = 0; run < 300; ++run) {
      const auto draw = [&](int requests) {
        const int refused = std::binomial_distribution(requests, chance)(random);
        return Arm(requests - refused, refused);
      };
      pb::CanaryReport figures;
      for (int look = 0; look < 100; ++look) {
        AddCounts(Figures(draw(10), draw(190)), figures);
        ASSERT_EQ(FaresWorse(figures), "");
      }
    }
  }
  EXPECT_THAT(FaresWorse(Figures(Arm(5000, 0, 0, 25), Arm(95'000, 0, 0, 20))), HasSubstr("were partial"));
}

}  // namespace
}  // namespace genpin
