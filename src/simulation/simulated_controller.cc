#include "simulation/simulated_controller.h"

#include "roles/controller/upkeep/sweep.h"
#include "roles/controller/upkeep/takedown_writer.h"

namespace genpin::simulation {

using namespace std::chrono_literals;

SimulatedController::SimulatedController(World& world, const pb::ClusterConfig& config,
                                         const std::string& name, std::function<bool()> leads, Prober prober)
    : world_(world),
      config_(config),
      leads_(std::move(leads)),
      process_(world.NewProcess(name)),
      etcd_(ConnectEtcd(world, *process_)),
      store_(ConnectStore(world, *process_)),
      first_epoch_(world.scheduler.Random()),
      prober_([this, prober = std::move(prober)](const auto&... arguments) {
        LiveNodes replies = prober(arguments...);
        process_->Block(world_.Latency());
        return replies;
      }),
      driver_(*etcd_, StoreLayout(*store_), *this, prober_) {
  world.scheduler.Trace("%s starts", name);
  world.scheduler.Spawn(process_, [this] { Roll(); });
  world.scheduler.Spawn(process_, [this] { Sweep(); });
  world.scheduler.Spawn(process_, [this] { WriteTakedowns(); });
}

Instant SimulatedController::Now() {
  // To leave a part out of the wait is the same as to run the clock that much faster.
  const int64_t whole = config_.permit_ms() + config_.request_ms();
  const int64_t left = world_.bug == Bug::kNoPermitWait    ? config_.request_ms()
                       : world_.bug == Bug::kNoRequestWait ? config_.permit_ms()
                                                           : whole;
  return Instant(process_->Now().time_since_epoch() * whole / left);
}

uint64_t SimulatedController::Random() {
  return world_.bug == Bug::kEpochOnlyAtTakeover ? first_epoch_ : process_->Random();
}

std::future<JudgeReply> SimulatedController::Judge(const std::string& url) const {
  using enum JudgeReply::Word;
  JudgeReply reply{url == "objects" ? kObjection : kConsent};
  if (url == "is silent" || world_.scheduler.Chance(world_.weather.loss))
    reply.word = world_.bug == Bug::kSilenceIsConsent ? kConsent : kNone;
  return std::async(std::launch::deferred, [reply] { return reply; });
}

LiveNodes SimulatedController::Misread(LiveNodes nodes) const {
  for (auto& [name, node] : nodes) {
    if (world_.bug == Bug::kNoTrial) node.clear_requests_per_second();
    if (world_.bug == Bug::kCanaryFiguresUnseen) node.mutable_canary_report()->clear_failed_alone();
    for (pb::GenerationStatus& held : *node.mutable_generations()) {
      if (world_.bug == Bug::kSparesUnseen && !IsGateway(node) && held.generation().id() == node.floor().id())
        held.set_state(pb::GenerationStatus::LOADING);
      if (world_.bug == Bug::kCopyingLooksFailed && held.state() == pb::GenerationStatus::FETCHING) {
        held.set_state(pb::GenerationStatus::PENDING);
        held.set_problem("it is slow");
      }
    }
  }
  return nodes;
}

void SimulatedController::Roll() {
  for (;; process_->Sleep(world_.scheduler.UpTo(600ms))) {
    if (!leads_()) {
      guard_.reset();
      continue;
    }
    GuardCanary();
    seen_ = world_.Statuses();  // a copy, which grows stale as a mirror's does
    pb::Traffic peak = world_.Peak();
    if (world_.bug == Bug::kNoPeak) peak.set_requests_per_second(world_.rate);
    if (world_.bug == Bug::kNoTrial) peak.Clear();
    const ViewDate date{Now(), world_.record() ? ParseRecord(*world_.record())->epoch() : 0};
    driver_.Advance(Misread(seen_), peak, date).IgnoreError();
  }
}

void SimulatedController::GuardCanary() {
  if (!guard_) {
    guard_.emplace(*etcd_, ModelName(), prober_,
                   [this](const std::string& url, const pb::JudgeQuestion&) { return Judge(url); });
  }
  if (!world_.record()) return;
  const pb::Record record = *ParseRecord(*world_.record());
  const LiveNodes nodes = Misread(world_.Statuses());
  if (record.has_canary())
    known_gateways_ = Remembering(known_gateways_, nodes, record.config(), absl::UnixEpoch());
  guard_->Watch(record, nodes, Unlisted(known_gateways_, nodes), Now()).IgnoreError();
}

void SimulatedController::WriteTakedowns() {
  TakedownKeeper keeper{StoreLayout(*store_)};
  TakedownWriter writer(*etcd_, StoreLayout(*store_), *process_, keeper);
  for (;; process_->Sleep(world_.scheduler.UpTo(600ms))) {
    if (!leads_() || world_.queue().empty() || !world_.record()) continue;
    ClusterState state;
    state.Apply({keys::kRecord, world_.record()});
    for (const auto& [key, value] : world_.queue()) state.Apply({key, value});
    // Each call is a chance to crash, and the keeper's idle checks would leave few controllers alive.
    if (state.queued_takedowns.empty() && !state.record->has_takedowns_offered()) continue;
    state.nodes = world_.Statuses();
    keeper.Keep(*state.record, process_->Now()).IgnoreError();
    writer.Advance(state).IgnoreError();
  }
}

void SimulatedController::Sweep() {
  // A run lasts minutes, and should see deletions.
  for (SweepMemory memory{.wait = world_.scheduler.Chance(0.7) ? 0s : 20s};;) {
    process_->Sleep(world_.scheduler.UpTo(30s));
    if (leads_()) SweepStore(StoreLayout(*store_), *process_, memory).IgnoreError();
  }
}

}  // namespace genpin::simulation
