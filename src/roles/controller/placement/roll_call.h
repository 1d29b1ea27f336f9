// Which replicas can be counted on. Being away, out of reach, unable to load and restarting again and again
// are one thing here: time in which gateways cannot use the machine. No I/O and no clock.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/clock.h"
#include "roles/controller/placement/records.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/fleet/reach.h"
#include "rollout/record/fleet/standing.h"

namespace genpin {

// A replica that has a plan. It points into what RollCall::Take was given.
struct Machine {
  bool works() const { return standing == Standing::kWorks; }
  bool proven() const { return trusted && current; }
  // Whether the fleet counts on it, if it counts on those of this standing or better.
  bool Counts(Standing least) const { return !drained && !plan->replaced() && standing <= least; }
  // Then that copy counts for nothing, though the machine may work.
  bool CannotLoad(const pb::GenerationRef& generation, uint32_t shard) const {
    return keeps_failing && HasFailed(*node, generation, shard);
  }

  const pb::NodeStatus* node = nullptr;  // null while it is away or stopping
  pb::NodePlan* plan = nullptr;
  Standing standing = Standing::kGivenUp;
  bool drained = false;
  bool reachable = false;
  bool out_of_reach = false;   // it runs and is not reachable, or was so until a restart that is under way
  bool gone = false;           // it has been away for longer than most restarts take
  bool cut_off = false;        // it has been out of reach for longer than gateways take to report on all
  bool trusted = false;        // it works, and has no trouble on record
  bool current = false;        // its status is no old one, and gateways have had time to find it out of reach
  bool starting = false;       // it has not yet been seen to serve all its shards
  bool keeps_failing = false;  // for some time, to load something that serves, or a newcomer
  bool full = false;           // as Relief::IsFull
};

// What it has against a replica is kept in the plan, so that a new leader does not start the wait again.
//
// Each replica that arrives replaces the one that left last, which is then waited for no longer. So a fleet
// whose machines come and go is never taken for a larger one that has lost some.
//
// It judges by the leading model. Else one broken model would move the shards of all.
//
// When most replicas fail at once, the fault is likelier the network's or the gateways', and the few others
// could not carry the load. So those out of reach keep their places until they are given up, and only
// a shard with no copy in reach gets a stand-in. While no replica
// serves at all, no time counts against any.
class RollCall {
 public:
  // How long a lost node stays in `status`, unless it is replaced.
  static constexpr std::chrono::minutes kLostMemory{60};

  // Gives each live node a plan for its incarnation, and forgets the plans of those that are long gone.
  std::vector<Machine> Take(const Records& records, const LiveNodes& nodes, const Reach& reach, Instant now,
                            Plans& plans);

  // These are as of the last call.
  bool most_fail() const { return now_ < most_fail_until_; }
  Duration watched_for() const { return now_ - began_.value_or(now_); }
  // Whether etcd has just lost the plans. Replicas that have yet to report then hold shards that none shows.
  bool incomplete() const { return now_ < incomplete_until_; }

 private:
  struct Seen {
    uint64_t incarnation = 0;
    bool working = false;
    Instant since;         // either of those changed
    bool served = false;   // since then
    uint64_t version = 0;  // the highest that it has reported following
    bool reachable = true;
    Instant out_of_reach_until = Instant::min();
    Instant failing_since = Instant::max();
  };

  // Returns how many replicas have arrived.
  size_t EnrollAll(const Records& records, const LiveNodes& nodes, Plans& plans);
  bool AnyServes(const pb::Record& record, const LiveNodes& nodes, const Reach& reach) const;
  // Of the standings, it tells only whether the machine works.
  Machine Judge(const Records& records, const pb::NodeStatus* node, bool reachable, Duration elapsed,
                Seen& seen, pb::NodePlan& plan) const;

  std::optional<Instant> began_;
  Instant now_;
  Instant counted_until_;
  Instant incomplete_until_ = Instant::min();
  Instant most_fail_until_ = Instant::min();
  absl::flat_hash_map<std::string, Seen> seen_;
};

}  // namespace genpin
