#include "rollout/conversion/conversion.h"

#include <gmock/gmock.h>

#include <array>

#include "rollout/record/lineup.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

// Notes in the store whether it ran as part of a last pass.
absl::Status Trace(const Conversion& conversion) {
  return conversion.catalog.store().Replace("trace", conversion.last ? "last" : "early");
}

absl::Status Fail(const Conversion& /*conversion*/) { return absl::DataLossError("it is damaged"); }

class ConversionTest : public testing::Test {
 protected:
  ConversionTest() {
    pb::ClusterConfig config;
    config.set_format(kControlFormat);
    state.record = NewRecord(catalog.CreateConfig(config).value());
    state.record->set_format(kNewestRecordFormat);
  }

  absl::StatusOr<bool> Convert(std::span<const ConversionStep> steps) {
    EXPECT_TRUE(store.Replace("trace", "none").ok());
    return ConvertStore(etcd, catalog, state, RealEnvironment(), steps);
  }

  static constexpr std::array kTrace = {ConversionStep{"the trace", Trace}};
  MemoryEtcd etcd;
  MemoryStore store{absl::UnixEpoch};
  StoreLayout catalog{store};
  ClusterState state;
};

TEST_F(ConversionTest, IsRepeatedUntilAPassFollowsTheLockOut) {
  state.record->set_format(kRecordFormatOf07);
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_FALSE(*Convert(kTrace));
    EXPECT_EQ(*store.Get("trace"), "early");
  }
  state.record->set_format(kNewestRecordFormat);
  EXPECT_TRUE(*Convert(kTrace));
  EXPECT_EQ(*store.Get("trace"), "last");
  EXPECT_TRUE(*Convert(kTrace));
  EXPECT_EQ(*store.Get("trace"), "none");
}

TEST_F(ConversionTest, AnotherModelsRecordMustLockEarlierReleasesOutToo) {
  ASSERT_EQ(AddModel(*state.record->mutable_lineup(), "exp"), absl::OkStatus());
  pb::Record& other = state.others[*ModelName::Parse("exp")].record.emplace(NewRecord({}));
  EXPECT_FALSE(*Convert(kTrace));
  other.set_format(kNewestRecordFormat);
  EXPECT_TRUE(*Convert(kTrace));
}

TEST_F(ConversionTest, AStepThatFailsStopsNoOtherAndIsTriedAgain) {
  const std::array steps = {ConversionStep{"the list", Fail}, kTrace[0]};
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_EQ(Convert(steps).status().message(), "cannot convert the list: it is damaged");
    EXPECT_EQ(*store.Get("trace"), "last");
  }
}

TEST_F(ConversionTest, LeavesAnotherClustersStoreAlone) {
  state.record->mutable_config()->set_cluster_id("another");
  EXPECT_FALSE(Convert(kTrace).ok());
  EXPECT_EQ(*store.Get("trace"), "none");
}

}  // namespace
}  // namespace genpin
