// The order in which generations get a node's memory. It is the same on every node and for placement, or else
// two rollouts might each get a part of the memory for one.
#pragma once

#include <compare>
#include <cstdint>

#include "rollout/record/record.h"

namespace genpin {

// The lesser goes first.
struct Rank {
  enum Kind : uint8_t { kFloor, kCanary, kRollback, kFirstPublish, kPublish, kHeld };

  static Rank OfStaged(uint64_t id, bool is_rollback, bool is_held, uint64_t floor) {
    if (is_rollback) return {kRollback, id};
    return {is_held ? kHeld : floor == 0 ? kFirstPublish : kPublish, id};
  }
  static Rank Of(uint64_t id, const pb::Record& record) {
    if (id <= record.floor().id()) return {kFloor, id};
    if (id == record.canary().generation().id()) return {kCanary, id};
    return OfStaged(id, StagedIsRollback(record), record.has_held_at(), record.floor().id());
  }

  bool serves() const { return kind <= kCanary; }
  auto operator<=>(const Rank&) const = default;

  Kind kind = kFloor;
  uint64_t id = 0;
};

}  // namespace genpin
