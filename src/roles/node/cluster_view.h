// What a node has heard from etcd and the store, and what follows from it.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "genpin/internal/control.pb.h"
#include "genpin/internal/node.pb.h"
#include "roles/node/permit.h"
#include "roles/node/replica_directory.h"
#include "roles/node/residency.h"
#include "roles/node/serving.h"
#include "roles/node/wakeup.h"
#include "rollout/record/record.h"

namespace genpin {

// Thread-safe. Each change reaches `serving` before the call returns, and wakes the threads it concerns.
class ClusterView {
 public:
  struct Snapshot {
    std::string cluster_id;  // empty until the node has joined
    RolloutIds ids;
    Fence fence;
    GenerationKey staged;
    uint64_t epoch = 0;
    bool staged_is_rollback = false;
    std::vector<uint64_t> trial_gateways;  // incarnations
    uint64_t takedowns_applied = 0;
    uint32_t usual_shards = 0;
    std::shared_ptr<const pb::Assignment> assignment;
    Duration renew_interval{};  // zero on a replica, and until the node has joined

    // The floor's or the staged generation's key, or else one with id 0.
    GenerationKey Wanted(uint64_t id) const;
    uint32_t ShardCount(const GenerationKey& key) const {
      return key.shards != 0 ? key.shards : usual_shards;
    }
    // This replica's, ascending.
    std::vector<uint32_t> ShardsOf(const GenerationKey& key) const;
  };

  // If `identity` names a cluster, the node may join no other.
  ClusterView(bool gateway, pb::Identity identity, Serving& serving, Wakeups& wakeups);

  // A reading that was asked for at or after `began`. Both refuse another cluster's, and learn nothing
  // from it. Only an etcd transaction that `wrote` can renew the permit.
  absl::Status HearRecord(const pb::Record& record, Instant began, bool wrote);
  absl::Status HearStore(const pb::ClusterConfig& config, const Fence& fence, Instant began);

  // `plan` is empty if there is none for this incarnation.
  void HearPlan(pb::NodePlan plan);
  // etcd has just answered, and holds a record and a leader.
  void HearPlanner();
  void HearMembers(const std::vector<Etcd::Entry>& changes);
  // Also grants the permits of the rounds that were waiting for this version or an earlier one.
  void ApplyTakedowns(Takedowns list);
  // Notified when the fence names a newer takedown list.
  Wakeup& takedowns_heard() { return takedowns_heard_; }

  Snapshot Read() const;
  // Where the generation's files may be fetched now, other than from the peers in `failed`.
  std::optional<pb::FetchOrder> OrderFor(uint64_t id, std::optional<uint32_t> shard,
                                         const std::vector<std::string>& failed) const;
  // How long until the store should be read, unless etcd answers first. Zero or less means now.
  Duration StoreDueIn() const;

 private:
  absl::Status Join(const pb::ClusterConfig& config, std::string_view source);
  void Finish(const Round& round);
  void Learn(const Fence& fence);
  void ListReplicas();
  void Publish();

  const bool gateway_;
  const pb::Identity identity_;
  Serving& serving_;
  Wakeups& wakeups_;
  Wakeup takedowns_heard_;

  mutable std::mutex mutex_;
  std::optional<pb::ClusterConfig> config_;
  std::optional<Permit> permit_;       // gateways that have joined
  std::vector<Round> waiting_rounds_;  // recent ones that have earned no permit
  Fence fence_;
  RolloutIds ids_;
  GenerationKey staged_;
  uint64_t epoch_ = 0;
  bool staged_is_rollback_ = false;
  std::vector<uint64_t> trial_gateways_;
  pb::NodePlan plan_;
  std::shared_ptr<const pb::Assignment> assignment_;  // outlasts the plan
  Instant planner_heard_ = BootClock::now();
  Instant record_heard_ = BootClock::now();
  std::optional<Instant> store_heard_;
  Takedowns takedowns_;
  ReplicaDirectory directory_;
  std::shared_ptr<const std::vector<ReplicaEntry>> replicas_;
};

}  // namespace genpin
