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
#include "roles/controller/placement/roll_call.h"
#include "roles/controller/placement/rows.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

inline constexpr uint32_t kDefaultRowWidth = 16;

// For each shard count in use: choose the number of sets, put every machine in one, and let a machine drop a
// shard only when gateways can use the copies of its set.
class Placement {
 public:
  // There are more than `row_width` sets only if the machines' memory demands it.
  explicit Placement(uint32_t row_width = kDefaultRowWidth) : row_width_(row_width) {}

  // Gives each live node a plan for its incarnation, and each replica its shards. No copy is let go in favour
  // of a replica that is `doubted`.
  void Update(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans,
              const std::set<std::string>& doubted = {});

 private:
  struct Round;

  // None while the present assignments are to stay as they are.
  std::optional<Cut> ChooseCut(const Round& round) const;
  // Each machine's set, in their order.
  std::vector<std::optional<uint32_t>> ChooseSets(const Round& round, const Cut& cut);

  uint32_t row_width_;
  RollCall roll_call_;
  Instant behind_since_ = Instant::max();  // the record, behind a node's floor
  std::map<uint32_t, size_t> at_rest_;     // by shard count: a hash of seats that FillSets left alone
};

}  // namespace genpin
