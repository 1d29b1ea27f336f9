// A TestCluster whose leader also converts and cleans up the store.
#pragma once

#include <optional>

#include "roles/controller/duties/sweep_duty.h"
#include "roles/controller/test_cluster.h"

namespace genpin {

class SweepingCluster : public TestCluster {
 protected:
  SweepingCluster() { RestartSweeper(); }

  void Sleep(Duration duration) override {
    TestCluster::Sleep(duration);
    if (driver && sweeper && !std::exchange(sweeping_, true)) {
      Step(*sweeper);
      sweeping_ = false;
    }
  }
  void Step(SweepDuty& duty) {
    ClusterState state;
    for (const auto& [key, value] : etcd->values) state.Apply({key, value});
    if (state.record.ok()) duty.Step(state);
  }
  // In long steps.
  void Idle(Duration duration) {
    constexpr std::chrono::minutes kStep{5};
    Sleep({});
    for (; duration > Duration(); duration -= kStep) Sleep(std::min<Duration>(duration, kStep));
  }
  void RestartSweeper() { sweeper.emplace(context); }

  Fitness fitness{Instant()};
  const DutyContext context{*etcd, *store, *this, fitness, [] { return Etcd::Entry{keys::kLeader}; }};
  std::optional<SweepDuty> sweeper;

 private:
  bool sweeping_ = false;
};

}  // namespace genpin
