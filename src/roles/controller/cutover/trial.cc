#include "roles/controller/cutover/trial.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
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
  }
  return trial;
}

void AddTimes(const pb::TrialReport::Tower& more, int most, pb::TrialReport::Tower& all) {
  all.set_batched_ms(all.batched_ms() + more.batched_ms());
  all.mutable_alone_ms()->Add(more.alone_ms().begin(),
                              more.alone_ms().begin() + std::min(most, more.alone_ms_size()));
}

pb::TrialReport Merge(const Group& gateways) {
  pb::TrialReport all;
  const int most = std::max(1, kMostTimesKept / std::max<int>(1, std::ssize(gateways)));
  for (const pb::NodeStatus* gateway : gateways) {
    const pb::TrialReport& report = gateway->trial();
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

std::optional<TrialStep> ChooseFirst(const pb::Record& record, const Group& ready, const LiveNodes& nodes,
                                     const pb::Traffic& peak, const TrialWatch& watch) {
  const pb::Trial& trial = record.trial();
  const bool idle = IsIdle(ready);
  if (ready.empty()) return std::nullopt;
  const auto unknown = std::ranges::find_if(ready, &pb::NodeStatus::just_ready);
  if (idle && unknown != ready.end()) {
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
  Group candidates = watch.age() < kUsualEcho ? InTouch({Busiest(ready)}, watch) : InTouch(ready, watch);
  std::erase_if(candidates,
                [&](const pb::NodeStatus* gateway) { return !idle && RequestRate(*gateway) == 0; });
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

// Each gateway may have callers of its own, so none is left out that could still answer.
TrialStep AskAll(const pb::Record& record, const Group& ready, const TrialWatch& watch) {
  for (const pb::NodeStatus* gateway : ready) {
    if (!watch.InTouch(*gateway) && watch.age() < kLongestEcho)
      return ToTry(gateway->member().name(), record);
  }
  pb::Trial trial = Asking(record.trial(), InTouch(ready, watch));
  trial.set_asks_all(!trial.gateways().empty());
  trial.clear_result();
  trial.clear_first_only();
  return trial;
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
  std::vector<uint64_t> asked;
  for (const pb::Trial::Gateway& gateway : record.trial().gateways()) {
    asked.push_back(gateway.incarnation());
    const pb::NodeStatus* node = Find(gateway, nodes);
    if (node == nullptr) missed_at_ = now;
    if (node != nullptr && node->member().draining()) told_to_stop_.insert(gateway.incarnation());
  }
  const bool out = CountReady(Gateways(GroupsOf(nodes, record.config())), record.staged()) == 0;
  if (std::exchange(in_outage_, out) || out) outage_ = now;
  if (!began_ || asked != asked_) asked_at_ = now;
  asked_ = std::move(asked);
  if (!began_) began_ = now;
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

  // Start again if one of those that were asked cannot go on.
  // One that has died of it must be seen as stopped first, however far behind it was when it was asked.
  const Group able = watch.time_to_echo() < kLongestEcho ? ready : InTouch(ready, watch);
  Group asked;
  for (const pb::Trial::Gateway& gateway : record.trial().gateways()) {
    const pb::NodeStatus* node = Find(gateway, nodes);
    const bool known =
        std::ranges::count(trial.stopped(), gateway.incarnation(), &pb::Trial::Gateway::incarnation) > 0;
    if (node == nullptr && !known && !watch.WasToldToStop(gateway.incarnation()))
      *trial.add_stopped() = gateway;
    if (std::ranges::find(able, node) == able.end()) return Asking(trial, {});
    asked.push_back(node);
  }
  Group reported;
  for (const pb::NodeStatus* gateway : asked) {
    if (HasReported(*gateway, record)) {
      reported.push_back(gateway);
    } else if (std::optional<TrialStep> wait =
                   WaitFor(ToTry(gateway->member().name(), record), record, watch.waited())) {
      return wait;
    }
  }
  pb::TrialReport result = Merge(reported);
  const bool first = !trial.asks_all() && asked.size() == 1;
  if (first && able.size() > 1 && !fails(result)) return AskAll(record, ready, watch);
  trial = Asking(trial, {});
  trial.set_first_only(first && fails(result));
  *trial.mutable_result() = std::move(result);
  return trial;
}

std::optional<TrialStep> NextRollbackTrialStep(const pb::Record& record, const LiveNodes& nodes, bool overdue,
                                               Duration age) {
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
  Group reported;
  for (const pb::Trial::Gateway& gateway : record.trial().gateways()) {
    const pb::NodeStatus* node = Find(gateway, nodes);
    if (node == nullptr) continue;
    if (HasReported(*node, record)) {
      reported.push_back(node);
    } else if (age < kLongestRollbackTrial) {
      return ToTry(gateway.name(), record);
    }
  }
  pb::Trial trial;
  *trial.mutable_result() = Merge(reported);
  return trial;
}

std::string StopsGateways(const pb::Trial& trial, const LiveNodes& nodes) {
  const std::vector<std::string> stopped = StillStopped(trial, nodes);
  if (stopped.size() <= kMostStopped) return "";
  return absl::StrCat("was being tried on live requests when these gateways stopped: ",
                      absl::StrJoin(stopped, ", "));
}

}  // namespace genpin
