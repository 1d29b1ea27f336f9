#include "simulation/checker.h"

#include <algorithm>

namespace genpin::simulation {

void Checker::Require(bool holds, std::string_view violation) {
  if (holds || failed()) return;
  scheduler_.Trace("VIOLATION: %s", violation);
  outcome.violation = violation;
}

void Checker::Offer(const Process& gateway, const Fence& fence, Instant pins_until, Duration request_life,
                    CanaryKeys keys) {
  const Instant now = scheduler_.now();
  for (Window& window : windows_) {
    if (window.gateway == &gateway) window.pins_until = std::min(window.pins_until, now);
  }
  if (pins_until <= now) return;
  windows_.push_back({&gateway, fence, pins_until, request_life, keys});
  Named(fence.floor);
  Require(committed_.contains(fence.floor.id), "a generation served before its commit");
  Require(fence.canary.id == 0 || canaries_.contains(fence.canary.id),
          "a generation served that is no canary");
  if (failed()) return;
  std::vector tokens = {committed_.at(fence.floor.id)};
  if (fence.canary.id != 0) tokens.push_back(canaries_.at(fence.canary.id));
  for (const uint64_t token : tokens) {
    served_.insert(token);
    Require(!dead_.contains(token), "a generation served after it was reported dead");
  }
  if (keys == CanaryKeys::kToCanary && fence.canary.id > opened_) {
    opened_ = fence.canary.id;
    ++outcome.canaries;
  }
  CheckWindows();
}

void Checker::Acknowledged(const Fence& fence) {
  acknowledged_.Raise(fence);
  CheckWindows();
}

void Checker::OpenEverywhere(uint64_t canary) {
  open_everywhere_ = std::max(open_everywhere_, canary);
  CheckWindows();
}

void Checker::ClosedEverywhere(uint64_t canary) {
  closed_everywhere_ = std::max(closed_everywhere_, canary);
  CheckWindows();
}

void Checker::CheckWindows() {
  std::erase_if(windows_, [&](const Window& window) {
    return !window.gateway->alive() || window.pins_until + window.request_life <= scheduler_.now();
  });
  for (const Window& window : windows_) {
    Require(window.fence.floor.id >= acknowledged_.floor.id,
            "an older generation served after an acknowledgement");
    Require(window.fence.canary.id == 0 || window.fence.canary.id >= acknowledged_.floor.id,
            "a canary served after its retreat");
    Require(window.pins_until <= scheduler_.now() || window.fence.newest() >= opened_,
            "a gateway refused the min_generation that another had given");
    Require(window.fence.takedowns >= acknowledged_.takedowns,
            "an older takedown list served after an acknowledgement");
    const uint64_t canary = window.fence.canary.id;
    if (canary == 0 || window.pins_until <= scheduler_.now()) continue;
    Require(window.keys != CanaryKeys::kToFloor || canary != open_everywhere_ || retreating_.contains(canary),
            "a gateway gave an open canary's keys to the floor");
    Require(window.keys != CanaryKeys::kToCanary || canary > closed_everywhere_,
            "a canary kept its keys after its share had closed");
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

bool Checker::BecameCanary(const pb::Claim& claim) {
  Named(KeyOf(claim.generation()));
  return canaries_.emplace(claim.generation().id(), claim.token()).second;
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

void Checker::ToldRetreated(const pb::Claim& claim) {
  Require(acknowledged_.floor.id > claim.generation().id(),
          "a retreat was reported before its acknowledgement");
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
