// Turns answers and errors into responses and refusals, and hands them to their calls.
#pragma once

#include <cstdint>
#include <memory>

#include "absl/status/status.h"
#include "io/net/wakeups.h"
#include "roles/gateway/metrics/metrics.h"
#include "roles/gateway/overload/intake.h"
#include "roles/node/node.h"
#include "search/plan/rank_count.h"

namespace genpin {

// Neighbours from one call are delivered together, and all leave with the destructor. Each method
// takes the ticket's call. A thread has one of these at a time, for a short while.
class Outcomes {
 public:
  Outcomes(Intake& intake, GatewayMetrics& metrics) : intake_(intake), metrics_(metrics) {}
  Outcomes(const Outcomes&) = delete;
  Outcomes& operator=(const Outcomes&) = delete;
  ~Outcomes();

  void Respond(Ticket& ticket, const Pin& pin, const Query& query, const Answer& answer, uint64_t position,
               const ItemsAhead& ahead = {});
  void Refuse(Ticket& ticket, const absl::Status& why);

 private:
  v1::ResponseBatch& BatchFor(Ticket& ticket);
  void Deliver();
  void CountRefusals();

  net::WakeBurst burst_;
  Intake& intake_;
  GatewayMetrics& metrics_;
  const Instant now_ = BootClock::now();

  std::shared_ptr<Call> call_;
  Instant write_by_ = Instant::max();

  size_t finished_work_ = 0;
  bool costly_ = false;  // Tickets that have started together are of one class.
  LatencyTally latencies_;
  ModelTally* answered_ = nullptr;  // the model of the answers, if there are any
  absl::Status refusal_;
  std::string_view refused_model_;
  size_t refusals_ = 0;  // in a row, with that code and model
};

}  // namespace genpin
