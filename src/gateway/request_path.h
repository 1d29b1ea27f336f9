#pragma once

#include <vector>

#include "gateway/audit.h"
#include "gateway/intake.h"
#include "gateway/metrics.h"
#include "gateway/scatter.h"
#include "net/event_loop.h"
#include "node/node.h"

namespace genpin {

// What every request uses. All of it outlives the workers' running.
struct RequestPath {
  Node& node;
  Intake& intake;
  Pace& pace;
  Scatter& scatter;
  Audit& audit;
  GatewayMetrics& metrics;
  EventLoop& workers;
};

// Gives every ticket its outcome, by its deadline unless the workers are behind. Returns at once.
void Serve(const RequestPath& path, std::vector<Ticket> tickets);

}  // namespace genpin
