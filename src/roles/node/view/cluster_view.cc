#include "roles/node/view/cluster_view.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/log/log.h"
#include "absl/random/random.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/keys.h"
#include "rollout/record/lineup.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Longer than a controller takes to take over from another.
constexpr Duration kPlannerPatience = 12s;
// No turn can reach a gateway that etcd does not answer, and it refuses all requests while it waits. Replicas
// are as patient as ever, since they are far more, and each has far more to fetch.
constexpr Duration kGatewayPatienceWithEtcd = 2s;
// With no controller, nobody gives out turns at the store, so a node that repairs its floor reads slowly.
constexpr uint64_t kUnplannedBytesPerSecond = 32 << 20;
// A gateway that waits for its rank takes itself for one of so many, so that it does not dial every replica.
constexpr uint32_t kPresumedGateways = 64;
// A replica that etcd tells nothing looks for a new floor this often.
constexpr Duration kReplicaStoreInterval = 15s;

std::pair<uint64_t, uint32_t> CopyOf(const pb::FetchOrder& order) {
  return {order.generation(), order.shard()};
}

}  // namespace

bool ClusterView::Snapshot::Urgent(uint64_t id) const {
  return id == ids.floor || id == fence.canary.id || ids.floor == 0 ||
         (staged_is_rollback && !staged_is_unhurried);
}

GenerationKey ClusterView::Snapshot::Wanted(uint64_t id) const {
  if (id == fence.floor.id) return fence.floor;
  if (id != ids.staged) return {};
  return id == fence.canary.id ? fence.canary : staged;
}

std::vector<uint32_t> ClusterView::Snapshot::ShardsOf(const GenerationKey& key) const {
  return HeldCopies(*assignment, key.id, ShardCount(key), Cramped(key));
}

bool ClusterView::Snapshot::Holds(const GenerationKey& key, uint32_t shard) const {
  return Cramped(key) ? absl::c_binary_search(LayoutOf(*assignment, ShardCount(key)).shards(), shard)
                      : HoldsCopy(*assignment, key.id, ShardCount(key), shard);
}

ClusterView::ClusterView(bool gateway, pb::Identity identity, Serving& serving, Wakeups& wakeups)
    : gateway_(gateway),
      identity_(std::move(identity)),
      serving_(serving),
      wakeups_(wakeups),
      assignment_(std::make_shared<pb::Assignment>(gateway ? pb::Assignment() : identity_.assignment())),
      rank_{absl::Uniform(absl::InsecureBitGen(), 0U, kPresumedGateways), kPresumedGateways},
      rank_due_(Now() + kPlannerPatience) {
  ListReplicas();
  Publish();
}

absl::Status ClusterView::HearRecord(const pb::Record& record, Instant began, bool wrote,
                                     const ModelName& model) {
  const absl::MutexLock lock(mutex_);
  RETURN_IF_ERROR(Join(record.config(), "etcd"));
  if (model.is_default()) {
    record_heard_ = began;
    if (record.format() >= kRecordFormat && !std::exchange(upgraded_, true)) wakeups_.takedown_relay.Notify();
    recorded_id_ = PublicId(record);
    if (store_.HearFacts(record.store())) NoteStanding();
    LearnTakedowns(record);
    // Under one number, a copy of the store may have other routes, as may a lineup that has been lost.
    if (record.lineup().version() >= lineup_->version() &&
        record.lineup().SerializeAsString() != lineup_->SerializeAsString())
      LearnLineup(record.lineup());
    recorded_lineup_ = std::max(recorded_lineup_, record.lineup().version());
  }
  if (!lines_.contains(model)) return absl::OkStatus();
  Line& line = lines_.at(model);
  Learn(line, FenceOf(record));
  line.recorded.Raise(FenceOf(record));
  if (wrote) {
    line.etcd_renewed = began;
    Finish(line, {.began = began, .etcd = FenceOf(record)});
  }
  if (wrote && gateway_ && model.is_default()) {
    for (Line& other : std::views::values(lines_)) other.permit->KeepUnbroken(line.permit->expiry(), Now());
  }

  const RolloutIds before = line.ids;
  line.ids.HearRecord(record.floor().id(), record.staged().id(), record.acknowledged(),
                      record.predecessor().id());
  for (const pb::HistoryEntry& entry : record.history()) line.Remember(entry.claim().generation().id());
  line.staged = KeyOf(record.staged());
  if (gateway_ && record.has_trial() && record.epoch() != line.epoch)
    wakeups_.heartbeat.Notify();  // to echo it
  line.epoch = record.epoch();
  line.forgotten = record.forgotten();
  line.staged_is_held = record.has_held_at();
  line.staged_is_rollback = StagedIsRollback(record);
  line.trial_gateways.clear();
  for (const pb::Trial::Gateway& gateway : record.trial().gateways())
    line.trial_gateways.push_back(gateway.incarnation());
  if (line.ids != before) wakeups_.keeper.Notify();
  Publish();
  return absl::OkStatus();
}

absl::Status ClusterView::HearStore(const pb::ClusterConfig& config, const Fence& fence, Instant began,
                                    const ModelName& model) {
  const absl::MutexLock lock(mutex_);
  RETURN_IF_ERROR(Join(config, "the store"));
  if (model.is_default()) store_heard_ = began;
  if (!lines_.contains(model)) return absl::OkStatus();
  Line& line = lines_.at(model);
  Learn(line, fence);
  // With all that we know, since this store may be a copy that is behind.
  Finish(line, {.began = store_.OnCopy() ? std::min(began, line.etcd_renewed) : began, .store = line.fence});
  Publish();
  return absl::OkStatus();
}

absl::Status ClusterView::HearLineup(const pb::ClusterConfig& config, const pb::Lineup& lineup) {
  const absl::MutexLock lock(mutex_);
  RETURN_IF_ERROR(Join(config, "the store"));
  if (lineup.version() > lineup_->version()) LearnLineup(lineup);
  lineup_missed_ = false;
  Publish();
  return absl::OkStatus();
}

void ClusterView::MissLineup() {
  const absl::MutexLock lock(mutex_);
  lineup_missed_ = true;
}

void ClusterView::HearPlan(pb::NodePlan plan) {
  std::ranges::stable_sort(*plan.mutable_orders(), {}, CopyOf);
  const absl::MutexLock lock(mutex_);
  if (plan.SerializeAsString() == plan_.SerializeAsString()) return;
  plan_ = std::move(plan);
  if (plan_.rank().gateways() != 0) {
    rank_ = {plan_.rank().rank(), plan_.rank().gateways()};
    rank_due_ = Instant::max();
    Publish();
  }
  if (plan_.has_assignment() && plan_.assignment().version() >= assignment_->version()) {
    assignment_ = std::make_shared<pb::Assignment>(plan_.assignment());
    wakeups_.heartbeat.Notify();
  }
  wakeups_.keeper.Notify();
}

void ClusterView::HearPlanner() {
  const absl::MutexLock lock(mutex_);
  planner_heard_ = Now();
}

void ClusterView::HearMembers(const std::vector<Etcd::Entry>& changes) {
  const absl::MutexLock lock(directory_mutex_);
  if (directory_.Apply(changes, Now())) serving_.SetReplicas(directory_.Entries());
}

void ClusterView::HearAddress(std::string address, bool stated) {
  const absl::MutexLock lock(mutex_);
  if (!store_.HearAddress(std::move(address), stated)) return;
  NoteStanding();
  Publish();
}

void ClusterView::HearTokens(StoreStanding::Tokens found) {
  const absl::MutexLock lock(mutex_);
  if (!store_.HearTokens(std::move(found))) return;
  NoteStanding();
  Publish();
}

void ClusterView::NoteStanding() {
  for (Wakeup* const wakeup : {&wakeups_.store_witness, &wakeups_.heartbeat, &wakeups_.takedown_follower})
    wakeup->Notify();
}

bool ClusterView::AheadOfEtcd() const {
  return lineup_->version() > recorded_lineup_ ||
         std::ranges::any_of(std::views::values(lines_),
                             [](const Line& line) { return line.fence != line.recorded; });
}

void ClusterView::HearRoster(const pb::Roster& roster) {
  {
    const absl::MutexLock lock(mutex_);
    if (std::exchange(rostered_id_, roster.public_id()) != roster.public_id()) Publish();
  }
  const absl::MutexLock lock(directory_mutex_);
  if (directory_.Add(roster, Now())) serving_.SetReplicas(directory_.Entries());
}

void ClusterView::ApplyTakedowns(Takedowns list) {
  const absl::MutexLock lock(mutex_);
  takedowns_ = std::move(list);
  Line& line = first();
  if (!line.permit) return Publish();
  line.permit->Applied(takedowns_.version);
  // Under a stream of takedowns, every new renewal would name a list that is still to be read.
  for (const Renewal& renewal : std::exchange(line.waiting_renewals, {})) Finish(line, renewal);
  Publish();
  wakeups_.heartbeat.Notify();
}

void ClusterView::JudgeTakedowns(bool stray) {
  const absl::MutexLock lock(mutex_);
  if (std::exchange(takedowns_stray_, stray) != stray) Publish();
}

ClusterView::Shared ClusterView::ReadShared() const {
  const absl::MutexLock lock(mutex_);
  return SharedPart();
}

ClusterView::Snapshot ClusterView::Read(const ModelName& model) const {
  const absl::MutexLock lock(mutex_);
  return lines_.contains(model) ? SnapshotOf(lines_.at(model)) : SnapshotOf({});
}

ClusterView::Snapshot ClusterView::ReadFor(uint64_t id) const {
  const absl::MutexLock lock(mutex_);
  return SnapshotOf(LineFor(id));
}

std::vector<ModelName> ClusterView::Models() const {
  const absl::MutexLock lock(mutex_);
  const auto names = std::views::keys(lines_);
  return {names.begin(), names.end()};
}

const ClusterView::Line& ClusterView::LineFor(uint64_t id) const {
  for (const Line& line : std::views::values(lines_)) {
    if (id == line.ids.floor || id == line.ids.staged || id == line.fence.canary.id) return line;
  }
  return first();
}

ClusterView::Snapshot ClusterView::SnapshotOf(const Line& line) const {
  Snapshot snapshot{
      .heard = line.heard,
      .ids = line.ids,
      .fence = line.fence,
      .staged = line.staged,
      .epoch = line.epoch,
      .staged_is_held = line.staged_is_held,
      .staged_is_rollback = line.staged_is_rollback,
      .staged_is_unhurried = absl::c_linear_search(plan_.unhurried_rollbacks(), line.ids.staged),
      .staged_is_cramped = absl::c_linear_search(plan_.cramped_for(), line.ids.staged),
      .forgotten = line.forgotten,
      .trial_gateways = line.trial_gateways};
  static_cast<Shared&>(snapshot) = SharedPart();
  // Until its retreat is committed, only the canary meets its callers' `min_generation`. So it comes first.
  if (gateway_ && serving_.starting() && line.fence.canary.id != 0)
    snapshot.ids.staged = line.fence.canary.id;
  return snapshot;
}

ClusterView::Shared ClusterView::SharedPart() const {
  Shared snapshot;
  snapshot.upgraded = upgraded_;
  snapshot.lineup = lineup_->version();
  snapshot.store = store_;
  snapshot.assignment = assignment_;
  snapshot.takedowns_bound = takedowns_bound_;
  snapshot.takedowns_offered = takedowns_offered_;
  snapshot.takedown_sources = takedown_sources_;
  const uint64_t takedowns = first().fence.takedowns;
  snapshot.takedowns_wanted =
      takedowns_bound_.version == takedowns ? takedowns_bound_ : TakedownKey{takedowns};
  if (config_) {
    snapshot.cluster_id = config_->cluster_id();
    snapshot.usual_shards = config_->shards();
  }
  if (const std::optional<Permit>& permit = first().permit; permit) {
    snapshot.takedowns_applied = permit->applied();
    snapshot.renew_interval = permit->renew_interval();
  }
  return snapshot;
}

absl::Status ClusterView::CheckReplicas() const {
  const absl::MutexLock lock(directory_mutex_);
  if (const std::optional<uint32_t> shard =
          directory_.OnlyInOtherReleases(serving_.FloorOf(ModelName::Default()))) {
    return absl::UnavailableError(
        absl::StrCat("only replicas of another release hold shard ", *shard, "; see genpin status"));
  }
  if (!serving_.replicas()->empty()) return absl::OkStatus();
  return absl::UnavailableError("this gateway knows of no replica; check that it reaches etcd");
}

std::optional<pb::FetchOrder> ClusterView::OrderFor(uint64_t id, std::optional<uint32_t> shard,
                                                    const std::vector<std::string>& failed) const {
  const absl::MutexLock lock(mutex_);
  for (const pb::FetchOrder& order :
       std::ranges::equal_range(plan_.orders(), std::pair(id, shard.value_or(0)), {}, CopyOf)) {
    if (!absl::c_linear_search(failed, order.peer_address())) return order;
  }
  // Every node lacks a staged generation, and none can serve it before a controller commits it. So it waits.
  const Fence& fence = LineFor(id).fence;
  if (id != fence.floor.id && id != fence.canary.id) return std::nullopt;
  const bool without_etcd = gateway_ && Now() - record_heard_ >= kGatewayPatienceWithEtcd;
  const bool retreats = id == fence.canary.id && id != LineFor(id).ids.staged;  // No plan has it any more.
  if (!without_etcd && !(gateway_ && retreats) && Now() - planner_heard_ < kPlannerPatience)
    return std::nullopt;
  pb::FetchOrder unplanned;
  unplanned.set_generation(id);
  unplanned.set_bytes_per_second(kUnplannedBytesPerSecond);
  return unplanned;
}

Duration ClusterView::StoreDueIn() const {
  const absl::MutexLock lock(mutex_);
  const Instant now = Now();
  // Every node reads the store once, so that a restored etcd cannot hide the floor from it.
  if (!store_heard_) return 0s;
  if (!first().permit)
    return std::max({record_heard_, planner_heard_, *store_heard_}) + kReplicaStoreInterval - now;
  Duration due = Duration::max();
  for (const Line& line : std::views::values(lines_)) due = std::min(due, line.permit->StoreDueIn(now));
  return due;
}

absl::Status ClusterView::Join(const pb::ClusterConfig& config, std::string_view source) {
  const std::string& own = config_ ? config_->cluster_id() : identity_.cluster_id();
  if (!own.empty() && own != config.cluster_id()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s belongs to cluster %s, but this node to cluster %s; correct --etcd and --store, since each "
        "cluster needs an etcd of its own, or restart with an empty --data-dir to join that cluster",
        source, config.cluster_id(), own));
  }
  if (config_) return absl::OkStatus();
  LOG(INFO) << "joined cluster " << config.cluster_id();
  config_ = config;
  if (gateway_) first().permit.emplace(PermitLife(config));
  if (!gateway_ && identity_.has_shard() && assignment_->layouts().empty()) {
    pb::Assignment assignment;
    pb::Assignment::Layout& layout = *assignment.add_layouts();
    layout.set_shard_count(config.shards());
    layout.add_shards(identity_.shard());
    assignment_ = std::make_shared<pb::Assignment>(std::move(assignment));
  }
  ListReplicas();
  wakeups_.heartbeat.Notify();
  wakeups_.store_reader.Notify();
  wakeups_.takedown_scout.Notify();
  wakeups_.keeper.Notify();
  return absl::OkStatus();
}

void ClusterView::Finish(Line& line, const Renewal& renewal) {
  const Instant now = Now();
  if (!line.permit || line.permit->Finish(renewal, now)) return;
  const Duration life = PermitLife(*config_);
  std::erase_if(line.waiting_renewals, [&](const Renewal& old) { return old.began + life <= now; });
  // After a gap, etcd's word does not count, and must not come to count because of a later renewal.
  if (renewal.store || line.permit->Held(now)) line.waiting_renewals.push_back(renewal);
}

void ClusterView::Learn(Line& line, const Fence& fence) {
  if (!std::exchange(line.heard, true)) wakeups_.keeper.Notify();
  if (line.fence.Covers(fence)) return;
  if (fence.takedowns > line.fence.takedowns) wakeups_.takedown_follower.Notify();
  line.fence.Raise(fence);
  line.ids.HearFloor(line.fence.floor.id);
  line.ids.HearCanary(line.fence.canary.id);
  for (const uint64_t id : {line.ids.floor, line.ids.canary}) line.Remember(id);
  wakeups_.heartbeat.Notify();
  wakeups_.keeper.Notify();
}

void ClusterView::LearnLineup(const pb::Lineup& lineup) {
  lineup_ = std::make_shared<const pb::Lineup>(lineup);
  std::erase_if(lines_, [&](const auto& one) { return !CheckHasModel(lineup, one.first.text()).ok(); });
  for (const ModelName& model : OtherModels(lineup)) {
    if (Line& line = lines_[model]; gateway_ && !line.permit)
      line.permit.emplace(PermitLife(*config_), lineup_missed_ ? Instant::min() : first().permit->expiry());
  }
  wakeups_.heartbeat.Notify();
  wakeups_.store_reader.Notify();
  wakeups_.keeper.Notify();
}

void ClusterView::LearnTakedowns(const pb::Record& record) {
  takedowns_acknowledged_ = std::max(takedowns_acknowledged_, record.acknowledged_takedowns());
  std::optional<TakedownKey> offered;
  if (record.format() >= kRecordFormat) offered = KeyOf(record.takedowns_offered());
  if (takedowns_call_ != record.takedowns_call() || takedowns_offered_ != offered) {
    wakeups_.takedown_scout.Notify();
    wakeups_.takedown_relay.Notify();
  }
  takedowns_call_ = record.takedowns_call();
  takedowns_offered_ = std::move(offered);
  if (!std::ranges::equal(takedown_sources_, record.takedown_sources())) wakeups_.takedown_relay.Notify();
  takedown_sources_.assign(record.takedown_sources().begin(), record.takedown_sources().end());
  const TakedownKey bound = KeyOf(record.takedowns_bound());
  if (bound.version < takedowns_bound_.version || bound == takedowns_bound_) return;
  takedowns_bound_ = bound;
  wakeups_.takedown_relay.Notify();
  wakeups_.takedown_follower.Notify();
}

Serving::ModelTerms ClusterView::Line::Terms() const {
  return {fence.floor, fence.canary, fence.share.percent, permit ? permit->expiry() : Instant::min(), recent};
}

void ClusterView::Line::Remember(uint64_t id) {
  const auto place = std::ranges::lower_bound(recent, id);
  if (id == 0 || (place != recent.end() && *place == id)) return;
  recent.insert(place, id);
  if (std::ssize(recent) > 4L * kHistoryLength) recent.erase(recent.begin());
}

void ClusterView::ListReplicas() {
  const absl::MutexLock lock(directory_mutex_);
  directory_.Follow(config_.value_or(pb::ClusterConfig()));
  serving_.SetReplicas(directory_.Entries());
}

void ClusterView::Publish() {
  Serving::Terms terms{first().Terms()};
  for (const auto& [model, line] : lines_ | std::views::drop(1)) terms.others[model] = line.Terms();
  terms.lineup = lineup_;
  terms.takedowns = takedowns_;
  if (config_) {
    terms.cluster_id = config_->cluster_id();
    terms.public_id = !recorded_id_.empty()   ? recorded_id_
                      : !rostered_id_.empty() ? rostered_id_
                                              : terms.cluster_id;
    terms.request_life = RequestLife(*config_);
  }
  terms.lacks_takedowns = takedowns_stray_ || takedowns_.version < takedowns_acknowledged_ ||
                          takedowns_.key().Contradicts(takedowns_bound_);
  terms.astray = store_.OnCopy() && AheadOfEtcd();
  if (Now() < rank_due_) terms.rank = rank_;
  terms.list_old_at = record_heard_ + keys::kNodeLease;
  serving_.Set(std::move(terms));
}

}  // namespace genpin
