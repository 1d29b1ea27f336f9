#include "roles/controller/cutover/capacity.h"

#include <gtest/gtest.h>

#include <cmath>

#include "testing/sample_cluster.h"

namespace genpin {
namespace {

class Capacity : public testing::Test, protected SampleCluster {
 protected:
  Capacity() : SampleCluster(1, 1) {}

  void Add(const std::string& host, const std::vector<uint32_t>& cpus, double limit = 0,
           uint64_t cgroup = 0) {
    pb::NodeStatus& node = AddReplica(absl::StrCat(nodes.size()), 0);
    node.mutable_member()->set_host(host);
    node.mutable_member()->set_cores(limit > 0 ? std::ceil(limit) : cpus.size());
    node.mutable_cpu()->mutable_cpus()->Assign(cpus.begin(), cpus.end());
    node.mutable_cpu()->set_limit(limit);
    node.mutable_cpu()->set_cgroup(cgroup);
  }
  double Total() const { return Cores(GroupsOf(nodes, record.config())); }
};

TEST_F(Capacity, PodsHaveTheirQuotasAndTogetherNoMoreThanTheMachine) {
  Add("m", {0, 1, 2, 3}, 1.5, 1);
  Add("m", {0, 1, 2, 3}, 1.5, 2);
  EXPECT_EQ(Total(), 3);
  Add("m", {0, 1, 2, 3}, 1.5, 3);
  EXPECT_EQ(Total(), 4);
  Add("other", {0, 1});
  EXPECT_EQ(Total(), 6);
}

TEST_F(Capacity, ProcessesInOneCgroupShareItsQuota) {
  Add("m", {0, 1, 2, 3}, 2, 7);
  Add("m", {0, 1, 2, 3}, 2, 7);
  EXPECT_EQ(Total(), 2);
}

TEST_F(Capacity, PinnedProcessesAddUpOnlyOnDifferentCores) {
  Add("m", {0});
  Add("m", {0});
  Add("m", {1});
  EXPECT_EQ(Total(), 2);
}

}  // namespace
}  // namespace genpin
