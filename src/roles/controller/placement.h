// Which shards each replica holds, and when that changes. No I/O and no clock.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "roles/controller/shard_map.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// ShardMap says where copies belong. A replica that loses one serves it until its new owners are ready.
// Where no replica owns more than one shard, only a drain gives one a second: such processes may have
// been sized for one.
class Placement {
 public:
  // How long a shard is short of copies before a spare moves, and before other replicas take it on as well.
  // So a restart moves nothing.
  static constexpr std::chrono::seconds kSpareDelay{15};
  static constexpr std::chrono::seconds kRepairDelay{60};
  // Replicas have stopped joining once none has for as long as they had been, within these bounds.
  static constexpr std::chrono::seconds kShortestLull{5};
  static constexpr std::chrono::seconds kLongestLull{30};
  // How long a lost node stays in `status`.
  static constexpr std::chrono::minutes kLostMemory{60};

  // Gives each live node a plan for its incarnation, and each replica its shards.
  void Update(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans);

 private:
  struct Round;
  // What is known of one layout.
  struct Memory {
    std::map<uint32_t, Instant> short_since;
    std::optional<size_t> balanced;  // the fingerprint that the last balancing left
  };

  void Enroll(const LiveNodes& nodes, Round& round);
  void Place(uint32_t shard_count, Round& round);
  void Arrange(uint32_t shard_count, const Round& round, ShardMap& map);
  bool Settled(Instant now) const;
  void ForgetLost(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans);

  std::optional<Instant> first_join_;  // of the latest wave
  Instant last_join_;
  std::map<uint32_t, Memory> layouts_;  // by shard count
  std::map<std::string, Instant> lost_since_;
};

}  // namespace genpin
