#include "roles/gateway/overload/batcher.h"

#include <algorithm>
#include <utility>

#include "roles/gateway/scatter/round.h"

namespace genpin {
namespace {

// A smaller group costs more in waking its worker than it saves, and a larger one holds that for too long.
constexpr std::chrono::microseconds kGroupTime{750};
constexpr size_t kSmallestGroup = 4;
constexpr size_t kLargestGroup = 16;

size_t DivideUp(size_t a, size_t b) { return (a + b - 1) / b; }

// Exclusions count in a request's work for their memory, and take little time.
size_t PlanningWork(const Ticket& ticket) {
  constexpr size_t kExclusionsInOne = 288;
  return ticket.work - std::min(ticket.work - 1, ticket.request->exclude_item_ids_size() / kExclusionsInOne);
}

}  // namespace

void Batcher::Add(Ticket ticket, bool single) {
  auto alike = std::ranges::find_if(open_, [&](const Alike& open) {
    const Ticket& first = open.tickets.front();
    return first.costly == ticket.costly &&
           DeadlinesAgree(first.deadline, ticket.deadline, ticket.call->arrived);
  });
  if (alike == open_.end()) (alike = open_.emplace(alike))->tickets.reserve(kLargestGroup);
  only_singles_ &= single;
  work_ += ticket.work;
  alike->work += PlanningWork(ticket);
  alike->tickets.push_back(std::move(ticket));
}

// A request that comes after a lull, or finds no other in flight, does not wait. A stream's client gathers
// its requests. Unary calls and JSON bodies come singly, so they wait here to fill a group, and the longer
// the more are in flight.
Instant Batcher::Due(size_t in_flight) const {
  constexpr std::chrono::microseconds kForEachInFlight(250);
  constexpr size_t kMostCounted = 4;
  if (in_flight == 0) return Instant::min();
  if (!only_singles_ || work_ >= kLargestGroup) return next_batch_;
  const auto counted = static_cast<int>(std::min(in_flight, kMostCounted));
  return std::max(next_batch_, last_batch_ + (counted * kForEachInFlight));
}

std::vector<Tickets> Batcher::Take(Instant now, Duration gap) {
  std::vector<Tickets> groups;
  for (Alike& whole : open_) CutIntoGroups(std::move(whole), groups);
  open_.clear();
  work_ = 0;
  only_singles_ = true;
  last_batch_ = now;
  next_batch_ = now + gap;
  return groups;
}

// Equal ones, so that they are planned by the same time.
void Batcher::CutIntoGroups(Alike whole, std::vector<Tickets>& groups) const {
  const size_t count = std::max(std::min(DivideUp(whole.work, usual_group_), workers_),
                                DivideUp(whole.work, std::max(usual_group_, kLargestGroup)));
  if (count == 1) return groups.push_back(std::move(whole.tickets));
  const size_t share = DivideUp(whole.work, count);
  for (size_t work = share; Ticket& ticket : whole.tickets) {
    if (work >= share) {
      groups.emplace_back().reserve(share);
      work = 0;
    }
    work += PlanningWork(ticket);
    groups.back().push_back(std::move(ticket));
  }
}

void Batcher::ExpectPlanning(Duration each, bool pooled) {
  usual_group_ = std::clamp<size_t>(kGroupTime / each, kSmallestGroup, kLargestGroup) * (pooled ? 2 : 1);
}

}  // namespace genpin
