#include "roles/controller/cutover/shared_nodes.h"

#include <gmock/gmock.h>

#include "absl/log/check.h"
#include "rollout/record/lineup.h"
#include "testing/memory_store.h"
#include "testing/sample_cluster.h"
#include "testing/sample_manifest.h"

namespace genpin {
namespace {

using testing::HasSubstr;

// Ten replicas of one core, of which seven are usable. Requests cost only them anything.
class SharedNodes : public testing::Test, protected SampleCluster {
 protected:
  SharedNodes() : SampleCluster(5, 2) {
    Fill();
    state.record = state.others[exp].record = record;
    state.record->mutable_lineup()->add_models("exp");
    *state.record->mutable_floor() = Costing(1, 1000);
  }

  pb::Record& ExpRecord() { return *state.others[exp].record; }
  pb::GenerationRef Costing(uint64_t id, double us) {
    pb::Manifest manifest = SampleManifest(id, id, 5);
    manifest.mutable_calibration()->set_replica_cpu_us(us);
    manifest.mutable_calibration()->set_replica_work(us);
    return RefOf({id, PutSample(StoreLayout(store), manifest).value()});
  }
  // At the peak. The present has a tenth.
  void SetRates(double of_default, double of_exp) {
    peak.set_requests_per_second(of_default + of_exp);
    state.nodes = nodes;
    state.nodes["ga"].set_requests_per_second((of_default + of_exp) / 10);
    pb::ModelStatus& status = *state.nodes["ga"].add_models();
    status.set_name("exp");
    status.set_requests_per_second(of_exp / 10);
  }
  std::string Hold(const ModelName& model) {
    const pb::Record& own = *state.Of(model).record;
    const auto profile = [&](const pb::GenerationRef& one) {
      return ProfileOf(StoreLayout(store).ReadManifest(one.manifest()).value());
    };
    const std::vector<Objection> found =
        DoesNotFit({profile(own.floor()), profile(own.staged())}, {}, costs.PeakOf(state, model, peak),
                   GroupsOf(state.nodes, own.config()), kTolerance);
    return found.empty() ? "" : found.front().text;
  }
  // Makes the change unless it is refused.
  std::string Ramp(double percent) {
    pb::Lineup next = state.record->lineup();
    CHECK_OK(SetRoute(next, "feed", std::vector<RouteArm>{{"default", 100 - percent}, {"exp", percent}}));
    std::string why = costs.RouteDoesNotFit(state, next.routes(0), peak);
    if (why.empty()) *state.record->mutable_lineup() = next;
    return why;
  }

  const ModelName exp = *ModelName::Parse("exp");
  MemoryStore store{absl::UnixEpoch};
  ModelCosts costs{StoreLayout(store)};
  ClusterState state;
  pb::Traffic peak;
};

TEST_F(SharedNodes, ADearerGenerationMustFitBesideTheOtherModels) {
  *ExpRecord().mutable_floor() = Costing(2, 1000);
  *ExpRecord().mutable_staged() = Costing(3, 3000);
  SetRates(3900, 1000);
  EXPECT_EQ(Hold(exp), "");
  SetRates(5600, 1000);
  EXPECT_THAT(Hold(exp),
              HasSubstr("need 12.3 cores, with 8.0 for the cluster's other requests, and they have 10"));
  SetRates(9000, 0);
  EXPECT_EQ(Hold(exp), "");
}

// A gateway times each model's second apart from its own.
TEST_F(SharedNodes, AModelThatMadeTheClustersPeakHasOneInALull) {
  RecentTraffic recent;
  ModelPeaks model_peaks;
  for (int second = 0; second < 90; ++second) {
    SetRates(0, second > 0 && second < 31 ? 500 : 0);
    state.nodes["ga"].set_requests_per_second(second < 31 ? 50 : 0);
    const Instant now = Instant() + std::chrono::seconds(100 + second);
    const pb::Traffic sustained = recent.Sustained(TrafficOf({&state.nodes["ga"]}), now);
    model_peaks.Note(state, sustained, now, state.peaks);
    NoteTraffic(sustained, absl::Now(), state.peaks);
  }
  peak = PeakOf(state.peaks, absl::Now());
  ASSERT_EQ(peak.requests_per_second(), 50);
  EXPECT_NEAR(costs.PeakOf(state, exp, peak).requests_per_second(), 50, 2);
}

TEST_F(SharedNodes, TwoRolloutsCannotBothTakeTheSpareCores) {
  *ExpRecord().mutable_floor() = Costing(2, 1000);
  *ExpRecord().mutable_staged() = Costing(3, 2000);
  *state.record->mutable_staged() = Costing(4, 2000);
  SetRates(2000, 2000);
  EXPECT_NE(Hold(exp), "");
  ExpRecord().add_objections("replica-cost");
  EXPECT_EQ(Hold({}), "");
}

TEST_F(SharedNodes, ARouteIsJudgedByItsOwnRequests) {
  *ExpRecord().mutable_floor() = Costing(2, 3000);
  SetRates(5000, 0);
  ASSERT_EQ(Ramp(0), "");
  pb::NodeStatus& gateway = state.nodes["ga"];
  gateway.set_counts_routes(true);
  for (const double too_much_or_unknown : {0, 1, 400}) {
    (*gateway.mutable_route_rates())["feed"] = too_much_or_unknown;
    EXPECT_NE(Ramp(50), "");
  }
  (*gateway.mutable_route_rates())["feed"] = 50;
  EXPECT_EQ(Ramp(50), "");
}

TEST_F(SharedNodes, ADearArmGrowsOnlyAsFarAsThePeakFits) {
  *ExpRecord().mutable_floor() = Costing(2, 3000);
  SetRates(5000, 0);
  EXPECT_THAT(Ramp(50), HasSubstr("3000 us a request instead of 1000"));
  EXPECT_EQ(Ramp(19), "");
  SetRates(4050, 950);
  EXPECT_THAT(Ramp(21), HasSubstr("the peak of 100 requests/s would need 10.1 cores"));
  SetRates(40'500, 9500);
  EXPECT_EQ(Ramp(19), "");
  EXPECT_EQ(Ramp(10), "");
}

TEST_F(SharedNodes, KeysMayAlwaysLeaveAnArmThatDoesNotAnswer) {
  *ExpRecord().mutable_floor() = Costing(2, 100);
  SetRates(6000, 0);
  EXPECT_EQ(Ramp(50), "");
  EXPECT_EQ(Ramp(0), "");
}

TEST_F(SharedNodes, ANewModelLeavesMemoryForTheNextRollout) {
  *ExpRecord().add_history()->mutable_claim()->mutable_generation() = *ExpRecord().mutable_staged() =
      Generation(2);
  for (const uint64_t id : {1, 2}) SetAll(id, pb::GenerationStatus::READY);
  const auto crowding = [&](uint64_t replica_mib, uint64_t gateway_mib) {
    for (auto& [name, node] : nodes) {
      node.set_memory_limit(100 << 20);
      node.set_reserved_memory(10 << 20);
      node.mutable_generations(0)->set_load_bytes(35 << 20);
      node.mutable_generations(1)->set_load_bytes((IsGateway(node) ? gateway_mib : replica_mib) << 20);
    }
    state.nodes = nodes;
    return CrowdsOthersOut(state, exp).text;
  };
  EXPECT_EQ(crowding(20, 20), "");
  EXPECT_THAT(crowding(21, 20), HasSubstr("would need 910 MiB, and there are 900"));
  EXPECT_THAT(crowding(20, 21), HasSubstr("takes 21 MiB of a gateway"));
  state.record->clear_floor();
  EXPECT_EQ(crowding(21, 21), "");
}

}  // namespace
}  // namespace genpin
