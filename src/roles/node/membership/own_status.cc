#include "roles/node/membership/own_status.h"

#include <algorithm>
#include <utility>

#include "absl/log/log.h"
#include "absl/strings/str_cat.h"
#include "base/text.h"
#include "base/threads.h"

namespace genpin {
namespace {

// A repair may be over before anyone has looked.
constexpr std::chrono::seconds kDamageShown{15};

// States that the node leaves by itself, and mostly before it is worth telling anyone.
bool IsPassing(pb::GenerationStatus::State state) {
  using State = pb::GenerationStatus;
  return state == State::PENDING || state == State::FETCHING || state == State::LOADING;
}

// A keeper that stands still reports nothing, not even the generations that it has yet to hear of.
std::map<CopyId, pb::GenerationStatus> AsFailed(std::map<CopyId, pb::GenerationStatus> copies,
                                                const ClusterView::Snapshot& heard, pb::Role role,
                                                const std::string& problem) {
  const auto fail = [&](const GenerationKey& key, std::optional<uint32_t> shard) {
    pb::GenerationStatus& copy = copies[{key.id, shard}];
    if (copy.state() == pb::GenerationStatus::READY) return;
    *copy.mutable_generation() = RefOf(key);
    if (shard) copy.set_shard(*shard);
    copy.set_state(pb::GenerationStatus::PENDING);
    copy.set_problem(problem);
  };
  for (const uint64_t id : {heard.ids.floor, heard.ids.staged}) {
    if (id == 0) continue;
    if (role == pb::GATEWAY) fail(heard.Wanted(id), std::nullopt);
    for (const uint32_t shard : heard.ShardsOf(heard.Wanted(id))) fail(heard.Wanted(id), shard);
  }
  return copies;
}

}  // namespace

OwnStatus::OwnStatus(pb::Member member, const ClusterView& view, Wakeup& heartbeat)
    : view_(view), heartbeat_(heartbeat), incarnation_(member.incarnation()) {
  *status_.mutable_member() = std::move(member);
  if (status_.member().role() == pb::GATEWAY) status_.mutable_takedowns_read();
  pb::CpuShare& share = *status_.mutable_cpu();
  for (const uint32_t cpu : AllowedCpus()) share.add_cpus(cpu);
  share.set_limit(std::min<double>(CoreLimit().cores, status_.member().cores()));
  share.set_cgroup(CoreLimit().cgroup);
}

template <typename Status>
void OwnStatus::Describe(const ModelName& model, const ClusterView::Snapshot& heard, Status& status) const {
  *status.mutable_floor() = RefOf(heard.fence.floor);
  if (status_.member().role() != pb::GATEWAY) return;
  status.set_epoch(heard.epoch);
  if (trials_.contains(heard.ids.staged)) *status.mutable_trial() = trials_.at(heard.ids.staged);
  const ModelLoad load = loads_.contains(model) ? loads_.at(model) : ModelLoad();
  if (!model.is_default()) status.set_requests_per_second(load.requests_per_second);
  status.mutable_attributes_in_use()->Assign(load.attributes_in_use.begin(), load.attributes_in_use.end());
  if (heard.fence.canary.id == 0) return;
  *status.mutable_canary() = RefOf(heard.fence.canary);
  if (load.canary.generation() == heard.fence.canary.id) *status.mutable_canary_report() = load.canary;
  status.mutable_canary_report()->set_generation(heard.fence.canary.id);
  status.mutable_canary_report()->set_phase(heard.fence.share.phase);
}

pb::NodeStatus OwnStatus::Read() const {
  const ClusterView::Snapshot heard = view_.Read(ModelName::Default());
  std::map<ModelName, ClusterView::Snapshot> others;
  for (const ModelName& model : view_.Models()) {
    if (!model.is_default()) others[model] = view_.Read(model);
  }
  const absl::MutexLock lock(mutex_);
  pb::NodeStatus status = status_;
  pb::Member& member = *status.mutable_member();
  member.set_cluster_id(heard.cluster_id);
  *status.mutable_store() = heard.store.Report();
  // A gateway of 0.5.0 can still get permits from the store, so it must find no replica.
  if (heard.upgraded) member.mutable_release()->set_frames(member.release().newest_frames());
  if (member.role() == pb::REPLICA) *member.mutable_assignment() = *heard.assignment;
  status.set_takedowns(heard.takedowns_applied);
  status.set_lineup(heard.lineup);
  Describe({}, heard, status);
  const std::string& stall = problems_[static_cast<size_t>(Concern::kStall)];
  auto stalled =
      stall.empty() ? std::nullopt : std::optional(AsFailed(generations_, heard, member.role(), stall));
  for (const auto& [model, its] : others) {
    pb::ModelStatus& shown = *status.add_models();
    shown.set_name(model.text());
    Describe(model, its, shown);
    if (stalled) stalled = AsFailed(*std::move(stalled), its, member.role(), stall);
  }
  for (const auto& [copy, generation] : stalled ? *stalled : generations_) {
    *status.add_generations() = generation;
    if (generation.state() != pb::GenerationStatus::READY) continue;
    const auto& [id, shard] = copy;
    if (member.ready().empty() || member.ready().rbegin()->generation() != id)
      member.add_ready()->set_generation(id);
    if (shard) member.mutable_ready()->rbegin()->add_shards(*shard);
  }
  if (BootClock::now() < damage_shown_until_) status.set_problem(damage_);
  for (const std::string& problem : problems_) {
    if (!problem.empty())
      absl::StrAppend(status.mutable_problem(), status.problem().empty() ? "" : "; ", problem);
  }
  return status;
}

void OwnStatus::SetPeerAddress(std::string address) {
  const absl::MutexLock lock(mutex_);
  status_.mutable_member()->set_peer_address(std::move(address));
}

void OwnStatus::SetMemoryLimit(uint64_t bytes, uint64_t reserved, uint64_t scratch) {
  const absl::MutexLock lock(mutex_);
  status_.set_memory_limit(bytes);
  status_.set_reserved_memory(reserved);
  status_.set_scratch_memory(scratch);
}

void OwnStatus::SetDraining() {
  const absl::MutexLock lock(mutex_);
  status_.mutable_member()->set_draining(true);
  heartbeat_.Notify();
}

void OwnStatus::SetLoad(const LoadReport& load, uint64_t memory_bytes) {
  const absl::MutexLock lock(mutex_);
  status_.set_memory_bytes(memory_bytes);
  status_.set_requests_per_second(load.requests_per_second);
  status_.set_p99_ms(load.p99_ms);
  status_.clear_live_recall();
  if (load.live_recall) status_.set_live_recall(*load.live_recall);
  status_.set_partial_per_second(load.partial_per_second);
  status_.mutable_refusals()->Assign(load.refusals.begin(), load.refusals.end());
  status_.set_answers_under_floor(load.answers_under_floor);
  loads_ = load.models;
  *status_.mutable_route_rates() = {load.route_rates.begin(), load.route_rates.end()};
  status_.set_counts_routes(status_.member().role() == pb::GATEWAY);
  status_.set_refusing(load.refusing);
  status_.set_just_ready(load.just_ready);
}

void OwnStatus::SetUnreached(const std::vector<uint64_t>& incarnations) {
  const absl::MutexLock lock(mutex_);
  if (std::ranges::equal(incarnations, status_.unreached())) return;
  status_.mutable_unreached()->Assign(incarnations.begin(), incarnations.end());
  heartbeat_.Notify();
}

void OwnStatus::SetChangesRead(uint64_t position) {
  const absl::MutexLock lock(mutex_);
  if (status_.changes_read() == position) return;
  status_.set_changes_read(position);
  heartbeat_.Notify();
}

void OwnStatus::SetTakedownsRead(const TakedownKey& key) {
  const absl::MutexLock lock(mutex_);
  if (KeyOf(status_.takedowns_read()) == key) return;
  *status_.mutable_takedowns_read() = TakedownRefOf(key);
  heartbeat_.Notify();
}

void OwnStatus::SetTrial(pb::TrialReport report) {
  std::vector<uint64_t> staged;
  for (const ModelName& model : view_.Models()) staged.push_back(view_.Read(model).ids.staged);
  const absl::MutexLock lock(mutex_);
  std::erase_if(trials_, [&](const auto& one) { return std::ranges::count(staged, one.first) == 0; });
  const uint64_t generation = report.generation();
  trials_[generation] = std::move(report);
  heartbeat_.Notify();
}

void OwnStatus::SetProblem(Concern concern, const absl::Status& problem) {
  std::string before = ValidUtf8(problem.message());
  {
    const absl::MutexLock lock(mutex_);
    std::swap(before, problems_[static_cast<size_t>(concern)]);
  }
  if (before.empty() == problem.ok()) return;
  LOG_IF(WARNING, !problem.ok()) << problem.message();
  LOG_IF(INFO, problem.ok()) << "no longer so: " << before;
  heartbeat_.Notify();
}

void OwnStatus::NoteDamage(std::string_view what) {
  const std::string text =
      ValidUtf8(absl::StrCat(what, ", and is fetched again; if this repeats, check the disk"));
  LOG(WARNING) << text;
  {
    const absl::MutexLock lock(mutex_);
    damage_ = text;
    damage_shown_until_ = BootClock::now() + kDamageShown;
  }
  heartbeat_.Notify();
}

void OwnStatus::SetGeneration(const pb::GenerationStatus& generation) {
  absl::ReleasableMutexLock lock(mutex_);
  pb::GenerationStatus& known =
      generations_[{generation.generation().id(),
                    generation.has_shard() ? std::optional(generation.shard()) : std::nullopt}];
  pb::GenerationStatus next = generation;
  next.set_problem(ValidUtf8(generation.problem()));
  next.set_bytes_done(known.bytes_done());
  next.set_bytes_total(known.bytes_total());
  const bool changed = next.SerializeAsString() != known.SerializeAsString();
  const bool urgent = !IsPassing(next.state()) || next.problem() != known.problem() ||
                      next.failed_peers_size() != known.failed_peers_size();
  known = std::move(next);
  lock.Release();
  if (changed && urgent) heartbeat_.Notify();
}

void OwnStatus::SetProgress(const CopyId& copy, uint64_t bytes_done, uint64_t bytes_total) {
  const absl::MutexLock lock(mutex_);
  pb::GenerationStatus& known = generations_.at(copy);
  known.set_bytes_done(bytes_done);
  known.set_bytes_total(bytes_total);
}

void OwnStatus::RemoveGeneration(const CopyId& copy) {
  absl::ReleasableMutexLock lock(mutex_);
  generations_.erase(copy);
  lock.Release();
  heartbeat_.Notify();
}

}  // namespace genpin
