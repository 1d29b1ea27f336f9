// Which nodes a commit still waits for. No I/O and no clock.
//
// A large fleet is never still, so nothing here waits for a lull. Each clock belongs to one generation, one
// shard or one node, and nothing that happens elsewhere sets it back.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// How long a commit waits for the last nodes, once every shard and a gateway have been ready.
inline constexpr std::chrono::seconds kPatience{30};
inline constexpr std::chrono::seconds kRollbackPatience{5};

// Follows the nodes as they load one staged generation. Its answers are as of the last call to Observe.
class LoadWatch {
 public:
  LoadWatch() = default;
  // Earlier leaders have `waited` for stragglers.
  explicit LoadWatch(Duration waited) : waited_(waited) {}

  // Call with each record that is read, the `nodes` that a commit may count on, and all that are `listed`.
  void Observe(const pb::Record& record, const LiveNodes& nodes, const LiveNodes& listed, Instant now);

  // For stragglers.
  Duration waited() const { return waited_; }
  // Whether the time for stragglers is over.
  bool is_overdue() const { return overdue_; }
  // These two complete "waiting for ...", or are empty. The commit may not go without a shortage. It goes
  // without stragglers in the end, and a replica that has started since the patience began is none.
  const std::string& shortage() const { return shortage_; }
  const std::string& stragglers() const { return stragglers_; }
  // Whether one shard, or the gateways, have been short for kPatience, and no node has come nearer to mending
  // that. Only then is it a matter for an operator.
  bool is_stalled() const { return stalled_; }
  // Whether such a shard has no copy at all, since copies of other sets' shards take its replica's memory.
  bool spares_are_in_the_way() const { return spares_in_the_way_; }

 private:
  struct Progress {
    uint64_t furthest = 0;
    Instant at = Instant::min();
  };

  void NoteProgress(const pb::Record& record, const std::vector<Group>& groups, Instant now);
  void NoteShortages(const pb::Record& record, const std::vector<Group>& groups,
                     const std::vector<size_t>& quorum, Instant now);

  // Waits for `needed`, which only a minority of gateways may reach.
  void NoteNeeded(const pb::Record& record, const Group& needed, Instant now);

  Duration waited_{};
  std::optional<Instant> covered_at_;
  std::set<uint64_t> awaited_;                // the incarnations that ran then
  std::map<std::string, Progress> progress_;  // by name, so a restart is none
  std::map<size_t, Instant> short_since_;     // by group
  std::optional<Instant> needed_since_;
  bool overdue_ = false;
  bool stalled_ = false;
  bool spares_in_the_way_ = false;
  std::string shortage_;
  std::string stragglers_;
};

// A replica that etcd no longer lists may be serving on, so a shard that seems to have one copy may have two.
// The cutover would take that spare away if it lacks the staged generation.
class LeaseWatch {
 public:
  // Call with each record that is read and all nodes that etcd lists, also while nothing is staged.
  void Observe(const pb::Record& record, const LiveNodes& nodes, Instant now);

  // A shard with one ready copy that may have such a spare: within the last lease, a replica of it that
  // lacked the generation has vanished, or that one copy has come back, as its fellows may be about to.
  std::optional<uint32_t> ShardInDoubt(const pb::Record& record, const std::vector<Group>& groups) const;

 private:
  struct Replica {
    pb::Assignment assignment;
    bool draining = false;
    uint64_t ready_on = 0;              // the staged generation, if it had all its shards of that
    Instant returned = Instant::min();  // when it appeared, if it was serving already
    std::optional<Instant> vanished;
  };

  std::optional<Instant> now_;
  std::map<std::string, Replica> replicas_;
};

}  // namespace genpin
