#include "rollout/simulation/simulated_node.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace genpin::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kEtcdTimeout = 2s;
constexpr Duration kPoll = 500ms;

}  // namespace

SimulatedNode::SimulatedNode(World& world, const pb::ClusterConfig& config, const std::string& name,
                             std::optional<uint32_t> shard)
    : world_(world),
      config_(config),
      shard_(shard),
      process_(world.NewProcess(name)),
      store_(ConnectStore(world, *process_)),
      catalog_(*store_),
      permit_(PermitLife(config)) {
  world.scheduler.Trace("%s starts", name);
  world.scheduler.Spawn(process_, [this] { Heartbeat(); });
  world.scheduler.Spawn(process_, [this] { Keep(); });
  if (!shard) world.scheduler.Spawn(process_, [this] { ReadStore(); });
}

pb::NodeStatus SimulatedNode::Status() const {
  pb::NodeStatus status;
  pb::Member& member = *status.mutable_member();
  member.set_cluster_id(config_.cluster_id());
  member.set_name(process_->name());
  shard_ ? member.set_shard(*shard_) : member.set_role(pb::GATEWAY);
  *status.mutable_floor() = RefOf(permit_.highest().floor);
  status.set_takedowns(permit_.applied());
  for (const auto& [id, key] : resident_) {
    pb::GenerationStatus& held = *status.add_generations();
    *held.mutable_generation() = RefOf(key);
    held.set_state(pb::GenerationStatus::READY);
  }
  return status;
}

bool SimulatedNode::ServesOnly(uint64_t id) const {
  const bool may_answer = permit_.Held(process_->Now()) && permit_.highest().floor.id == id;
  return resident_.size() == 1 && resident_.contains(id) && (shard_ || may_answer);
}

std::optional<Instant> SimulatedNode::LastHeld(uint64_t id) const {
  if (resident_.contains(id)) return process_->alive() ? world_.scheduler.now() : process_->killed_at();
  const auto found = unloaded_.find(id);
  return found == unloaded_.end() ? std::nullopt : std::optional(found->second);
}

void SimulatedNode::Heartbeat() {
  using Reply = absl::StatusOr<std::optional<std::string>>;
  // A watch may wake it at any time sooner.
  for (;; process_->Sleep(std::min(permit_.renew_interval(), world_.scheduler.UpTo(3s)))) {
    const Instant began = process_->Now();
    const Reply value =
        world_.Call<Reply>(*process_, Service::kEtcd, kEtcdTimeout, [&world = world_, status = Status()] {
          world.WriteStatus(status);
          return world.bug == Bug::kRoundWithoutWrite ? world.PerhapsStaleRecord() : world.record();
        });
    if (!value.ok() || !*value) continue;
    const pb::Record record = *ParseRecord(**value);
    Finish({.began = began, .etcd = FenceOf(record)});
    ids_.HearRecord(record.floor().id(), record.staged().id(), record.acknowledged(),
                    record.predecessor().id());
    staged_ = KeyOf(record.staged());
  }
}

void SimulatedNode::ReadStore() {
  for (;; process_->Sleep(kPoll)) {
    const Instant began = process_->Now();
    if (permit_.StoreDueIn(began) <= Duration::zero()) {
      if (const absl::StatusOr<Fence> fence = catalog_.ReadFence(); fence.ok())
        Finish({.began = began, .store = *fence});
    }
    const uint64_t version = permit_.highest().takedowns;
    if (version <= permit_.applied()) continue;
    const absl::StatusOr<std::vector<int64_t>> items = catalog_.ReadTakedowns(version);
    if (!items.ok()) continue;
    world_.checker.ReadTakedowns(version, *items);
    permit_.Applied(version);
    Offer();
  }
}

void SimulatedNode::Finish(Round round) {
  if (world_.bug == Bug::kPermitFromEndOfRound) round.began = process_->Now();
  if (world_.bug == Bug::kNoStoreCheck && round.etcd) round.store = round.etcd;
  permit_.Finish(round, process_->Now());
  ids_.HearFloor(permit_.highest().floor.id);
  Offer();
}

void SimulatedNode::Keep() {
  for (;; process_->Sleep(kPoll)) {
    const auto ids = std::views::keys(resident_);
    const ResidencyStep step = NextResidencyStep(ids_, std::vector(ids.begin(), ids.end()));
    if (step.action == ResidencyStep::Action::kUnload) {
      resident_.erase(step.id);
      unloaded_[step.id] = world_.scheduler.now();
    } else if (step.action == ResidencyStep::Action::kLoad) {
      const GenerationKey key = step.id == ids_.floor ? permit_.highest().floor : staged_;
      if (!store_->Get(StoreLayout::ManifestKey(key.manifest)).ok()) continue;
      process_->Sleep(world_.scheduler.UpTo(1s));
      resident_[key.id] = key;
      world_.checker.Require(resident_.size() <= 2, "a node held three generations");
    } else {
      continue;
    }
    Offer();
  }
}

void SimulatedNode::Offer() {
  if (shard_) return;
  const GenerationKey& floor = permit_.highest().floor;
  const Instant now = process_->Now();
  const bool answers = permit_.Held(now) && resident_.contains(floor.id);
  world_.checker.Offer(*process_, {floor, permit_.applied()},
                       answers ? process_->TrueTime(permit_.expiry()) : Instant(),
                       process_->TrueTime(now + RequestLife(config_)) - process_->TrueTime(now));
}

}  // namespace genpin::simulation
