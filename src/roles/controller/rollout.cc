#include "roles/controller/rollout.h"

#include <algorithm>
#include <ranges>

#include "absl/strings/str_cat.h"
#include "rollout/record/readiness.h"

namespace genpin {
namespace {

constexpr std::chrono::milliseconds kProbeRetry{1500};

// A node only learns of a fence that was committed, so one that is ahead of etcd shows a restore.
Fence HighestCommitted(const pb::Record& record, const LiveNodes& nodes, const RolloutMemory& memory) {
  Fence highest = memory.in_store;
  highest.Raise(memory.stamped);
  for (const auto& [name, node] : nodes) {
    if (BelongsTo(node, record.config())) highest.Raise({KeyOf(node.floor()), node.takedowns()});
  }
  return highest;
}

std::optional<Step> ClaimRecord(pb::Record record, const LiveNodes& nodes, const RolloutMemory& memory) {
  if (const Fence committed = HighestCommitted(record, nodes, memory); !FenceOf(record).Covers(committed)) {
    CatchUp(record, committed);
    return step::Rewrite{record,
                         absl::StrCat("etcd had gone back; raised it to generation ", record.floor().id(),
                                      " and takedown list ", record.takedowns())};
  }
  if (memory.epoch != record.epoch()) return step::Rewrite{record, "took over the rollout"};
  if (memory.stamped != FenceOf(record)) return step::Rewrite{record};
  return std::nullopt;
}

// Marker first, then the wait, then the acknowledgement. Waits overlap, so a stream of takedowns
// cannot put off an earlier acknowledgement.
std::optional<Step> AdvanceFence(pb::Record record, const RolloutMemory& memory, Instant now) {
  for (const RolloutMemory::Mark& mark : memory.marks | std::views::reverse) {
    if (now - mark.at < AcknowledgementWait(record.config())) continue;
    Acknowledge(record, mark.fence);
    return step::Rewrite{record, absl::StrCat("acknowledged generation ", mark.fence.floor.id,
                                              " and takedown list ", mark.fence.takedowns)};
  }
  const Fence fence = FenceOf(record);
  const bool marked = !memory.marks.empty() && memory.marks.back().fence == fence;
  if (!marked && !IsAcknowledged(record, fence)) return step::WriteMarker{fence};
  return std::nullopt;
}

std::optional<Step> CheckCost(const pb::Record& record, const std::vector<Group>& groups,
                              const RolloutMemory::Staged& staged) {
  if (record.cost_accepted() || record.floor().id() == 0 || RequestRate(groups) == 0) return std::nullopt;
  if (!staged.cost) return step::ReadCost{};
  const std::string excess = ExcessCost(*staged.cost, groups);
  if (excess.empty()) return std::nullopt;
  return step::Wait{absl::StrCat("`genpin accept` or `genpin abort`: generation ", staged.id, " ", excess)};
}

// Statuses outlive a dead node by its lease, so only a direct answer allows a commit.
std::optional<Step> CheckProbe(const pb::Record& record, const std::vector<Group>& groups,
                               const std::optional<RolloutMemory::Probe>& probe, Instant now) {
  if (probe && now - probe->began < kProbeLife) {
    const std::string lacking =
        Lacking(GroupsOf(probe->replies, record.config()), record.staged(), Quorum::kOne);
    if (lacking.empty()) return std::nullopt;
    if (now - probe->began < kProbeRetry) return step::Wait{absl::StrCat(lacking, kUnanswered)};
  }
  step::Probe next;
  for (const pb::NodeStatus* node : groups | std::views::join) {
    if (IsReady(*node, record.staged())) next.nodes.push_back(node->member());
  }
  return next;
}

Step AdvanceStaged(pb::Record record, const LiveNodes& nodes, const RolloutMemory::Staged& staged,
                   Instant now) {
  if (staged.verdict == Verdict::kDead) {
    WithdrawStaged(record, pb::HistoryEntry::ABORTED);
    return step::Rewrite{record, absl::StrCat("withdrew generation ", staged.id, ", which is marked dead")};
  }
  const std::vector<Group> groups = GroupsOf(nodes, record.config());
  const Quorum quorum = !staged.covered_since                     ? Quorum::kOne
                        : now - *staged.covered_since < kPatience ? Quorum::kAll
                                                                  : Quorum::kHalf;
  if (std::string lacking = Lacking(groups, record.staged(), quorum); !lacking.empty()) {
    return step::Wait{std::move(lacking)};
  }
  if (std::optional<Step> step = CheckCost(record, groups, staged)) return *std::move(step);
  if (std::optional<Step> step = CheckProbe(record, groups, staged.probe, now)) return *std::move(step);
  if (!staged.verdict) return step::Clear{};
  CommitStaged(record);
  return step::Rewrite{record, absl::StrCat("committed generation ", staged.id)};
}

}  // namespace

Duration AcknowledgementWait(const pb::ClusterConfig& config) {
  // A tenth more, because a gateway's clock may run that much slower than ours.
  return (PermitLife(config) + RequestLife(config)) * 11 / 10;
}

void RolloutMemory::Observe(const pb::Record& record, const LiveNodes& nodes, Instant now) {
  if (staged.id != record.staged().id()) staged = {.id = record.staged().id()};
  if (staged.id == 0) return;
  if (!Lacking(GroupsOf(nodes, record.config()), record.staged(), Quorum::kOne).empty()) {
    staged.covered_since.reset();
  } else if (!staged.covered_since) {
    staged.covered_since = now;
  }
}

void RolloutMemory::Wrote(const pb::Record& before, const pb::Record& after) {
  if (epoch != before.epoch()) {
    marks.clear();
    staged.probe.reset();
  }
  epoch = after.epoch();
  stamped = FenceOf(after);
  std::erase_if(marks, [&](const Mark& mark) { return IsAcknowledged(after, mark.fence); });
}

Step NextStep(const pb::Record& record, const LiveNodes& nodes, const RolloutMemory& memory, Instant now) {
  if (std::optional<Step> step = ClaimRecord(record, nodes, memory)) return *std::move(step);
  if (std::optional<Step> step = AdvanceFence(record, memory, now)) return *std::move(step);
  // Nodes hold two generations, and keep the floor's predecessor until the acknowledgement.
  if (record.acknowledged() < record.floor().id()) {
    return step::Wait{absl::StrCat("permits from before generation ", record.floor().id(), " to run out")};
  }
  if (record.has_staged()) return AdvanceStaged(record, nodes, memory.staged, now);
  if (!IsAcknowledged(record, FenceOf(record))) {
    return step::Wait{absl::StrCat("permits from before takedown list ", record.takedowns(), " to run out")};
  }
  return step::Wait{record.floor().id() == 0 ? "the first `genpin publish`" : ""};
}

}  // namespace genpin
