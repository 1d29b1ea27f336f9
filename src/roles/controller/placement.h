// Which shard each replica serves. No I/O and no clock.
#pragma once

#include <chrono>
#include <map>
#include <string>

#include "base/clock.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// Every replica serves some shard. Those beyond a shard's configured number are the spares: they add
// capacity until another shard needs them.
class Placement {
 public:
  // How long a shard is short of replicas before a spare moves, so that a restart moves nothing.
  static constexpr std::chrono::seconds kSpareDelay{15};
  // How long a lost node stays in `status`.
  static constexpr std::chrono::minutes kLostMemory{60};

  // Gives each live node a plan for its incarnation, and each replica a shard.
  void Update(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans);

 private:
  void ForgetLost(const LiveNodes& nodes, Instant now, Plans& plans);
  void MoveSpares(const pb::Record& record, std::vector<Group>& shards, Instant now, Plans& plans);

  std::map<std::string, Instant> lost_since_;
  std::map<size_t, Instant> short_since_;
};

}  // namespace genpin
