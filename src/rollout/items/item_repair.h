// Lets readers of the item log pass what the store has lost.
//
// A repair deletes nothing. It records holes in the log, and a hole only permits a reader to pass: what can
// be read there after all, is read. So a repair that was wrong about an object costs nothing.
#pragma once

#include <vector>

#include "rollout/items/item_log.h"

namespace genpin {

struct StreamRepair {
  bool changed = false;
  bool regained = false;               // readers get something that they did not
  std::vector<pb::ItemHole> given_up;  // by this repair; ascending
  std::vector<pb::ItemHole> earlier;   // by earlier ones, and still lost
  // Positions just below `given_up` whose stored segment may not be the one that was confirmed.
  std::vector<uint64_t> doubted;
};

enum class OnLoss : uint8_t { kGiveUp, kFail };

// Reads all of the stream, and records what it finds in the log.
absl::StatusOr<StreamRepair> RepairStream(Etcd& etcd, const ItemLog& log, Environment& environment,
                                          const pb::ItemStream& stream, OnLoss on_loss);

// Has the leader append again, in order, all that the log still has from `first` on. It takes no other change
// meanwhile, so no later one is undone. Returns the log's head once that is done. A leader of 0.7.0 would
// confirm this and do nothing. DATA_LOSS if a part of that range is lost: it then repeats nothing, unless the
// loss came meanwhile.
absl::StatusOr<pb::ItemLogHead> RepeatFrom(Etcd& etcd, const ItemLog& log, Environment& environment,
                                           uint64_t first);

}  // namespace genpin
