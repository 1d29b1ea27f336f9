#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/environment.h"
#include "io/etcd/etcd.h"
#include "roles/controller/cutover/rollout.h"
#include "roles/controller/cutover/shared_nodes.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Asks nodes directly for their status, and returns the answers. Given a generation, it may stop at two
// for each group that are ready on that.
using Prober = std::function<LiveNodes(const std::vector<pb::Member>&, const pb::GenerationRef&)>;

// As GapWatch::Objection.
using GapFinder = std::function<std::optional<ItemObjections>(const pb::Record&)>;

// What CanaryGuard::Watch last returned.
using BakeReader = std::function<std::string()>;

// A leader acts on no older view of etcd.
inline constexpr std::chrono::seconds kOldestToActOn{4};

// How old a view of the nodes is. By default it is of the present, and stays so.
struct ViewDate {
  Instant as_of = Instant::max();
  std::optional<uint64_t> epoch;  // of the record at the same revision
  bool in_doubt = false;          // as for NextStep
};

// When etcd has been out of reach, the nodes return one by one, and the leader's term is new too. Only the
// plans show who is still to come.
bool NodesMayBeReturning(const ClusterState& state, Duration led_for);

// Carries out NextStep's decisions. Any number may run at once without harm, though only a single
// one is sure to get anywhere. Not thread-safe. What it is given must outlive it.
class RolloutDriver {
 public:
  RolloutDriver(
      Etcd& etcd, StoreLayout catalog, Environment& environment, Prober prober,
      GapFinder find_gap = [](const pb::Record&) { return ItemObjections(); },
      BakeReader read_bake = [] { return ""; });

  // Takes steps until there is something to wait for, and returns what. Call it again soon.
  // `crowding` is what CrowdsOthersOut says of the same view.
  absl::StatusOr<step::Wait> Advance(const LiveNodes& nodes, const pb::Traffic& peak,
                                     const ViewDate& date = {}, const Crowding& crowding = {});
  // Call before Advance.
  void Recall(Recollection recalled) { memory_.recalled = std::move(recalled); }
  pb::Waited Waited() const { return memory_.Waited(); }

 private:
  bool MayActOn(const ViewDate& date, Instant now) const;
  void BuryWithdrawn();
  absl::Status ReadRecord();
  absl::Status LookAtStore();
  // A node that is ahead of the record shows that etcd was restored, if the store bears it out. If not, the
  // node was given a copy of the store. Returns `nodes` without what those say, or nothing if there are none.
  absl::StatusOr<std::optional<LiveNodes>> WithoutStrayFences(const LiveNodes& nodes);
  // Raises `memory_.in_store` by the parts of `heard` that the store knows.
  absl::Status LookUp(const Fence& heard);
  absl::StatusOr<bool> WasCleared(const GenerationKey& generation) const;
  // Fails while the store lacks the staged generation's claim, and in the end withdraws it. Also
  // notices that it is marked dead, which a restored etcd may not show.
  absl::Status CheckStagedClaim();
  absl::Status Do(const step::Rewrite& step);
  absl::Status Do(const step::WriteMarker& step);
  absl::Status Do(const step::ReadProfiles& step);
  absl::Status Do(const step::Probe& step);
  absl::Status Do(const step::Clear& step);
  absl::Status Do(const step::Retreat& step);
  static absl::Status Do(const step::Wait&) { return absl::OkStatus(); }

  Etcd& etcd_;
  const StoreLayout catalog_;
  Environment& environment_;
  const Prober prober_;
  const GapFinder find_gap_;
  const BakeReader read_bake_;
  std::optional<pb::Claim> retreat_;  // claimed, and not yet seen in the record
  RolloutMemory memory_;
  std::string value_;  // record_, as etcd holds it
  pb::Record record_;
  pb::ClusterConfig config_;    // the store's
  std::set<uint64_t> cleared_;  // withdrawn generations above the floor that it is too late to mark dead
  Instant next_burial_;
  Instant next_look_ = Instant::min();
  absl::Status wrong_store_;         // what the last look found
  std::map<uint64_t, Fence> stray_;  // what nodes have said that the store does not bear out, by incarnation
  struct StagedClaim {
    pb::Claim claim;
    bool stored = false;
    Instant next_verdict = Instant::min();
    std::optional<Instant> missed_since;
  } staged_;
};

}  // namespace genpin
