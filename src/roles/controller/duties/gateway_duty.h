#pragma once

#include <utility>

#include "roles/controller/cutover/rollout_driver.h"
#include "roles/controller/duties/duty_context.h"

namespace genpin {

// The leader remembers the gateways, and asks those that etcd does not list. See known_gateways.h.
class GatewayDuty {
 public:
  GatewayDuty(const DutyContext& context, Prober prober) : context_(context), prober_(std::move(prober)) {}

  void BeginTerm() { next_probe_ = {}; }
  void Step(const ClusterState& state);

 private:
  const DutyContext& context_;
  const Prober prober_;
  LiveNodes replies_;
  Instant next_probe_;
};

}  // namespace genpin
