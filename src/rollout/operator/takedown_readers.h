// Who has read a version of the takedown list that is yet to be put in force.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "rollout/record/cluster_state.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

class TakedownReaders {
 public:
  struct Count {
    size_t readers = 0;
    std::vector<std::string> behind;  // each with its reason
    // Only a controller can store a lost list again, so the leader should have it too.
    bool leader_lags = false;
    bool leader_is_older = false;  // then its word may be that of one that has gone
    TakedownKey common;            // the highest version that all who have ours have
  };

  TakedownReaders(TakedownLog log, TakedownKey ours) : log_(std::move(log)), ours_(std::move(ours)) {}

  // What CountIn needs of the state. Each key is a call to etcd, from every command that waits.
  static std::vector<std::string> Keys();
  // Asks the gateways or, if none can tell, the leader.
  Count CountIn(const ClusterState& state);

 private:
  // Whether a version that someone else has read is in our log, at or after ours.
  bool Includes(const TakedownKey& theirs);

  TakedownLog log_;
  TakedownKey ours_;
  std::map<uint64_t, TakedownKey> held_{{ours_.version, ours_}};
};

}  // namespace genpin
