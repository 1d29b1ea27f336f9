#include "simulation/world.h"

#include <algorithm>

#include "rollout/manifest/manifest.h"
#include "rollout/record/canary.h"
#include "rollout/record/fleet/traffic.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/store_layout.h"

namespace genpin::simulation {
namespace {

using namespace std::chrono_literals;

constexpr double kFastestClock = 1.1;
constexpr size_t kMostRecordsBack = 8;

}  // namespace

World::World(uint64_t seed, Bug planted, std::string* trace) : bug(planted), scheduler(seed, trace) {}

std::shared_ptr<Process> World::NewProcess(std::string name) {
  // A hair inside the limit, because clocks are rounded to nanoseconds.
  const double rate = std::clamp(0.9 + 0.3 * scheduler.Share(), 1.000001, kFastestClock);
  return processes_.emplace_back(std::make_shared<Process>(scheduler, std::move(name), rate));
}

Duration World::Latency() { return 1us + scheduler.UpTo(scheduler.Chance(weather.delay) ? 4000ms : 10ms); }

bool World::Reaches(const Process& caller, Service service) const {
  return scheduler.now() >= (service == Service::kEtcd
                                 ? std::max(etcd_away_until, caller.cut_from_etcd_until)
                                 : std::max(store_away_until, caller.cut_from_store_until));
}

void World::PerhapsInterrupt(Process& process) {
  if (scheduler.Chance(weather.crash)) process.Kill();
  if (!scheduler.Chance(weather.pause)) return;
  process.Pause(scheduler.UpTo(15s));
  process.Block({});
}

bool World::Send(Process& caller, Service service, Duration timeout, const std::function<void()>& effect) {
  PerhapsInterrupt(caller);
  if (!caller.alive()) return false;
  Duration there = Latency();
  if (weather.held_up > 0 && caller.name().starts_with("takedown") && scheduler.Chance(weather.held_up))
    there += scheduler.UpTo(15s);
  const bool arrives = Reaches(caller, service) && !scheduler.Chance(weather.loss);
  if (arrives) scheduler.After(there, effect);
  if (arrives && scheduler.Chance(weather.repeat)) scheduler.After(there += Latency(), effect);
  const Duration round_trip = there + Latency();
  const bool replies = arrives && round_trip < timeout && !scheduler.Chance(weather.loss);
  caller.Block(replies ? round_trip : timeout);
  PerhapsInterrupt(caller);
  return replies && caller.alive();
}

const std::optional<std::string>& World::PerhapsStaleRecord() {
  if (!scheduler.Chance(weather.stale_read)) return record();
  return records_[records_.size() - 1 - scheduler.Below(std::min(records_.size(), kMostRecordsBack))];
}

void World::WriteRecord(const std::string& value, const Process& writer) {
  const pb::Record record = *ParseRecord(value);
  const pb::Record before = records_.back() ? *ParseRecord(*records_.back()) : record;
  if (FenceOf(before) != FenceOf(record)) on_fence();
  checker.outcome.holds += record.has_held_at() && !before.has_held_at() ? 1 : 0;
  checker.outcome.trials += record.trial().has_result() && !before.trial().has_result() ? 1 : 0;
  records_.emplace_back(value);
  scheduler.Trace("%s writes floor %d, staged %d, acknowledged %d, takedowns %d (%d acknowledged)",
                  writer.name(), record.floor().id(), record.staged().id(), record.acknowledged(),
                  record.takedowns(), record.acknowledged_takedowns());
  if (StoreHasStaged(record)) checker.Named(KeyOf(record.staged()));
  if (record.has_canary()) {
    scheduler.Trace("  and canary %d, with %g%%: %s %s", record.canary().generation().id(),
                    OpenPercent(record), pb::Canary::Course_Name(record.canary().course()),
                    record.canary().retreat_reason());
    if (record.canary().course() == pb::Canary::RETREAT)
      checker.RetreatOrdered(record.canary().generation().id());
    if (IsOpenEverywhere(record)) checker.OpenEverywhere(record.canary().generation().id());
    if (record.announced_phase() == pb::Canary::CLOSED) checker.ClosedEverywhere(record.announced_canary());
  }
  if (before.canary().course() != pb::Canary::PROMOTION &&
      record.canary().course() == pb::Canary::PROMOTION && writer.name().starts_with("controller")) {
    const std::string& judge = record.canary().terms().judge();
    checker.Require(FlawOf(record.staged().manifest()) != Flaw::kRare, "a bake passed a canary that fails");
    checker.Require(judge.empty() || judge == "consents", "a bake passed a canary without consent");
    checker.Require(rate > 0, "a bake passed a canary that had not answered");
  }
  const bool committed = checker.Committed(ClaimInHistory(record, record.floor()));
  checker.outcome.promotions += committed && StagedIsCanary(before) ? 1 : 0;
  checker.outcome.retreats += committed && StagedIsRetreat(before) ? 1 : 0;
  if (committed ||
      (record.has_canary() && checker.BecameCanary(ClaimInHistory(record, record.canary().generation())))) {
    checker.Require(StoreHasStaged(before), "a generation staged through a copy of the store was committed");
    on_commit(before, writer);
  }
  checker.Acknowledged(
      {.floor = {.id = record.acknowledged()}, .takedowns = record.acknowledged_takedowns()});
}

void World::WriteQueue(KeyValues keys, bool with_record) {
  queues_.push_back({records_.size(), with_record, std::move(keys)});
}

bool World::StoreHasStaged(const pb::Record& record) {
  return record.has_staged() && *StoreLayout(store).HasClaim(ClaimInHistory(record, record.staged()));
}

void World::WriteStatus(const pb::NodeStatus& status) {
  statuses_[status.member().name()] = status;
  leases_[status.member().name()] = scheduler.now() + keys::kNodeLease;
  if (IsGateway(status)) NoteTraffic(TrafficOf({&status}), absl::UnixEpoch(), peaks);
}

Flaw World::FlawOf(const std::string& manifest) const {
  const auto found = flaws.find(manifest);
  return found == flaws.end() ? Flaw::kNone : found->second;
}

pb::Traffic World::Peak() const { return PeakOf(peaks, absl::UnixEpoch()); }

const LiveNodes& World::Statuses() {
  std::erase_if(statuses_, [&](const auto& entry) { return leases_[entry.first] < scheduler.now(); });
  return statuses_;
}

void World::RestoreEtcd() {
  const size_t back = scheduler.Below(std::min(records_.size(), kMostRecordsBack));
  records_.resize(records_.size() - back);
  while (queues_.back().records > records_.size() ||
         (queues_.back().records == records_.size() && !queues_.back().with_record && scheduler.Chance(0.3)))
    queues_.pop_back();
  ++checker.outcome.restores;
  scheduler.Trace("etcd is restored to %d writes ago", back);
}

void World::WipeEtcd() {
  records_ = {std::nullopt};
  queues_.resize(1);
  statuses_.clear();
  ++checker.outcome.restores;
  scheduler.Trace("etcd is wiped");
}

void World::CheckStore() {
  const StoreLayout catalog(store);
  std::vector<GenerationKey> needed = {checker.highest_committed()};
  const pb::Record now = record() ? *ParseRecord(*record()) : pb::Record();
  const GenerationKey staged = StoreHasStaged(now) ? KeyOf(now.staged()) : GenerationKey();
  if (staged.id > needed[0].id && *catalog.ReadVerdict(staged.id) != Verdict::kDead) needed.push_back(staged);
  if (FenceOf(now).canary.id > needed[0].id) needed.push_back(FenceOf(now).canary);
  for (const GenerationKey& generation : needed) {
    if (generation.id == 0) continue;
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(generation.manifest);
    checker.Require(
        manifest.ok() && std::ranges::all_of(AllFiles(*manifest),
                                             [&](const pb::FileRef& file) {
                                               return store.Get(StoreLayout::FileKey(file.sha256())).ok();
                                             }),
        "clean-up took a file that was in use");
  }
}

}  // namespace genpin::simulation
