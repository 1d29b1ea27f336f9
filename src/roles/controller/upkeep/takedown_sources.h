// Chooses the nodes from which gateways copy a takedown list that their stores do not give them. No I/O.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/record.h"

namespace genpin {

// Whether the gateway could apply that version without reading anything.
bool HasRead(const pb::NodeStatus& gateway, const TakedownKey& takedowns);

class TakedownSources {
 public:
  // Every node watches the record, which holds the addresses.
  static constexpr size_t kMostGateways = 6;
  static constexpr size_t kMostReplicas = 3;

  // Call often. Returns peer addresses while some gateway is late with the newest version, whether that is on
  // offer or in force. Where there are many, they take turns, since a gateway may reach only some.
  const std::vector<std::string>& Choose(const ClusterState& state, Instant now);

 private:
  std::map<std::string, Instant> lacking_since_;  // by a gateway's name
  std::vector<std::string> chosen_;
  Instant next_choice_ = Instant::min();
};

}  // namespace genpin
