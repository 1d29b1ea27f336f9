#include "roles/node/loading/residency.h"

#include <algorithm>

#include "absl/algorithm/container.h"

namespace genpin {
namespace {

constexpr size_t kMostResident = 2;

// A canary whose retreat is not acknowledged. The retreat shares the floor's memory, so the three fit as two.
bool IsRetreating(const RolloutIds& ids, uint64_t id) {
  return id == ids.canary && id != ids.floor && id != ids.staged &&
         id > std::max(ids.predecessor, ids.acknowledged);
}

bool MustKeep(const RolloutIds& ids, uint64_t id) {
  if (id == ids.floor || id == ids.staged || IsRetreating(ids, id)) return true;
  // Until the acknowledgement, a gateway that has not heard of the floor may still ask for it.
  return id == ids.predecessor && ids.acknowledged < ids.floor;
}

// What a node that lacks the floor served last, or else 0. Any later one was only ever staged.
uint64_t Fallback(const RolloutIds& ids, std::span<const uint64_t> resident) {
  if (resident.empty() || absl::c_linear_search(resident, ids.floor)) return 0;
  if (absl::c_linear_search(resident, ids.predecessor)) return ids.predecessor;
  const uint64_t oldest = std::ranges::min(resident);
  return oldest < ids.predecessor ? oldest : 0;
}

}  // namespace

void RolloutIds::HearFloor(uint64_t id) {
  if (id <= floor) return;
  predecessor = floor;
  floor = id;
  if (staged <= floor) staged = 0;
}

void RolloutIds::HearCanary(uint64_t id) {
  canary = std::max(canary, id);
  if (canary <= floor) return;
  staged = std::max(staged, canary);
  // A canary is made only after that, of which the store does not tell.
  acknowledged = std::max(acknowledged, floor);
}

void RolloutIds::HearRecord(uint64_t record_floor, uint64_t record_staged, uint64_t record_acknowledged,
                            uint64_t record_predecessor) {
  HearFloor(record_floor);
  if (record_floor == floor) predecessor = std::max(predecessor, record_predecessor);
  staged = record_staged > floor ? record_staged : 0;
  HearCanary(canary);
  acknowledged = std::max(acknowledged, record_acknowledged);
}

ResidencyStep NextResidencyStep(const RolloutIds& ids, std::span<const uint64_t> resident,
                                std::span<const uint64_t> postponed, bool short_of_memory) {
  using enum ResidencyStep::Action;
  const uint64_t fallback = short_of_memory ? 0 : Fallback(ids, resident);
  for (const uint64_t id : resident) {
    if (!MustKeep(ids, id) && id != fallback) return {kUnload, id};
  }
  const size_t counted = absl::c_count_if(resident, [&](uint64_t id) { return !IsRetreating(ids, id); });
  for (const uint64_t id : {ids.floor, ids.staged}) {
    if (id == 0 || absl::c_linear_search(resident, id) || absl::c_linear_search(postponed, id)) continue;
    if (counted < kMostResident) return {kLoad, id};
    // The floor comes first, should a staged generation have taken its place.
    if (id == ids.floor) return {kUnload, fallback == 0 || MustKeep(ids, fallback) ? ids.staged : fallback};
    return {kAwaitAcknowledgement, id};
  }
  return {};
}

}  // namespace genpin
