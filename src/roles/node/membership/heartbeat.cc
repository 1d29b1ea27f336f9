#include "roles/node/membership/heartbeat.h"

#include <algorithm>
#include <utility>

#include "absl/algorithm/container.h"
#include "base/pause.h"
#include "base/random_delay.h"
#include "base/status.h"
#include "base/threads.h"
#include "roles/node/membership/listing.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/short_status.h"
#include "rollout/record/keys.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 2s;
constexpr Duration kLeaseInterval = Duration(keys::kNodeLease) / 3;
// A replica with nothing new to say still reports its load. A write costs etcd as much as a dozen
// renewals, so the more replicas there are, the less often each does.
constexpr Duration kQuietForReplica = 100ms;
constexpr Duration kShortestQuiet = 12s;
constexpr Duration kLongestQuiet = 60s;
constexpr Duration kSpreadForReplica = 10ms;
constexpr Duration kLongestSpread = 2s;
// `items set` waits for only one copy of each shard, and must not have a large fleet write at once.
constexpr Duration kLongestSpreadOfChanges = 10s;
constexpr Duration kProgressInterval = 1s;
constexpr Duration kRetryInterval = 500ms;
// Bounds the rate of exchanges, and lets changes that come close together share one.
constexpr Duration kLeastInterval = 20ms;
// A beat walks all of a replica's copies, while its loader waits. So beats take only a part of the time.
constexpr double kRestForEachBusy = 8;
constexpr Duration kLongestRest = 1s;

// Without what can wait for the next write. The floor is of use only after etcd has gone back, and that
// changes the record or ends the lease.
std::string NewsIn(pb::NodeStatus status) {
  status.clear_floor();
  status.clear_models();
  status.clear_changes_read();
  status.clear_memory_bytes();
  status.clear_requests_per_second();
  status.clear_p99_ms();
  status.clear_live_recall();
  status.clear_partial_per_second();
  status.clear_refusals();
  status.clear_route_rates();
  return status.SerializeAsString();
}

}  // namespace

Heartbeat::Heartbeat(NodeContext& node, Etcd& etcd, std::function<LoadReport()> report)
    : node_(node),
      etcd_(etcd),
      report_(std::move(report)),
      claim_(node.status.Read().member()),
      mirror_(etcd, WatchedKeys(), [this](const EtcdMirror::News& news) { OnWatched(news); }),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void Heartbeat::LookAgain() {
  if (!look_again_.exchange(true)) node_.wakeups.heartbeat.Notify();
}

void Heartbeat::Run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Instant began = BootClock::now();
    const double cpu = ThreadCpuSeconds();
    Measure();
    const absl::Status outcome = Beat();
    node_.metrics.etcd_reachable.Set(outcome.ok() ? 1 : 0);
    node_.status.SetProblem(OwnStatus::Concern::kEtcd, outcome);
    if (!outcome.ok()) look_again_ = true;
    const Instant next = outcome.ok() ? std::min({began + Interval(), quiet_until_, watched_due_.load()})
                                      : began + kRetryInterval;
    const std::chrono::duration<double> busy(node_.gateway() ? 0 : ThreadCpuSeconds() - cpu);
    const Duration least = std::clamp(std::chrono::duration_cast<Duration>(kRestForEachBusy * busy),
                                      kLeastInterval, kLongestRest);
    node_.wakeups.heartbeat.Wait(stop, next - BootClock::now());
    if (const Duration early = began + least - BootClock::now(); early > 0s) Pause(stop, early);
  }
  // If this fails, the lease runs out by itself.
  if (lease_ != 0) etcd_.RevokeLease(lease_, kRetryInterval).IgnoreError();
}

void Heartbeat::Measure() {
  const uint64_t memory = memory_.At(BootClock::now());
  const LoadReport load = report_();
  node_.answers_a_second = load.requests_per_second;
  node_.status.SetLoad(load, memory);
  if (node_.tls) node_.status.SetProblem(OwnStatus::Concern::kCertificate, CheckExpiry(*node_.watched_tls));
  node_.metrics.memory.Set(static_cast<double>(memory));
  node_.metrics.floor.Set(static_cast<double>(node_.serving.FloorOf(ModelName::Default())));
  node_.metrics.resident.Set(static_cast<double>(node_.serving.resident_count()));
  if (!node_.gateway()) return;
  node_.metrics.permit_held->Set(node_.serving.permit_held() ? 1 : 0);
  const TakedownLease lease = node_.serving.Get(&Serving::Terms::takedowns).lease;
  node_.metrics.takedown_lease->Set(static_cast<double>(lease.until));
  node_.status.SetProblem(OwnStatus::Concern::kTakedownLease, lease.CheckHolds());
}

absl::Status Heartbeat::Beat() {
  if (may_write_) RETURN_IF_ERROR(Annotate(KeepLease(), "cannot reach etcd"));
  if (BootClock::now() >= watched_due_.load()) HearWatchedRecord();
  FollowPlan();
  const pb::NodeStatus status = Shortened(node_.status.Read());
  if (std::exchange(changes_read_, status.changes_read()) != status.changes_read()) {
    const Duration spread = std::min(kSpreadForReplica * replicas_.load(), kLongestSpreadOfChanges);
    quiet_until_ = std::min(quiet_until_, BootClock::now() + RandomDelay(0s, spread));
  }
  if (ExchangeIsDue(status)) RETURN_IF_ERROR(Exchange(status));
  if (has_planner_) node_.view.HearPlanner();
  return absl::OkStatus();
}

absl::Status Heartbeat::KeepLease() {
  const Instant now = BootClock::now();
  if (lease_ != 0) {
    // A little early is better than a whole interval late.
    if (now - lease_renewed_ < kLeaseInterval / 2) return absl::OkStatus();
    const absl::Status kept = etcd_.KeepAlive(lease_, kTimeout);
    if (absl::IsNotFound(kept)) {
      // Read before writing again: this may be another cluster's etcd by now.
      lease_ = 0;
      may_write_ = false;
      dropped_ = true;
      return absl::OkStatus();
    }
    RETURN_IF_ERROR(kept);
  } else {
    ASSIGN_OR_RETURN(lease_, etcd_.GrantLease(keys::kNodeLease, kTimeout));
    status_written_.clear();
    member_in_etcd_.clear();  // it may be the same text under the last lease
  }
  lease_renewed_ = now;
  return absl::OkStatus();
}

// Spares etcd a call from every replica for each change. But a watch may lag, and acting on an older record
// would drop a staged generation that has been reported ready. So in any doubt, ask.
void Heartbeat::HearWatchedRecord() {
  absl::ReleasableMutexLock lock(mutex_);
  const Etcd::Entry watched = std::exchange(watched_record_, {});
  watched_due_ = Instant::max();
  lock.Release();
  if (may_write_ && watched.key == keys::kRecord && watched.value && watched.revision > revision_heard_ &&
      HearRecord(*watched.value, BootClock::now(), /*wrote=*/false).ok()) {
    revision_heard_ = watched.revision;
  } else {
    look_again_ = true;
  }
}

bool Heartbeat::ExchangeIsDue(const pb::NodeStatus& status) {
  return look_again_.exchange(false) || node_.gateway() || !may_write_ || NewsIn(status) != status_written_ ||
         BootClock::now() >= quiet_until_;
}

absl::Status Heartbeat::Exchange(const pb::NodeStatus& status) {
  const std::string& name = node_.options.name;
  Etcd::Transaction transaction{.reads = {keys::kRecord, keys::kLeader, keys::Member(name)}};
  if (status.member().cluster_id().empty()) transaction.reads.emplace_back(keys::kStoreUrl);
  for (const ModelName& model : node_.view.Models()) {
    if (!model.is_default()) transaction.reads.push_back(keys::Record(model));
  }
  claim_.AddTo(transaction, may_write_ ? lease_ : 0);
  const bool named = claim_.Check().ok();
  const bool listed = named && !node_.gateway();
  const std::string member = listed ? ListingOf(status, member_in_etcd_) : "";
  if (may_write_) {
    const pb::NodeStatus aside = claim_.StandAside(status);
    const std::string aside_key = keys::Status(aside.member().name());
    transaction.writes.push_back(named ? Etcd::Entry{keys::Status(name), status.SerializeAsString(), lease_}
                                       : Etcd::Entry{aside_key, aside.SerializeAsString(), lease_});
    // The name may be held by its own last process, which died elsewhere. So gateways are to know of it.
    const std::string aside_member = keys::Member(aside.member().name());
    if (!named && !node_.gateway())
      transaction.writes.push_back({aside_member, aside.member().SerializeAsString(), lease_});
    if (named && status_written_.empty())
      transaction.writes.insert(transaction.writes.end(), {{.key = aside_key}, {.key = aside_member}});
    if (listed && member != member_in_etcd_)
      transaction.writes.push_back({keys::Member(name), member, lease_});
  }

  const Instant began = BootClock::now();
  const Duration quiet = std::clamp(kQuietForReplica * replicas_.load(), kShortestQuiet, kLongestQuiet);
  quiet_until_ = began + RandomDelay(quiet / 2, quiet * 3 / 2);
  const absl::StatusOr<Etcd::Result> result = etcd_.Run(transaction, kTimeout);
  if (!result.ok()) {
    member_in_etcd_.clear();  // unknown, since the write may have happened
    lease_renewed_ = {};      // and perhaps the lease has ended
    return Annotate(result.status(), "cannot reach etcd");
  }

  if (node_.gateway()) mirror_.Check(*result, began);
  const bool wrote = may_write_ && result->applied;
  if (wrote) status_written_ = named ? NewsIn(status) : "";  // so that it asks for the name at every beat
  claim_.Hear(*result);
  node_.status.SetProblem(OwnStatus::Concern::kName, claim_.Check());
  member_in_etcd_ = result->Find(keys::Member(name)).value_or("");
  RETURN_IF_ERROR(Hear(*result, began, wrote));
  const bool member_lost = listed && member != member_in_etcd_;  // as after a restore
  if (may_write_ && (!wrote || member_lost)) LookAgain();
  return absl::OkStatus();
}

absl::Status Heartbeat::Hear(const Etcd::Result& result, Instant began, bool wrote) {
  revision_heard_ = result.revision;
  has_planner_ = false;
  if (const std::optional<std::string> record = result.Find(keys::kRecord)) {
    may_write_ = false;
    ASSIGN_OR_RETURN(const bool ours, MayJoin(*record, result.Find(keys::kStoreUrl)));
    if (!ours) return absl::OkStatus();
    const std::vector<ModelName> read = node_.view.Models();
    RETURN_IF_ERROR(HearRecord(*record, began, wrote));
    const std::vector<ModelName> models = node_.view.Models();
    if (models != read) LookAgain();
    for (const ModelName& model : models) {
      const std::optional<std::string> other =
          model.is_default() ? std::nullopt : result.Find(keys::Record(model));
      // One that is damaged earns no permit, and must cost the other models nothing.
      if (const auto parsed = ParseRecord(other.value_or("")); other && parsed.ok())
        node_.view.HearRecord(*parsed, began, wrote, model).IgnoreError();
    }
    has_planner_ = result.values.contains(keys::kLeader);
  }
  if (dropped_) RETURN_IF_ERROR(node_.options.may_return());
  dropped_ = false;
  may_write_ = !node_.view.ReadShared().cluster_id.empty();
  return absl::OkStatus();
}

absl::StatusOr<bool> Heartbeat::MayJoin(std::string_view value, const std::optional<std::string>& store_url) {
  if (!node_.view.ReadShared().cluster_id.empty()) return true;
  ASSIGN_OR_RETURN(const pb::Record record, ParseRecord(value));
  const Instant now = BootClock::now();
  absl::StatusOr<bool> may = node_.join_check.MayJoin(record, store_url, now);
  node_.wakeups.store_reader.Notify();
  quiet_until_ = now + kRetryInterval;
  return may;
}

absl::Status Heartbeat::HearRecord(std::string_view value, Instant began, bool wrote) {
  ASSIGN_OR_RETURN(const pb::Record record, ParseRecord(value));
  RETURN_IF_ERROR(node_.view.HearRecord(record, began, wrote, ModelName::Default()));
  const std::shared_ptr<const pb::Assignment> assignment = node_.view.ReadShared().assignment;
  const uint32_t shards =
      assignment->layouts().empty() ? ShardCount(record) : assignment->layouts().rbegin()->shard_count();
  const int own = LayoutOf(*assignment, shards).shards_size();
  replicas_ = int64_t{shards} * record.config().replicas() / std::max(1, own);
  return absl::OkStatus();
}

Duration Heartbeat::Interval() const {
  Duration interval = kLeaseInterval;
  if (const Duration renew = node_.view.ReadShared().renew_interval; renew > 0s)
    interval = std::min(interval, renew);
  const auto fetching = [](const auto& held) { return StateOnDisk(held) == pb::GenerationStatus::FETCHING; };
  if (absl::c_any_of(node_.status.Read().generations(), fetching))
    interval = std::min(interval, kProgressInterval);
  return interval;
}

std::vector<std::string> Heartbeat::WatchedKeys() const {
  std::vector<std::string> watched = {keys::kRecord, keys::kModelsStamp, keys::kLeader,
                                      keys::Plan(node_.options.name)};
  if (node_.gateway()) watched.insert(watched.end(), {keys::kMembers, keys::Name(node_.options.name)});
  return watched;
}

void Heartbeat::FollowPlan() {
  const absl::MutexLock lock(mutex_);
  if (!plan_) return;
  const pb::NodeStatus status = node_.status.Read();
  pb::NodePlan plan = plan_->incarnation() == status.member().incarnation() ? *plan_ : pb::NodePlan();
  // The leader thinks again when it sees our status, unless we lose the copies in question before.
  if (plan.has_assignment() && !MayFollow(status, plan, node_.view.ReadShared().usual_shards)) {
    plan.clear_assignment();
  } else {
    plan_.reset();
  }
  node_.view.HearPlan(std::move(plan));
}

void Heartbeat::OnWatched(const EtcdMirror::News& news) {
  if (node_.gateway()) node_.view.HearMembers(news.changes);
  if (news.went_back) LookAgain();  // it may have an old status of ours, under the lease that we still hold
  for (const Etcd::Entry& change : news.changes) {
    if (change.key.starts_with(keys::kMembers) || change.key.starts_with(keys::kNames)) continue;
    if (change.key.starts_with(keys::kPlans)) {
      pb::NodePlan plan;
      if (!plan.ParseFromString(change.value.value_or(""))) continue;
      {
        const absl::MutexLock lock(mutex_);
        plan_ = std::move(plan);
      }
      FollowPlan();
    } else if (node_.gateway() || (change.key != keys::kRecord && change.key != keys::kModelsStamp)) {
      LookAgain();
    } else {
      // Every replica hears of a new record at once, and none needs it urgently. Acting on it
      // all together would take the cores of a host that has many of them.
      const Duration spread = std::min(kLongestSpread, kSpreadForReplica * replicas_.load());
      const absl::MutexLock lock(mutex_);
      if (watched_record_.key != keys::kModelsStamp) watched_record_ = change;
      watched_due_ = std::min(watched_due_.load(), BootClock::now() + RandomDelay(0s, spread));
      node_.wakeups.heartbeat.Notify();
    }
  }
}

}  // namespace genpin
