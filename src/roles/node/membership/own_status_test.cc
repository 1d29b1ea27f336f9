#include "roles/node/membership/own_status.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

// A controller takes a node whose status it cannot read for lost.
TEST(OwnStatus, StaysReadableWhateverBytesAProblemQuotes) {
  Serving serving;
  Wakeups wakeups;
  const ClusterView view(/*gateway=*/false, {}, serving, wakeups);
  OwnStatus status({}, view, wakeups.heartbeat);
  status.SetProblem(OwnStatus::Concern::kStore, absl::UnavailableError("acc\xe8s"));
  pb::GenerationStatus generation;
  generation.set_problem("/donn\xe9s");
  status.SetGeneration(generation);

  pb::NodeStatus read;
  ASSERT_TRUE(read.ParseFromString(status.Read().SerializeAsString()));
  EXPECT_EQ(read.problem(), "acc?s");
  EXPECT_EQ(read.generations(0).problem(), "/donn?s");
}

}  // namespace
}  // namespace genpin
