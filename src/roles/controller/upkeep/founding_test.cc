#include "roles/controller/upkeep/founding.h"

#include <gmock/gmock.h>

#include "roles/controller/test_cluster.h"

namespace genpin {
namespace {

using testing::HasSubstr;
using Founding = TestCluster;

TEST_F(Founding, ASecondClusterOnOneEtcdIsToldWhyAndChangesNothing) {
  const auto empty = std::make_shared<HookedStore>([this] { return time; });
  const auto before = etcd->values;
  for (const absl::Status& status :
       {EnsureCluster(*etcd, StoreLayout(*empty), *this, 1, 1), Through(empty).Drain({"0a"})})
    EXPECT_THAT(status.message(), HasSubstr("an etcd of its own"));
  EXPECT_EQ(etcd->values, before);
  EXPECT_TRUE(empty->List("")->empty());
}

TEST_F(Founding, OfTwoClustersFoundedAtOnceTheLoserDoesNotJoinTheWinner) {
  HookedStore second([this] { return time; });
  etcd->before_next_write = [this, first = std::exchange(etcd->values, {})] { etcd->values = first; };
  EXPECT_TRUE(absl::IsInvalidArgument(EnsureCluster(*etcd, StoreLayout(second), *this, 1, 1)));
}

}  // namespace
}  // namespace genpin
