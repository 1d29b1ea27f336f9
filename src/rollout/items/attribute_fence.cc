#include "rollout/items/attribute_fence.h"

#include <algorithm>

#include "base/status.h"
#include "rollout/record/canary.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kPatienceWithReplicas{20};
// Each look reads every node's status.
constexpr std::chrono::milliseconds kLookInterval{250};
constexpr std::chrono::seconds kPatienceWithWatch{2};

// Empty if there is none.
std::string ShardBehind(const ClusterState& state, uint64_t position) {
  for (const ModelName& model : state.Models()) {
    const pb::Record& record = *state.Of(model).record;
    for (const pb::GenerationRef& serving :
         {record.floor(), OpenPercent(record) > 0 ? record.canary().generation() : pb::GenerationRef()}) {
      const std::vector<Group> groups = GroupsOf(state.nodes, record.config(), serving);
      for (uint32_t shard = 0; serving.id() != 0 && shard < ShardGroups(groups).size(); ++shard) {
        const auto has_read = [&](const pb::NodeStatus* replica) {
          // Releases before 0.6 serve no attributes.
          return (replica->changes_read() >= position && IsReady(*replica, serving, shard)) ||
                 replica->member().release().record_format() < kRecordFormat;
        };
        if (std::ranges::none_of(groups[shard], has_read)) return absl::StrCat("shard ", shard);
      }
    }
  }
  return "";
}

// Otherwise the fence would have every filtered request refused.
absl::Status AwaitReplicas(Operator& cluster, uint64_t position, const WaitCallback& on_wait,
                           const LastState& watched) {
  Environment& environment = cluster.environment();
  for (const Instant began = environment.Now();;) {
    environment.Sleep(kLookInterval);
    if (const auto known = watched ? watched() : nullptr; known && known->record.ok()) {
      if (ShardBehind(*known, position).empty()) return absl::OkStatus();
      if (environment.Now() - began < kPatienceWithWatch) continue;
    }
    ASSIGN_OR_RETURN(const ClusterState state, cluster.ReadAllModels());
    RETURN_IF_ERROR(state.record.status());
    const std::string behind = ShardBehind(state, position);
    if (behind.empty()) return absl::OkStatus();
    const Duration waited = environment.Now() - began;
    if (waited >= kPatienceWithReplicas)
      return absl::UnavailableError(absl::StrCat("no replica of ", behind, " has reported reading them"));
    if (on_wait && waited >= kPatienceWithReplicas / 3) on_wait(absl::StrCat("a replica of ", behind));
  }
}

absl::Status RaiseFence(Operator& cluster, uint64_t position, const WaitCallback& on_wait) {
  ASSIGN_OR_RETURN(const TakedownOutcome outcome, cluster.RequireItemPosition(position, on_wait));
  return cluster.AwaitTakedowns(outcome);
}

}  // namespace

absl::Status FenceItemLog(Operator& cluster, uint64_t position, const WaitCallback& on_wait,
                          const LastState& watched) {
  RETURN_IF_ERROR(AwaitReplicas(cluster, position, on_wait, watched));
  return Annotate(RaiseFence(cluster, position, on_wait), "they bind through the takedown list, of which");
}

absl::Status FenceAttributes(Operator& cluster, uint64_t position, const WaitCallback& on_wait,
                             const LastState& watched) {
  absl::Status status = FenceItemLog(cluster, position, on_wait, watched);
  if (status.ok()) return status;
  return absl::UnavailableError(absl::StrCat("the new values are stored at position ", position,
                                             ", but some answers may still go by the old ones, so set them "
                                             "again: ",
                                             status.message()));
}

}  // namespace genpin
