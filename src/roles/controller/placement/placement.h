// Which shards each replica holds, and when that changes. No I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "roles/controller/placement/join_wave.h"
#include "roles/controller/placement/layout_turn.h"
#include "roles/controller/placement/relief.h"
#include "roles/controller/placement/roll_call.h"
#include "roles/controller/placement/rows.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

inline constexpr uint32_t kDefaultRowWidth = 16;

// Each turn takes the roll (roll_call.h), and then for each shard count in use:
//  1. chooses the number of sets (set_count.h),
//  2. puts every machine in one (rows.h), and
//  3. lets a machine drop a shard only when gateways can use the copies of its set (handover.h).
// Then, for all layouts together and by one account of memory (memory_account.h), it
//  4. takes spare copies from machines that are out of memory (relief.h), and
//  5. has others stand in for the copies that a shard still lacks (stand_ins.h).
// Only the first ever waits for the fleet as a whole, and the others go on meanwhile. An object serves one
// leader's term: what must outlast that is in the plans.
class Placement {
 public:
  // There are more than `row_width` sets only if the machines' memory demands it.
  explicit Placement(uint32_t row_width = kDefaultRowWidth) : row_width_(row_width) {}

  // Gives each live node a plan for its incarnation, and each replica its shards. No copy is let go in favour
  // of a replica that is `doubted`. Call this at least every few seconds, with a time that never goes back.
  pb::PlacementReport Update(const Records& records, const LiveNodes& nodes, Instant now, Plans& plans,
                             const std::set<std::string>& doubted = {});

 private:
  // Each machine's set, in their order.
  std::vector<std::optional<uint32_t>> ChooseSets(const LayoutTurn& turn);

  uint32_t row_width_;
  RollCall roll_call_;
  JoinWave joins_;
  Relief relief_;
  Instant behind_since_ = Instant::max();  // a record, behind a node's floor
  std::map<uint32_t, size_t> at_rest_;     // by shard count: a hash of seats that FillSets left alone
};

}  // namespace genpin
