#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "roles/node/loading/residency.h"
#include "roles/node/membership/own_status.h"
#include "roles/node/view/permit.h"
#include "rollout/record/store/store_layout.h"
#include "simulation/world.h"

namespace genpin::simulation {

// One life of a gateway or a replica: the real Permit and residency policy, driven as a node drives them.
class SimulatedNode {
 public:
  // No assignment means a gateway. Starts its threads, and must outlive them.
  SimulatedNode(World& world, const pb::ClusterConfig& config, const std::string& name,
                std::optional<pb::Assignment> assignment);

  Process& process() const { return *process_; }
  const std::optional<pb::Assignment>& assignment() const { return assignment_; }
  pb::NodeStatus Status() const;
  // Holds `id` and nothing else and, if it is a gateway, may answer from it.
  bool ServesOnly(uint64_t id) const;
  // When it was last alive with this loaded.
  std::optional<Instant> LastHeld(const CopyId& copy) const;

 private:
  std::vector<std::optional<uint32_t>> PartsOf(const GenerationKey& key) const;
  // Of the floor or the staged generation.
  GenerationKey Wanted(uint64_t id) const;
  CanaryKeys Keys() const;
  void CountCanary();
  void Heartbeat();
  void ReadStore();
  void Keep();
  void Unload(uint64_t id);
  void Load(uint64_t id);
  void Try(const pb::Record& record);
  void Finish(Renewal renewal);
  void Offer();

  World& world_;
  const pb::ClusterConfig config_;
  const std::optional<pb::Assignment> assignment_;
  const std::shared_ptr<Process> process_;
  const std::shared_ptr<Store> store_;
  const StoreLayout catalog_;
  const uint64_t incarnation_;
  Permit permit_;  // a replica only uses its fence
  RolloutIds ids_;
  GenerationKey staged_;
  std::map<uint64_t, GenerationKey> resident_;       // whole
  std::map<CopyId, std::optional<Instant>> loaded_;  // and when it was unloaded
  std::optional<GenerationKey> copying_;
  uint64_t served_ = 0;         // the last floor that was resident
  uint64_t failed_canary_ = 0;  // the last that it could not load
  uint64_t epoch_ = 0;
  pb::TrialReport trial_;
  pb::CanaryReport canary_report_;
  TakedownKey takedowns_offered_;
  TakedownKey takedowns_read_;
};

}  // namespace genpin::simulation
