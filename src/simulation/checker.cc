#include "simulation/checker.h"

#include <algorithm>

namespace genpin::simulation {

void Checker::Require(bool holds, std::string_view violation) {
  if (holds || failed()) return;
  scheduler_.Trace("VIOLATION: %s", violation);
  outcome.violation = violation;
}

void Checker::Offer(const Process& gateway, const Fence& fence, Instant pins_until, Duration request_life) {
  const Instant now = scheduler_.now();
  for (Window& window : windows_) {
    if (window.gateway == &gateway) window.pins_until = std::min(window.pins_until, now);
  }
  if (pins_until <= now) return;
  windows_.push_back({&gateway, fence, pins_until, request_life});
  Named(fence.floor);
  Require(committed_.contains(fence.floor.id), "a generation served before its commit");
  if (failed()) return;
  const uint64_t token = committed_.at(fence.floor.id);
  served_.insert(token);
  Require(!dead_.contains(token), "a generation served after it was reported dead");
  CheckWindows();
}

void Checker::Acknowledged(const Fence& fence) {
  acknowledged_.Raise(fence);
  CheckWindows();
}

void Checker::CheckWindows() {
  std::erase_if(windows_, [&](const Window& window) {
    return !window.gateway->alive() || window.pins_until + window.request_life <= scheduler_.now();
  });
  for (const Window& window : windows_) {
    Require(window.fence.floor.id >= acknowledged_.floor.id,
            "an older generation served after an acknowledgement");
    Require(window.fence.takedowns >= acknowledged_.takedowns,
            "an older takedown list served after an acknowledgement");
  }
}

bool Checker::Committed(const pb::Claim& claim) {
  const GenerationKey generation = KeyOf(claim.generation());
  if (generation.id == 0) return false;
  Named(generation);
  if (!committed_.emplace(generation.id, claim.token()).second) return false;
  ++outcome.commits;
  return true;
}

void Checker::Named(const GenerationKey& generation) {
  Require(keys_.try_emplace(generation.id, generation).first->second == generation,
          "an id was used twice, or lost its shard count");
}

GenerationKey Checker::highest_committed() const {
  if (committed_.empty()) return {};
  return keys_.at(committed_.rbegin()->first);
}

void Checker::ToldAcknowledged(const pb::Claim& claim) {
  const uint64_t id = claim.generation().id();
  Require(committed_.contains(id) && acknowledged_.floor.id >= id,
          "publish returned before the acknowledgement");
  Require(failed() || keys_.at(id) == KeyOf(claim.generation()), "publish took another's acknowledgement");
}

void Checker::ToldDead(const pb::Claim& claim) {
  outcome.withdrawals += dead_.insert(claim.token()).second ? 1 : 0;
  Require(!served_.contains(claim.token()), "a generation was reported dead after it had served");
}

void Checker::ToldTakenDown(int64_t item, uint64_t version) {
  ++outcome.takedowns;
  taken_down_[item] = version;
  Require(acknowledged_.takedowns >= version, "a takedown returned before the acknowledgement");
}

void Checker::ReadTakedowns(uint64_t version, const std::vector<int64_t>& items) {
  for (const auto& [item, since] : taken_down_) {
    Require(version < since || std::ranges::binary_search(items, item), "a takedown was lost");
  }
}

}  // namespace genpin::simulation
