#include <gmock/gmock.h>

#include "rollout/operator/operator.h"
#include "rollout/record/keys.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"
#include "testing/sample_cluster.h"

namespace genpin {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class DrainTest : public testing::Test, protected SampleCluster {
 protected:
  DrainTest() : SampleCluster(1, 1) {
    record.mutable_config()->set_format(kControlFormat);
    EXPECT_TRUE(StoreLayout(*store).CreateConfig(record.config()).ok());
    Put({keys::kRecord, NewRecord(record.config()).SerializeAsString()});
    Start("stays");
  }

  void Put(const Etcd::Entry& entry) const { EXPECT_TRUE(etcd->Run({.writes = {entry}}).ok()); }
  void Start(const std::string& name) { Put({keys::Status(name), AddReplica(name, 0).SerializeAsString()}); }
  absl::Status StartAndDrain(const std::string& name) {
    Start(name);
    return cluster.Drain({name});
  }
  static std::string Name(int number, size_t bytes) {
    return absl::StrCat(std::string(bytes - 4, 'n'), 1000 + number);
  }

  const std::shared_ptr<MemoryEtcd> etcd = std::make_shared<MemoryEtcd>();
  const std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>(absl::UnixEpoch);
  Operator cluster{etcd, store, RealEnvironment(), ModelName::Default()};
};

TEST_F(DrainTest, ForgetsTheOldestNamesOfStoppedMachinesAndNoneThatRuns) {
  ASSERT_EQ(StartAndDrain("runs on"), absl::OkStatus());
  for (int number = 0; number < 400; ++number) {
    ASSERT_EQ(StartAndDrain(Name(number, 40)), absl::OkStatus());
    Put({keys::Status(Name(number, 40))});
  }
  const auto drained = cluster.ReadRecord()->drained();
  EXPECT_LT(drained.size(), 210);
  EXPECT_THAT(drained, Contains("runs on"));
  EXPECT_THAT(drained, Contains(Name(200, 40)));
  EXPECT_THAT(drained, Not(Contains(Name(0, 40))));
}

TEST_F(DrainTest, ThoseWithoutTheStoreOutlastAnEarlierRestoreAndBringNoneBack) {
  class AwayStore final : public MemoryStore {
   public:
    using MemoryStore::MemoryStore;
    absl::Status Read(std::string_view /*key*/, uint64_t /*offset*/, Sink /*sink*/) override {
      return absl::UnavailableError("away");
    }
    absl::StatusOr<std::vector<StoredObject>> List(std::string_view /*prefix*/) override {
      return absl::UnavailableError("away");
    }
  };
  Operator blind(etcd, std::make_shared<AwayStore>(absl::UnixEpoch), RealEnvironment(), ModelName::Default());
  for (const char* name : {"undone", "again", "a", "b", "c"}) Start(name);
  ASSERT_EQ(cluster.Drain({"undone", "again"}), absl::OkStatus());
  int64_t snapshot = etcd->Run({})->revision;
  ASSERT_EQ(cluster.Undrain({"undone", "again"}), absl::OkStatus());
  etcd->Restore(snapshot);
  for (const char* name : {"again", "a", "b"}) ASSERT_EQ(blind.Drain({name}), absl::OkStatus());
  snapshot = etcd->Run({})->revision;
  ASSERT_EQ(cluster.Undrain({"b"}), absl::OkStatus());
  EXPECT_THAT(cluster.ReadRecord()->drained(), testing::ElementsAre("again", "a"));
  etcd->Restore(snapshot);
  ASSERT_EQ(cluster.Drain({"c"}), absl::OkStatus());
  EXPECT_THAT(cluster.ReadRecord()->drained(), testing::ElementsAre("again", "a", "c"));
}

TEST_F(DrainTest, RefusesToFillTheRecordWithNamesOfRunningMachines) {
  ASSERT_EQ(StartAndDrain(Name(0, 200'000)), absl::OkStatus());
  EXPECT_THAT(StartAndDrain(Name(1, 200'000)).message(), HasSubstr("stop some of them first"));
  EXPECT_EQ(cluster.ReadRecord()->drained_size(), 1);
}

}  // namespace
}  // namespace genpin
