// Which replicas can be counted on. Being away, out of reach, unable to load and restarting again and again
// are one thing here: time in which gateways cannot use the machine. No I/O and no clock.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// How long a replica may fail before a spare takes its place, and before the sets are cut anew without it.
// So a restart moves nothing.
inline constexpr std::chrono::seconds kPlaceKeptFor{15};
inline constexpr std::chrono::seconds kGivenUpAfter{60};
// In place of that while every set can keep two members. A slow reboot would move a third of all copies
// twice.
inline constexpr std::chrono::seconds kGivenUpWithSparesAfter{300};

// A replica that has a plan. It points into what RollCall::Take was given.
struct Machine {
  const pb::NodeStatus* node = nullptr;  // null while it is away or stopping
  pb::NodePlan* plan = nullptr;
  bool drained = false;
  bool reachable = false;
  bool sound = false;     // and it serves its shards, or is loading them with no sign of trouble
  bool trusted = false;   // and has no trouble on record
  bool proven = false;    // and its status is no old one, and gateways have had time to find it out of reach
  Duration failed_for{};  // since it was last trusted; zero while it is sound
};

// What it has against a replica is kept in the plan, so that a new leader does not start the wait again.
class RollCall {
 public:
  // Replicas have stopped joining once none has for as long as they had been, within these bounds.
  static constexpr std::chrono::seconds kShortestLull{5};
  static constexpr std::chrono::seconds kLongestLull{30};
  // How long a lost node stays in `status`.
  static constexpr std::chrono::minutes kLostMemory{60};

  // Gives each live node a plan for its incarnation, and forgets the plans of those that are long gone.
  std::vector<Machine> Take(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans);

  // Both as of the last call.
  bool settled() const;
  Duration watched_for() const { return now_ - began_.value_or(now_); }

 private:
  struct Seen {
    uint64_t incarnation = 0;
    bool working = false;
    Instant since;         // either of those changed
    bool served = false;   // since then
    uint64_t version = 0;  // the highest that it has reported following
  };

  void Enroll(const pb::Record& record, const pb::NodeStatus& node, Plans& plans);
  void NoteJoin();
  Machine Judge(const pb::Record& record, const pb::NodeStatus* node, bool reachable, Duration elapsed,
                Seen& seen, pb::NodePlan& plan);

  std::optional<Instant> began_;
  Instant now_;
  Instant counted_until_;
  Instant first_join_;  // of the latest wave
  Instant last_join_;
  std::map<std::string, Seen> seen_;
};

}  // namespace genpin
