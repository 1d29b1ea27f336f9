// A controller decides nothing from a view of the nodes that has grown old in its hands.
#include <gmock/gmock.h>

#include "roles/controller/test_cluster.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Generation 2 is staged, and the view shows it ready in an idle cluster, which needs no trial.
class OldViews : public TestCluster {
 protected:
  OldViews() { EXPECT_TRUE(Publish(1).ok() && Stage(cluster, Model(2)).ok()); }

  bool WaitsForAView(const ViewDate& date) { return driver->Advance(Nodes(), {}, date)->for_view; }
  ViewDate Present() { return {Now(), Record().epoch()}; }
};

TEST_F(OldViews, APauseBetweenTwoStepsEndsTheRun) {
  store->before_read = [this](std::string_view) { time += absl::FromChrono(kOldestToActOn + 1s); };
  EXPECT_TRUE(WaitsForAView(Present()));
  EXPECT_EQ(Record().floor().id(), 1);
  store->before_read = [](std::string_view) {};
  EXPECT_FALSE(WaitsForAView(Present()));
  EXPECT_EQ(Record().floor().id(), 2);
}

TEST_F(OldViews, NoRolloutIsTakenOverOnAViewFromBeforeAnothersWrite) {
  const ViewDate before = Present();
  pb::Record record = Record();
  record.set_epoch(Random());
  etcd->values[keys::kRecord] = record.SerializeAsString();
  EXPECT_TRUE(WaitsForAView(before));
  EXPECT_EQ(Record().epoch(), record.epoch());
  EXPECT_FALSE(WaitsForAView(Present()));
  EXPECT_EQ(Record().floor().id(), 2);
}

TEST_F(OldViews, ANewLeaderGivesNodesThatHaveAPlanALeaseToReturn) {
  ClusterState state;
  state.nodes = Nodes();
  for (const auto& [name, node] : state.nodes) state.plans[name] = {};
  EXPECT_FALSE(NodesMayBeReturning(state, 0s));
  state.nodes.erase("gb");
  for (const Duration led_for : {5s, 6s}) {
    EXPECT_EQ(Record().floor().id(), 1);
    ASSERT_TRUE(driver->Advance(state.nodes, {}, {.in_doubt = NodesMayBeReturning(state, led_for)}).ok());
  }
  EXPECT_EQ(Record().floor().id(), 2);
}

}  // namespace
}  // namespace genpin
