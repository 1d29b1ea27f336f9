#include "roles/gateway/request/canary_choice.h"

#include <cmath>
#include <utility>

#include "io/grpc/routing_key.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/request/request_vectors.h"

#define XXH_INLINE_ALL
#include "arrow/vendored/xxhash.h"

namespace genpin {
namespace {

// Only keys are drawn at random, so only their requests can be compared.
bool IsDrawn(const Pin& pin, const Ticket& ticket) {
  return !RoutingKeyOf(*ticket.request).empty() && pin.canary_percent > 0 && ticket.canary_refusal.ok();
}

// One that names a generation, or lacks the vectors of either side's run, would count for one side alone.
bool SuitsBothSides(const Pin& pin, const v1::CandidatesRequest& request) {
  const auto suits = [&](const std::shared_ptr<const Resident>& side) {
    return side == nullptr || std::ranges::count(request.query_vectors(),
                                                 static_cast<const GatewayGeneration&>(*side).training_run,
                                                 &v1::Vector::training_run) > 0;
  };
  if (request.generation() > 0) return false;
  return request.query_vectors().empty() || (suits(pin.generation) && suits(pin.canary));
}

}  // namespace

double PlaceOfKey(std::string_view routing_key, uint64_t draw) {
  return PlaceOfKey(routing_key, {reinterpret_cast<const char*>(&draw), sizeof draw});
}

double PlaceOfKey(std::string_view routing_key, std::string_view draw) {
  const uint64_t hash = XXH64(routing_key.data(), routing_key.size(), XXH64(draw.data(), draw.size(), 0));
  return 100 * std::ldexp(static_cast<double>(hash >> 32), -32);
}

bool IsForCanary(const Pin& pin, const Ticket& ticket) {
  return ticket.canary_refusal.ok() &&
         (ticket.min_generation() > pin.generation->key.id ||
          (IsDrawn(pin, ticket) &&
           PlaceOfKey(RoutingKeyOf(*ticket.request), pin.canary_id) < pin.canary_percent));
}

Tickets TakeForCanary(const Pin& pin, Tickets& tickets, CanaryTally& tally) {
  tally.Follow(pin.canary_id);
  Tickets taken;
  for (Ticket& ticket : tickets) {
    const bool canary = IsForCanary(pin, ticket);
    ticket.arm = nullptr;
    if (IsDrawn(pin, ticket) && SuitsBothSides(pin, *ticket.request))
      ticket.arm = canary ? &tally.canary : &tally.stable;
    if (canary) taken.push_back(std::move(ticket));
  }
  std::erase_if(tickets, [](const Ticket& ticket) { return ticket.call == nullptr; });
  return taken;
}

bool FallsBack(Ticket& ticket, const absl::Status& why) {
  // These never meet the tower.
  if (!UsesTower(*ticket.request)) return false;
  if (!absl::IsInvalidArgument(why)) return false;
  if (ticket.arm != nullptr) std::exchange(ticket.arm, nullptr)->Failed();
  ticket.canary_refusal = why;
  return true;
}

}  // namespace genpin
