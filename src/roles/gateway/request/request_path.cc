#include "roles/gateway/request/request_path.h"

#include <utility>

#include "roles/gateway/request/outcomes.h"
#include "roles/gateway/request/pinning.h"

namespace genpin {

absl::Status WhyTooLate(Instant deadline, Instant now) {
  static const absl::Status kTooLate =
      absl::DeadlineExceededError("the deadline passed before the answer was ready");
  return now < deadline ? absl::OkStatus() : kTooLate;
}

void Serve(const RequestPath& path, std::vector<Intake::Tickets> groups) {
  // All are made before any runs, so that none takes itself for the last.
  std::vector tokens(groups.size(), path.scatter.NewBatch());
  const Instant posted = BootClock::now();
  for (size_t i = 0; i < groups.size(); ++i) {
    path.workers.Post(path.priority, [&path, posted, tickets = std::move(groups[i]),
                                      batch = std::move(tokens[i])]() mutable {
      size_t work = 0;
      for (const Ticket& ticket : tickets) work += ticket.work;
      const Instant began = BootClock::now();
      StartRequests(path, std::move(tickets), 0, began - posted, std::move(batch));
      if (path.priority == Priority::kOrdinary) path.intake.NotePlanning(work, BootClock::now() - began);
    });
  }
}

void Shed(const RequestPath& path, std::vector<Ticket> tickets) {
  const Instant now = BootClock::now();
  Outcomes outcomes(path.intake, path.metrics);
  for (Ticket& ticket : tickets) {
    const absl::Status late = WhyTooLate(ticket.deadline, now);
    outcomes.Refuse(ticket, late.ok() ? Overload() : late);
  }
}

}  // namespace genpin
