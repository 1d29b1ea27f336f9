#include "rollout/record/record.h"

#include <algorithm>

#include "absl/log/check.h"
#include "base/json.h"
#include "base/status.h"
#include "rollout/record/canary.h"

namespace genpin {
namespace {

void SetOutcome(pb::Record& record, uint64_t id, pb::HistoryEntry::Outcome outcome) {
  for (pb::HistoryEntry& entry : *record.mutable_history()) {
    if (entry.claim().generation().id() == id) entry.set_outcome(outcome);
  }
}

void ClearStaged(pb::Record& record) {
  record.clear_staged();
  record.clear_cost_accepted();
  record.clear_fewer_copies_accepted();
  record.clear_held_at();
  record.clear_trial();
  record.clear_objections();
  record.clear_accepted();
  record.clear_staged_terms();
  if (record.has_canary()) *record.mutable_staged() = record.canary().generation();
}

// For a floor or a canary that is at least as high.
void EndCanary(pb::Record& record, uint64_t successor) {
  const uint64_t id = record.canary().generation().id();
  if (id == 0 || id > successor) return;
  for (pb::HistoryEntry& entry : *record.mutable_history()) {
    if (entry.claim().generation().id() != id || id == successor) continue;
    entry.set_outcome(pb::HistoryEntry::RETREATED);
    entry.set_retreat_reason(record.canary().retreat_reason());
  }
  record.clear_canary();
  if (record.staged().id() == id) ClearStaged(record);
}

// etcd has lost its terms, and callers may have its id. So it can be neither resumed nor dropped.
void RestoreCanary(pb::Record& record, const GenerationKey& canary) {
  EndCanary(record, canary.id);
  if (record.has_staged() && (record.staged().id() <= canary.id || !StagedIsRollback(record)))
    WithdrawStaged(record, pb::HistoryEntry::SUPERSEDED);
  *record.mutable_canary()->mutable_generation() = RefOf(canary);
  if (!record.has_staged()) *record.mutable_staged() = RefOf(canary);
  SetOutcome(record, canary.id, pb::HistoryEntry::CANARY);
  if (FindInHistory(record, canary.id) == nullptr) record.set_history_stale(true);
  OrderRetreat(record, "etcd had forgotten it");
}

// It has no manifests and no percentage.
Fence AcknowledgedFence(const pb::Record& record) {
  return {{record.acknowledged()},
          record.acknowledged_takedowns(),
          {record.announced_canary()},
          {record.announced_phase()}};
}

// Gateways never go back to an earlier phase, so the record follows them.
void RestorePhase(pb::Record& record, pb::Canary::Phase phase) {
  if (phase == pb::Canary::CLOSED) return OrderRetreat(record, "that was ordered before etcd went back");
  // A share opens only after its canary has been announced.
  record.set_announced_canary(record.canary().generation().id());
  record.clear_announced_phase();
}

void RaiseFloor(pb::Record& record, const GenerationKey& floor) {
  EndCanary(record, floor.id);
  *record.mutable_predecessor() = record.floor();
  *record.mutable_floor() = RefOf(floor);
  // An entry with its id and other content came through a copy of the store.
  const pb::HistoryEntry* entry = FindInHistory(record, floor.id);
  if (entry != nullptr && KeyOf(entry->claim().generation()) != floor) {
    record.mutable_history()->erase(
        std::ranges::find(record.history(), entry, [](auto& one) { return &one; }));
  }
  SetOutcome(record, floor.id, pb::HistoryEntry::COMMITTED);
}

}  // namespace

void Fence::Raise(const Fence& other) {
  if (other.floor.id > floor.id) floor = other.floor;
  takedowns = std::max(takedowns, other.takedowns);
  if (!KnowsCanaryOf(other)) {
    canary = other.canary;
    share = other.share;
  }
  if (canary.id <= floor.id) *this = {floor, takedowns};
}

bool Fence::KnowsCanaryOf(const Fence& other) const {
  return floor.id >= other.canary.id ||
         std::pair(canary.id, share.phase) >= std::pair(other.canary.id, other.share.phase);
}

GenerationKey KeyOf(const pb::GenerationRef& generation) {
  return {generation.id(), generation.manifest(), generation.shards()};
}

pb::GenerationRef RefOf(const GenerationKey& generation) {
  pb::GenerationRef ref;
  ref.set_id(generation.id);
  ref.set_manifest(generation.manifest);
  ref.set_shards(generation.shards);
  return ref;
}

TakedownKey KeyOf(const pb::TakedownRef& takedowns) { return {takedowns.version(), takedowns.digest()}; }

pb::TakedownRef TakedownRefOf(const TakedownKey& takedowns) {
  pb::TakedownRef ref;
  ref.set_version(takedowns.version);
  ref.set_digest(takedowns.digest);
  return ref;
}

TakedownKey TakedownsInForce(const pb::Record& record) {
  const TakedownKey bound = KeyOf(record.takedowns_bound());
  return bound.version == record.takedowns() ? bound : TakedownKey{record.takedowns()};
}

void SetTakedownsInForce(pb::Record& record, const TakedownKey& takedowns) {
  record.set_takedowns(takedowns.version);
  *record.mutable_takedowns_bound() = TakedownRefOf(takedowns);
  record.clear_takedowns_offered();
}

Fence FenceOf(const pb::Record& record) {
  return {KeyOf(record.floor()), record.takedowns(), KeyOf(record.canary().generation()), ShareOf(record)};
}

Fence FenceOf(const pb::NodeStatus& node) {
  return {KeyOf(node.floor()), node.takedowns(), KeyOf(node.canary()), {node.canary_report().phase()}};
}

Duration AcknowledgementWait(const pb::ClusterConfig& config) {
  // A tenth more, because a gateway's clock may run that much slower than ours.
  return (PermitLife(config) + RequestLife(config)) * 11 / 10;
}

Duration PermitLife(const pb::ClusterConfig& config) { return std::chrono::milliseconds(config.permit_ms()); }

Duration RequestLife(const pb::ClusterConfig& config) {
  return std::chrono::milliseconds(config.request_ms());
}

absl::StatusOr<pb::Record> ParseRecord(std::string_view value) {
  pb::Record record;
  if (!record.ParseFromString(value)) {
    return absl::DataLossError("the record in etcd is damaged; run `genpin recover`");
  }
  if (record.format() < kControlFormat || record.format() > kNewestRecordFormat)
    RETURN_IF_ERROR(CheckFormat("the record in etcd", record.format(), kNewestRecordFormat));
  // A command from before 0.3.0 does not know these two, and leaves them to the next generation that it
  // stages.
  if (const pb::HistoryEntry* staged = FindInHistory(record, record.staged().id());
      staged != nullptr && staged->questions() == 0) {
    record.clear_objections();
    record.clear_accepted();
  }
  return record;
}

pb::Record NewRecord(const pb::ClusterConfig& config) {
  pb::Record record;
  record.set_format(kRecordFormat);
  *record.mutable_config() = config;
  return record;
}

std::string NewClusterId(uint64_t random) { return absl::StrCat(absl::Hex(random, absl::kZeroPad16)); }

const std::string& PublicId(const pb::Record& record) {
  return record.public_id().empty() ? record.config().cluster_id() : record.public_id();
}

absl::Status CheckSameCluster(const pb::Record& record, const pb::ClusterConfig& config) {
  if (record.config().cluster_id() == config.cluster_id()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("etcd belongs to cluster ", record.config().cluster_id(), " but the store to ",
                   config.cluster_id(), "; check --etcd and --store. Each cluster needs an etcd of its own"));
}

absl::Status CheckUpgraded(const pb::Record& record, std::string_view what, uint32_t format) {
  if (record.format() >= format) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(what, " needs every node and controller to run ",
                                                    format == kRecordFormat ? "0.6.0" : "0.8.0",
                                                    " or later; finish the upgrade, which "
                                                    "`genpin status` shows, and try again a minute later"));
}

bool IsAcknowledged(const pb::Record& record, const Fence& fence) {
  return AcknowledgedFence(record).Covers(fence);
}

const pb::HistoryEntry* FindInHistory(const pb::Record& record, uint64_t id) {
  for (const pb::HistoryEntry& entry : record.history()) {
    if (entry.claim().generation().id() == id) return &entry;
  }
  return nullptr;
}

bool HasServed(const pb::HistoryEntry& entry) {
  return entry.outcome() == pb::HistoryEntry::COMMITTED || entry.outcome() == pb::HistoryEntry::ACKNOWLEDGED;
}

void TrimHistory(pb::Record& record) {
  auto& history = *record.mutable_history();
  while (history.size() > kHistoryLength) {
    history.erase(std::ranges::find_if(history, [&](const pb::HistoryEntry& entry) {
      const uint64_t id = entry.claim().generation().id();
      return id == 0 || (id != record.floor().id() && id != record.staged().id() &&
                         id != record.canary().generation().id());
    }));
  }
}

pb::Claim ClaimInHistory(const pb::Record& record, const pb::GenerationRef& generation) {
  const pb::HistoryEntry* entry = FindInHistory(record, generation.id());
  pb::Claim claim = entry == nullptr ? pb::Claim() : entry->claim();
  *claim.mutable_generation() = generation;
  return claim;
}

bool IsSameClaim(const pb::Claim& a, const pb::Claim& b) {
  // The time stands in for the token of an earlier release's command.
  return KeyOf(a.generation()) == KeyOf(b.generation()) && a.token() == b.token() &&
         a.time().seconds() == b.time().seconds();
}

uint64_t HighestId(const pb::Record& record) {
  const uint64_t last = record.history().empty() ? 0 : record.history().rbegin()->claim().generation().id();
  return std::max({record.floor().id(), record.staged().id(), last});
}

bool StagedIsRollback(const pb::Record& record) {
  const pb::HistoryEntry* entry = FindInHistory(record, record.staged().id());
  return entry != nullptr && entry->claim().rollback_of() != 0;
}

absl::Status StageIn(pb::Record& record, const pb::Claim& claim, bool cost_accepted) {
  if (const uint64_t highest = HighestId(record); claim.generation().id() <= highest) {
    return absl::AbortedError(absl::StrCat("generation ", highest, " was staged first, and supersedes it"));
  }
  if (record.has_staged()) WithdrawStaged(record, pb::HistoryEntry::SUPERSEDED);
  *record.mutable_staged() = claim.generation();
  record.set_cost_accepted(cost_accepted);
  *record.add_history()->mutable_claim() = claim;
  TrimHistory(record);
  return absl::OkStatus();
}

void WithdrawStaged(pb::Record& record, pb::HistoryEntry::Outcome outcome) {
  CHECK(record.has_staged());
  if (!StagedIsCanary(record)) SetOutcome(record, record.staged().id(), outcome);
  ClearStaged(record);
}

void CommitStaged(pb::Record& record) {
  CHECK_GT(record.staged().id(), record.floor().id());
  RaiseFloor(record, KeyOf(record.staged()));
  ClearStaged(record);
}

void MakeStagedTheCanary(pb::Record& record) {
  CHECK(record.has_staged() && !record.has_canary());
  *record.mutable_canary()->mutable_generation() = record.staged();
  *record.mutable_canary()->mutable_terms() = record.staged_terms();
  SetOutcome(record, record.staged().id(), pb::HistoryEntry::CANARY);
  const bool fewer_copies = record.fewer_copies_accepted();
  ClearStaged(record);
  record.set_fewer_copies_accepted(fewer_copies);
}

void Acknowledge(pb::Record& record, const Fence& fence) {
  CHECK(FenceOf(record).Covers(fence));
  Fence acknowledged = AcknowledgedFence(record);
  acknowledged.Raise(fence);
  record.set_acknowledged(acknowledged.floor.id);
  record.set_acknowledged_takedowns(acknowledged.takedowns);
  record.set_announced_canary(acknowledged.canary.id);
  record.set_announced_phase(acknowledged.share.phase);
  SetOutcome(record, fence.floor.id, pb::HistoryEntry::ACKNOWLEDGED);
}

void CatchUp(pb::Record& record, const Fence& committed) {
  record.set_takedowns(std::max(record.takedowns(), committed.takedowns));
  // It would return to the model of a floor that is long gone, which nobody has asked for.
  if (StagedIsRetreat(record) && !FenceOf(record).Covers(committed))
    WithdrawStaged(record, pb::HistoryEntry::SUPERSEDED);
  if (committed.floor.id > record.floor().id()) {
    if (record.has_staged() && record.staged().id() <= committed.floor.id)
      WithdrawStaged(record, pb::HistoryEntry::UNKNOWN);
    RaiseFloor(record, committed.floor);
    record.set_history_stale(true);
  }
  if (committed.canary.id > FenceOf(record).newest()) RestoreCanary(record, committed.canary);
  if (!FenceOf(record).KnowsCanaryOf(committed)) RestorePhase(record, committed.share.phase);
}

}  // namespace genpin
