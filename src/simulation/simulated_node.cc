#include "simulation/simulated_node.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "rollout/record/canary.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/short_status.h"
#include "rollout/record/objections.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kEtcdTimeout = 2s;
constexpr Duration kPoll = 500ms;

}  // namespace

SimulatedNode::SimulatedNode(World& world, const pb::ClusterConfig& config, const std::string& name,
                             std::optional<pb::Assignment> assignment)
    : world_(world),
      config_(config),
      assignment_(std::move(assignment)),
      process_(world.NewProcess(name)),
      store_(ConnectStore(world, *process_)),
      catalog_(*store_),
      incarnation_(world.scheduler.Random()),
      permit_(PermitLife(config)) {
  world.scheduler.Trace("%s starts", name);
  world.crashed_by.erase(name);
  world.scheduler.Spawn(process_, [this] { Heartbeat(); });
  world.scheduler.Spawn(process_, [this] { Keep(); });
  if (!assignment_) world.scheduler.Spawn(process_, [this] { ReadStore(); });
}

pb::NodeStatus SimulatedNode::Status() const {
  pb::NodeStatus status;
  pb::Member& member = *status.mutable_member();
  member.set_cluster_id(config_.cluster_id());
  member.set_name(process_->name());
  member.set_host(process_->name());
  member.set_incarnation(incarnation_);
  member.set_role(assignment_ ? pb::REPLICA : pb::GATEWAY);
  if (assignment_) *member.mutable_assignment() = *assignment_;
  member.set_cores(1);
  member.mutable_release()->set_record_format(kRecordFormat);
  *status.mutable_floor() = RefOf(permit_.highest().floor);
  status.set_takedowns(permit_.applied());
  *status.mutable_takedowns_read() = TakedownRefOf(takedowns_read_);
  status.set_epoch(epoch_);
  if (!assignment_) status.set_requests_per_second(world_.rate);
  if (const GenerationKey& canary = permit_.highest().canary; !assignment_ && canary.id != 0) {
    *status.mutable_canary() = RefOf(canary);
    *status.mutable_canary_report() = canary_report_;
    status.mutable_canary_report()->set_phase(permit_.highest().share.phase);
  }
  if (trial_.generation() != 0) *status.mutable_trial() = trial_;
  const auto add = [&](const GenerationKey& key, pb::GenerationStatus::State state,
                       const char* problem = "") {
    for (const std::optional<uint32_t> shard : PartsOf(key)) {
      pb::GenerationStatus& held = *status.add_generations();
      *held.mutable_generation() = RefOf(key);
      if (shard) held.set_shard(*shard);
      const auto loaded = loaded_.find({key.id, shard});
      held.set_state(loaded != loaded_.end() && !loaded->second ? pb::GenerationStatus::READY : state);
      held.set_problem(problem);
    }
  };
  for (const auto& [id, key] : resident_) add(key, pb::GenerationStatus::READY);
  if (copying_) {
    add(*copying_, pb::GenerationStatus::FETCHING);
  } else if (world_.broken_disks.contains(process_->name()) && !resident_.contains(staged_.id)) {
    add(staged_, pb::GenerationStatus::PENDING, "its disk is broken");
  }
  SortCopies(status);
  return status;
}

std::vector<std::optional<uint32_t>> SimulatedNode::PartsOf(const GenerationKey& key) const {
  if (!assignment_) return {std::nullopt};
  const std::vector<uint32_t> shards = HeldShards(*assignment_, ShardCount(RefOf(key), config_));
  return {shards.begin(), shards.end()};
}

GenerationKey SimulatedNode::Wanted(uint64_t id) const {
  const Fence& fence = permit_.highest();
  return id == fence.floor.id ? fence.floor : id == fence.canary.id ? fence.canary : staged_;
}

CanaryKeys SimulatedNode::Keys() const {
  const Fence& fence = permit_.highest();
  if (resident_.contains(fence.canary.id))
    return fence.share.percent > 0 ? CanaryKeys::kToCanary : CanaryKeys::kToFloor;
  return failed_canary_ == fence.canary.id ? CanaryKeys::kToFloorAfterFailedLoad : CanaryKeys::kToFloor;
}

void SimulatedNode::CountCanary() {
  const GenerationKey& canary = permit_.highest().canary;
  if (canary_report_.generation() != canary.id) canary_report_.Clear();
  canary_report_.set_generation(canary.id);
  if (assignment_ || Keys() != CanaryKeys::kToCanary || world_.rate == 0) return;
  canary_report_.mutable_canary()->set_answered(canary_report_.canary().answered() + world_.rate);
  if (world_.FlawOf(canary.manifest) == Flaw::kRare) canary_report_.set_failed_alone(1);
}

bool SimulatedNode::ServesOnly(uint64_t id) const {
  const bool may_answer = permit_.Held(process_->Now()) && permit_.highest().floor.id == id;
  return resident_.size() == 1 && resident_.contains(id) && (assignment_ || may_answer);
}

std::optional<Instant> SimulatedNode::LastHeld(const CopyId& copy) const {
  const auto found = loaded_.find(copy);
  if (found == loaded_.end()) return std::nullopt;
  return found->second.value_or(process_->alive() ? world_.scheduler.now() : process_->killed_at());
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
    CountCanary();
    Finish({.began = began, .etcd = FenceOf(record)});
    ids_.HearRecord(record.floor().id(), record.staged().id(), record.acknowledged(),
                    record.predecessor().id());
    staged_ = KeyOf(record.staged());
    epoch_ = record.epoch();
    takedowns_offered_ = KeyOf(record.takedowns_offered());
    Try(record);
  }
}

void SimulatedNode::Try(const pb::Record& record) {
  const auto& asked = record.trial().gateways();
  const bool ours = world_.bug == Bug::kTrialEverywhere
                        ? !assignment_ && !asked.empty()
                        : std::ranges::count(asked, incarnation_, &pb::Trial::Gateway::incarnation) > 0;
  if (!ours || trial_.generation() == staged_.id || !resident_.contains(staged_.id)) return;
  const Flaw flaw = world_.FlawOf(staged_.manifest);
  if (flaw == Flaw::kCrashes) {
    const auto same = [&](const auto& other) { return other.second == staged_.id; };
    // A restored etcd has forgotten the first. A rollback asks all at once, as its commit would.
    world_.checker.Require(std::ranges::none_of(world_.crashed_by, same) || StagedIsRollback(record) ||
                               world_.checker.outcome.restores > 0 ||
                               IsAccepted(record, objection::kStoppedGateways),
                           "a trial took down every gateway");
    world_.crashed_by[process_->name()] = staged_.id;
    return process_->Kill();
  }
  constexpr int kRequests = 32;
  const auto time = [](Flaw flaw, pb::TrialReport::Tower& tower) {
    const double ms = flaw == Flaw::kDear || flaw == Flaw::kSlowLive ? kDearTowerMs : kUsualTowerMs;
    tower.add_alone_ms(static_cast<float>(ms));
    tower.set_batched_ms(kRequests * ms);
  };
  trial_.Clear();
  trial_.set_generation(staged_.id);
  trial_.set_requests(kRequests);
  trial_.set_refused(flaw == Flaw::kRefuses ? 1 : 0);
  time(world_.FlawOf(record.floor().manifest()), *trial_.mutable_serving());
  time(flaw, *trial_.mutable_staged());
}

void SimulatedNode::ReadStore() {
  for (;; process_->Sleep(kPoll)) {
    const Instant began = process_->Now();
    if (permit_.StoreDueIn(began) <= Duration::zero()) {
      if (const absl::StatusOr<Fence> fence = catalog_.ReadFence(); fence.ok())
        Finish({.began = began, .store = *fence});
    }
    if (const TakedownKey offered = takedowns_offered_;
        offered.version != 0 && offered != takedowns_read_ && TakedownLog(catalog_).CheckHolds(offered).ok())
      takedowns_read_ = offered;
    const uint64_t version = permit_.highest().takedowns;
    if (version <= permit_.applied()) continue;
    const absl::StatusOr<std::vector<int64_t>> items = catalog_.ReadTakedowns(version);
    if (!items.ok()) continue;
    world_.checker.ReadTakedowns(version, *items);
    permit_.Applied(version);
    Offer();
  }
}

void SimulatedNode::Finish(Renewal renewal) {
  if (world_.bug == Bug::kPermitFromEndOfRound) renewal.began = process_->Now();
  if (world_.bug == Bug::kNoStoreCheck && renewal.etcd) renewal.store = renewal.etcd;
  permit_.Finish(renewal, process_->Now());
  ids_.HearFloor(permit_.highest().floor.id);
  ids_.HearCanary(permit_.highest().canary.id);
  Offer();
}

void SimulatedNode::Keep() {
  for (;; process_->Sleep(kPoll)) {
    // As the Keeper does. A copy of the store and a wiped etcd together can stage one id twice.
    for (const uint64_t id : {ids_.floor, ids_.staged}) {
      if (resident_.contains(id) && resident_.at(id) != Wanted(id)) Unload(id);
    }
    if (resident_.contains(ids_.floor)) served_ = ids_.floor;
    const auto ids = std::views::keys(resident_);
    std::vector<uint64_t> postponed;
    if (world_.broken_disks.contains(process_->name())) {
      postponed = {ids_.floor, ids_.staged};
      failed_canary_ = ids_.canary;
    }
    const ResidencyStep step = NextResidencyStep(ids_, std::vector(ids.begin(), ids.end()), postponed,
                                                 /*short_of_memory=*/world_.bug == Bug::kDropsOld);
    if (step.action == ResidencyStep::Action::kUnload) {
      Unload(step.id);
    } else if (step.action == ResidencyStep::Action::kLoad) {
      Load(step.id);
    } else {
      continue;
    }
    Offer();
  }
}

void SimulatedNode::Unload(uint64_t id) {
  for (const std::optional<uint32_t> shard : PartsOf(resident_.at(id)))
    loaded_[{id, shard}] = world_.scheduler.now();
  resident_.erase(id);
  world_.checker.Require(id != served_ || !resident_.empty(),
                         "a node that lacks the new generation dropped the old one");
}

void SimulatedNode::Load(uint64_t id) {
  const GenerationKey key = Wanted(id);
  if (!store_->Get(StoreLayout::ManifestKey(key.manifest)).ok()) return;
  copying_ = key;
  for (const std::optional<uint32_t> shard : PartsOf(key)) {
    do {
      process_->Sleep(world_.scheduler.UpTo(1s));
    } while (world_.slow_links.contains(process_->name()));
    loaded_[{key.id, shard}].reset();
  }
  copying_.reset();
  resident_[key.id] = key;
  // A canary stays beside the floor and whatever is to end it. That is a third manifest only if another
  // rollback has replaced the retreat, or a restored etcd has let a publish through.
  world_.checker.Require(
      resident_.size() - (resident_.rbegin()->first > ids_.canary ? resident_.count(ids_.canary) : 0) <= 2,
      "a node held three generations");
}

void SimulatedNode::Offer() {
  if (assignment_) return;
  const GenerationKey& floor = permit_.highest().floor;
  const Instant now = process_->Now();
  const bool awaits_canary = permit_.highest().share.percent > 0 && Keys() == CanaryKeys::kToFloor &&
                             world_.bug != Bug::kCanaryNotAwaited;
  const bool answers = permit_.Held(now) && resident_.contains(floor.id) && !awaits_canary;
  const bool lingers = world_.bug == Bug::kCanaryOutlivesFloor && ids_.canary != 0;
  const GenerationKey canary = lingers ? GenerationKey{ids_.canary} : permit_.highest().canary;
  world_.checker.Offer(*process_, {floor, permit_.applied(), canary},
                       answers ? process_->TrueTime(permit_.expiry()) : Instant(),
                       process_->TrueTime(now + RequestLife(config_)) - process_->TrueTime(now), Keys());
}

}  // namespace genpin::simulation
