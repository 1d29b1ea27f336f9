#include "roles/gateway/request/canary_choice.h"

#include <cmath>
#include <utility>

#define XXH_INLINE_ALL
#include "arrow/vendored/xxhash.h"

namespace genpin {

double PlaceOfKey(std::string_view routing_key, uint64_t draw) {
  return PlaceOfKey(routing_key, {reinterpret_cast<const char*>(&draw), sizeof draw});
}

double PlaceOfKey(std::string_view routing_key, std::string_view draw) {
  const uint64_t hash = XXH64(routing_key.data(), routing_key.size(), XXH64(draw.data(), draw.size(), 0));
  return 100 * std::ldexp(static_cast<double>(hash >> 32), -32);
}

Tickets TakeForCanary(const Pin& pin, Tickets& tickets, CanaryTally& tally) {
  const uint64_t id = pin.canary->key.id;
  tally.Follow(id);
  Tickets taken;
  for (Ticket& ticket : tickets) {
    const v1::CandidatesRequest& request = *ticket.request;
    // Only keys are drawn at random, so only their requests can be compared.
    const bool drawn = !request.routing_key().empty() && pin.canary_percent > 0 && ticket.canary_refusal.ok();
    const bool canary = ticket.min_generation() > pin.generation->key.id ||
                        (drawn && PlaceOfKey(request.routing_key(), id) < pin.canary_percent);
    ticket.arm = nullptr;
    if (drawn) ticket.arm = canary ? &tally.canary : &tally.stable;
    if (canary) taken.push_back(std::move(ticket));
  }
  std::erase_if(tickets, [](const Ticket& ticket) { return ticket.call == nullptr; });
  return taken;
}

bool FallsBack(Ticket& ticket, const absl::Status& why, uint64_t floor) {
  // Such a request fails for its caller's vectors or a missing shard, and must not change sides over that.
  if (!ticket.request->query_vectors().empty() || !ticket.request->like_item_ids().empty()) return false;
  // These are a tower's and a filter's. Any other tells the caller that it must follow the new training run.
  const bool of_model =
      absl::IsInvalidArgument(why) || absl::IsUnavailable(why) || absl::IsResourceExhausted(why);
  if (!of_model || ticket.arm == nullptr || ticket.min_generation() > floor) return false;
  std::exchange(ticket.arm, nullptr)->Failed();
  ticket.canary_refusal = why;
  return true;
}

}  // namespace genpin
