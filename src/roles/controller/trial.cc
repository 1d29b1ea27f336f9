#include "roles/controller/trial.h"

#include <algorithm>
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

// The first release has no trials.
Group ServingGateways(const pb::Record& record, const LiveNodes& nodes) {
  Group gateways = Gateways(GroupsOf(nodes, record.config()));
  std::erase_if(gateways, [&](const pb::NodeStatus* gateway) {
    return !IsReady(*gateway, record.floor()) || !gateway->member().has_release();
  });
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

// A status outlives its gateway by a lease, and a cut may be one way. Neither echoes a new epoch.
Group InTouch(Group gateways, const pb::Record& record) {
  std::erase_if(gateways, [&](const pb::NodeStatus* gateway) { return gateway->epoch() != record.epoch(); });
  return gateways;
}

std::optional<TrialStep> ChooseFirst(const pb::Record& record, const Group& ready, const LiveNodes& nodes) {
  const pb::Trial& trial = record.trial();
  const bool idle = IsIdle(ready);
  if (ready.empty() || (idle && trial.stopped().empty())) return std::nullopt;
  if (!record.has_trial()) return trial;  // for the new epoch
  Group candidates = InTouch(ready, record);
  std::erase_if(candidates,
                [&](const pb::NodeStatus* gateway) { return !idle && RequestRate(*gateway) == 0; });
  if (candidates.empty()) return ToTry("a gateway", record);
  const pb::NodeStatus* busiest =
      std::ranges::max(candidates, {}, [](auto* gateway) { return RequestRate(*gateway); });

  // A generation that may have stopped one gateway is not risked on the only other.
  const std::vector<std::string> stopped = StillStopped(trial, nodes);
  if (ready.size() == 1 && !stopped.empty() && stopped.front() != busiest->member().name() &&
      !HasReported(*busiest, record) && !IsAccepted(record, objection::kStoppedGateways)) {
    return LastGateway{stopped.front()};
  }
  return Asking(trial, {busiest});
}

}  // namespace

std::optional<TrialStep> NextTrialStep(const pb::Record& record, const LiveNodes& nodes, Duration epoch_age,
                                       absl::FunctionRef<bool(const pb::TrialReport&)> fails) {
  pb::Trial trial = record.trial();
  if (trial.has_result()) return std::nullopt;
  Group ready = ServingGateways(record, nodes);
  std::erase_if(ready, [&](const pb::NodeStatus* gateway) { return !IsReady(*gateway, record.staged()); });
  if (trial.gateways().empty()) return ChooseFirst(record, ready, nodes);

  // Start again if one of those that were asked cannot go on.
  const Group in_touch = InTouch(ready, record);
  const Group& able = epoch_age < kLongestEcho ? ready : in_touch;
  Group asked;
  for (const pb::Trial::Gateway& gateway : record.trial().gateways()) {
    const pb::NodeStatus* node = Find(gateway, nodes);
    const bool known =
        std::ranges::count(trial.stopped(), gateway.incarnation(), &pb::Trial::Gateway::incarnation) > 0;
    if (node == nullptr && !known) *trial.add_stopped() = gateway;
    if (std::ranges::find(able, node) == able.end()) return Asking(trial, {});
    asked.push_back(node);
  }
  for (const pb::NodeStatus* gateway : asked) {
    if (!HasReported(*gateway, record)) return ToTry(gateway->member().name(), record);
  }
  pb::TrialReport result = Merge(asked);
  if (asked.size() == 1 && in_touch.size() > 1 && !fails(result)) return Asking(trial, in_touch);
  trial.clear_gateways();
  *trial.mutable_result() = std::move(result);
  return trial;
}

std::optional<TrialStep> NextRollbackTrialStep(const pb::Record& record, const LiveNodes& nodes, bool overdue,
                                               Duration age) {
  if (record.trial().has_result()) return std::nullopt;
  if (record.trial().gateways().empty()) {
    Group ready = ServingGateways(record, nodes);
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
