#include "roles/controller/cutover/rollout_driver.h"

#include <algorithm>

#include "absl/log/log.h"
#include "absl/time/clock.h"
#include "base/status.h"
#include "rollout/items/stored_schema.h"
#include "rollout/record/canary.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/inventory.h"
#include "rollout/record/store/own_store.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kEtcdTimeout{3};
// Nodes usually show a restored etcd at once. The store shows it when they have all restarted too.
constexpr std::chrono::seconds kStoreLookInterval{10};
constexpr std::chrono::seconds kWrongStoreLookInterval{1};
// Either the command or this controller was given a copy of the store. By then this one has given way, and
// another has had its turn.
constexpr std::chrono::seconds kUnclaimedPatience{25};
// More than any run of steps needs. It ends a contest with another controller.
constexpr int kMostSteps = 12;

}  // namespace

bool NodesMayBeReturning(const ClusterState& state, Duration led_for) {
  const auto is_listed = [&](const Plans::value_type& plan) { return state.nodes.contains(plan.first); };
  return led_for < keys::kNodeLease && !std::ranges::all_of(state.plans, is_listed);
}

RolloutDriver::RolloutDriver(Etcd& etcd, StoreLayout catalog, Environment& environment, Prober prober,
                             GapFinder find_gap, BakeReader read_bake)
    : etcd_(etcd),
      catalog_(catalog),
      environment_(environment),
      prober_(std::move(prober)),
      find_gap_(std::move(find_gap)),
      read_bake_(std::move(read_bake)) {}

absl::StatusOr<step::Wait> RolloutDriver::Advance(const LiveNodes& live, const pb::Traffic& peak,
                                                  const ViewDate& date, const Crowding& crowding) {
  if (config_.cluster_id().empty()) {
    ASSIGN_OR_RETURN(config_, catalog_.ReadConfig());
  }
  for (int steps = 0; steps < kMostSteps; ++steps) {
    RETURN_IF_ERROR(ReadRecord());
    if (steps == 0) RETURN_IF_ERROR(LookAtStore());
    ASSIGN_OR_RETURN(const std::optional<LiveNodes> sound, WithoutStrayFences(live));
    const LiveNodes& nodes = sound ? *sound : live;
    const Instant now = environment_.Now();
    if (!MayActOn(date, now)) return step::Wait{pb::WAIT_FAULT, "a newer view of etcd", /*for_view=*/true};
    memory_.Observe(record_, nodes, now);
    memory_.staged.items = find_gap_(record_);
    memory_.staged.crowding = crowding.generation == record_.staged().id() ? crowding.text : "";
    memory_.staged.bake = read_bake_();
    const Step step = NextStep(record_, nodes, peak, memory_, now, date.in_doubt);
    // This holds up neither a marker nor an acknowledgement.
    absl::Status claimed;
    if (!std::holds_alternative<step::Rewrite>(step) && !std::holds_alternative<step::WriteMarker>(step) &&
        record_.acknowledged() >= record_.floor().id()) {
      claimed = CheckStagedClaim();
    }
    const auto* wait = std::get_if<step::Wait>(&step);
    if (wait != nullptr || !claimed.ok()) BuryWithdrawn();
    RETURN_IF_ERROR(claimed);
    if (wait != nullptr) return *wait;
    RETURN_IF_ERROR(std::visit([this](const auto& chosen) { return Do(chosen); }, step));
  }
  return step::Wait{pb::WAIT_FAULT, "the record to settle"};
}

// The record is read for each step, but the view only ages, and any call may hide a pause. One from before
// another controller's last write may lack what that write rested on.
bool RolloutDriver::MayActOn(const ViewDate& date, Instant now) const {
  const uint64_t epoch = record_.epoch();
  return date.as_of >= now - kOldestToActOn &&
         (memory_.epoch == epoch || date.epoch.value_or(epoch) == epoch);
}

absl::Status RolloutDriver::LookAtStore() {
  if (environment_.Now() < next_look_) return wrong_store_;
  // Markers do not say whose they are, so the store is checked afterwards.
  const absl::StatusOr<Fence> fence = catalog_.ReadFence(config_.cluster_id(), FenceOf(record_));
  const absl::Status checked = CheckCurrentStore(catalog_, record_);
  if (checked.ok()) memory_.in_store.Raise(fence.value_or(Fence()));
  // An outage is no reason to hold up an acknowledgement whose marker is written.
  wrong_store_ = IsWrongStore(checked) ? checked : absl::OkStatus();
  next_look_ = environment_.Now() + (wrong_store_.ok() ? kStoreLookInterval : kWrongStoreLookInterval);
  return wrong_store_;
}

absl::StatusOr<bool> RolloutDriver::WasCleared(const GenerationKey& generation) const {
  const absl::StatusOr<pb::Claim> claim = catalog_.ReadClaim(generation.id);
  const absl::StatusOr<std::optional<Verdict>> verdict = catalog_.ReadVerdict(generation.id);
  for (const absl::Status& status : {claim.status(), verdict.status()}) {
    if (!IsLost(status)) RETURN_IF_ERROR(status);
  }
  return claim.ok() && catalog_.Owns(*claim) && KeyOf(claim->generation()) == generation &&
         verdict.value_or(std::nullopt) == Verdict::kCleared;
}

absl::Status RolloutDriver::LookUp(const Fence& heard) {
  Fence found;
  for (const auto part : {&Fence::floor, &Fence::canary}) {
    if ((heard.*part).id <= record_.floor().id()) continue;
    ASSIGN_OR_RETURN(const bool cleared, WasCleared(heard.*part));
    if (cleared) found.*part = heard.*part;
  }
  found.share = heard.share;
  if (heard.takedowns > record_.takedowns()) {
    ASSIGN_OR_RETURN(const uint64_t newest, TakedownLog(catalog_).Newest());
    if (newest >= heard.takedowns) found.takedowns = heard.takedowns;
  }
  RETURN_IF_ERROR(CheckCurrentStore(catalog_, record_));
  memory_.in_store.Raise(found);
  return absl::OkStatus();
}

absl::StatusOr<std::optional<LiveNodes>> RolloutDriver::WithoutStrayFences(const LiveNodes& nodes) {
  const auto is_known = [this](const Fence& heard) {
    Fence known = FenceOf(record_);
    known.Raise(memory_.in_store);
    known.Raise(memory_.stamped);
    return known.Covers(heard);
  };
  std::map<uint64_t, Fence> stray;
  std::optional<LiveNodes> sound;
  for (const auto& [name, node] : nodes) {
    const Fence heard = FenceOf(node);
    if (!BelongsTo(node, record_.config()) || is_known(heard)) continue;
    const uint64_t incarnation = node.member().incarnation();
    if (!stray_.contains(incarnation) || stray_[incarnation] != heard) {
      RETURN_IF_ERROR(LookUp(heard));
      if (is_known(heard)) continue;
      LOG(WARNING) << name << " has generation " << heard.newest() << " and takedown list " << heard.takedowns
                   << ", which this cluster has not reached; check its --store, and restart it";
    }
    stray[incarnation] = heard;
    if (!sound) sound = nodes;
    *sound->at(name).mutable_floor() = record_.floor();
    sound->at(name).set_takedowns(record_.takedowns());
    sound->at(name).clear_canary();
  }
  stray_ = std::move(stray);
  return sound;
}

absl::Status RolloutDriver::CheckStagedClaim() {
  if (!record_.has_staged() || StagedIsCanary(record_)) return absl::OkStatus();
  const uint64_t id = record_.staged().id();
  if (!staged_.stored) {
    ASSIGN_OR_RETURN(staged_.stored, catalog_.HasClaim(staged_.claim));
    staged_.next_verdict = environment_.Now() + kStoreLookInterval;
  }
  if (staged_.stored) {
    if (environment_.Now() < staged_.next_verdict) return absl::OkStatus();
    staged_.next_verdict = environment_.Now() + kStoreLookInterval;
    if (catalog_.ReadVerdict(id).value_or(std::nullopt) == Verdict::kDead)
      memory_.staged.verdict = Verdict::kDead;
    return absl::OkStatus();
  }
  const std::string why = absl::StrCat("generation ", id, " was staged through another --store than this ",
                                       "controller's, which lacks its claim");
  if (!staged_.missed_since) staged_.missed_since = environment_.Now();
  if (environment_.Now() - *staged_.missed_since >= kUnclaimedPatience) {
    RETURN_IF_ERROR(CheckCurrentStore(catalog_, record_));
    // So that the id is not used again, whatever etcd forgets.
    RETURN_IF_ERROR(catalog_.GiveVerdict(id, Verdict::kDead).status());
    pb::Record record = record_;
    WithdrawStaged(record, pb::HistoryEntry::ABORTED);
    for (pb::HistoryEntry& entry : *record.mutable_history()) {
      if (entry.claim().generation().id() == id) entry.set_unclaimed(true);
    }
    RETURN_IF_ERROR(Do(step::Rewrite{record, why + "; withdrew it"}));
  }
  return absl::FailedPreconditionError(why);
}

// The command may have given its verdict in a copy of the store, and a restored etcd forgets the withdrawal.
// So it reports success only when the record says that this has been done.
void RolloutDriver::BuryWithdrawn() {
  std::optional<pb::Record> record;
  for (int index = 0; index < record_.history_size() && environment_.Now() >= next_burial_; ++index) {
    const pb::HistoryEntry& entry = record_.history(index);
    const uint64_t id = entry.claim().generation().id();
    const bool withdrawn =
        entry.outcome() == pb::HistoryEntry::ABORTED || entry.outcome() == pb::HistoryEntry::SUPERSEDED;
    if (!withdrawn || entry.buried() || id <= record_.floor().id() || cleared_.contains(id)) continue;
    const absl::StatusOr<Verdict> given = catalog_.GiveVerdictOn(entry.claim(), Verdict::kDead);
    // What this store has no claim for is never committed.
    if (!given.ok() && !absl::IsFailedPrecondition(given.status())) {
      next_burial_ = environment_.Now() + kStoreLookInterval;
    } else if (given.value_or(Verdict::kDead) == Verdict::kCleared) {
      cleared_.insert(id);
    } else {
      if (!record) record = record_;
      record->mutable_history(index)->set_buried(true);
    }
  }
  cleared_.erase(cleared_.begin(), cleared_.upper_bound(record_.floor().id()));
  if (record) Do(step::Rewrite{*std::move(record)}).IgnoreError();  // the next call tries again
}

absl::Status RolloutDriver::ReadRecord() {
  ASSIGN_OR_RETURN(const Etcd::Result result,
                   etcd_.Run({.reads = {keys::Record(catalog_.model())}}, kEtcdTimeout));
  const std::optional<std::string> value = result.Find(keys::Record(catalog_.model()));
  if (!value) return NoRecordError();
  if (value_.empty() || *value != value_) {
    ASSIGN_OR_RETURN(record_, ParseRecord(*value));
    value_ = *value;
    if (retreat_ && (!record_.has_canary() || HighestId(record_) >= retreat_->generation().id()))
      retreat_.reset();
    // After a restore of etcd, another generation may be staged under the same id.
    if (pb::Claim claim = ClaimInHistory(record_, record_.staged()); !IsSameClaim(claim, staged_.claim)) {
      staged_ = {.claim = std::move(claim)};
      memory_.staged = {};
    }
  }
  return CheckSameCluster(record_, config_);
}

absl::Status RolloutDriver::Do(const step::Rewrite& step) {
  pb::Record record = step.record;
  record.set_epoch(environment_.Random());
  const std::string value = record.SerializeAsString();
  ASSIGN_OR_RETURN(const Etcd::Result result, etcd_.Run({.expect = {{keys::Record(catalog_.model()), value_}},
                                                         .writes = {{keys::Record(catalog_.model()), value}},
                                                         .reads = {keys::Record(catalog_.model())}},
                                                        kEtcdTimeout));
  // The epoch is ours alone, so this also knows a first attempt whose reply was lost.
  if (result.Find(keys::Record(catalog_.model())) != value) return absl::OkStatus();
  memory_.Wrote(record_, record);
  LOG_IF(INFO, !step.news.empty()) << step.news;
  return absl::OkStatus();
}

absl::Status RolloutDriver::Do(const step::WriteMarker& step) {
  RETURN_IF_ERROR(CheckCurrentStore(catalog_, record_));
  // A marker in a copy of the store would not reach the gateways that go by the store alone.
  if (step.fence.takedowns > record_.acknowledged_takedowns())
    RETURN_IF_ERROR(TakedownLog(catalog_).WriteHead(TakedownsInForce(record_)));
  RETURN_IF_ERROR(catalog_.WriteMarker(step.fence, config_.cluster_id()));
  const Instant marked = environment_.Now();
  // So what is acknowledged is known to have served, whatever the store loses. Only an outage is waited out:
  // a full store must take markers, and the clean-up enters the generation later.
  if (step.fence.newest() > std::max(record_.acknowledged(), record_.announced_canary())) {
    const absl::Status entered = ChangeInventory(catalog_).status();
    if (absl::IsUnavailable(entered) || absl::IsDeadlineExceeded(entered)) return entered;
  }
  memory_.marks.push_back({step.fence, marked});
  return absl::OkStatus();
}

absl::Status RolloutDriver::Do(const step::ReadProfiles& /*step*/) {
  ASSIGN_OR_RETURN(const pb::Manifest staged, catalog_.ReadManifest(record_.staged().manifest()));
  // A damaged floor must not keep out the generation that replaces it.
  const absl::StatusOr<pb::Manifest> serving = record_.floor().id() == 0
                                                   ? absl::NotFoundError("nothing serves")
                                                   : catalog_.ReadManifest(record_.floor().manifest());
  if (!absl::IsDataLoss(serving.status()) && !absl::IsNotFound(serving.status()))
    RETURN_IF_ERROR(serving.status());
  // The floor is acknowledged by now, so the store has every rollback that came before.
  ASSIGN_OR_RETURN(Precedent precedent,
                   StagedIsRollback(record_) ? Precedent() : FindPrecedent(catalog_, staged));
  memory_.staged.profiles = {.serving = ProfileOf(serving.value_or(staged)), .staged = ProfileOf(staged)};
  memory_.staged.profiles->staged.precedent = std::move(precedent);
  if (!serving.ok()) memory_.staged.profiles->serving.zeros = {};
  return absl::OkStatus();
}

absl::Status RolloutDriver::Do(const step::Probe& step) {
  const Instant began = environment_.Now();
  LiveNodes replies = prober_(step.nodes, record_.staged());
  memory_.staged.probe = {began, environment_.Now(), std::move(replies)};
  return absl::OkStatus();
}

absl::Status RolloutDriver::Do(const step::Clear& /*step*/) {
  std::string misfit;
  // `publish` has checked this, but another model or a write may have declared an attribute since.
  if (memory_.staged.profiles && !StagedIsRollback(record_)) {
    ASSIGN_OR_RETURN(misfit, DeclareServed(catalog_, memory_.staged.profiles->staged.attributes));
  }
  ASSIGN_OR_RETURN(
      memory_.staged.verdict,
      catalog_.GiveVerdictOn(staged_.claim, misfit.empty() ? Verdict::kCleared : Verdict::kDead));
  if (misfit.empty() || memory_.staged.verdict != Verdict::kDead) return absl::OkStatus();
  const uint64_t id = record_.staged().id();
  pb::Record record = record_;
  WithdrawStaged(record, pb::HistoryEntry::ABORTED);
  for (pb::HistoryEntry& entry : *record.mutable_history()) {
    if (entry.claim().generation().id() == id) entry.set_misfit(misfit);
  }
  return Do(step::Rewrite{record, absl::StrCat("withdrew generation ", id, ", since ", misfit)});
}

absl::Status RolloutDriver::Do(const step::Retreat& /*step*/) {
  if (!retreat_ || retreat_->rollback_of() != record_.floor().id()) {
    // A restored etcd may show a canary that has long ended.
    ASSIGN_OR_RETURN(const Fence marked, catalog_.ReadFence(config_.cluster_id(), FenceOf(record_)));
    RETURN_IF_ERROR(CheckCurrentStore(catalog_, record_));
    memory_.in_store.Raise(marked);
    if (!FenceOf(record_).Covers(marked)) return absl::OkStatus();
    const absl::StatusOr<pb::Claim> stored = catalog_.ReadClaim(record_.floor().id());
    if (!IsLost(stored.status())) RETURN_IF_ERROR(stored.status());
    pb::Claim claim = stored.value_or(ClaimInHistory(record_, record_.floor()));
    *claim.mutable_generation() = record_.floor();
    claim.set_rollback_of(record_.floor().id());
    claim.clear_undone_by();
    claim.set_ended_canary(record_.canary().generation().id());
    claim.set_retreat_reason(record_.canary().retreat_reason());
    claim.set_token(environment_.Random());
    claim.mutable_time()->set_seconds(absl::ToUnixSeconds(absl::Now()));
    ASSIGN_OR_RETURN(retreat_, catalog_.ClaimId(claim, HighestId(record_)));
  }
  pb::Record record = record_;
  RETURN_IF_ERROR(StageRetreat(record, *retreat_));
  return Do(step::Rewrite{record, absl::StrCat("staged generation ", record.staged().id(),
                                               ", the retreat from canary ", record_.staged().id())});
}

}  // namespace genpin
