#include "roles/controller/test_cluster.h"
#include "rollout/record/lineup.h"

namespace genpin {
namespace {

using LineupSize = TestCluster;

TEST_F(LineupSize, AChangeThatEtcdCouldNotHoldIsRefusedBeforeItIsStored) {
  absl::Status status;
  for (int routes = 0; routes < 20 && status.ok(); ++routes) {
    status = cluster.ChangeLineup([&](pb::Lineup& lineup) {
      pb::Route& route = *lineup.add_routes();
      route.set_name(absl::StrCat("route-", routes));
      for (int stretch = 0; stretch < 1000; ++stretch) route.add_stretches()->set_model(std::string(63, 'm'));
      return absl::OkStatus();
    });
  }
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  EXPECT_LT(Record().ByteSizeLong(), 500'000);
  EXPECT_EQ(catalog.ReadLineup()->version(), Record().lineup().version());
  EXPECT_EQ(cluster.ChangeLineup([](pb::Lineup& lineup) { return DeleteRoute(lineup, "route-0"); }),
            absl::OkStatus());
}

}  // namespace
}  // namespace genpin
