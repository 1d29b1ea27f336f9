#include "roles/controller/cutover/trial.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "rollout/record/fleet/readiness.h"
#include "rollout/record/keys.h"
#include "rollout/record/objections.h"

namespace genpin {
namespace {

// Under this many requests a second, a trial would see next to none.
constexpr double kIdleRate = 1;
// Every node watches the record, which keeps the result.
constexpr int kMostTimesKept = 1024;
// Longer than a lease, so that a gateway that has died is first seen as stopped.
constexpr Duration kLongestEcho = 2 * keys::kNodeLease;
// For the busiest gateway to show that it is in touch, which takes it a second or two.
constexpr Duration kUsualEcho = std::chrono::seconds(3);
// Three times what a gateway takes at most, unless a tower is very slow.
constexpr Duration kLongestReport = std::chrono::seconds(60);
// For the traffic of a cluster that has been busy today to return.
constexpr Duration kLongestLull = std::chrono::seconds(30);
// Gateways take a second. A rollback goes on without those that take much longer.
constexpr Duration kLongestRollbackTrial = std::chrono::seconds(3);
// One gateway may die of anything.
constexpr size_t kMostStopped = 1;

// Refused requests count, since they can be mirrored too.
double RequestRate(const pb::NodeStatus& gateway) {
  double rate = gateway.requests_per_second();
  for (const pb::Refusals& refusals : gateway.refusals()) rate += refusals.per_second();
  return rate;
}

bool IsIdle(const Group& gateways) {
  double rate = 0;
  for (const pb::NodeStatus* gateway : gateways) rate += RequestRate(*gateway);
  return rate < kIdleRate;
}

// One that lacks the serving generation is usually about to load it, as after the loss of a tower's process.
bool CannotLoadFloor(const pb::NodeStatus& gateway, const pb::Record& record) {
  return gateway.refusing() && HasFailed(gateway, record.floor(), /*shard=*/0);
}

// The first release has no trials.
Group ServingGateways(const pb::Record& record, const LiveNodes& nodes) {
  Group gateways = Gateways(GroupsOf(nodes, record.config()));
  std::erase_if(gateways, [&](const pb::NodeStatus* gateway) {
    return CannotLoadFloor(*gateway, record) || !gateway->member().has_release();
  });
  // If all refuse, the trial waits for one that can answer.
  if (!std::ranges::all_of(gateways, &pb::NodeStatus::refusing))
    std::erase_if(gateways, [](const pb::NodeStatus* gateway) { return gateway->refusing(); });
  return gateways;
}

// Null if that process has gone. One that was only paused or cut off comes back.
const pb::NodeStatus* Find(const pb::Trial::Gateway& gateway, const LiveNodes& nodes) {
  const auto found = nodes.find(gateway.name());
  const bool same = found != nodes.end() && found->second.member().incarnation() == gateway.incarnation();
  return same ? &found->second : nullptr;
}

std::vector<std::string> StillStopped(const pb::Trial& trial, const LiveNodes& nodes) {
  std::vector<std::string> names;
  for (const pb::Trial::Gateway& gateway : trial.stopped()) {
    if (Find(gateway, nodes) == nullptr) names.push_back(gateway.name());
  }
  return names;
}

pb::Trial Asking(pb::Trial trial, const Group& gateways) {
  trial.clear_gateways();
  trial.clear_asks_all();
  for (const pb::NodeStatus* node : gateways) {
    pb::Trial::Gateway& gateway = *trial.add_gateways();
    gateway.set_name(node->member().name());
    gateway.set_incarnation(node->member().incarnation());
    gateway.set_zone(node->member().zone());
  }
  return trial;
}

void AddTimes(const pb::TrialReport::Tower& more, int most, pb::TrialReport::Tower& all) {
  all.set_batched_ms(all.batched_ms() + more.batched_ms());
  all.mutable_alone_ms()->Add(more.alone_ms().begin(),
                              more.alone_ms().begin() + std::min(most, more.alone_ms_size()));
}

pb::TrialReport Merge(const std::map<uint64_t, pb::TrialReport>& reports) {
  pb::TrialReport all;
  const int most = std::max(1, kMostTimesKept / std::max<int>(1, std::ssize(reports)));
  for (const auto& [incarnation, report] : reports) {
    all.set_generation(report.generation());
    all.set_requests(all.requests() + report.requests());
    all.set_unanswered(all.unanswered() + report.unanswered());
    all.set_refused(all.refused() + report.refused());
    if (report.refused() > 0) all.set_refusal(report.refusal());
    AddTimes(report.serving(), most, *all.mutable_serving());
    AddTimes(report.staged(), most, *all.mutable_staged());
  }
  return all;
}

bool HasReported(const pb::NodeStatus& gateway, const pb::Record& record) {
  return gateway.trial().generation() == record.staged().id();
}

std::string ToTry(std::string_view who, const pb::Record& record) {
  return absl::StrCat(who, " to try generation ", record.staged().id(), " on live requests");
}

// Nothing if an operator has said not to wait any longer.
std::optional<TrialStep> WaitFor(std::string what, const pb::Record& record, Duration waited) {
  if (waited < kLongestReport) return what;
  if (IsAccepted(record, objection::kSilentGateways)) return std::nullopt;
  return Obstacle{objection::kSilentGateways, std::move(what)};
}

Group InTouch(Group gateways, const TrialWatch& watch) {
  std::erase_if(gateways, [&](const pb::NodeStatus* gateway) { return !watch.InTouch(*gateway); });
  return gateways;
}

const pb::NodeStatus* Busiest(const Group& gateways) {
  return std::ranges::max(gateways, {}, [](auto* gateway) { return RequestRate(*gateway); });
}

// Whether another gateway of its zone has stopped, so that the zone may be going down.
bool HasLostANeighbour(const pb::Trial& trial, std::string_view name, std::string_view zone) {
  return std::ranges::any_of(trial.stopped(), [&](const pb::Trial::Gateway& stopped) {
    return stopped.zone() == zone && stopped.name() != name;
  });
}

// Those that have traffic, if any has. Of them, those whose zones are sound, if any is.
Group FitToGoFirst(Group ready, const pb::Trial& trial) {
  if (!IsIdle(ready)) std::erase_if(ready, [](const pb::NodeStatus* one) { return RequestRate(*one) == 0; });
  const auto at_risk = [&](const pb::NodeStatus* gateway) {
    return HasLostANeighbour(trial, gateway->member().name(), gateway->member().zone());
  };
  if (!std::ranges::all_of(ready, at_risk)) std::erase_if(ready, at_risk);
  return ready;
}

// Whether the generation may be why this gateway, which was asked, has gone without reporting.
bool CountsAsStopped(const pb::Trial::Gateway& gone, const pb::Trial& trial, const TrialWatch& watch) {
  const bool passed_elsewhere = std::ranges::any_of(trial.gateways(), [&](const pb::Trial::Gateway& other) {
    return other.zone() != gone.zone() && watch.reports().contains(other.incarnation());
  });
  return !watch.WasToldToStop(gone.incarnation()) &&
         std::ranges::count(trial.stopped(), gone.incarnation(), &pb::Trial::Gateway::incarnation) == 0 &&
         !(passed_elsewhere && !watch.CameAfterAStop(gone.incarnation()) &&
           HasLostANeighbour(trial, gone.name(), gone.zone()));
}

std::optional<TrialStep> ChooseFirst(const pb::Record& record, const Group& ready, const LiveNodes& nodes,
                                     const pb::Traffic& peak, const TrialWatch& watch) {
  const pb::Trial& trial = record.trial();
  const bool idle = IsIdle(ready);
  if (ready.empty()) return std::nullopt;
  const auto unknown = std::ranges::find_if(ready, &pb::NodeStatus::just_ready);
  const size_t unknowns = std::ranges::count_if(ready, &pb::NodeStatus::just_ready);
  if (idle && unknowns > DispensableGateways(ready.size())) {
    const std::string what =
        (*unknown)->member().name() + ", which has just begun to serve, to show its traffic";
    if (std::optional<TrialStep> wait = WaitFor(what, record, watch.unsure_for())) return wait;
  }
  // One moment proves little: a balancer sends nothing to a gateway that refuses, and returns in its own
  // time. For the same reason no lull ends a trial that has begun.
  const bool was_busy = peak.requests_per_second() >= kIdleRate;
  if (!record.has_trial()) {
    if (idle && !was_busy && !ready.front()->refusing()) return std::nullopt;
    return trial;  // for the new epoch
  }
  if (idle && was_busy && watch.age_since_outage() < kLongestLull)
    return absl::StrCat("live requests, which have ceased, to try generation ", record.staged().id(), " on");
  const Group fit = FitToGoFirst(ready, trial);
  const Group candidates = InTouch(watch.age() < kUsualEcho ? Group{Busiest(fit)} : fit, watch);
  if (candidates.empty()) return WaitFor(ToTry("a gateway", record), record, watch.waited());
  const pb::NodeStatus* busiest = Busiest(candidates);

  // A generation that may have stopped one gateway is not risked on the only other.
  const std::vector<std::string> stopped = StillStopped(trial, nodes);
  if (ready.size() == 1 && !stopped.empty() && stopped.front() != busiest->member().name() &&
      !HasReported(*busiest, record) && !IsAccepted(record, objection::kStoppedGateways)) {
    return Obstacle{objection::kStoppedGateways,
                    absl::StrCat("a second gateway, as ", stopped.front(), " stopped during the trial")};
  }
  return Asking(trial, {busiest});
}

pb::Trial AskingAll(pb::Trial trial, const Group& ready, const TrialWatch& watch) {
  trial = Asking(std::move(trial), InTouch(ready, watch));
  trial.set_asks_all(!trial.gateways().empty());
  trial.clear_result();
  trial.clear_first_only();
  return trial;
}

// Each gateway may have callers of its own, so none is left out that could still answer.
TrialStep AskAll(const pb::Record& record, const Group& ready, const TrialWatch& watch) {
  for (const pb::NodeStatus* gateway : ready) {
    if (!watch.InTouch(*gateway) && watch.age() < kLongestEcho)
      return ToTry(gateway->member().name(), record);
  }
  return AskingAll(record.trial(), ready, watch);
}

// The gateways that were asked, and have not reported.
struct Outstanding {
  Group trying;
  bool any_dropped_out = false;
  const pb::Trial::Gateway* stopped = nullptr;  // one of those, if any counts against the generation
};

Outstanding FindOutstanding(const pb::Trial& trial, const LiveNodes& nodes, const Group& able,
                            const TrialWatch& watch) {
  Outstanding found;
  for (const pb::Trial::Gateway& gateway : trial.gateways()) {
    if (watch.reports().contains(gateway.incarnation())) continue;
    const pb::NodeStatus* node = Find(gateway, nodes);
    if (std::ranges::count(able, node) > 0) {
      found.trying.push_back(node);
      continue;
    }
    found.any_dropped_out = true;
    if (node == nullptr && CountsAsStopped(gateway, trial, watch)) found.stopped = &gateway;
  }
  return found;
}

bool AnyIsMissing(const pb::Trial& trial, const LiveNodes& nodes) {
  return std::ranges::any_of(trial.gateways(),
                             [&](const auto& asked) { return Find(asked, nodes) == nullptr; });
}

// A zone that has lost all of its several gateways in the trial, while other nodes of it run on. If the zone
// itself is going down, they will follow. If not, the generation may fail on what only its callers send.
std::optional<std::string> ZoneWithoutGateways(const pb::Trial& trial, const LiveNodes& nodes,
                                               const Group& ready, const TrialWatch& watch) {
  std::map<std::string, std::set<uint64_t>> lost;
  for (const auto* gateways : {&trial.gateways(), &trial.stopped()}) {
    for (const pb::Trial::Gateway& one : *gateways) {
      if (Find(one, nodes) == nullptr && !watch.reports().contains(one.incarnation()) &&
          !watch.WasToldToStop(one.incarnation()))
        lost[one.zone()].insert(one.incarnation());
    }
  }
  for (const pb::NodeStatus* gateway : ready) lost.erase(gateway->member().zone());
  for (const auto& [name, node] : nodes) {
    if (lost[node.member().zone()].size() > kMostStopped) return node.member().zone();
  }
  return std::nullopt;
}

}  // namespace

void TrialWatch::Observe(const pb::Record& record, const LiveNodes& nodes, Instant now) {
  now_ = now;
  if (std::ranges::none_of(nodes, [](const auto& node) { return node.second.just_ready(); })) {
    unsure_since_.reset();
  } else if (!unsure_since_) {
    unsure_since_ = now;
  }
  if (!record.has_trial()) return;
  const bool after_a_stop = began_ && (stopped_ > 0 || AnyIsMissing(record.trial(), nodes));
  for (const auto& [name, node] : nodes) {
    if (IsGateway(node)) came_after_a_stop_.try_emplace(node.member().incarnation(), after_a_stop);
  }
  std::vector<uint64_t> asked;
  for (const pb::Trial::Gateway& gateway : record.trial().gateways()) {
    asked.push_back(gateway.incarnation());
    const pb::NodeStatus* node = Find(gateway, nodes);
    if (node == nullptr) missed_at_ = now;
    if (node != nullptr && node->member().draining()) told_to_stop_.insert(gateway.incarnation());
    if (node != nullptr && HasReported(*node, record))
      reports_.try_emplace(gateway.incarnation(), node->trial());
  }
  if (std::exchange(stopped_, record.trial().stopped_size()) != record.trial().stopped_size()) {
    epochs_.clear();
    began_.reset();
  }
  const bool out = CountReady(Gateways(GroupsOf(nodes, record.config())), record.staged()) == 0;
  if (std::exchange(in_outage_, out) || out) outage_ = now;
  if (!began_ || asked != asked_) asked_at_ = now;
  asked_ = std::move(asked);
  if (!began_) began_ = now;
  if (attempt() != earlier_.attempt()) earlier_.Clear();
  if (out) earlier_.clear_for_traffic();
  // Every write draws an epoch, so under a stream of takedowns a gateway seldom has the newest.
  if (epochs_.empty() || epochs_.back().value != record.epoch()) epochs_.push_back({record.epoch(), now});
  while (epochs_.size() > 1 && now - epochs_[1].seen >= kLongestEcho) epochs_.pop_front();
}

bool TrialWatch::InTouch(const pb::NodeStatus& gateway) const {
  return std::ranges::count(epochs_, gateway.epoch(), &Epoch::value) > 0;
}

std::optional<TrialStep> NextTrialStep(const pb::Record& record, const LiveNodes& nodes,
                                       const pb::Traffic& peak, const TrialWatch& watch,
                                       absl::FunctionRef<bool(const pb::TrialReport&)> fails) {
  pb::Trial trial = record.trial();
  if (trial.has_result() && (!trial.first_only() || fails(trial.result()))) return std::nullopt;
  Group ready = ServingGateways(record, nodes);
  std::erase_if(ready, [&](const pb::NodeStatus* gateway) { return !IsReady(*gateway, record.staged()); });
  if (trial.has_result()) return AskAll(record, ready, watch);
  if (trial.gateways().empty()) return ChooseFirst(record, ready, nodes, peak, watch);

  // One that has died of it must be seen as stopped first, however far behind it was when it was asked.
  const Group able = watch.time_to_echo() < kLongestEcho ? ready : InTouch(ready, watch);
  const Outstanding outstanding = FindOutstanding(record.trial(), nodes, able, watch);
  const size_t dispensable = watch.waited() < kLongestReport ? 0 : DispensableGateways(trial.gateways_size());
  if (outstanding.trying.size() > dispensable) {
    const std::string what = ToTry(outstanding.trying.front()->member().name(), record);
    if (std::optional<TrialStep> wait = WaitFor(what, record, watch.waited())) return wait;
  }
  if (const auto zone = ZoneWithoutGateways(trial, nodes, ready, watch);
      zone && !IsAccepted(record, objection::kStoppedGateways)) {
    std::string what = absl::StrCat(ToTry("a gateway of zone " + *zone, record),
                                    ", as all of them stopped during the trial");
    if (watch.waited() < kLongestReport) return what;
    return Obstacle{objection::kStoppedGateways, std::move(what)};
  }
  // The next attempt is for those that have come back or taken their place. Reports stand, so it loses nobody
  // who has passed.
  if (outstanding.any_dropped_out) {
    if (outstanding.stopped != nullptr) *trial.add_stopped() = *outstanding.stopped;
    return trial.asks_all() ? AskingAll(trial, ready, watch) : Asking(trial, {});
  }
  pb::TrialReport result = Merge(watch.reports());
  const bool first = !trial.asks_all() && trial.gateways_size() == 1;
  if (first && able.size() > 1 && !fails(result)) return AskAll(record, ready, watch);
  trial = Asking(trial, {});
  trial.set_first_only(first && fails(result));
  *trial.mutable_result() = std::move(result);
  return trial;
}

std::optional<TrialStep> NextRollbackTrialStep(const pb::Record& record, const LiveNodes& nodes, bool overdue,
                                               const TrialWatch& watch) {
  if (record.trial().has_result()) return std::nullopt;
  if (record.trial().gateways().empty()) {
    Group ready = ServingGateways(record, nodes);
    // The serving tower's crashes may be the reason for the rollback.
    std::erase_if(ready, [&](const pb::NodeStatus* gateway) { return !IsReady(*gateway, record.floor()); });
    const size_t late = std::erase_if(
        ready, [&](const pb::NodeStatus* gateway) { return !IsReady(*gateway, record.staged()); });
    if ((late > 0 && !overdue) || IsIdle(ready)) return std::nullopt;
    return Asking({}, ready);
  }
  for (const pb::Trial::Gateway& gateway : record.trial().gateways()) {
    const bool trying = Find(gateway, nodes) != nullptr && !watch.reports().contains(gateway.incarnation());
    if (trying && watch.age() < kLongestRollbackTrial) return ToTry(gateway.name(), record);
  }
  pb::Trial trial;
  *trial.mutable_result() = Merge(watch.reports());
  return trial;
}

std::string StopsGateways(const pb::Trial& trial, const LiveNodes& nodes) {
  const std::vector<std::string> stopped = StillStopped(trial, nodes);
  if (stopped.size() <= kMostStopped) return "";
  return absl::StrCat("was being tried on live requests when these gateways stopped: ",
                      absl::StrJoin(stopped, ", "));
}

}  // namespace genpin
