// The Operator's part in moving shards off replicas. Placement does the moving.
#include <algorithm>
#include <ranges>

#include "absl/algorithm/container.h"
#include "absl/container/flat_hash_set.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "rollout/operator/operator.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/reach.h"
#include "rollout/record/store/stored_drains.h"

namespace genpin {
namespace {

constexpr std::chrono::milliseconds kPollInterval{400};
constexpr std::chrono::seconds kStoreTimeout{3};

// Every node reads the record all the time, and etcd refuses to swap one of over 750 kB. The first is some
// 200 names, and the second some 6,000.
constexpr size_t kMostBytesOfStoppedNames = 8 << 10;
constexpr size_t kMostBytesOfNames = 256 << 10;

bool IsNamed(const pb::NodeStatus& node, const std::vector<std::string>& names) {
  const pb::Member& member = node.member();
  return !IsGateway(node) &&
         (absl::c_linear_search(names, member.name()) || absl::c_linear_search(names, member.host()));
}

absl::Status CheckEnoughStay(const pb::Record& record, const LiveNodes& nodes) {
  const auto staying = absl::c_count_if(nodes, [&](const auto& entry) {
    const pb::Member& member = entry.second.member();
    return member.role() == pb::REPLICA && BelongsTo(entry.second, record.config()) && !member.draining() &&
           !IsDrained(record, member);
  });
  if (staying >= record.config().replicas()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat("that would leave ", staying,
                                                    " replica processes for the ", record.config().replicas(),
                                                    " copies of each shard; start another first"));
}

// A machine that was drained for a repair should stay so when it is back, but one that an autoscaler removed
// never comes back. So the names of stopped machines go, the oldest first, once there are many. Returns the
// bytes of all that stay.
size_t ForgetStoppedNames(const LiveNodes& nodes, pb::Record& record) {
  absl::flat_hash_set<std::string_view> running;
  for (const auto& [name, node] : nodes) {
    if (IsGateway(node)) continue;
    running.insert(node.member().name());
    running.insert(node.member().host());
  }
  std::vector<std::string> kept;
  size_t stopped_bytes = 0;
  size_t bytes = 0;
  for (const std::string& name : std::views::reverse(record.drained())) {
    if (!running.contains(name)) {
      stopped_bytes += name.size();
      if (stopped_bytes > kMostBytesOfStoppedNames) continue;
    }
    bytes += name.size();
    kept.push_back(name);
  }
  record.mutable_drained()->Assign(kept.rbegin(), kept.rend());
  return bytes;
}

// Why a drain may not be getting anywhere. Empty if nothing shows.
std::string Obstacle(const ClusterState& state, bool unplaced) {
  if (state.leader.empty()) return "no controller is running";
  const Reach reach(state.nodes, state.record->config());
  for (const auto& [name, node] : state.nodes) {
    if (reach.AnyFails(node)) return absl::StrCat(name, ": ", reach.Problem(node));
    for (const pb::GenerationStatus& held : node.generations()) {
      if (!held.problem().empty()) return absl::StrCat(name, ": ", held.problem());
    }
  }
  return unplaced ? "no other replica has the memory for some of them, beside a second generation" : "";
}

// Whether a shard that the node is handing over has too few new owners.
bool LacksSuccessor(const pb::NodeStatus& node, const ClusterState& state) {
  for (const pb::Assignment::Layout& layout : node.member().assignment().layouts()) {
    for (const uint32_t shard : layout.leaving()) {
      const auto owners = absl::c_count_if(state.plans, [&](const auto& plan) {
        return absl::c_binary_search(LayoutOf(plan.second.assignment(), layout.shard_count()).shards(),
                                     shard);
      });
      if (owners < state.record->config().replicas()) return true;
    }
  }
  return false;
}

}  // namespace

absl::Status Operator::ChangeDrains(const std::vector<std::string>& added,
                                    absl::FunctionRef<absl::Status(pb::Record&)> change) {
  const auto read = [&]() -> absl::StatusOr<pb::Record> {
    const StoreDeadline deadline(kStoreTimeout);
    RETURN_IF_ERROR(CheckNoCopy());
    return ReadStoredDrains(catalog());
  };
  const absl::StatusOr<pb::Record> stored = read();
  const auto apply = [&](pb::Record& record) {
    if (stored.ok()) {
      ReconcileDrains(*stored, record);
      record.set_drains_version(record.drains_version() + 1);
    } else {
      for (const std::string& name : added) NoteBlindDrain(name, environment_->Random(), record);
    }
    return change(record);
  };
  ASSIGN_OR_RETURN(const pb::Record changed, Update(apply));
  // A drain needs only etcd. The leader stores what this cannot.
  const StoreDeadline deadline(kStoreTimeout);
  if (stored.ok()) StoreDrains(catalog(), changed).IgnoreError();
  return absl::OkStatus();
}

absl::Status Operator::Drain(const std::vector<std::string>& names) {
  RETURN_IF_ERROR(CheckNoOtherCluster());
  ASSIGN_OR_RETURN(const ClusterState state, ReadState());
  RETURN_IF_ERROR(state.record.status());
  for (const std::string& name : names) {
    if (absl::c_any_of(state.nodes, [&](const auto& entry) { return IsNamed(entry.second, {name}); }))
      continue;
    return absl::NotFoundError(absl::StrCat("no live replica has the name or the host ", name,
                                            "; `genpin status --json` lists them"));
  }
  return ChangeDrains(names, [&](pb::Record& record) {
    for (const std::string& name : names) {
      if (!absl::c_linear_search(record.drained(), name)) record.add_drained(name);
    }
    if (ForgetStoppedNames(state.nodes, record) > kMostBytesOfNames)
      return absl::FailedPreconditionError(
          "too many drained replicas are still running; stop some of them first");
    return CheckEnoughStay(record, state.nodes);
  });
}

absl::Status Operator::Undrain(const std::vector<std::string>& names) {
  RETURN_IF_ERROR(CheckNoOtherCluster());
  ASSIGN_OR_RETURN(const pb::Record before, ReadRecord());
  for (const std::string& name : names) {
    if (!absl::c_linear_search(before.drained(), name))
      return absl::NotFoundError(absl::StrCat(name, " is not drained; `genpin status` lists what is"));
  }
  return ChangeDrains({}, [&](pb::Record& record) {
    auto& drained = *record.mutable_drained();
    const auto named = [&](const std::string& name) { return absl::c_linear_search(names, name); };
    drained.erase(std::remove_if(drained.begin(), drained.end(), named), drained.end());
    return absl::OkStatus();
  });
}

absl::Status Operator::AwaitDrained(const std::vector<std::string>& names,
                                    absl::FunctionRef<void(size_t, std::string_view)> on_progress) {
  // One that dies meanwhile has not handed anything over.
  std::map<std::string, size_t> holding;
  for (;; environment_->Sleep(kPollInterval)) {
    const absl::StatusOr<ClusterState> state = ReadState();
    if (absl::IsUnavailable(state.status())) continue;
    RETURN_IF_ERROR(state.status());
    RETURN_IF_ERROR(state->record.status());
    for (const std::string& name : names) {
      if (!absl::c_linear_search(state->record->drained(), name))
        return absl::AbortedError(absl::StrCat("the drain of ", name, " was undone, or lost with etcd"));
    }
    bool unplaced = false;
    for (const auto& [name, node] : state->nodes) {
      if (!IsNamed(node, names)) continue;
      holding[name] = std::max<size_t>(
          node.generations_size(), HeldShards(node.member().assignment(), ShardCount(*state->record)).size());
      unplaced = unplaced || LacksSuccessor(node, *state);
    }
    size_t copies = 0;
    for (const auto& [name, count] : holding) {
      if (count > 0 && !state->nodes.contains(name))
        return absl::AbortedError(
            absl::StrCat(name, " was lost before its shards had moved; see `genpin status`"));
      copies += count;
    }
    if (copies == 0) return absl::OkStatus();
    on_progress(copies, Obstacle(*state, unplaced));
  }
}

}  // namespace genpin
