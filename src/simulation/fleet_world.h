// What the simulations of a fleet share: machines, a gateway, and a leader that runs the real placement and
// commit rules, one second at a time. It checks that no move and no cutover costs a usable copy.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <string_view>

#include "roles/controller/cutover/rollout.h"
#include "roles/controller/placement/placement.h"
#include "rollout/record/fleet/readiness.h"
#include "simulation/fleet.h"
#include "simulation/fleet_machine.h"
#include "testing/sample_cluster.h"

namespace genpin::simulation {

// A story derives from this. It sets `width_`, lets machines join and calls NewLeader before the first Step.
class FleetWorld : protected SampleCluster {
 public:
  static constexpr int kLease = 6;  // seconds

  FleetWorld(uint32_t shards, uint32_t replicas, uint64_t seed, FleetBug bug, std::string* trace)
      : SampleCluster(shards, replicas), random_(seed), bug_(bug), trace_(trace) {
    models_.push_back({.record = record});
  }
  virtual ~FleetWorld() = default;

 protected:
  struct Model {
    ModelName name;
    pb::Record& record;
    RolloutMemory rollout;
    std::string waiting_for;
    int last_well = 0;
    int committed_at = 0;
    uint64_t committed = 0;  // or opened as a canary
    Quorum commit_quorum;
  };

  // These two come before the first Step. The model of `record` gets a name, beside an idle `default`.
  void NameFirstModel();
  void AddModel(std::string_view name);
  // As etcd has them, with `first` as the record of the first model. It is valid until the next call.
  Records AllRecords(const pb::Record& first);

  // The controller acts on what was reported a second ago.
  void Step();
  void Pass(int seconds);
  // The leader's turn at placement.
  virtual void Place();

  FleetMachine& Join(uint32_t zone, uint64_t memory);
  void Afflict(FleetMachine& machine, Trouble trouble);
  void Publish(uint32_t shards, uint64_t rollback_of) { Publish(record, shards, rollback_of, kCatalogBytes); }
  // A canary must end first, so this then does nothing.
  void Publish(pb::Record& in, uint32_t shards, uint64_t rollback_of, uint64_t bytes);
  // Makes the staged generation a canary first, or else promotes the canary or has it retreat.
  void SteerCanary(pb::Record& in);
  void NewLeader();

  uint32_t Below(size_t limit) { return random_() % limit; }
  void Note(std::string_view event);
  // Only the first counts, and an empty one is none.
  void Fail(std::string_view violation);

  size_t replicas() const { return record.config().replicas(); }
  // How many copies gateways could use at `since` or later, of one shard and of the worst off.
  size_t Usable(const pb::GenerationRef& generation, uint32_t shard, int since) const;
  size_t Fewest(const pb::GenerationRef& generation, int since) const;
  bool Works(const FleetMachine& machine) const;
  size_t Working() const;

  std::mt19937_64 random_;
  int second_ = 0;
  uint32_t width_ = 0;
  std::deque<FleetMachine> machines_;
  std::string unheard_;  // the machine that does not reach etcd
  bool gateway_cut_off_ = false;
  uint32_t reach_checks_ = 1;  // the gateway looks at each replica once in so many seconds
  int leaderless_until_ = 0;
  Plans plans_;
  std::optional<Placement> placement_;
  std::deque<Model> models_;  // the first has `record`, whose drains are the cluster's
  bool machines_give_way_ = false;
  FleetOutcome outcome_;

 private:
  // Nobody can be blamed for counting on a copy that has failed since this second.
  int Unnoticed() const;
  // Those are a shard that serves and has no copy, and an operator's `accept --for copies`.
  void NoteReasonsToSpend();
  // Whether it may take a shard down to one copy. Otherwise it must leave --replicas.
  bool MaySpendSpares(const FleetMachine& machine) const;
  void CheckDrop(const FleetMachine& machine, uint64_t id, uint32_t shard, size_t spent_after);
  void Report();
  void Control();
  void Roll(Model& model);
  pb::Claim NextClaim(uint32_t shards, uint64_t rollback_of);
  // Each says whether there is more to do.
  bool Do(Model& model, const step::Wait& step);
  bool Do(Model& model, const step::Rewrite& step);
  bool Do(Model& model, const step::WriteMarker& step);
  bool Do(Model& model, const step::Probe& step);
  static bool Do(Model& model, const step::Clear& step);
  bool Do(Model& model, const step::Retreat& step);
  static bool Do(Model& model, const step::ReadProfiles& step);

  const FleetBug bug_;
  std::string* const trace_;
  std::map<std::string, int> leases_;
  int last_reason_to_spend_ = INT_MIN;
  CatalogSizes sizes_;
  std::deque<pb::Record> other_records_;
  pb::Record idle_default_;
  pb::Record named_first_;
};

}  // namespace genpin::simulation
