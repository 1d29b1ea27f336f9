#include "roles/node/view/cluster_view.h"

#include <gmock/gmock.h>

#include "rollout/record/lineup.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

GenerationKey Key(uint64_t id) { return {id, "manifest"}; }

pb::Identity Ours() {
  pb::Identity identity;
  identity.set_cluster_id("ours");
  return identity;
}

class ClusterViewTest : public testing::Test {
 protected:
  ClusterViewTest() {
    config_.set_cluster_id("ours");
    config_.set_permit_ms(3'600'000);
    for (const uint64_t id : {5, 6}) {
      auto generation = std::make_shared<Resident>();
      generation->key = Key(id);
      serving_.Add(generation);
    }
  }

  absl::Status FromEtcd(uint64_t floor, Instant began = BootClock::now(), uint64_t takedowns = 0) {
    pb::Record record = NewRecord(config_);
    *record.mutable_floor() = RefOf(Key(floor));
    record.set_takedowns(takedowns);
    return view_.HearRecord(record, began, /*wrote=*/true, ModelName::Default());
  }
  absl::Status FromStore(uint64_t floor, Instant began = BootClock::now(), uint64_t takedowns = 0) {
    return view_.HearStore(config_, {Key(floor), takedowns}, began, ModelName::Default());
  }
  // 0 for a refusal.
  uint64_t Pinned() {
    const absl::StatusOr<Pin> pin = serving_.PinFloor(ModelName::Default());
    return pin.ok() ? pin->generation->key.id : 0;
  }

  pb::ClusterConfig config_;
  Serving serving_;
  Wakeups wakeups_;
  ClusterView view_{/*gateway=*/true, Ours(), serving_, wakeups_};
};

TEST_F(ClusterViewTest, PinsOnlyOnceTheStoreHasAnswered) {
  ASSERT_TRUE(FromEtcd(5).ok());
  EXPECT_EQ(Pinned(), 0);
  EXPECT_LE(view_.StoreDueIn(), 0s);
  ASSERT_TRUE(FromStore(5).ok());
  EXPECT_EQ(Pinned(), 5);
}

TEST_F(ClusterViewTest, TakesAnotherLineupUnderTheNumberOfALostOne) {
  pb::Record record = NewRecord(config_);
  record.mutable_lineup()->set_version(3);
  for (const size_t models : {1, 2}) {
    record.mutable_lineup()->add_models(std::string(models, 'm'));
    ASSERT_TRUE(view_.HearRecord(record, BootClock::now(), /*wrote=*/true, ModelName::Default()).ok());
    EXPECT_EQ(view_.Models().size(), 1 + models);
  }
}

TEST_F(ClusterViewTest, EtcdAloneBeginsANewModelsPermitOnlyWithoutAGap) {
  pb::Record record = NewRecord(config_);
  const auto pins_new_model = [&](const std::string& name) {
    EXPECT_TRUE(AddModel(*record.mutable_lineup(), name).ok());
    record.mutable_lineup()->set_version(record.lineup().version() + 1);
    EXPECT_TRUE(view_.HearRecord(record, BootClock::now(), /*wrote=*/true, ModelName::Default()).ok());
    EXPECT_TRUE(FromStore(5).ok());
    pb::Record own = NewRecord(config_);
    *own.mutable_floor() = RefOf(Key(6));
    const ModelName model = ModelName::Parse(name).value();
    EXPECT_TRUE(view_.HearRecord(own, BootClock::now(), /*wrote=*/true, model).ok());
    return serving_.PinFloor(model).ok();
  };
  EXPECT_FALSE(pins_new_model("heard-of-without-a-permit"));
  EXPECT_TRUE(pins_new_model("heard-of-with-one"));
  view_.MissLineup();
  EXPECT_FALSE(pins_new_model("hidden-by-a-damaged-lineup"));
}

TEST_F(ClusterViewTest, ARankOutlastsItsPlan) {
  EXPECT_GT(serving_.Get(&Serving::Terms::rank).gateways, kLeastOverlap)
      << "until then, it dials few replicas";
  pb::NodePlan plan;
  plan.mutable_rank()->set_rank(2);
  plan.mutable_rank()->set_gateways(3);
  view_.HearPlan(plan);
  view_.HearPlan({});
  ASSERT_TRUE(FromEtcd(5).ok());
  EXPECT_EQ(serving_.Get(&Serving::Terms::rank), GatewayRank(2, 3));
}

TEST_F(ClusterViewTest, NeverFallsBackToAnOlderResidentGeneration) {
  ASSERT_TRUE(FromStore(6).ok());
  ASSERT_TRUE(FromEtcd(5).ok());
  EXPECT_EQ(Pinned(), 6);
  ASSERT_TRUE(FromEtcd(7).ok());
  EXPECT_EQ(Pinned(), 0);
}

TEST_F(ClusterViewTest, TheStoreAloneOpensAndClosesACanarysShare) {
  const auto percent_after = [&](CanaryShare share) {
    EXPECT_TRUE(
        view_.HearStore(config_, {Key(5), 0, Key(6), share}, BootClock::now(), ModelName::Default()).ok());
    return serving_.PinFloor(ModelName::Default())->canary_percent;
  };
  EXPECT_EQ(percent_after({}), 0);
  EXPECT_EQ(percent_after({pb::Canary::OPEN, 2.5}), 2.5);
  EXPECT_EQ(percent_after({}), 2.5);
  EXPECT_EQ(percent_after({pb::Canary::CLOSED}), 0);
  EXPECT_EQ(percent_after({pb::Canary::OPEN, 2.5}), 0);
}

TEST_F(ClusterViewTest, PinsNothingWhileAnOpenCanaryIsStillToBeLoaded) {
  ASSERT_TRUE(view_.HearStore(config_, {Key(5), 0, Key(7)}, BootClock::now(), ModelName::Default()).ok());
  EXPECT_EQ(Pinned(), 0);
  serving_.EndStart();
  EXPECT_EQ(Pinned(), 5);
  ASSERT_TRUE(view_
                  .HearStore(config_, {Key(5), 0, Key(7), {pb::Canary::OPEN, 5}}, BootClock::now(),
                             ModelName::Default())
                  .ok());
  serving_.StopAwaitingCanary({}, 6);
  EXPECT_EQ(Pinned(), 0);
  serving_.StopAwaitingCanary({}, 7);
  EXPECT_EQ(Pinned(), 5);
}

TEST_F(ClusterViewTest, OnlyAGatewayThatEtcdDoesNotAnswerFetchesWithoutWaitingForAController) {
  const auto fetches = [&](bool gateway, bool etcd_answers) {
    Instant now = BootClock::now();
    Serving serving([&] { return now; });
    ClusterView view(gateway, Ours(), serving, wakeups_);
    EXPECT_TRUE(view.HearStore(config_, {Key(5), 0, Key(7)}, now, ModelName::Default()).ok());
    now += 3s;
    EXPECT_TRUE(!etcd_answers ||
                view.HearRecord(NewRecord(config_), now, /*wrote=*/true, ModelName::Default()).ok());
    return view.OrderFor(7, std::nullopt, {}).has_value();
  };
  EXPECT_TRUE(fetches(/*gateway=*/true, /*etcd_answers=*/false));
  EXPECT_FALSE(fetches(/*gateway=*/true, /*etcd_answers=*/true));
  EXPECT_FALSE(fetches(/*gateway=*/false, /*etcd_answers=*/false));
}

TEST_F(ClusterViewTest, ALapsedPermitIsNotRenewedByEtcdAlone) {
  ASSERT_TRUE(FromStore(5, BootClock::now() - 2h).ok());
  ASSERT_TRUE(FromEtcd(5).ok());
  EXPECT_EQ(Pinned(), 0);
}

TEST_F(ClusterViewTest, APinCarriesTheTakedownsThatItsPermitRead) {
  ASSERT_TRUE(FromStore(5, BootClock::now(), 2).ok());
  EXPECT_EQ(Pinned(), 0);
  view_.ApplyTakedowns({2, std::make_shared<const IdSet>(std::vector<int64_t>{42})});
  ASSERT_TRUE(FromStore(5, BootClock::now(), 2).ok());
  ASSERT_EQ(Pinned(), 5);
  EXPECT_TRUE(serving_.PinFloor(ModelName::Default())->taken_down->contains(42));
  EXPECT_EQ(serving_.PinFloor(ModelName::Default())->takedown_version, 2);
}

// Shards that hid a restored item beside shards that returned it would give an answer of neither list.
TEST_F(ClusterViewTest, NoReplicaMayHideWhatTheGatewayHasRestored) {
  view_.ApplyTakedowns({1});
  ASSERT_TRUE(FromStore(5, BootClock::now(), 1).ok());
  view_.ApplyTakedowns({.version = 2, .subsets = 0});
  EXPECT_EQ(serving_.PinFloor(ModelName::Default())->takedown_subsets, 0);
}

TEST_F(ClusterViewTest, AStoreThatIsBehindEtcdEarnsNoPermit) {
  ASSERT_TRUE(FromEtcd(5, BootClock::now(), 2).ok());
  view_.ApplyTakedowns({1});
  ASSERT_TRUE(FromStore(5, BootClock::now(), 1).ok());
  EXPECT_EQ(Pinned(), 0);
}

TEST_F(ClusterViewTest, APermitDoesNotCoverAListThatTheRecordShowsToBeOldOrAnothers) {
  ASSERT_TRUE(FromStore(5, BootClock::now(), 1).ok());
  view_.ApplyTakedowns({.version = 1, .digest = "of a copy"});
  ASSERT_EQ(Pinned(), 5);
  pb::Record record = NewRecord(config_);
  *record.mutable_takedowns_bound() = TakedownRefOf({1, "ours"});
  ASSERT_TRUE(view_.HearRecord(record, BootClock::now(), /*wrote=*/false, ModelName::Default()).ok());
  EXPECT_EQ(Pinned(), 0);
  view_.ApplyTakedowns({.version = 1, .digest = "ours"});
  EXPECT_EQ(Pinned(), 5);
  record.set_acknowledged_takedowns(2);
  ASSERT_TRUE(view_.HearRecord(record, BootClock::now(), /*wrote=*/false, ModelName::Default()).ok());
  EXPECT_EQ(Pinned(), 0);
}

TEST_F(ClusterViewTest, AGatewayThatIsAlwaysOneTakedownBehindKeepsAPermit) {
  const Instant first = BootClock::now();
  ASSERT_TRUE(FromStore(5, first, 1).ok());
  for (uint64_t version = 1; version < 4; ++version) {
    ASSERT_TRUE(FromStore(5, first + version * 1ms, version + 1).ok());
    view_.ApplyTakedowns({version});
    EXPECT_EQ(serving_.Get(&Serving::Terms::permit_expiry), first + (version - 1) * 1ms + 1h);
  }
}

TEST_F(ClusterViewTest, AReplicaStartsFromTheFirstReleasesShardAndNeverGoesBackToAnOlderAssignment) {
  pb::Identity identity = Ours();
  identity.set_shard(2);
  config_.set_shards(4);
  ClusterView view(/*gateway=*/false, identity, serving_, wakeups_);
  ASSERT_TRUE(view.HearStore(config_, {Key(5)}, BootClock::now(), ModelName::Default()).ok());
  EXPECT_THAT(view.Read(ModelName::Default()).ShardsOf(Key(5)), testing::ElementsAre(2));
  for (const uint32_t version : {3, 1}) {
    pb::NodePlan plan;
    plan.mutable_assignment()->set_version(version);
    plan.mutable_assignment()->add_layouts()->set_shard_count(4);
    plan.mutable_assignment()->mutable_layouts(0)->add_shards(version);
    view.HearPlan(plan);
  }
  view.HearPlan({});
  EXPECT_THAT(view.Read(ModelName::Default()).ShardsOf(Key(5)), testing::ElementsAre(3));
}

TEST_F(ClusterViewTest, LearnsNothingFromAnotherCluster) {
  config_.set_cluster_id("theirs");
  EXPECT_THAT(FromEtcd(5).message(), HasSubstr("theirs"));
  EXPECT_THAT(FromStore(5).message(), HasSubstr("theirs"));
  EXPECT_EQ(serving_.FloorOf(ModelName::Default()), 0);
  EXPECT_EQ(Pinned(), 0);
}

TEST_F(ClusterViewTest, ACopyOfTheLeadersStoreGivesNoPermitWithoutEtcd) {
  pb::Record record = NewRecord(config_);
  record.mutable_store()->add_addresses("the leader's");
  view_.HearAddress("a copy's", /*stated=*/true);
  ASSERT_TRUE(view_.HearRecord(record, BootClock::now() - 2h, /*wrote=*/true, ModelName::Default()).ok() &&
              FromStore(5).ok());
  EXPECT_EQ(Pinned(), 0);
  view_.HearAddress("the leader's", /*stated=*/true);
  ASSERT_TRUE(FromStore(5).ok());
  EXPECT_EQ(Pinned(), 5);
}

TEST_F(ClusterViewTest, NorDoesOneAtTheSamePathOnAnotherMachine) {
  pb::Record record = NewRecord(config_);
  record.mutable_store()->add_addresses("/store");
  record.mutable_store()->set_token("last");
  record.mutable_store()->set_offered("next");
  view_.HearAddress("/store", /*stated=*/true);
  view_.HearTokens({{"last", false}, {"next", true}});
  ASSERT_TRUE(view_.HearRecord(record, BootClock::now() - 2h, /*wrote=*/true, ModelName::Default()).ok() &&
              FromStore(5).ok());
  EXPECT_EQ(Pinned(), 0);
  view_.HearTokens({{"last", true}, {"next", false}});  // It may be the new leader that is on a copy.
  ASSERT_TRUE(FromStore(5).ok());
  EXPECT_EQ(Pinned(), 5);
}

TEST_F(ClusterViewTest, AGatewayThatHasNeverHeardEtcdGoesByTheStoresOwnAddresses) {
  view_.HearAddress("/copy", /*stated=*/false);
  ASSERT_TRUE(FromStore(5).ok());
  EXPECT_EQ(Pinned(), 0);
  view_.HearAddress("/store", /*stated=*/true);
  ASSERT_TRUE(FromStore(5).ok());
  EXPECT_EQ(Pinned(), 5);
}

TEST_F(ClusterViewTest, OnACopyNothingIsServedThatEtcdHasNotNamed) {
  pb::Record record = NewRecord(config_);
  record.mutable_store()->add_addresses("the leader's");
  *record.mutable_floor() = RefOf(Key(5));
  const auto pinned_after_etcd = [&] {
    EXPECT_TRUE(view_.HearRecord(record, BootClock::now(), /*wrote=*/true, ModelName::Default()).ok());
    return Pinned();
  };
  view_.HearAddress("a copy's", /*stated=*/true);
  ASSERT_TRUE(FromStore(5).ok());
  ASSERT_EQ(pinned_after_etcd(), 5);

  pb::Lineup lineup;
  lineup.set_version(1);
  lineup.add_routes()->set_name("the copy's");
  ASSERT_TRUE(view_.HearLineup(config_, lineup).ok());
  EXPECT_EQ(pinned_after_etcd(), 0);
  EXPECT_FALSE(serving_.PinLineup().ok());
  record.mutable_lineup()->set_version(1);
  EXPECT_EQ(pinned_after_etcd(), 5);
  EXPECT_EQ(serving_.PinLineup().value()->routes_size(), 0);

  ASSERT_TRUE(FromStore(6).ok());
  EXPECT_EQ(pinned_after_etcd(), 0);
  *record.mutable_floor() = RefOf(Key(6));
  EXPECT_EQ(pinned_after_etcd(), 6);

  view_.ApplyTakedowns({.version = 1});
  ASSERT_TRUE(FromStore(6, BootClock::now(), /*takedowns=*/1).ok());
  EXPECT_EQ(pinned_after_etcd(), 0);
}

}  // namespace
}  // namespace genpin
