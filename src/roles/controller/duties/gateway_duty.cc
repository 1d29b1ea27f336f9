#include "roles/controller/duties/gateway_duty.h"

#include <string>

#include "absl/time/clock.h"
#include "roles/controller/cutover/known_gateways.h"
#include "rollout/record/keys.h"

namespace genpin {

void GatewayDuty::Step(const ClusterState& state) {
  if (context_.Now() >= next_probe_) {
    replies_ = prober_(Unlisted(state.known_gateways, state.nodes), {});
    next_probe_ = context_.Now() + kUnlistedProbeInterval;
  }
  LiveNodes heard = replies_;
  for (const auto& [name, node] : state.nodes) {
    if (IsGateway(node)) heard[name] = node;
  }
  const std::string known =
      Remembering(state.known_gateways, heard, state.record->config(), absl::Now()).SerializeAsString();
  if (known != state.known_gateways.SerializeAsString())
    context_.WriteAsLeader({{keys::kKnownGateways, known}}).IgnoreError();
}

}  // namespace genpin
