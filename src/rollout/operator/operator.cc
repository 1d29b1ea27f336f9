#include "rollout/operator/operator.h"

#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_set.h"
#include "base/status.h"
#include "rollout/manifest/manifest.h"
#include "rollout/operator/reservation.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/keys.h"
#include "rollout/record/rollback_targets.h"
#include "rollout/record/status_view.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Long enough for etcd to elect a leader.
constexpr Duration kEtcdTimeout = 10s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kStatusInterval = 400ms;
// Each attempt that fails has lost to another writer's success.
constexpr int kMostSwapAttempts = 100;

// Swaps the record for what `change` makes of its value, again if another writer came first.
absl::StatusOr<pb::Record> Swap(
    Etcd& etcd, absl::FunctionRef<absl::StatusOr<pb::Record>(const std::optional<std::string>&)> change) {
  ASSIGN_OR_RETURN(Etcd::Result result, etcd.Run({.reads = {keys::kRecord}}, kEtcdTimeout));
  for (int attempt = 0; attempt < kMostSwapAttempts; ++attempt) {
    const std::optional<std::string> value = result.Find(keys::kRecord);
    ASSIGN_OR_RETURN(pb::Record record, change(value));
    ASSIGN_OR_RETURN(result, etcd.Run({.expect = {{keys::kRecord, value}},
                                       .writes = {{keys::kRecord, record.SerializeAsString()}},
                                       .reads = {keys::kRecord}},
                                      kEtcdTimeout));
    if (result.applied) return record;
  }
  return absl::UnavailableError("too many are changing the cluster at once; try again");
}

absl::Status CheckFilesStored(const StoreLayout& catalog, const pb::Manifest& manifest) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> objects, catalog.store().List(StoreLayout::kFiles));
  absl::flat_hash_set<std::string_view> stored;
  for (const StoredObject& object : objects) stored.insert(object.key);
  for (const pb::FileRef& file : AllFiles(manifest)) {
    if (stored.contains(StoreLayout::FileKey(file.sha256()))) continue;
    return absl::NotFoundError(absl::StrCat(file.name(), " is not in the store"));
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> WasMarked(const StoreLayout& catalog, uint64_t id) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  return std::ranges::any_of(markers, [&](const Fence& marker) { return marker.floor.id == id; });
}

// The generations whose fate the store knows.
absl::StatusOr<std::vector<pb::HistoryEntry>> HistoryInStore(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, catalog.ListNumbers(StoreLayout::kClaims));
  std::vector<pb::HistoryEntry> history;
  for (const uint64_t id :
       ids | std::views::drop(ids.size() - std::min<size_t>(ids.size(), kHistoryLength))) {
    ASSIGN_OR_RETURN(const bool marked, WasMarked(catalog, id));
    ASSIGN_OR_RETURN(const std::optional<Verdict> verdict, catalog.ReadVerdict(id));
    if (!marked && verdict != Verdict::kDead) continue;
    pb::HistoryEntry& entry = history.emplace_back();
    ASSIGN_OR_RETURN(*entry.mutable_claim(), catalog.ReadClaim(id));
    entry.set_outcome(marked ? pb::HistoryEntry::COMMITTED : pb::HistoryEntry::ABORTED);
  }
  return history;
}

void MergeHistory(const std::vector<pb::HistoryEntry>& entries, pb::Record& record) {
  for (const pb::HistoryEntry& entry : entries) {
    if (FindInHistory(record, entry.claim().generation().id()) == nullptr) *record.add_history() = entry;
  }
  std::ranges::sort(*record.mutable_history(), {},
                    [](const pb::HistoryEntry& entry) { return entry.claim().generation().id(); });
  record.mutable_history()->DeleteSubrange(0, std::max(0, record.history_size() - kHistoryLength));
}

// A controller clears a generation before it commits it, and may never get that far. Only a commit counts.
absl::StatusOr<bool> WasCommitted(const StoreLayout& catalog, const pb::Record& record, uint64_t id) {
  if (record.floor().id() == id) return true;
  return WasMarked(catalog, id);
}

absl::Status CheckIfServing(const StageOptions& options, uint64_t serving) {
  if (options.if_serving.value_or(serving) == serving) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("--if-serving is ", *options.if_serving, ", but ",
                   serving == 0 ? "no generation" : absl::StrCat("generation ", serving), " is serving"));
}

absl::Status NothingStagedError() { return absl::FailedPreconditionError("no generation is staged"); }

}  // namespace

absl::StatusOr<Operator> Operator::Open(const std::vector<std::string>& etcd, const std::string& store,
                                        const Security& security) {
  ASSIGN_OR_RETURN(std::shared_ptr<Etcd> opened_etcd, OpenEtcd(etcd, security));
  ASSIGN_OR_RETURN(std::shared_ptr<Store> opened_store, OpenStore(store));
  return Operator(std::move(opened_etcd), std::move(opened_store), RealEnvironment());
}

Operator::Operator(std::shared_ptr<Etcd> etcd, std::shared_ptr<Store> store, Environment& environment)
    : etcd_(std::move(etcd)), store_(std::move(store)), environment_(&environment) {}

absl::StatusOr<pb::Record> Operator::ReadRecord() {
  ASSIGN_OR_RETURN(const Etcd::Result result, etcd_->Run({.reads = {keys::kRecord}}, kEtcdTimeout));
  const std::optional<std::string> value = result.Find(keys::kRecord);
  return value ? ParseRecord(*value) : NoRecordError();
}

absl::StatusOr<pb::ClusterConfig> Operator::ReadConfig() {
  ASSIGN_OR_RETURN(pb::ClusterConfig config, catalog().ReadConfig());
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  RETURN_IF_ERROR(CheckSameCluster(record, config));
  return config;
}

absl::StatusOr<ClusterState> Operator::ReadState() {
  ASSIGN_OR_RETURN(const Etcd::Result result, etcd_->Run({.reads = ClusterState::Keys()}, kEtcdTimeout));
  ClusterState state;
  for (const auto& [key, value] : result.values) state.Apply({key, value});
  return state;
}

absl::StatusOr<pb::ClusterStatus> Operator::ReadStatus() {
  ASSIGN_OR_RETURN(ClusterState state, ReadState());
  const absl::StatusOr<std::vector<std::string>> alarms = etcd_->Alarms(kEtcdTimeout);
  state.alarms =
      alarms.value_or(std::vector{absl::StrCat("cannot read etcd's alarms: ", alarms.status().message())});
  return BuildStatus(state);
}

absl::StatusOr<pb::Record> Operator::Update(absl::FunctionRef<absl::Status(pb::Record&)> change) {
  return Swap(*etcd_, [&](const std::optional<std::string>& value) -> absl::StatusOr<pb::Record> {
    if (!value) return NoRecordError();
    ASSIGN_OR_RETURN(pb::Record record, ParseRecord(*value));
    RETURN_IF_ERROR(change(record));
    return record;
  });
}

absl::Status Operator::CheckServing(const StageOptions& options) {
  if (!options.if_serving) return absl::OkStatus();
  // The store is ahead of an etcd that was restored.
  ASSIGN_OR_RETURN(const Fence marked, catalog().ReadFence());
  ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
  return CheckIfServing(options, std::max(record.floor().id(), marked.floor.id));
}

absl::StatusOr<uint64_t> Operator::Stage(const std::string& manifest_digest, const StageOptions& options) {
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, ReadConfig());
  ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog().ReadManifest(manifest_digest));
  RETURN_IF_ERROR(CheckFilesStored(catalog(), manifest));
  RETURN_IF_ERROR(CheckServing(options));
  pb::Claim claim;
  claim.mutable_generation()->set_manifest(manifest_digest);
  if (std::cmp_not_equal(manifest.index().shards_size(), config.shards()))
    claim.mutable_generation()->set_shards(manifest.index().shards_size());
  claim.set_index_format(manifest.index().format());
  claim.set_training_run(manifest.training_run());
  claim.set_rollback_of(options.rollback_of);
  if (options.rollback_of == 0) {
    ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog().ListMarkers());
    ASSIGN_OR_RETURN(const uint64_t undone_by, UndoneBy(catalog(), markers, manifest));
    claim.set_undone_by(undone_by);
  }
  claim.mutable_time()->set_seconds(absl::ToUnixSeconds(absl::Now()));
  ASSIGN_OR_RETURN(claim, catalog().ClaimId(claim));
  const uint64_t id = claim.generation().id();

  uint64_t superseded = 0;
  const absl::Status status = Update([&](pb::Record& record) {
                                // It is there already if a first attempt's reply was lost.
                                if (FindInHistory(record, id) != nullptr) return absl::OkStatus();
                                RETURN_IF_ERROR(CheckIfServing(options, record.floor().id()));
                                superseded = record.staged().id();
                                return StageIn(record, claim, options.accept_cost);
                              }).status();
  // The write may have happened, or may yet. Only the verdict makes this failure true.
  if (!status.ok()) {
    const absl::Status fate = Bury(id, absl::StrCat("could not be staged: ", status.message()));
    return absl::IsAborted(fate) ? fate : absl::UnknownError(fate.message());
  }
  // Its own publisher may not be waiting, and a restored etcd would stage it again.
  if (superseded != 0) catalog().GiveVerdict(superseded, Verdict::kDead).IgnoreError();
  return id;
}

absl::StatusOr<uint64_t> Operator::StageRollback(uint64_t to, StageOptions options) {
  options.rollback_of = to;
  const auto attempt = [&]() -> absl::StatusOr<uint64_t> {
    ASSIGN_OR_RETURN(const pb::Claim claim, catalog().ReadClaim(to));
    ASSIGN_OR_RETURN(const pb::Record record, ReadRecord());
    ASSIGN_OR_RETURN(const bool served, WasCommitted(catalog(), record, to));
    if (!served) {
      return absl::FailedPreconditionError(
          absl::StrCat("generation ", to, " has never served; `genpin status` lists those that have"));
    }
    const std::string& digest = claim.generation().manifest();
    ASSIGN_OR_RETURN(const pb::Manifest manifest, catalog().ReadManifest(digest));
    ASSIGN_OR_RETURN(const Reservation reservation, Reservation::Make(catalog(), manifest, *environment_));
    return Stage(digest, options);
  };
  RETURN_IF_ERROR(ReadConfig().status());
  absl::StatusOr<uint64_t> id = attempt();
  if (!absl::IsNotFound(id.status())) return id;
  return absl::NotFoundError(absl::StrCat("generation ", to, " does not exist or has been cleaned up (",
                                          id.status().message(), "); publish its export again"));
}

absl::Status Operator::Bury(uint64_t id, std::string_view fate) {
  const std::string what = absl::StrCat("generation ", id, " ", fate);
  const absl::StatusOr<Verdict> verdict = catalog().GiveVerdict(id, Verdict::kDead);
  if (!verdict.ok()) {
    return absl::UnavailableError(
        absl::StrCat(what, ", but that could not be marked in the store, so it may ",
                     "yet serve; see `genpin status`: ", verdict.status().message()));
  }
  if (*verdict == Verdict::kDead) return absl::AbortedError(what);
  return absl::UnknownError(absl::StrCat(what, ", after it had been cleared to commit. If etcd lost a write ",
                                         "meanwhile, it may have served; see `genpin status`"));
}

absl::Status Operator::Await(absl::FunctionRef<absl::StatusOr<bool>(const pb::Record&)> done,
                             const StatusCallback& on_status) {
  for (Instant next_report = environment_->Now();; environment_->Sleep(kPollInterval)) {
    const absl::StatusOr<pb::Record> record = ReadRecord();
    const absl::StatusOr<bool> finished = record.ok() ? done(*record) : record.status();
    if (finished.value_or(false)) return absl::OkStatus();
    const bool outage = absl::IsUnavailable(finished.status()) || absl::IsNotFound(finished.status()) ||
                        absl::IsResourceExhausted(finished.status());
    if (!finished.ok() && !outage) return finished.status();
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

absl::StatusOr<bool> Operator::HasSucceeded(const pb::Record& record, uint64_t id) {
  if (record.staged().id() == id) return false;
  if (record.floor().id() == id) return record.acknowledged() >= id;
  const pb::HistoryEntry* entry = FindInHistory(record, id);
  if (entry != nullptr && entry->outcome() == pb::HistoryEntry::ACKNOWLEDGED) return true;
  ASSIGN_OR_RETURN(const bool marked, WasMarked(catalog(), id));
  if (marked) return record.acknowledged() >= id;
  if (entry != nullptr && entry->outcome() == pb::HistoryEntry::ABORTED) return Bury(id, "was aborted");
  if (entry != nullptr) return Bury(id, "was superseded by a later one");
  // A plain read can be stale, so only a write shows that etcd has really forgotten it.
  ASSIGN_OR_RETURN(const pb::Record current, Update([](pb::Record&) { return absl::OkStatus(); }));
  if (FindInHistory(current, id) != nullptr || current.floor().id() == id) return false;
  return Bury(id, "was lost when etcd was wiped or restored");
}

absl::Status Operator::AwaitAcknowledgement(uint64_t id, const StatusCallback& on_status) {
  return Await([&](const pb::Record& record) { return HasSucceeded(record, id); }, on_status);
}

absl::Status Operator::Withdraw(uint64_t id, std::string_view fate) {
  absl::Status status = Bury(id, fate);
  if (!absl::IsAborted(status)) return status;
  // The verdict is enough. This only lets the nodes drop the generation sooner.
  Update([&](pb::Record& record) {
    if (record.staged().id() == id) WithdrawStaged(record, pb::HistoryEntry::ABORTED);
    return absl::OkStatus();
  }).IgnoreError();
  return status;
}

absl::StatusOr<uint64_t> Operator::Abort() {
  RETURN_IF_ERROR(ReadConfig().status());
  uint64_t id = 0;
  RETURN_IF_ERROR(Update([&](pb::Record& record) {
                    if (id == 0) id = record.staged().id();
                    if (id == 0) return NothingStagedError();
                    if (record.staged().id() == id) WithdrawStaged(record, pb::HistoryEntry::ABORTED);
                    if (record.floor().id() < id) return absl::OkStatus();
                    return absl::FailedPreconditionError(
                        absl::StrCat("generation ", id, " has just been committed; use `genpin rollback`"));
                  }).status());
  absl::Status status = Bury(id, "was aborted");
  if (!absl::IsAborted(status)) return status;
  return id;
}

absl::StatusOr<uint64_t> Operator::Accept(const Acceptance& acceptance) {
  // Settled on the first reading. A later one may show other objections, or this very write with its reply
  // lost.
  std::optional<Acceptance> settled;
  RETURN_IF_ERROR(Update([&](pb::Record& record) {
                    if (settled && record.floor().id() == settled->generation) return absl::OkStatus();
                    if (!record.has_staged()) return NothingStagedError();
                    if (settled) return AcceptStaged(record, *settled);
                    settled = {record.staged().id(), acceptance.objections};
                    if (acceptance.objections.empty())
                      settled->objections.assign(record.objections().begin(), record.objections().end());
                    return AcceptStaged(record, acceptance);
                  }).status());
  return *settled->generation;
}

absl::StatusOr<pb::Record> Operator::Recover() {
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, catalog().ReadConfig());
  // A takedown without a marker was never acknowledged, and may be one that gateways cannot read.
  ASSIGN_OR_RETURN(const Fence fence, catalog().ReadFence());
  ASSIGN_OR_RETURN(const std::vector<pb::HistoryEntry> history, HistoryInStore(catalog()));
  return Swap(*etcd_, [&](const std::optional<std::string>& value) -> absl::StatusOr<pb::Record> {
    absl::StatusOr<pb::Record> record = value ? ParseRecord(*value) : NewRecord(config);
    if (absl::IsDataLoss(record.status())) record = NewRecord(config);
    RETURN_IF_ERROR(record.status());
    RETURN_IF_ERROR(CheckSameCluster(*record, config));
    MergeHistory(history, *record);
    CatchUp(*record, fence);
    record->set_epoch(environment_->Random());
    return record;
  });
}

}  // namespace genpin
