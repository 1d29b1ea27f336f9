#include "rollout/record/status/status_view.h"

#include <gmock/gmock.h>

#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class StatusView : public testing::Test, protected SampleCluster {
 protected:
  StatusView() : SampleCluster(3, 1) { Fill(); }

  pb::ClusterStatus Shown(pb::WaitReason reason = pb::WAIT_NOTHING) const {
    ClusterState state;
    state.record = record;
    state.leader = "c";
    state.waiting_for = "what it wrote";
    state.wait_reason = reason;
    state.nodes = nodes;
    return BuildStatus(state, ModelName::Default());
  }

  void Refuse(const std::string& gateway, const std::string& code, double per_second) {
    pb::Refusals& refusals = *nodes[gateway].add_refusals();
    refusals.set_code(code);
    refusals.set_per_second(per_second);
    refusals.set_example("because " + code);
  }
};

TEST_F(StatusView, NamesANodeThatIsAheadOfTheRecord) {
  Serve(1);
  *nodes["ga"].mutable_floor() = SampleGeneration(1);
  *nodes["gb"].mutable_floor() = SampleGeneration(3);
  EXPECT_THAT(Shown().problems(), ElementsAre(HasSubstr("gb: it has heard of generation 3")));
}

TEST_F(StatusView, NamesTheOtherModelThatHasARolloutsMemory) {
  Serve(1);
  const ModelName wide = *ModelName::Parse("wide");
  ClusterState state;
  state.record = state.others[wide].record = record;
  state.record->mutable_lineup()->add_models("wide");
  *state.record->mutable_staged() = Generation(4);
  pb::Record& other = *state.others[wide].record;
  *other.mutable_floor() = Generation(2);
  *other.mutable_staged() = Generation(3);
  const auto wait = [&] {
    state.nodes = nodes;
    return BuildStatus(state, ModelName::Default()).waiting_for();
  };
  Set("ga", 3, pb::GenerationStatus::READY);
  pb::GenerationStatus& ours = Set("ga", 4, pb::GenerationStatus::FETCHED);
  EXPECT_THAT(wait(), Not(HasSubstr("wide")));
  ours.set_short_of_memory(true);
  EXPECT_THAT(wait(), HasSubstr("Generation 3 of the model wide has the memory"));
  other.mutable_held_at();
  EXPECT_THAT(wait(), Not(HasSubstr("wide"))) << "it gives way by itself";
  *other.mutable_canary()->mutable_generation() = other.staged();
  EXPECT_THAT(wait(), HasSubstr("`genpin promote 3 --model wide`"));
}

TEST_F(StatusView, AnIdleModelIsNotBlamedForTheRefusalsOfOneThatAnswers) {
  Serve(1);
  Refuse("ga", "INVALID_ARGUMENT", 2);
  const ModelName idle = *ModelName::Parse("idle");
  ClusterState state;
  state.record = state.others[idle].record = record;
  state.nodes = nodes;
  const auto alarm = testing::Contains(HasSubstr("every request is refused"));
  EXPECT_THAT(BuildStatus(state, idle).problems(), alarm);
  state.nodes["ga"].set_requests_per_second(300);
  EXPECT_THAT(BuildStatus(state, idle).problems(), testing::Not(alarm));
}

TEST_F(StatusView, NamesAnArmThatServesNothing) {
  pb::Route::Stretch& all = *record.mutable_lineup()->add_routes()->add_stretches();
  all.set_model("default");
  all.set_end(10'000);
  const auto alarm = testing::Contains(HasSubstr("the model default, which serves nothing"));
  EXPECT_THAT(Shown().problems(), alarm);
  Serve(1);
  EXPECT_THAT(Shown().problems(), testing::Not(alarm));
}

TEST_F(StatusView, SumsUpAZoneThatIsCutOff) {
  nodes["ga"].mutable_member()->set_zone("a");
  const auto cut_off = [&](int number) {
    const uint64_t incarnation = AddReplica(absl::StrCat("far", number), 0, "c").member().incarnation();
    nodes["ga"].add_unreached(incarnation);
  };
  cut_off(0);
  EXPECT_THAT(Shown().problems(), ElementsAre(HasSubstr("far0: 1 of 2 gateways cannot connect")));
  for (int number = 1; number < 20; ++number) cut_off(number);
  EXPECT_THAT(Shown().problems(),
              ElementsAre(HasSubstr("ga of zone a cannot connect to far0 and 19 more of zone c")));
}

TEST_F(StatusView, CountsCopiesOfShardsAsSuch) {
  Serve(1);
  SetAll(1, pb::GenerationStatus::READY);
  EXPECT_THAT(StatusText(Shown()), HasSubstr("3/3 shards, 3/3 copies and"));
}

TEST_F(StatusView, NamesOnlyShardsThatTheCountsLack) {
  *record.mutable_staged() = SampleGeneration(1);
  SetAll(1, pb::GenerationStatus::READY);
  EXPECT_EQ(Shown(pb::WAIT_NODES).waiting_for(), "what it wrote");
  EXPECT_EQ(Shown(pb::WAIT_PROBE).waiting_for(), "what it wrote");
  Set("2a", 1, pb::GenerationStatus::LOADING);
  EXPECT_EQ(Shown(pb::WAIT_NODES).waiting_for(), "a replica of shard 2 to be ready on generation 1");
}

TEST_F(StatusView, GivesTheKindOfEachWaitAndIsHeldOnlyForAnOperator) {
  *record.mutable_staged() = SampleGeneration(1);
  record.add_objections("copies");
  EXPECT_EQ(Shown(pb::WAIT_SPARE).waiting_for(), "what it wrote");
  EXPECT_EQ(Shown(pb::WAIT_SPARE).wait_reason(), "spare");
  EXPECT_FALSE(Shown(pb::WAIT_QUORUM).held());
  EXPECT_TRUE(Shown(pb::WAIT_OPERATOR).held());
  EXPECT_THAT(Shown(pb::WAIT_OPERATOR).held_for(), ElementsAre("copies"));
  EXPECT_EQ(BuildStatus({{.record = record}}, ModelName::Default()).wait_reason(), "controller");
}

TEST_F(StatusView, AHeldGenerationThatHasLostItsMemoryIsStillShownAsHeld) {
  *record.mutable_staged() = SampleGeneration(1);
  record.add_objections("older");
  record.mutable_held_at();
  SetAll(1, pb::GenerationStatus::READY);
  pb::GenerationStatus& copy = Set("2a", 1, pb::GenerationStatus::FETCHED);
  EXPECT_FALSE(Shown(pb::WAIT_NODES).held()) << "it is judged anew once it is loaded";
  copy.set_short_of_memory(true);
  EXPECT_THAT(Shown(pb::WAIT_NODES).held_for(), ElementsAre("older"));
  EXPECT_THAT(Shown(pb::WAIT_NODES).waiting_for(), HasSubstr("`genpin accept 1 --for older`"));
  const ModelName wide = *ModelName::Parse("wide");
  ClusterState state;
  state.record = NewRecord(record.config());
  state.record->mutable_lineup()->add_models("wide");
  state.others[wide] = {.record = record, .wait_reason = pb::WAIT_NODES};
  state.leader = "c";
  state.nodes = nodes;
  EXPECT_THAT(BuildStatus(state, wide).waiting_for(),
              HasSubstr("`genpin accept --model wide 1 --for older` or `genpin abort --model wide`"));
  record.clear_held_at();
  EXPECT_FALSE(Shown(pb::WAIT_NODES).held());
}

TEST_F(StatusView, AddsUpRefusalsByCauseAndSaysWhenNothingIsAnswered) {
  Refuse("ga", "UNAVAILABLE", 5);
  Refuse("ga", "INVALID_ARGUMENT", 4);
  Refuse("gb", "INVALID_ARGUMENT", 3);
  EXPECT_EQ(Shown().refused_per_second(), 12);
  EXPECT_THAT(StatusText(Shown()),
              HasSubstr("7.0/s INVALID_ARGUMENT: because INVALID_ARGUMENT\nrefused       5.0/s"));
  EXPECT_THAT(Shown().problems(), ElementsAre("every request is refused: because INVALID_ARGUMENT"));
  nodes["gb"].set_requests_per_second(100);
  nodes["gb"].set_partial_per_second(9);
  EXPECT_THAT(Shown().problems(), ElementsAre());
  EXPECT_THAT(StatusText(Shown()), HasSubstr("100 requests/s answered (9 partial), 12 refused"));
}

TEST_F(StatusView, AnAnswerUnderTheFloorIsAProblem) {
  nodes["gb"].set_answers_under_floor(2);
  EXPECT_THAT(Shown().problems(),
              ElementsAre(HasSubstr("gb: 2 audited answers were under the promised recall")));
}

TEST_F(StatusView, NamesShardsThatOneZonesLossWouldTake) {
  record.mutable_config()->set_replicas(2);
  ClusterState state{{.record = record}};
  for (const std::string name : {"0a", "0b", "1a", "1b"}) {
    *state.plans[name].mutable_assignment() = AddReplica(name, name[0] - '0').member().assignment();
    state.plans[name].set_zone(name.substr(1));
  }
  EXPECT_TRUE(BuildStatus(state, ModelName::Default()).problems().empty());
  state.plans["1b"].set_zone("a");
  EXPECT_THAT(BuildStatus(state, ModelName::Default()).problems(),
              testing::ElementsAre(testing::StartsWith("1 of 3 shards")));
}

}  // namespace
}  // namespace genpin
