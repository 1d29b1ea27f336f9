// Whether the replicas have memory for more added items and changed attributes.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/internal/item_log.pb.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// What a generation would take if it were loaded now.
struct KeptSize {
  uint64_t id = 0;
  uint64_t floor = 0;  // of its model
  std::string run;
  bool is_rollback_target = false;  // and unlike any that serves or is staged
  uint64_t bytes = 0;               // of all its shards, with what has been added to them
  uint64_t changed_bytes = 0;       // on each replica
};
struct KeptSizes {
  std::vector<KeptSize> all;  // in the order of ReadKeptGenerations
  uint32_t most_dim = 0;
  bool rough = false;  // measuring again would do better
};

// The generations that serve or are staged.
std::vector<uint64_t> WantedIds(const ClusterState& state);

// What the log adds counts as part of its generation, and the next generation must hold it too. So a replica
// keeps room for a generation of each model and one more, at the size to which they have grown, and for a
// rollback to any target. Make a new one for each term of leadership. No I/O of its own, and no clock.
class ItemRoom {
 public:
  using Measure = std::function<absl::StatusOr<KeptSizes>(const ClusterState&, const pb::ItemLogHead&)>;
  explicit ItemRoom(Measure measure) : measure_(std::move(measure)) {}

  // Counts in a change that is to follow `head`, unless it returns RESOURCE_EXHAUSTED. That names the
  // largest batches, without which the others would fit.
  absl::Status Take(const ClusterState& state, const pb::ItemLogHead& head, const pb::ItemChange& change);

 private:
  // One generation on one replica.
  struct Held {
    std::string run;   // empty if it is not known
    double share = 0;  // of its shards
    uint64_t bytes = 0;
    uint64_t changed_bytes = 0;      // beside those
    uint64_t position = UINT64_MAX;  // up to which both count the log
    double loads = 0;  // Shards that were loaded apart each keep all changes. 0 if it is not known.
  };
  struct Replica {
    uint64_t limit = 0;
    uint64_t unused = 0;  // of that, as it was measured
    uint64_t reserved = 0;
    uint64_t scratch = 0;
    std::map<uint64_t, Held> held;  // by id
  };
  struct Taken {
    uint64_t position = 0;
    uint64_t token = 0;
    uint64_t bytes = 0;
  };
  // Of one replica, in bytes.
  struct Need {
    uint64_t most = 0;
    uint64_t unreported = 0;
    uint64_t for_rollback = 0;
    uint64_t target = 0;  // of that
  };

  void Look(const ClusterState& state, uint64_t position);
  void Forget(uint64_t token, uint64_t position);
  void MeasureKept(const ClusterState& state, const pb::ItemLogHead& head);
  // Of all kept generations that such a write goes to.
  void Grow(const std::string& run, int64_t bytes);
  uint64_t TakenAfter(const std::string& run, uint64_t position) const;
  Need NeedOf(const ClusterState& state, const Replica& replica, const std::string& run,
              uint64_t bytes) const;
  // Why `bytes` more do not fit, if they do not. `batch_bytes` are those of the largest batch among them.
  std::optional<std::string> Shortage(const ClusterState& state, const pb::ItemChange& change, uint64_t bytes,
                                      uint64_t batch_bytes) const;

  const Measure measure_;
  std::map<std::string, Replica> replicas_;          // as of when any was last seen
  std::map<std::string, std::vector<Taken>> taken_;  // by run, while some replica has yet to report them
  std::vector<uint64_t> wanted_;                     // the generations with which `kept_` was measured
  KeptSizes kept_;
  std::map<uint64_t, std::string> loaded_;  // the runs of the generations that any replica holds
  uint64_t overdrawn_ = 0;                  // by urgent changes, since those generations were first wanted
};

}  // namespace genpin
