#include "roles/controller/placement/plan_writer.h"

#include <gtest/gtest.h>

#include "testing/memory_etcd.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

class PlanWriterTest : public testing::Test, protected SampleCluster {
 protected:
  PlanWriterTest() : SampleCluster(100, 2) {
    record.set_format(kControlFormat);
    record.mutable_config()->set_format(kControlFormat);
    Fill();
    Serve(1);
    Put(guard_);
    PutRecord();
    for (const auto& [name, node] : nodes) Put({keys::Status(name), node.SerializeAsString()});
  }

  void Put(const Etcd::Entry& entry) { ASSERT_TRUE(etcd_.Run({.writes = {entry}}).ok()); }
  void PutRecord() { Put({keys::kRecord, record.SerializeAsString()}); }
  ClusterState Read() {
    const Etcd::Result result = *etcd_.Run({.reads = {keys::kAll}});
    ClusterState state;
    for (const auto& [key, value] : result.values) state.Apply({key, value});
    return state;
  }
  // As a new leader does.
  absl::Status Plan(const ClusterState& state) {
    return PlanWriter(etcd_, guard_, {}, kDefaultRowWidth).Update(state, now);
  }

  MemoryEtcd etcd_;
  const Etcd::Entry guard_{keys::kLeader, "us"};
};

TEST_F(PlanWriterTest, WritesNothingFromAStateWithOlderPlans) {
  const ClusterState old = Read();
  ASSERT_TRUE(Plan(old).ok());
  const ClusterState planned = Read();
  EXPECT_EQ(planned.plans.size(), nodes.size());
  EXPECT_TRUE(absl::IsAborted(Plan(old)));
  EXPECT_EQ(Read().plans_stamp.value, planned.plans_stamp.value);
}

TEST_F(PlanWriterTest, WritesNothingFromAStateWithAnotherGeneration) {
  const ClusterState old = Read();
  *record.mutable_staged() = Generation(2);
  PutRecord();
  Plan(old).IgnoreError();
  EXPECT_TRUE(Read().plans.empty());
}

TEST_F(PlanWriterTest, ATakedownHoldsUpNoPlan) {
  const ClusterState old = Read();
  record.set_takedowns(1);
  PutRecord();
  EXPECT_TRUE(Plan(old).ok());
  EXPECT_EQ(Read().plans.size(), nodes.size());
}

TEST_F(PlanWriterTest, ARollbackThatLoadsInTheBackgroundStaysThere) {
  const auto unhurried = [&](uint64_t id, double refused) {
    *record.mutable_staged() = Generation(id);
    pb::HistoryEntry& entry = *record.add_history();
    *entry.mutable_claim()->mutable_generation() = Generation(id);
    entry.mutable_claim()->set_rollback_of(1);
    PutRecord();
    pb::NodeStatus& gateway = AddGateway("busy");
    gateway.set_requests_per_second(100);
    gateway.add_refusals()->set_per_second(refused);
    Put({keys::Status("busy"), gateway.SerializeAsString()});
    EXPECT_TRUE(Plan(Read()).ok());
    return std::ranges::count(Read().plans.at("busy").unhurried_rollbacks(), id) > 0;
  };
  EXPECT_FALSE(unhurried(2, /*refused=*/50));
  EXPECT_TRUE(unhurried(2, 0));
  EXPECT_TRUE(unhurried(2, 50));
  EXPECT_FALSE(unhurried(3, 50));
}

TEST_F(PlanWriterTest, WritesNothingAfterItsTerm) {
  const ClusterState state = Read();
  Put({keys::kLeader, "another"});
  EXPECT_TRUE(absl::IsAborted(Plan(state)));
  EXPECT_TRUE(Read().plans.empty());
}

TEST_F(PlanWriterTest, WritesNothingFromAStateWithAnotherGenerationOfAnyModel) {
  const std::string key = keys::Record(*ModelName::Parse("wide"));
  pb::Record wide = NewRecord(record.config());
  record.mutable_lineup()->add_models("wide");
  PutRecord();
  Put({key, wide.SerializeAsString()});
  const ClusterState old = Read();
  *wide.mutable_staged() = Generation(2);
  Put({key, wide.SerializeAsString()});
  Plan(old).IgnoreError();
  EXPECT_TRUE(Read().plans.empty());
  EXPECT_TRUE(Plan(Read()).ok());
  EXPECT_EQ(Read().plans.size(), nodes.size());
}

}  // namespace
}  // namespace genpin
