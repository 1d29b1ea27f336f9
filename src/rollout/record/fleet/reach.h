// Which replicas the gateways cannot connect to, by their own reports.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "rollout/record/cluster_state.h"

namespace genpin {

// A gateway reports a replica after so many attempts in a row, each of which may take a second.
inline constexpr int kReachAttempts = 3;
// After a replica has joined. It leaves time for etcd to carry the news both ways.
inline constexpr std::chrono::seconds kReachKnownWithin{5};

// What it is given must outlive it.
class Reach {
 public:
  Reach(const LiveNodes& nodes, const pb::ClusterConfig& config);

  bool AnyFails(const pb::NodeStatus& replica) const { return Failing(replica) > 0; }
  // Then the fault is more likely the replica's than the gateways'.
  bool MostFail(const pb::NodeStatus& replica) const {
    return AnyFails(replica) && 2 * Failing(replica) > Trying(replica);
  }
  // Whether every gateway that reaches `replaced` reaches `successor`. The others lose nothing by the change.
  bool Covers(const pb::NodeStatus& successor, const pb::NodeStatus& replaced) const;
  // For an operator. Empty if there is none.
  std::string Problem(const pb::NodeStatus& replica) const;
  // The same for many replicas: a line for each pair of a gateways' zone and theirs, the worst first.
  std::vector<std::string> ProblemsByZone(const Group& replicas) const;
  bool SharesAddress(const pb::NodeStatus& replica) const;

 private:
  int Failing(const pb::NodeStatus& replica) const;
  // Only the gateways in whose aperture it lies report on it.
  int Trying(const pb::NodeStatus& replica) const;

  int gateways_ = 0;
  std::map<std::pair<uint32_t, uint32_t>, size_t> owners_;  // of a set, by its count of shards and its first
  std::map<uint64_t, std::set<const pb::NodeStatus*>> reports_;  // by incarnation: the gateways that fail
  std::map<std::string_view, int> addresses_;                    // how many replicas claim each
};

// Without the replicas that most gateways cannot reach.
LiveNodes InReach(LiveNodes nodes, const pb::ClusterConfig& config);

}  // namespace genpin
