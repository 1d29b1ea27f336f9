#include "roles/controller/placement/gateway_ranks.h"

#include <gtest/gtest.h>

#include "rollout/record/fleet/reach.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

TEST(GatewayRanks, EachZoneIsSpreadOverTheRing) {
  SampleCluster cluster(1, 1);
  Plans plans;
  for (const std::string name : {"a1", "a2", "a3", "a4", "b1", "b2"}) {
    cluster.AddGateway(name).mutable_member()->set_zone(name.substr(0, 1));
    plans[name];
  }
  RankGateways(Gateways(GroupsOf(cluster.nodes, cluster.record.config())), plans);
  std::string zones(6, '?');
  for (const auto& [name, plan] : plans) {
    EXPECT_EQ(plan.rank().gateways(), 6);
    zones.at(plan.rank().rank()) = name[0];
  }
  EXPECT_EQ(zones, "abaaba");
}

TEST(GatewayRanks, AReplicaIsOutOfReachIfMostOfThoseThatUseItSaySo) {
  SampleCluster cluster(1, 1);
  for (int replica = 0; replica < 50; ++replica) cluster.AddReplica(absl::StrCat(replica), 0, "zone");
  for (int gateway = 0; gateway < 100; ++gateway) cluster.AddGateway(absl::StrCat("g", gateway));
  const pb::NodeStatus& replica = cluster.nodes.at("7");
  for (int gateway = 0; gateway < 10; ++gateway) {
    EXPECT_FALSE(Reach(cluster.nodes, cluster.record.config()).MostFail(replica));
    cluster.nodes.at(absl::StrCat("g", gateway)).add_unreached(replica.member().incarnation());
  }
  EXPECT_TRUE(Reach(cluster.nodes, cluster.record.config()).MostFail(replica)) << "10 of its 18";
}

}  // namespace
}  // namespace genpin
