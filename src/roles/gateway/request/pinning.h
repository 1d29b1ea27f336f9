// Finds the generation for each request, and sends those of one generation off together.
#pragma once

#include <memory>

#include "absl/functional/function_ref.h"
#include "roles/gateway/request/request_path.h"

namespace genpin {

// Each ticket is refused, waits and starts again, or joins a flight. Call it on a worker, for which they have
// `waited`. `floor` is the lowest generation that is still worth asking for.
void StartRequests(const RequestPath& path, Tickets tickets, uint64_t floor, Duration waited = {},
                   std::shared_ptr<const BatchToken> batch = nullptr);
// The same after a moment.
void StartSoon(const RequestPath& path, Tickets tickets, uint64_t floor);

// The tower is being loaded again. Takes the calls of the `affected` tickets that have time to wait for it.
void AwaitReload(const RequestPath& path, Tickets& tickets, uint64_t floor,
                 absl::FunctionRef<bool(const Ticket&)> affected);

// Why a ticket may wait no longer for its `min_position`, while the replicas are at `position`.
absl::Status WhyNotWait(const Ticket& ticket, uint64_t position, Instant now);

// Refuses and removes the tickets that `why` finds fault with, and removes those whose calls were taken.
void Refuse(const RequestPath& path, Tickets& tickets, absl::FunctionRef<absl::Status(Ticket&)> why);

}  // namespace genpin
