#pragma once

#include <functional>
#include <vector>

#include "roles/gateway/audit/audit.h"
#include "roles/gateway/metrics/metrics.h"
#include "roles/gateway/overload/intake.h"
#include "roles/gateway/request/positions.h"
#include "roles/gateway/request/workers.h"
#include "roles/gateway/scatter/scatter.h"
#include "roles/node/node.h"

namespace genpin {

// What every request uses. All of it outlives the workers' running.
struct RequestPath {
  bool live() const { return audit != nullptr; }

  Node& node;
  std::function<absl::StatusOr<Pin>(const ModelName&)> pin;  // the floor, except in a trial
  Intake& intake;
  Priority priority;
  Scatter& scatter;
  Audit* audit;  // null in a trial
  GatewayMetrics& metrics;
  Workers& workers;
  std::shared_ptr<SeenPosition> seen = std::make_shared<SeenPosition>();
};

// Gives every ticket its outcome, by its deadline unless the workers are behind. Returns at once.
void Serve(const RequestPath& path, std::vector<Intake::Tickets> groups);

// When to stop waiting for silent shards. The rest of the time is for one more round, which makes up for
// them, and for the answer's way to the client.
inline Instant GiveUpTime(Instant now, Instant deadline) { return now + (deadline - now) * 3 / 5; }

// Why a request that lives until `deadline` may not go on, if it is too late.
absl::Status WhyTooLate(Instant deadline, Instant now);

// Refuses tickets that found no room in time.
void Shed(const RequestPath& path, std::vector<Ticket> tickets);

}  // namespace genpin
