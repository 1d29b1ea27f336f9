#include "roles/controller/state_snapshots.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

#include "absl/strings/str_cat.h"

namespace genpin {
namespace {

Etcd::Entry StatusOf(size_t node, uint64_t epoch) {
  pb::NodeStatus status;
  status.set_epoch(epoch);
  return {keys::Status(absl::StrCat(node)), status.SerializeAsString()};
}

std::string Text(const ClusterState& state) {
  std::string text = absl::StrCat(state.alarms.size());
  for (const auto& [name, node] : state.nodes) absl::StrAppend(&text, " ", name, "=", node.epoch());
  return text;
}

TEST(StateSnapshots, EachShowsThePresentAndNeverChangesWhileItIsHeld) {
  StateSnapshots snapshots;
  std::mt19937 random(1);
  std::array<std::pair<std::shared_ptr<const ClusterState>, std::string>, 4> readers;
  for (int step = 0; step < 5000; ++step) {
    Etcd::Entry change = StatusOf(random() % 30, step);
    if (random() % 3 == 0) change.value.reset();
    snapshots.Apply(change);
    snapshots.SetAlarms(std::vector<std::string>(random() % 2));
    auto& [held, text] = readers[std::min(random() % 4, random() % 4)];
    ASSERT_EQ(held == nullptr ? "" : Text(*held), text);
    if (random() % 2 == 0) continue;
    held = snapshots.Take();
    text = Text(snapshots.present());
  }
}

TEST(StateSnapshots, AChangeCopiesNoOtherNode) {
  StateSnapshots snapshots;
  for (size_t node = 0; node < 10; ++node) snapshots.Apply(StatusOf(node, 1));
  std::shared_ptr<const ClusterState> held = snapshots.Take();
  EXPECT_EQ(snapshots.Take(), held);
  // A mark that a fresh copy would not have.
  const_cast<pb::NodeStatus&>(held->nodes.at("1")).set_problem("marked");
  held = nullptr;
  snapshots.Apply(StatusOf(0, 2));
  EXPECT_EQ(snapshots.Take()->nodes.at("0").epoch(), 2);
  EXPECT_EQ(snapshots.Take()->nodes.at("1").problem(), "marked");
}

}  // namespace
}  // namespace genpin
