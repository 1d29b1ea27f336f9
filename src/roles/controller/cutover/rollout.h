// The rollout's decisions: hold, try, commit, acknowledge. No I/O and no clock. RolloutDriver carries
// them out. docs/concepts/rollouts.md gives the reasons.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/clock.h"
#include "roles/controller/cutover/copies.h"
#include "roles/controller/cutover/holds.h"
#include "roles/controller/cutover/trial.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/objections.h"
#include "rollout/record/record.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// How long after it began a probe still counts.
inline constexpr std::chrono::seconds kProbeLife{3};

// What etcd holds of a model beside its record, from this leader or an earlier one.
struct Recollection {
  std::vector<std::string> attributes_in_use;
  pb::Waited waited;
};

// What one controller has done and found out. It is lost with the process, which only costs time.
struct RolloutMemory {
  // A marker that this controller has seen in the store, and when.
  struct Mark {
    Fence fence;
    Instant at;
  };
  struct Probe {
    Instant began;
    Instant ended;
    LiveNodes replies;
    bool observed = false;
  };
  struct Staged {
    uint64_t id = 0;
    uint64_t floor = 0;  // that it is compared with
    LoadWatch loading;
    TrialWatch trial;
    std::string bake;  // what it waits for as a canary
    std::optional<Profiles> profiles;
    std::optional<ItemObjections> items = ItemObjections();  // as GapWatch::Objection
    std::string crowding;                                    // as CrowdsOthersOut
    std::optional<Probe> probe;
    Duration probed_in_vain{};  // since a probe last had all its answers
    std::optional<Verdict> verdict;
  };

  // Call with each record that is read, before NextStep.
  void Observe(const pb::Record& record, const LiveNodes& nodes, Instant now);
  // Call when `after` has replaced `before` in etcd.
  void Wrote(const pb::Record& before, const pb::Record& after);
  // For the next leader. It is empty until a wait has lasted some seconds.
  pb::Waited Waited() const;

  // Each write draws a new epoch. So while etcd shows this one, it has shown `stamped` or higher
  // ever since: a restored snapshot would have an older epoch.
  std::optional<uint64_t> epoch;
  Fence stamped;
  std::vector<Mark> marks;  // not yet acknowledged, oldest first
  Fence in_store;           // the highest marker at the last look
  LeaseWatch leases;
  Staged staged;
  Recollection recalled;
};

namespace step {

struct Wait {
  pb::WaitReason reason = pb::WAIT_NOTHING;
  std::string text;       // completes "waiting for ..."; empty if nothing is under way
  bool for_view = false;  // nothing was decided, as the view of the nodes was too old
};
// Swap the record for this one, under a new epoch.
struct Rewrite {
  pb::Record record;
  std::string news;  // for the log; may be empty
};
struct WriteMarker {
  Fence fence;
};
struct ReadProfiles {};
struct Probe {
  std::vector<pb::Member> nodes;
};
// Give the staged generation the verdict "cleared", unless it has been marked dead.
struct Clear {};
// Claim an id for the floor's manifest, and stage it in the canary's place.
struct Retreat {};

}  // namespace step

using Step = std::variant<step::Wait, step::Rewrite, step::WriteMarker, step::ReadProfiles, step::Probe,
                          step::Clear, step::Retreat>;

// `peak` is the busiest that the cluster has been of late. If `in_doubt`, `nodes` may lack some that run, or
// have old statuses, and the staged generation waits.
Step NextStep(const pb::Record& record, const LiveNodes& nodes, const pb::Traffic& peak,
              const RolloutMemory& memory, Instant now, bool in_doubt = false);

}  // namespace genpin
