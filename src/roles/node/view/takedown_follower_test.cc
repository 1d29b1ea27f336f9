#include "roles/node/view/takedown_follower.h"

#include <gmock/gmock.h>

#include "io/store/store.h"
#include "roles/node/scratch_test.h"
#include "rollout/record/takedowns/test_log.h"
#include "testing/eventually.h"

namespace genpin {
namespace {

using TakedownFollowerTest = ScratchTest;

TEST_F(TakedownFollowerTest, WhatWasReadAheadIsAtHandWhateverBecomesOfTheStore) {
  const auto store = OpenStore(scratch_.string()).value();
  prometheus::Registry registry;
  NodeContext node({.role = NodeOptions::Role::kGateway}, {}, {}, *store, registry);
  const TakedownFollower follower(node, node.catalog);
  pb::Record record;
  record.set_format(kRecordFormat);
  record.mutable_config()->set_cluster_id("ours");

  // The second takes the number of the first.
  for (const int64_t id : {4, 5}) {
    const TakedownKey key = AppendTakedowns(node.catalog, {.added = {id}});
    *record.mutable_takedowns_offered() = TakedownRefOf(key);
    record.set_takedowns_call(id);
    ASSERT_EQ(node.view.HearRecord(record, BootClock::now(), /*wrote=*/false, ModelName::Default()),
              absl::OkStatus());
    ASSERT_TRUE(Eventually([&] { return KeyOf(node.status.Read().takedowns_read()) == key; }));
    ASSERT_EQ(store->Delete(StoreLayout::NumberedKey(StoreLayout::kTakedowns, 1)), absl::OkStatus());
  }

  SetTakedownsInForce(record, KeyOf(record.takedowns_offered()));
  ASSERT_EQ(node.view.HearRecord(record, BootClock::now(), /*wrote=*/false, ModelName::Default()),
            absl::OkStatus());
  ASSERT_TRUE(Eventually([&] { return node.view.Read(ModelName::Default()).takedowns_applied == 1; }));
  EXPECT_THAT(node.serving.Get(&Serving::Terms::takedowns).ids->Sorted(), testing::ElementsAre(5));
}

TEST_F(TakedownFollowerTest, AnEmptyStoreIsAFaultOnlyOnceThereIsACluster) {
  const auto store = OpenStore(scratch_.string()).value();
  prometheus::Registry registry;
  NodeContext node({.role = NodeOptions::Role::kGateway}, {}, {}, *store, registry);
  node.status.SetProblem(OwnStatus::Concern::kTakedownLog, absl::UnknownError("not scouted"));
  const TakedownFollower follower(node, node.catalog);
  ASSERT_TRUE(Eventually([&] { return node.status.Read().problem() != "not scouted"; }));
  EXPECT_EQ(node.status.Read().problem(), "");

  pb::Record record;
  record.set_format(kRecordFormat);
  record.mutable_config()->set_cluster_id("ours");
  ASSERT_EQ(node.view.HearRecord(record, BootClock::now(), /*wrote=*/false, ModelName::Default()),
            absl::OkStatus());
  ASSERT_TRUE(Eventually([&] { return !node.status.Read().problem().empty(); }));
  EXPECT_THAT(node.status.Read().problem(), testing::HasSubstr("holds no cluster"));
}

TEST_F(TakedownFollowerTest, AListThatIsAheadOnAnotherBranchIsFoundWithoutAStamp) {
  const auto store = OpenStore(scratch_.string()).value();
  prometheus::Registry registry;
  NodeContext node({.role = NodeOptions::Role::kReplica}, {}, {}, *store, registry);
  const TakedownFollower follower(node, node.catalog);
  for (const int64_t id : {4, 5}) AppendTakedowns(node.catalog, {.added = {id}});
  pb::Record record;
  ASSERT_TRUE(
      node.view.HearStore(record.config(), {.takedowns = 2}, BootClock::now(), ModelName::Default()).ok());
  ASSERT_TRUE(Eventually([&] { return node.serving.Get(&Serving::Terms::takedowns).version == 2; }));
  SetTakedownsInForce(record, {1, std::string(64, 'a')});
  ASSERT_TRUE(node.view.HearRecord(record, BootClock::now(), /*wrote=*/false, ModelName::Default()).ok());
  ASSERT_TRUE(Eventually([&] { return !node.status.Read().problem().empty(); }));
  EXPECT_THAT(node.status.Read().problem(), testing::HasSubstr("another takedown list"));
}

TEST_F(TakedownFollowerTest, OnlyEtcdVouchesForAList) {
  const auto store = OpenStore(scratch_.string()).value();
  prometheus::Registry registry;
  NodeContext node({.role = NodeOptions::Role::kReplica}, {}, {}, *store, registry);
  const TakedownFollower follower(node, node.catalog);
  const auto applied = [&] { return node.serving.Get(&Serving::Terms::takedowns); };
  pb::Record record;
  SetTakedownsInForce(record, AppendTakedowns(node.catalog, {.added = {4}}));
  ASSERT_EQ(node.view.HearStore(record.config(), FenceOf(record), BootClock::now(), ModelName::Default()),
            absl::OkStatus());
  ASSERT_TRUE(Eventually([&] { return applied().version == 1; }));
  EXPECT_FALSE(applied().vouched);
  ASSERT_EQ(node.view.HearRecord(record, BootClock::now(), /*wrote=*/false, ModelName::Default()),
            absl::OkStatus());
  EXPECT_TRUE(Eventually([&] { return applied().vouched; }));
}

}  // namespace
}  // namespace genpin
