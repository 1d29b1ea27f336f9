#include "roles/controller/cutover/known_gateways.h"

#include <gmock/gmock.h>

#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class KnownGateways : public testing::Test, protected SampleCluster {
 protected:
  KnownGateways() : SampleCluster(1, 1) {
    Fill();
    nodes["ga"].add_attributes_in_use("age");
    pb::ModelStatus& other = *nodes["ga"].add_models();
    other.set_name("wide");
    other.add_attributes_in_use("genre");
    After(0);
  }

  void After(int minutes) {
    known = Remembering(known, nodes, record.config(), time += absl::Minutes(minutes));
  }

  pb::KnownGateways known;
  absl::Time time = absl::FromUnixSeconds(1'000'000);
};

TEST_F(KnownGateways, AUseOutlastsItsGatewaysRestartByAnHour) {
  nodes["ga"].mutable_member()->set_incarnation(++starts);
  nodes["ga"].clear_attributes_in_use();
  nodes["ga"].clear_models();
  After(0);
  nodes.erase("gb");
  After(59);
  EXPECT_THAT(AttributesInUse(known, ModelName::Default()), ElementsAre("age"));
  EXPECT_THAT(AttributesInUse(known, *ModelName::Parse("wide")), ElementsAre("genre"));
  After(1);
  EXPECT_THAT(known.uses(), IsEmpty());
}

TEST_F(KnownGateways, AUseEndsWhenAGatewayThatHasRunOnSaysSo) {
  nodes["ga"].clear_attributes_in_use();
  After(0);
  EXPECT_THAT(AttributesInUse(known, ModelName::Default()), IsEmpty());
  EXPECT_EQ(known.uses_size(), 1);
}

TEST_F(KnownGateways, OneThatHasNotAnnouncedItsStopIsAskedForAnHour) {
  nodes["ga"].mutable_member()->set_draining(true);
  After(0);
  nodes.clear();
  After(0);
  After(59);
  EXPECT_THAT(Unlisted(known, nodes), ElementsAre(testing::Property(&pb::Member::name, "gb")));
  After(1);
  EXPECT_THAT(Unlisted(known, nodes), IsEmpty());
}

}  // namespace
}  // namespace genpin
