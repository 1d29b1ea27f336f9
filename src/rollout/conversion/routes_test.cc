#include "rollout/conversion/routes.h"

#include <gmock/gmock.h>

#include "rollout/record/lineup.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

class RouteConversion : public testing::Test {
 protected:
  RouteConversion() { state.record = NewRecord({}); }

  // Stores a route without versions, in which `exp` has the places from `begin` to `end`. Returns its digest.
  std::string StoreOld(uint32_t begin, uint32_t end) {
    pb::Route route;
    route.set_name("feed");
    route.set_largest("default");
    for (const auto& [model, until] :
         {std::pair("default", begin), {"exp", end}, {"default", kRoutePlaces}}) {
      pb::Route::Stretch& stretch = *route.add_stretches();
      stretch.set_model(model);
      stretch.set_end(until);
    }
    Change([&](pb::Lineup& lineup) {
      lineup.clear_routes();
      *lineup.add_routes() = route;
      return AddModel(lineup, "exp");
    });
    return KeysDigest(route);
  }
  void Change(absl::FunctionRef<absl::Status(pb::Lineup&)> change) {
    EXPECT_EQ(catalog.ChangeLineup(change).status(), absl::OkStatus());
  }
  pb::Lineup Convert() {
    EXPECT_EQ(ConvertRoutes({etcd, catalog, state, RealEnvironment()}), absl::OkStatus());
    return *catalog.ReadLineup();
  }

  MemoryEtcd etcd;
  MemoryStore store{absl::UnixEpoch};
  StoreLayout catalog{store};
  ClusterState state;
};

TEST_F(RouteConversion, MovesNoKeyAndFindsTheVersionsSinceTheRouteWasMade) {
  StoreOld(10, 20);
  Change([](pb::Lineup& lineup) { return DeleteRoute(lineup, "feed"); });
  const std::string first = StoreOld(100, 600);
  StoreOld(100, 600);
  StoreOld(30, 40);
  StoreOld(100, 2100);
  const std::string last = StoreOld(100, 1100);
  ASSERT_TRUE(store.Replace(StoreLayout::NumberedKey(StoreLayout::kLineups, 5), "damaged").ok());

  pb::Lineup lineup = Convert();
  EXPECT_EQ(KeysDigest(lineup.routes(0)), last);
  EXPECT_EQ(lineup.routes(0).version(), 3);
  EXPECT_EQ(Convert().version(), lineup.version());
  ASSERT_EQ(RevertRoute(lineup, "feed", 1), absl::OkStatus());
  EXPECT_EQ(KeysDigest(lineup.routes(0)), first);
}

TEST_F(RouteConversion, StoresNothingWithoutRoutesOrOverALineupThatIsLost) {
  EXPECT_EQ(Convert().version(), 0);
  StoreOld(10, 20);
  state.nodes["gateway"].set_lineup(2);
  EXPECT_EQ(Convert().version(), 1);
}

}  // namespace
}  // namespace genpin
