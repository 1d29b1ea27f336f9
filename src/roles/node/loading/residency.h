// Which generations a node keeps in memory. No I/O and no clock.
#pragma once

#include <cstdint>
#include <span>

namespace genpin {

// The generation ids that a node has heard of. 0 means none.
struct RolloutIds {
  uint64_t floor = 0;
  uint64_t predecessor = 0;  // the floor before this one
  uint64_t staged = 0;
  uint64_t acknowledged = 0;
  uint64_t canary = 0;  // the highest, even if it has ended

  // From the record or the store's markers. A canary counts as staged, unless a later generation is.
  void HearFloor(uint64_t id);
  void HearCanary(uint64_t id);
  // An older record, as from a restored etcd, lowers nothing.
  void HearRecord(uint64_t record_floor, uint64_t record_staged, uint64_t record_acknowledged,
                  uint64_t record_predecessor = 0);

  // It answers from the floor alone, and without etcd it never hears of the acknowledgement.
  RolloutIds ForAGatewayShortOfMemory() const {
    return {floor, predecessor, staged, /*acknowledged=*/floor, canary};
  }

  bool operator==(const RolloutIds&) const = default;
};

struct ResidencyStep {
  enum class Action : uint8_t {
    kIdle,
    kLoad,
    kUnload,
    kAwaitAcknowledgement,  // `id` would be a third generation
  };

  Action action = Action::kIdle;
  uint64_t id = 0;

  bool operator==(const ResidencyStep&) const = default;
};

// `postponed` are generations that cannot be loaded just now. They do not hold up the other one,
// so a broken floor can be replaced by publishing again. A node that lacks the floor keeps the generation
// that it served last, unless it is `short_of_memory` for the one that it tried to load.
ResidencyStep NextResidencyStep(const RolloutIds& ids, std::span<const uint64_t> resident,
                                std::span<const uint64_t> postponed = {}, bool short_of_memory = false);

}  // namespace genpin
