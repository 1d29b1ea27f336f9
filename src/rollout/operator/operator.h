// What an operator can do to a cluster. To publish:
//
//   Reservation::Make(catalog, manifest), catalog.PutFile for each file, catalog.PutManifest,
//   Stage, AwaitAcknowledgement.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/environment.h"
#include "base/id_set.h"
#include "genpin/internal/log.pb.h"
#include "genpin/internal/takedowns.pb.h"
#include "io/etcd/etcd.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/objections.h"
#include "rollout/record/store/store_layout.h"
#include "rollout/record/takedowns/takedown_lease.h"

namespace genpin {

class Precedence;

struct StageOptions {
  bool accept_cost = false;            // go on even if the cluster may not carry it at the present load
  std::optional<uint64_t> if_serving;  // refuse unless this is the serving generation; 0 is none
  bool allow_older = false;            // go on even if the serving or the staged model came after this one
  uint64_t above = 0;                  // take a higher id than this
  uint64_t rollback_of = 0;
  std::optional<pb::CanaryTerms> canary;
};

struct RecoveryOptions {
  // Makes this store the one of a cluster that still has its record, and brings it up to that.
  bool adopt_store = false;
  // The store has lost nothing and no other cluster runs on a copy, so a new record keeps the public id.
  bool same_cluster = false;
};

struct Recovery {
  bool renamed = false;  // the cluster has a new public id
  pb::Record record;
  // What the store lacks of it, each with its remedy.
  std::vector<std::string> problems;
};

struct TakedownOutcome {
  uint64_t version = 0;  // of the list, which has the change and is in force
  std::string digest;    // of the change
  // Gateways that have not read it, each with its reason. They refuse requests until they have.
  std::vector<std::string> behind;
};

// Called a few times a second during a wait. An error ends the wait, and is returned.
using StatusCallback = std::function<absl::Status(const pb::ClusterStatus&)>;

// Called now and then during a long wait, with words that complete "waiting for ...".
using WaitCallback = std::function<void(const std::string&)>;

// Whether an error of AwaitAcknowledgement means that the generation was a canary, whose retreat is
// acknowledged.
bool HasRetreated(const absl::Status& status);

// Not thread-safe, though its catalog is.
class Operator {
 public:
  static absl::StatusOr<Operator> Open(const std::vector<std::string>& etcd, const std::string& store,
                                       const Security& security, ModelName model);
  Operator(std::shared_ptr<Etcd> etcd, std::shared_ptr<Store> store, Environment& environment,
           ModelName model);

  StoreLayout catalog() const { return StoreLayout(*store_, model_); }
  Environment& environment() const { return *environment_; }
  Etcd& etcd() const { return *etcd_; }
  // Also checks that the store is the cluster's own, and not behind its record.
  absl::StatusOr<pb::ClusterConfig> ReadConfig();
  // FAILED_PRECONDITION unless it is the leader's very store. What is written to a copy would not outlast a
  // restore of etcd, and an id that is claimed there might be claimed again.
  absl::Status CheckNoCopy();
  // Both need etcd alone.
  absl::StatusOr<pb::ClusterStatus> ReadStatus();
  absl::StatusOr<ClusterState> ReadAllModels();

  // An early look at `if_serving`. Stage checks it again, in the write that stages.
  absl::Status CheckServing(const StageOptions& options);
  // Claims an id for a stored manifest and stages it. From then on it goes on without the caller.
  // After any error but UNKNOWN, the generation never serves. precedence.h says what it may supersede.
  absl::StatusOr<pb::Claim> Stage(const std::string& manifest_digest, const StageOptions& options = {});
  // Stages the manifest of an earlier generation under a new id. A canary retreats first, and if `to` has the
  // floor's manifest, that retreat is the rollback, unless its id is too low.
  absl::StatusOr<pb::Claim> StageRollback(uint64_t to, StageOptions options = {});
  // Waits through outages for as long as `on_status` allows. ABORTED means that the generation was
  // aborted or superseded, and that it has never been served and never will be. For a canary, see
  // HasRetreated.
  absl::Status AwaitAcknowledgement(const pb::Claim& claim, const StatusCallback& on_status = nullptr);

  // Gives up on a generation. ABORTED, saying its `fate`, if it never serves. OK if that is too late, as it
  // is cleared to commit. After any other error it may serve.
  absl::Status Withdraw(const pb::Claim& claim, std::string_view fate);

  // Has the leader commit the canary `id`, and returns its claim. Repeating it is harmless.
  absl::StatusOr<pb::Claim> Promote(uint64_t id);
  // Closes the share of the canary `id`, and has the leader end it. Does nothing if it is no canary now.
  // Needs etcd alone.
  absl::StatusOr<pb::Record> Retreat(uint64_t id, std::string_view reason);

  // Both act on the staged generation, and return it. An abort takes effect at once, but is UNKNOWN unless a
  // leader confirms that no restore of etcd can undo it.
  absl::StatusOr<pb::Claim> Abort();
  absl::StatusOr<pb::Claim> Accept(const Acceptance& acceptance);

  // These change which served generations the store keeps. Each returns once the leader has acted on the
  // change, and is UNKNOWN if none does. Repeating one is harmless.
  absl::Status Keep(uint64_t id);
  absl::Status StopKeeping(uint64_t id);
  // Has the generation's manifest deleted, and the files that no other needs. Returns all generations that
  // had this manifest, as they go together. If a backup is under way, they go only after it.
  absl::StatusOr<std::vector<uint64_t>> Forget(uint64_t id);
  // Asks the leader to clean up the store now.
  absl::Status CallForSweep();

  // Both queue a change, and return once the leading controller has put it in force. The second makes `ids`
  // the whole list, and works on a store that has lost the earlier ones. After UNKNOWN or DEADLINE_EXCEEDED
  // the change may yet take effect, though not after one that is made later. After any other error it never
  // does.
  absl::StatusOr<TakedownOutcome> ChangeTakedowns(const IdChanges& changes,
                                                  const WaitCallback& on_wait = nullptr);
  absl::StatusOr<TakedownOutcome> ReplaceTakedowns(const std::vector<int64_t>& ids,
                                                   const WaitCallback& on_wait = nullptr);
  // The same for a version that changes no id, and names a position of the item log.
  absl::StatusOr<TakedownOutcome> RequireItemPosition(uint64_t position,
                                                      const WaitCallback& on_wait = nullptr);
  // And for one that gives the list a new lease.
  absl::StatusOr<TakedownOutcome> LeaseTakedowns(TakedownLease lease, const WaitCallback& on_wait = nullptr);
  // Returns once no gateway can answer with an older list. DEADLINE_EXCEEDED if two minutes do not show that,
  // and UNKNOWN if etcd has forgotten the change.
  absl::Status AwaitTakedowns(const TakedownOutcome& change, const StatusCallback& on_status = nullptr);
  // The list in force or, for a store that lacks part of that, the `newest_whole` one.
  absl::StatusOr<std::vector<int64_t>> ListTakedowns(bool newest_whole = false);
  // Describes the changes that are not yet in force, in their order. Call it before ListTakedowns, so that
  // none is missed by both.
  absl::StatusOr<std::vector<std::string>> ListPendingTakedowns();

  // `names` are of replicas or of their machines. Refuses to leave fewer processes than a shard has copies.
  absl::Status Drain(const std::vector<std::string>& names);
  absl::Status Undrain(const std::vector<std::string>& names);
  // Returns once they hold nothing. Until then `on_progress` gets the copies left, and what is in the way.
  absl::Status AwaitDrained(const std::vector<std::string>& names,
                            absl::FunctionRef<void(size_t, std::string_view)> on_progress);

  // Changes the models or the routes, with a function of lineup.h, and returns once no gateway can answer by
  // earlier ones.
  absl::Status ChangeLineup(absl::FunctionRef<absl::Status(pb::Lineup&)> change);

  // Rebuilds the record from the store, after etcd was wiped or restored. Harmless at other times.
  absl::StatusOr<Recovery> Recover(const RecoveryOptions& options = {});

  absl::StatusOr<pb::Record> ReadRecord();
  // After an upgrade or a recovery, the leader takes some seconds to make sure that no earlier release runs.
  // Refuses `what` at once if one does.
  absl::Status AwaitUpgrade(std::string_view what, uint32_t format = kRecordFormat);

 private:
  // Returns the version in force. If the change `needs_list`, waits for a controller to mend a lost one.
  absl::StatusOr<uint64_t> AwaitSoundTakedowns(bool needs_list);
  absl::StatusOr<TakedownOutcome> QueueTakedowns(pb::TakedownEntry change, const WaitCallback& on_wait);
  absl::StatusOr<pb::LogReceipt> AwaitReceipt(const std::string& digest, bool copied,
                                              const WaitCallback& on_wait);

  // Swaps the record for what `change` makes of its value, again if another writer came first.
  absl::StatusOr<pb::Record> Swap(
      absl::FunctionRef<absl::StatusOr<pb::Record>(const std::optional<std::string>&)> change);
  // The same for a record that must be there. Returns the new record.
  absl::StatusOr<pb::Record> Update(absl::FunctionRef<absl::Status(pb::Record&)> change);
  // The same for a change of the drained names, of which the store gets a copy.
  absl::Status ChangeDrains(const std::vector<std::string>& added,
                            absl::FunctionRef<absl::Status(pb::Record&)> change);
  // Polls the record until `done` says true or fails. DEADLINE_EXCEEDED from `end` on.
  absl::Status Await(absl::FunctionRef<absl::StatusOr<bool>(const pb::Record&)> done,
                     const StatusCallback& on_status, Instant end = Instant::max());
  // For commands that need only etcd: refuses another cluster's store, and goes on without one that is away.
  absl::Status CheckNoOtherCluster();
  // `overtaken` is set if it failed only because a higher id was staged first.
  absl::Status StageClaim(const pb::Claim& claim, const StageOptions& options, Precedence& precedence,
                          bool& overtaken);
  // Ends the canary of `before`. Returns the retreat's claim, if that is a rollback to `to` with an id over
  // `above`.
  absl::StatusOr<std::optional<pb::Claim>> RetreatFor(uint64_t to, uint64_t above, const pb::Record& before);
  absl::StatusOr<bool> HasSucceeded(const pb::Record& record, const pb::Claim& claim);
  // Marks a withdrawn generation dead. Returns the error that its publisher is owed.
  absl::Status Bury(const pb::Claim& claim, std::string_view fate);
  absl::Status AwaitBurial(const pb::Claim& claim, std::string_view what);
  // Asks the leader to clean up the store, and waits until `done` says true of what it then keeps.
  absl::Status AwaitSweep(absl::FunctionRef<absl::StatusOr<bool>(const pb::GenerationIds&)> done);
  // A controller raises a record that is behind its own store. So if none does, `stored` is of another.
  absl::Status AwaitCatchUp(const Fence& stored);
  absl::StatusOr<ClusterState> ReadState(std::vector<std::string> keys);
  absl::StatusOr<ClusterState> ReadState() { return ReadState(ClusterState::Keys()); }
  // Of every model, and nothing else. Fails unless `default` has one.
  absl::StatusOr<ClusterState> ReadAllRecords();
  // The error for an etcd that lacks this model's record.
  absl::Status WhyNoRecord();

  std::shared_ptr<Etcd> etcd_;
  std::shared_ptr<Store> store_;
  Environment* environment_;
  ModelName model_;
  // Their tokens. A controller commits only what is claimed in its own store, so a verdict in the store where
  // a claim was made is final. Any other claim may have come into `store_` by copying.
  std::set<uint64_t> own_claims_;
};

}  // namespace genpin
