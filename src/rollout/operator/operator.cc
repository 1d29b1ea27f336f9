#include "rollout/operator/operator.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/cord.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "rollout/manifest/manifest.h"
#include "rollout/operator/precedence.h"
#include "rollout/operator/reservation.h"
#include "rollout/operator/spares.h"
#include "rollout/record/canary.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/keys.h"
#include "rollout/record/lineup.h"
#include "rollout/record/status/status_view.h"
#include "rollout/record/store/identity.h"
#include "rollout/record/store/own_store.h"
#include "rollout/record/store/precedent.h"
#include "rollout/record/store/rollback_targets.h"
#include "rollout/record/store/store_asks.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Long enough for etcd to elect a leader.
constexpr Duration kEtcdTimeout = 10s;
constexpr Duration kStoreCheckTimeout = 3s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kStatusInterval = 400ms;
// Each swap that fails has lost to another writer's success, and pauses for up to twice as long as the last.
constexpr Duration kFirstSwapPause = 2ms;
constexpr Duration kLongestSwapPause = 250ms;
constexpr Duration kSwapPatience = 60s;
constexpr std::string_view kRetreated = "genpin/retreated";
constexpr int kMostRollbackClaims = 5;
// Long enough for another controller to take over.
constexpr Duration kPatienceWithLeader = 15s;

// Null if the history lacks the generation, or has another under its id.
const pb::HistoryEntry* FindOwn(const pb::Record& record, const pb::Claim& claim) {
  const pb::HistoryEntry* entry = FindInHistory(record, claim.generation().id());
  const bool own = entry != nullptr && KeyOf(entry->claim().generation()) == KeyOf(claim.generation());
  return own ? entry : nullptr;
}

std::string FateOf(const pb::HistoryEntry& entry) {
  if (!entry.misfit().empty()) return absl::StrCat("was withdrawn, since ", entry.misfit());
  if (entry.unclaimed()) {
    return "was withdrawn, since the controllers' store lacks its claim; give this command and the "
           "controllers the same --store";
  }
  return entry.outcome() == pb::HistoryEntry::ABORTED ? "was aborted" : "was superseded by a later one";
}

absl::Status CheckStoreOf(const StoreLayout& catalog, const absl::StatusOr<pb::Record>& record) {
  // A store that holds no cluster says more than an etcd that holds none.
  if (absl::IsNotFound(record.status())) RETURN_IF_ERROR(catalog.ReadConfig().status());
  RETURN_IF_ERROR(record.status());
  return CheckCurrentStore(catalog, *record);
}

absl::Status CheckIfServing(const StageOptions& options, uint64_t serving) {
  if (options.if_serving.value_or(serving) == serving) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("--if-serving is ", *options.if_serving, ", but ",
                   serving == 0 ? "no generation" : absl::StrCat("generation ", serving), " is serving"));
}

absl::Status CheckMayBeCanary(const StageOptions& options, const pb::Record& record) {
  if (!options.canary) return absl::OkStatus();
  if (record.floor().id() == 0) {
    return absl::FailedPreconditionError(
        "a canary needs a serving generation for the other requests; publish the first without --canary");
  }
  if (std::isnan(options.canary->percent() + options.canary->bake_seconds()))
    return absl::InvalidArgumentError("--canary and --bake each take a number");
  return CheckUpgraded(record, "a canary");
}

absl::Status NothingStagedError() { return absl::FailedPreconditionError("no generation is staged"); }

absl::Status CanaryError(const pb::Record& record) {
  const uint64_t id = record.canary().generation().id();
  return absl::FailedPreconditionError(
      absl::StrCat("generation ", id, " is a canary, and may have served. Only `genpin rollback --to ",
                   record.floor().id(), "` or `genpin promote ", id, "` ends it"));
}

}  // namespace

bool HasRetreated(const absl::Status& status) { return status.GetPayload(kRetreated).has_value(); }

absl::StatusOr<Operator> Operator::Open(const std::vector<std::string>& etcd, const std::string& store,
                                        const Security& security, ModelName model) {
  ASSIGN_OR_RETURN(std::shared_ptr<Etcd> opened_etcd, OpenEtcd(etcd, security));
  ASSIGN_OR_RETURN(std::shared_ptr<Store> opened_store, OpenStore(store));
  return Operator(std::move(opened_etcd), std::move(opened_store), RealEnvironment(), model);
}

Operator::Operator(std::shared_ptr<Etcd> etcd, std::shared_ptr<Store> store, Environment& environment,
                   ModelName model)
    : etcd_(std::move(etcd)), store_(std::move(store)), environment_(&environment), model_(model) {}

absl::StatusOr<pb::Record> Operator::ReadRecord() {
  ASSIGN_OR_RETURN(const Etcd::Result result, etcd_->Run({.reads = {keys::Record(model_)}}, kEtcdTimeout));
  const std::optional<std::string> value = result.Find(keys::Record(model_));
  return value ? ParseRecord(*value) : WhyNoRecord();
}

absl::Status Operator::WhyNoRecord() {
  if (model_.is_default()) return NoRecordError();
  ASSIGN_OR_RETURN(const ClusterState state, ReadState({keys::kRecord}));
  RETURN_IF_ERROR(state.record.status());
  if (const absl::Status known = CheckHasModel(state.record->lineup(), model_.text()); !known.ok())
    return absl::FailedPreconditionError(known.message());
  return absl::UnavailableError(absl::StrCat("no controller has set up the model ", model_.text(), " yet"));
}

absl::StatusOr<pb::ClusterConfig> Operator::ReadConfig() {
  const absl::StatusOr<pb::Record> record = ReadRecord();
  RETURN_IF_ERROR(CheckStoreOf(catalog(), record));
  return record->config();
}

absl::Status Operator::CheckNoOtherCluster() {
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  const StoreDeadline deadline(kStoreCheckTimeout);
  const absl::Status status = CheckOwnStore(catalog(), record);
  return IsWrongStore(status) || absl::IsNotFound(status) ? status : absl::OkStatus();
}

absl::Status Operator::CheckNoCopy() {
  ASSIGN_OR_RETURN(const ClusterState state, ReadState({keys::kRecord}));
  RETURN_IF_ERROR(state.record.status());
  absl::Status recorded = CheckRecordedStore(catalog(), state.record->store());
  if (!absl::IsFailedPrecondition(recorded)) return recorded;
  const absl::StatusOr<bool> same = AskLeader(*etcd_, catalog(), *environment_, Asker::kCommand);
  if (same.ok()) return *same ? absl::OkStatus() : recorded;
  return absl::FailedPreconditionError(
      absl::StrCat(recorded.message(), ". A running controller could tell, but ", same.status().message()));
}

absl::StatusOr<ClusterState> Operator::ReadState(std::vector<std::string> keys) {
  ASSIGN_OR_RETURN(const Etcd::Result result, etcd_->Run({.reads = std::move(keys)}, kEtcdTimeout));
  ClusterState state;
  for (const auto& [key, value] : result.values) state.Apply({key, value});
  return state;
}

absl::StatusOr<ClusterState> Operator::ReadAllModels() {
  ASSIGN_OR_RETURN(ClusterState state, ReadState());
  for (const ModelName& other : OtherModels(state.record.value_or(pb::Record()).lineup())) {
    ASSIGN_OR_RETURN(ClusterState part, ReadState(ModelState::Keys(other)));
    state.others.merge(part.others);
  }
  return state;
}

absl::StatusOr<ClusterState> Operator::ReadAllRecords() {
  ASSIGN_OR_RETURN(ClusterState state, ReadState({keys::kRecord}));
  RETURN_IF_ERROR(state.record.status());
  for (const ModelName& other : OtherModels(state.record->lineup())) {
    ASSIGN_OR_RETURN(ClusterState part, ReadState({keys::Record(other)}));
    state.others.merge(part.others);
  }
  return state;
}

absl::StatusOr<pb::ClusterStatus> Operator::ReadStatus() {
  ASSIGN_OR_RETURN(ClusterState state, ReadAllModels());
  if (!model_.is_default()) RETURN_IF_ERROR(ReadRecord().status());
  const absl::StatusOr<std::vector<std::string>> alarms = etcd_->Alarms(kEtcdTimeout);
  state.alarms =
      alarms.value_or(std::vector{absl::StrCat("cannot read etcd's alarms: ", alarms.status().message())});
  return BuildStatus(state, model_);
}

absl::StatusOr<pb::Record> Operator::Swap(
    absl::FunctionRef<absl::StatusOr<pb::Record>(const std::optional<std::string>&)> change) {
  const Instant end = environment_->Now() + kSwapPatience;
  for (Duration pause = kFirstSwapPause;; pause = std::min(2 * pause, kLongestSwapPause)) {
    ASSIGN_OR_RETURN(Etcd::Result result, etcd_->Run({.reads = {keys::Record(model_)}}, kEtcdTimeout));
    // What a failed swap has read is the freshest that there is, so the next one follows at once.
    for (int attempt = 0; attempt < 2; ++attempt) {
      const std::optional<std::string> value = result.Find(keys::Record(model_));
      ASSIGN_OR_RETURN(pb::Record record, change(value));
      ASSIGN_OR_RETURN(result, etcd_->Run({.expect = {{keys::Record(model_), value}},
                                           .writes = {{keys::Record(model_), record.SerializeAsString()}},
                                           .reads = {keys::Record(model_)}},
                                          kEtcdTimeout));
      if (result.applied) return record;
    }
    if (environment_->Now() >= end)
      return absl::UnavailableError("too many are changing the cluster at once; try again");
    environment_->Sleep(Duration(environment_->Random() % pause.count()));
  }
}

absl::StatusOr<pb::Record> Operator::Update(absl::FunctionRef<absl::Status(pb::Record&)> change) {
  return Swap([&](const std::optional<std::string>& value) -> absl::StatusOr<pb::Record> {
    if (!value) return WhyNoRecord();
    ASSIGN_OR_RETURN(pb::Record record, ParseRecord(*value));
    RETURN_IF_ERROR(change(record));
    return record;
  });
}

absl::Status Operator::CheckServing(const StageOptions& options) {
  if (!options.if_serving && !options.canary) return absl::OkStatus();
  if (options.canary) RETURN_IF_ERROR(AwaitUpgrade("a canary"));
  // The store is ahead of an etcd that was restored.
  ASSIGN_OR_RETURN(const Fence marked, catalog().ReadFence());
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  RETURN_IF_ERROR(CheckMayBeCanary(options, record));
  return CheckIfServing(options, std::max(record.floor().id(), marked.floor.id));
}

absl::StatusOr<pb::Claim> Operator::Stage(const std::string& manifest_digest, const StageOptions& options) {
  const auto attempt = [&]() -> absl::StatusOr<pb::Claim> {
    ASSIGN_OR_RETURN(const pb::ClusterConfig config, ReadConfig());
    ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog().ReadManifest(manifest_digest));
    // Before the files are counted, since a sweep that leaves no notice has ended by then.
    RETURN_IF_ERROR(StoreSpares(catalog(), manifest, manifest_digest, *environment_));
    RETURN_IF_ERROR(catalog().CheckFilesStored(manifest));
    RETURN_IF_ERROR(CheckServing(options));
    pb::Claim claim;
    claim.mutable_generation()->set_manifest(manifest_digest);
    if (std::cmp_not_equal(manifest.index().shards_size(), config.shards()))
      claim.mutable_generation()->set_shards(manifest.index().shards_size());
    claim.set_index_format(manifest.index().format());
    claim.set_training_run(manifest.training_run());
    claim.set_rollback_of(options.rollback_of);
    claim.set_older_allowed(options.allow_older);
    if (options.rollback_of == 0) {
      // Controllers find this out for themselves, but for those before 0.5.0.
      ASSIGN_OR_RETURN(const Precedent precedent, FindPrecedent(catalog(), manifest));
      claim.set_undone_by(precedent.undone_by);
    }
    claim.mutable_time()->set_seconds(absl::ToUnixSeconds(absl::Now()));
    // All models draw on one sequence of ids, and a copy of the store may lack another's.
    ASSIGN_OR_RETURN(const ClusterState all, ReadAllRecords());
    RETURN_IF_ERROR(CheckCurrentStore(catalog(), all));
    uint64_t above = options.above;
    for (const ModelName& model : all.Models()) above = std::max(above, HighestId(*all.Of(model).record));
    Precedence precedence(catalog(), claim);
    for (int claims = 1;; ++claims) {
      ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
      RETURN_IF_ERROR(precedence.Check(record));
      if (record.has_staged() || all.Models().size() > 1) RETURN_IF_ERROR(CheckNoCopy());
      claim.set_token(environment_->Random());
      own_claims_.insert(claim.token());
      ASSIGN_OR_RETURN(claim, catalog().ClaimId(claim, std::max(above, HighestId(record))));
      bool overtaken = false;
      const absl::Status status = StageClaim(claim, options, precedence, overtaken);
      if (status.ok()) return claim;
      // The write may have happened, or may yet. Only the verdict makes this failure true.
      const absl::Status fate = Bury(claim, absl::StrCat("could not be staged: ", status.message()));
      if (!absl::IsAborted(fate)) return absl::UnknownError(fate.message());
      // An operator's rollback does not lose to a publish that happened to come at the same moment.
      if (!overtaken || options.rollback_of == 0 || claims == kMostRollbackClaims) return fate;
    }
  };
  // One lost reply should not waste a whole upload. UNAVAILABLE means that nothing was staged.
  const absl::StatusOr<pb::Claim> first = attempt();
  return absl::IsUnavailable(first.status()) ? attempt() : first;
}

absl::Status Operator::StageClaim(const pb::Claim& claim, const StageOptions& options, Precedence& precedence,
                                  bool& overtaken) {
  // Here a rollback and the release of its target compete.
  const auto check = [&](const pb::Inventory& inventory) {
    return CheckListed(inventory, {claim.rollback_of(), claim.generation().manifest()});
  };
  if (claim.rollback_of() != 0) RETURN_IF_ERROR(ChangeInventory(catalog(), check).status());
  std::optional<pb::Claim> superseded;
  const auto stage = [&](pb::Record& record) -> absl::Status {
    // It is there already if a first attempt's reply was lost.
    const pb::HistoryEntry* entry = FindInHistory(record, claim.generation().id());
    if (entry != nullptr && IsSameClaim(entry->claim(), claim)) return absl::OkStatus();
    RETURN_IF_ERROR(CheckIfServing(options, record.floor().id()));
    RETURN_IF_ERROR(CheckMayBeCanary(options, record));
    RETURN_IF_ERROR(precedence.Check(record));
    superseded = record.has_staged() ? std::optional(ClaimInHistory(record, record.staged())) : std::nullopt;
    absl::Status status = StageIn(record, claim, options.accept_cost);
    overtaken = !status.ok();
    if (options.canary) *record.mutable_staged_terms() = *options.canary;
    return status;
  };
  RETURN_IF_ERROR(Update(stage).status());
  // Its own publisher may not be waiting, and a restored etcd would stage it again.
  if (superseded) catalog().GiveVerdictOn(*superseded, Verdict::kDead).IgnoreError();
  // So that its files outlast its claim. If this fails, the leader enters it later.
  if (claim.rollback_of() == 0) ChangeInventory(catalog()).IgnoreError();
  return absl::OkStatus();
}

absl::StatusOr<pb::Claim> Operator::StageRollback(uint64_t to, StageOptions options) {
  options.rollback_of = to;
  const auto attempt = [&]() -> absl::StatusOr<pb::Claim> {
    ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
    ASSIGN_OR_RETURN(const std::optional<GenerationKey> served, FindCommitted(catalog(), record, to));
    if (!served) {
      RETURN_IF_ERROR(catalog().ReadClaim(to).status());
      const pb::HistoryEntry* entry = FindInHistory(record, to);
      const bool was_canary = entry != nullptr && entry->outcome() == pb::HistoryEntry::RETREATED;
      return absl::FailedPreconditionError(absl::StrCat("generation ", to, " has never served",
                                                        was_canary ? " all requests" : "",
                                                        "; `genpin status` lists those that have"));
    }
    // An early look, which spares an id.
    ASSIGN_OR_RETURN(const pb::Inventory inventory, ReadInventory(*store_));
    if (const pb::InventoryEntry* const entry = FindEntry(inventory, to);
        entry != nullptr && IsReleased(*entry) && to != record.floor().id())
      RETURN_IF_ERROR(CheckListed(inventory, *served));
    ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog().ReadManifest(served->manifest));
    ASSIGN_OR_RETURN(const Reservation reservation, Reservation::Make(catalog(), manifest, *environment_));
    return Stage(served->manifest, options);
  };
  const absl::StatusOr<pb::Record> before = ReadRecord();
  if (before.ok() && before->has_canary()) {
    RETURN_IF_ERROR(CheckIfServing(options, before->floor().id()));
    options.if_serving.reset();
    ASSIGN_OR_RETURN(const std::optional<pb::Claim> retreat, RetreatFor(to, options.above, *before));
    if (retreat) return *retreat;
  }
  RETURN_IF_ERROR(CheckStoreOf(catalog(), before));
  absl::StatusOr<pb::Claim> claim = attempt();
  if (!absl::IsNotFound(claim.status())) return claim;
  return absl::NotFoundError(absl::StrCat("generation ", to, " does not exist or has been cleaned up (",
                                          claim.status().message(), "); publish its export again"));
}

absl::Status Operator::Bury(const pb::Claim& claim, std::string_view fate) {
  const std::string what = absl::StrCat("generation ", claim.generation().id(), " ", fate);
  const absl::StatusOr<Verdict> verdict = catalog().GiveVerdictOn(claim, Verdict::kDead);
  if (absl::IsFailedPrecondition(verdict.status())) {
    return absl::UnknownError(absl::StrCat(
        what, ", and this store cannot tell whether it has served: its claim was cleaned up, or ",
        "--store is not the one that it was staged through. See `genpin status`"));
  }
  if (!verdict.ok()) {
    return absl::UnavailableError(
        absl::StrCat(what, ", but that could not be marked in the store, so it may ",
                     "yet serve; see `genpin status`: ", verdict.status().message()));
  }
  if (*verdict == Verdict::kDead)
    return own_claims_.contains(claim.token()) ? absl::AbortedError(what) : AwaitBurial(claim, what);
  return absl::UnknownError(absl::StrCat(what, ", after it had been cleared to commit. If etcd lost a write ",
                                         "meanwhile, it may have served; see `genpin status`"));
}

absl::Status Operator::AwaitBurial(const pb::Claim& claim, std::string_view what) {
  const auto buried = [&](const pb::Record& record) {
    const pb::HistoryEntry* entry = FindOwn(record, claim);
    return entry != nullptr && IsSameClaim(entry->claim(), claim) && entry->buried();
  };
  const absl::Status status = Await(buried, nullptr, environment_->Now() + kPatienceWithLeader);
  if (status.ok()) return absl::AbortedError(what);
  return absl::UnknownError(absl::StrCat(
      what, ", but whether that lasts is unknown: ", status.message(),
      ". If --store names a copy, and etcd is restored before a controller has run, it is staged "
      "again; see `genpin status` then"));
}

absl::Status Operator::Await(absl::FunctionRef<absl::StatusOr<bool>(const pb::Record&)> done,
                             const StatusCallback& on_status, Instant end) {
  for (Instant next_report = environment_->Now();; environment_->Sleep(kPollInterval)) {
    const absl::StatusOr<pb::Record> record = ReadRecord();
    const absl::StatusOr<bool> finished = record.ok() ? done(*record) : record.status();
    if (finished.value_or(false)) return absl::OkStatus();
    const bool outage = absl::IsUnavailable(finished.status()) || absl::IsNotFound(finished.status()) ||
                        absl::IsResourceExhausted(finished.status());
    if (!finished.ok() && !outage) return finished.status();
    if (environment_->Now() >= end)
      return absl::DeadlineExceededError(outage ? finished.status().message()
                                                : "no controller has confirmed it");
    if (!on_status || environment_->Now() < next_report) continue;
    next_report = environment_->Now() + kStatusInterval;
    absl::StatusOr<pb::ClusterStatus> status = outage ? finished.status() : ReadStatus();
    if (!status.ok()) {
      const std::string reason(status.status().message());
      status.emplace().set_waiting_for(reason);
    }
    RETURN_IF_ERROR(on_status(*status));
  }
}

absl::StatusOr<bool> Operator::HasSucceeded(const pb::Record& record, const pb::Claim& claim) {
  const GenerationKey ours = KeyOf(claim.generation());
  if (KeyOf(record.staged()) == ours || FenceOf(record).canary == ours) return false;
  const pb::HistoryEntry* entry = FindOwn(record, claim);
  if (entry != nullptr && entry->outcome() == pb::HistoryEntry::ACKNOWLEDGED) return true;
  ASSIGN_OR_RETURN(const std::optional<GenerationKey> committed, FindCommitted(catalog(), record, ours.id));
  if (committed == ours) return record.acknowledged() >= ours.id;
  if (entry != nullptr && entry->outcome() == pb::HistoryEntry::RETREATED) {
    if (record.acknowledged() < ours.id) return false;
    absl::Status retreated = absl::FailedPreconditionError(
        absl::StrCat("generation ", ours.id, " was a canary, and has retreated",
                     entry->retreat_reason().empty() ? "" : ", since ", entry->retreat_reason(),
                     ". Generation ", record.floor().id(), " serves"));
    retreated.SetPayload(kRetreated, absl::Cord());
    return retreated;
  }
  if (entry != nullptr) return Bury(claim, FateOf(*entry));
  // A plain read can be stale, so only a write shows that etcd has really forgotten it.
  ASSIGN_OR_RETURN(const pb::Record current, Update([](pb::Record&) { return absl::OkStatus(); }));
  if (FindOwn(current, claim) != nullptr || KeyOf(current.floor()) == ours) return false;
  return Bury(claim, "is not in etcd's record, which was wiped or restored, or has moved far on");
}

absl::Status Operator::AwaitAcknowledgement(const pb::Claim& claim, const StatusCallback& on_status) {
  return Await([&](const pb::Record& record) { return HasSucceeded(record, claim); }, on_status);
}

absl::Status Operator::Withdraw(const pb::Claim& claim, std::string_view fate) {
  absl::Status status = Bury(claim, fate);
  if (absl::IsUnknown(status)) return absl::OkStatus();
  // A verdict is enough, and this only lets the nodes drop the generation sooner. Without one, it does all
  // that can be done.
  const GenerationKey ours = KeyOf(claim.generation());
  const absl::StatusOr<pb::Record> now = Update([&](pb::Record& record) {
    if (KeyOf(record.staged()) == ours) WithdrawStaged(record, pb::HistoryEntry::ABORTED);
    return absl::OkStatus();
  });
  const pb::HistoryEntry* entry = now.ok() ? FindOwn(*now, claim) : nullptr;
  return entry != nullptr && HasServed(*entry) ? absl::OkStatus() : status;
}

absl::StatusOr<pb::Claim> Operator::Abort() {
  RETURN_IF_ERROR(ReadConfig().status());
  RETURN_IF_ERROR(CheckNoCopy());
  std::optional<pb::Claim> claim;
  RETURN_IF_ERROR(Update([&](pb::Record& record) {
                    if (!claim && !record.has_staged()) return NothingStagedError();
                    if (!claim && (StagedIsCanary(record) || StagedIsRetreat(record)))
                      return CanaryError(record);
                    if (!claim) claim = ClaimInHistory(record, record.staged());
                    const GenerationKey key = KeyOf(claim->generation());
                    if (KeyOf(record.staged()) == key) WithdrawStaged(record, pb::HistoryEntry::ABORTED);
                    if (record.floor().id() < key.id) return absl::OkStatus();
                    return absl::FailedPreconditionError(
                        absl::StrCat("generation ", record.floor().id(),
                                     " has just been committed; use `genpin rollback`"));
                  }).status());
  absl::Status status = Bury(*claim, "was aborted");
  if (!absl::IsAborted(status)) return status;
  return *claim;
}

absl::StatusOr<pb::Claim> Operator::Accept(const Acceptance& acceptance) {
  RETURN_IF_ERROR(CheckNoOtherCluster());
  pb::Claim claim;
  // Settled on the first reading. A later one may show other objections, or this very write with its reply
  // lost.
  std::optional<Acceptance> settled;
  RETURN_IF_ERROR(Update([&](pb::Record& record) {
                    if (settled && record.floor().id() == settled->generation) return absl::OkStatus();
                    if (!record.has_staged()) return NothingStagedError();
                    if (settled) return AcceptStaged(record, *settled);
                    claim = ClaimInHistory(record, record.staged());
                    settled = {record.staged().id(), acceptance.objections};
                    if (acceptance.objections.empty())
                      settled->objections.assign(record.objections().begin(), record.objections().end());
                    return AcceptStaged(record, acceptance);
                  }).status());
  return claim;
}

}  // namespace genpin
