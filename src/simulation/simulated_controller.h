#pragma once

#include <functional>
#include <memory>
#include <string>

#include "roles/controller/cutover/canary_guard.h"
#include "roles/controller/cutover/known_gateways.h"
#include "roles/controller/cutover/rollout_driver.h"
#include "simulation/world.h"

namespace genpin::simulation {

// One life of a controller: the real RolloutDriver, CanaryGuard, TakedownWriter and clean-up.
class SimulatedController final : private Environment {
 public:
  // Works while `leads` says so, which it may of several at once. Must outlive its threads.
  SimulatedController(World& world, const pb::ClusterConfig& config, const std::string& name,
                      std::function<bool()> leads, Prober prober);

  Process& process() const { return *process_; }
  // The statuses that its present steps rest on.
  const LiveNodes& seen() const { return seen_; }

 private:
  // The driver's clock and chance, where some bugs are planted.
  Instant Now() override;
  void Sleep(Duration duration) override { process_->Sleep(duration); }
  uint64_t Random() override;

  std::future<JudgeReply> Judge(const std::string& url) const;
  LiveNodes Misread(LiveNodes nodes) const;
  void Roll();
  void GuardCanary();
  void Sweep();
  void WriteTakedowns();

  World& world_;
  const pb::ClusterConfig config_;
  const std::function<bool()> leads_;
  const std::shared_ptr<Process> process_;
  const std::shared_ptr<Etcd> etcd_;
  const std::shared_ptr<Store> store_;
  const uint64_t first_epoch_;
  LiveNodes seen_;
  const Prober prober_;
  RolloutDriver driver_;
  pb::KnownGateways known_gateways_;
  std::optional<CanaryGuard> guard_;  // while it leads
};

}  // namespace genpin::simulation
