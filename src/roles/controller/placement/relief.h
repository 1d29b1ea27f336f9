// Which spare copies a replica gives up when it is out of memory. No I/O and no clock.
//
// By then the replica has unloaded what is staged behind (roles/node/loading/right_of_way.h), and has been
// let off each copy that its owners serve (handover.h). What else it holds for other sets gives way
//  - at once to a shard that serves and has no copy, and
//  - once no load is under way that would free memory, to its own shards and to a rollout that cannot go
//    without it, but only as far as each shard keeps --replicas copies. So a move never costs a copy, and a
//    rollout does only once an operator has accepted that. The exception is a move while a shard that serves
//    finds no memory for any copy, since that may be waiting for the move.
// The last copy of a floor's or an open canary's shard never goes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/clock.h"
#include "roles/controller/placement/handover.h"
#include "roles/controller/placement/memory_account.h"

namespace genpin {

class Relief {
 public:
  struct Fleet {
    const Records& records;
    const LiveNodes& nodes;
    std::span<const Machine> machines;
    const MemoryAccount& account;
    const Handover& handover;
  };

  // Call this in each turn, after all else that takes a copy out of a plan.
  void Update(const Fleet& fleet, Instant now);
  // Whether a further copy would take memory that the running machine has shown to need.
  bool IsFull(const Records& records, const Machine& machine) const;

 private:
  struct Spent {
    std::optional<uint64_t> version;  // of the assignment that the machine followed then
    uint64_t rollout = 0;             // that it was for
  };

  Instant jammed_since_ = Instant::max();
  std::map<std::string, Spent> spent_;  // by machine
};

}  // namespace genpin
