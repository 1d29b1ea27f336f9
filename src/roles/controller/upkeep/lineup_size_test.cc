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

TEST_F(LineupSize, ARecordThatHasOutgrownEtcdIsMendedAndNothingIsLost) {
  ASSERT_EQ(Publish(1), absl::OkStatus());
  const auto add_route = [&](const std::string& name, int cuts) {
    return *catalog.ChangeLineup([&](pb::Lineup& lineup) {
      pb::Route& route = *lineup.add_routes();
      route.set_name(name);
      for (int cut = 0; cut < cuts; ++cut) {
        route.add_stretches()->set_model(std::string(63, 'm'));
        route.add_handovers()->set_giver(std::string(63, 'g'));
      }
      return absl::OkStatus();
    });
  };
  pb::Record record = Record();
  *record.mutable_lineup() = add_route("recorded", 5900);
  etcd->values[keys::kRecord] = record.SerializeAsString();
  const pb::Lineup stored = add_route("only-stored", 100);
  ASSERT_FALSE(cluster.Undrain({}).ok());

  EXPECT_EQ(MendLineup(*etcd, catalog, Record()), absl::OkStatus());
  ASSERT_EQ(Record().lineup().version(), stored.version());
  for (const int route : {0, 1})
    EXPECT_EQ(KeysDigest(Record().lineup().routes(route)), KeysDigest(stored.routes(route)));
  EXPECT_EQ(Publish(2), absl::OkStatus());
  EXPECT_EQ(catalog.ReadLineup()->ByteSizeLong(), stored.ByteSizeLong());
}

}  // namespace
}  // namespace genpin
