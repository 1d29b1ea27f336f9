// What a node has heard from etcd and the store, and what follows from it.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "genpin/internal/control.pb.h"
#include "genpin/internal/node.pb.h"
#include "roles/node/loading/residency.h"
#include "roles/node/membership/replica_directory.h"
#include "roles/node/view/permit.h"
#include "roles/node/view/serving.h"
#include "roles/node/view/store_standing.h"
#include "roles/node/wakeup.h"
#include "rollout/record/record.h"

namespace genpin {

// Thread-safe. Each change reaches `serving` before the call returns, and wakes the threads it concerns.
class ClusterView {
 public:
  // What is the same for all models.
  struct Shared {
    std::string cluster_id;  // empty until the node has joined
    bool upgraded = false;   // releases before 0.6 are locked out
    StoreStanding store;
    uint64_t takedowns_applied = 0;
    uint64_t lineup = 0;
    TakedownKey takedowns_wanted;
    TakedownKey takedowns_bound;  // by the record, which may be behind the store
    // Version 0 if none is on offer. Nothing while commands of 0.5.0 may write, which name no version.
    std::optional<TakedownKey> takedowns_offered;
    std::vector<std::string> takedown_sources;
    uint32_t usual_shards = 0;
    std::shared_ptr<const pb::Assignment> assignment;
    Duration renew_interval{};  // zero on a replica, and until the node has joined
  };
  // That, and what has been heard of one model.
  struct Snapshot : Shared {
    bool heard = false;  // the model's floor, from anywhere
    RolloutIds ids;
    Fence fence;
    GenerationKey staged;
    uint64_t epoch = 0;
    bool staged_is_held = false;
    bool staged_is_rollback = false;
    bool staged_is_unhurried = false;
    bool staged_is_cramped = false;        // it is not held for the shards that are leaving
    uint64_t forgotten = 0;                // as in the record
    std::vector<uint64_t> trial_gateways;  // incarnations

    // The floor's or the staged generation's key, or else one with id 0.
    GenerationKey Wanted(uint64_t id) const;
    // Whether loading it comes before serving.
    bool Urgent(uint64_t id) const;
    uint32_t ShardCount(const GenerationKey& key) const {
      return key.shards != 0 ? key.shards : usual_shards;
    }
    // This replica's, ascending.
    std::vector<uint32_t> ShardsOf(const GenerationKey& key) const;
    bool Holds(const GenerationKey& key, uint32_t shard) const;
    bool Cramped(const GenerationKey& key) const {
      return staged_is_cramped && key.id == ids.staged && key.id != ids.canary;
    }
  };

  // If `identity` names a cluster, the node may join no other.
  ClusterView(bool gateway, pb::Identity identity, Serving& serving, Wakeups& wakeups);

  Instant Now() const { return serving_.Now(); }
  // Whether it has never joined a cluster.
  bool IsNew() const { return identity_.cluster_id().empty() && ReadShared().cluster_id.empty(); }

  // A reading that was asked for at or after `began`. Both refuse another cluster's, and learn nothing
  // from it. Only an etcd transaction that `wrote` can renew the permit.
  absl::Status HearRecord(const pb::Record& record, Instant began, bool wrote, const ModelName& model);
  absl::Status HearStore(const pb::ClusterConfig& config, const Fence& fence, Instant began,
                         const ModelName& model);
  // The store's. Readings for a model that is in no lineup are passed over.
  absl::Status HearLineup(const pb::ClusterConfig& config, const pb::Lineup& lineup);
  // The store's is damaged. So a model that this node has not heard of need not be new.
  void MissLineup();

  // `plan` is empty if there is none for this incarnation.
  void HearPlan(pb::NodePlan plan);
  // etcd has just answered, and holds a record and a leader.
  void HearPlanner();
  void HearMembers(const std::vector<Etcd::Entry>& changes);
  // Of this node's own store. On a copy of the leader's, which may never show the next fence, a permit lasts
  // only while etcd answers.
  void HearAddress(std::string address, bool stated);
  void HearTokens(StoreStanding::Tokens found);
  void HearRoster(const pb::Roster& roster);
  // Also grants the permits of the renewals that were waiting for this version or an earlier one.
  void ApplyTakedowns(Takedowns list);
  // Whether the applied list is ahead of the record's, and on another branch. It then earns no pin.
  void JudgeTakedowns(bool stray);

  Shared ReadShared() const;
  // A model that has been deleted wants no generation.
  Snapshot Read(const ModelName& model) const;
  // For the model that wants this generation, or else for `default`.
  Snapshot ReadFor(uint64_t id) const;
  // `default` first.
  std::vector<ModelName> Models() const;
  // Whether a gateway has the replicas to be ready.
  absl::Status CheckReplicas() const;
  // Where the generation's files may be fetched now, other than from the peers in `failed`.
  std::optional<pb::FetchOrder> OrderFor(uint64_t id, std::optional<uint32_t> shard,
                                         const std::vector<std::string>& failed) const;
  // How long until the store should be read, unless etcd answers first. Zero or less means now.
  Duration StoreDueIn() const;

 private:
  // What has been heard of one model.
  struct Line {
    Serving::ModelTerms Terms() const;
    void Remember(uint64_t id);

    bool heard = false;
    std::optional<Permit> permit;  // gateways that have joined
    Instant etcd_renewed = Instant::min();
    std::vector<Renewal> waiting_renewals;  // recent ones that have earned no permit
    Fence fence;
    Fence recorded;  // as far as etcd has named it
    RolloutIds ids;
    std::vector<uint64_t> recent;  // ids, ascending
    GenerationKey staged;
    uint64_t epoch = 0;
    uint64_t forgotten = 0;
    bool staged_is_held = false;
    bool staged_is_rollback = false;
    std::vector<uint64_t> trial_gateways;
  };

  Line& first() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return lines_.begin()->second; }
  const Line& first() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return lines_.begin()->second; }
  const Line& LineFor(uint64_t id) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Shared SharedPart() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Snapshot SnapshotOf(const Line& line) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void LearnLineup(const pb::Lineup& lineup) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status Join(const pb::ClusterConfig& config, std::string_view source)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Finish(Line& line, const Renewal& renewal) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Learn(Line& line, const Fence& fence) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void LearnTakedowns(const pb::Record& record) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void NoteStanding() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whether the store has told of something that etcd has not.
  bool AheadOfEtcd() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ListReplicas() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Publish() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const bool gateway_;
  const pb::Identity identity_;
  Serving& serving_;
  Wakeups& wakeups_;

  mutable absl::Mutex mutex_;
  std::optional<pb::ClusterConfig> config_ ABSL_GUARDED_BY(mutex_);
  std::map<ModelName, Line> lines_ ABSL_GUARDED_BY(mutex_) = {{ModelName(), Line()}};
  std::shared_ptr<const pb::Lineup> lineup_ ABSL_GUARDED_BY(mutex_) = std::make_shared<const pb::Lineup>();
  uint64_t recorded_lineup_ ABSL_GUARDED_BY(mutex_) = 0;  // the highest version that etcd has named
  pb::NodePlan plan_ ABSL_GUARDED_BY(mutex_);             // with its orders sorted
  std::shared_ptr<const pb::Assignment> assignment_ ABSL_GUARDED_BY(mutex_);  // outlasts the plan
  GatewayRank rank_ ABSL_GUARDED_BY(mutex_);                                  // also outlasts it
  Instant rank_due_
      ABSL_GUARDED_BY(mutex_);  // until then `rank_` is made up; never, once a plan has given one
  Instant planner_heard_ ABSL_GUARDED_BY(mutex_) = Now();
  Instant record_heard_ ABSL_GUARDED_BY(mutex_) = Now();
  std::optional<Instant> store_heard_ ABSL_GUARDED_BY(mutex_);
  bool upgraded_ ABSL_GUARDED_BY(mutex_) = false;
  bool lineup_missed_ ABSL_GUARDED_BY(mutex_) = false;
  StoreStanding store_ ABSL_GUARDED_BY(mutex_);
  std::string recorded_id_ ABSL_GUARDED_BY(mutex_);  // the PublicId, by etcd
  std::string rostered_id_ ABSL_GUARDED_BY(mutex_);  // and by the store
  Takedowns takedowns_ ABSL_GUARDED_BY(mutex_);
  TakedownKey takedowns_bound_ ABSL_GUARDED_BY(mutex_);  // by the record; a marker has no digest
  bool takedowns_stray_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t takedowns_acknowledged_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t takedowns_call_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<TakedownKey> takedowns_offered_ ABSL_GUARDED_BY(mutex_) = TakedownKey();
  std::vector<std::string> takedown_sources_ ABSL_GUARDED_BY(mutex_);

  // In a rollout every replica's entry changes, and no permit is to wait for that.
  mutable absl::Mutex directory_mutex_ ABSL_ACQUIRED_AFTER(mutex_);
  ReplicaDirectory directory_ ABSL_GUARDED_BY(directory_mutex_);
};

}  // namespace genpin
