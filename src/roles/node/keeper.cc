#include "roles/node/keeper.h"

#include <malloc.h>

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/log/log.h"
#include "base/random_delay.h"
#include "base/status.h"
#include "base/threads.h"
#include "roles/node/memory.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using State = pb::GenerationStatus;

constexpr Duration kIdle = 60s;
// While a job waits for time to pass: for its retry, or for the patience with the controller to end.
constexpr Duration kJobPoll = 500ms;
constexpr Duration kUnloadSpread = 4s;
constexpr Duration kFreePoll = 20ms;
// Far longer than a request lives. After it, the next load goes ahead if both fit in memory.
constexpr Duration kFreePatience = 10s;
constexpr Duration kFirstBackoff = 1s;
// An outage is cheap to test for. A damaged file costs a whole download each time.
constexpr Duration kLongestBackoffInOutage = 4s;
constexpr Duration kLongestBackoff = 30s;

uint64_t MemoryNeeded(const pb::Manifest& manifest, std::optional<uint32_t> shard) {
  const pb::IndexDescription& index = manifest.index();
  if (shard) {
    const auto number = static_cast<int>(*shard);
    return number < index.shard_memory_bytes_size() ? index.shard_memory_bytes(number)
                                                    : index.shards(number).bytes();
  }
  uint64_t bytes = index.routing().bytes();
  for (const pb::FileRef& file : manifest.tower_files()) bytes += file.bytes();
  return bytes;
}

}  // namespace

Keeper::Keeper(Fetch::Sources sources, DataDirectory& directory, Loader loader)
    : sources_(std::move(sources)),
      node_(sources_.node),
      directory_(directory),
      loader_(std::move(loader)),
      memory_limit_(node_.options.memory_limit != 0 ? node_.options.memory_limit : SystemMemoryLimit()),
      shard_(node_.gateway() ? std::nullopt : directory.shard()),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {
  node_.metrics.memory_limit.Set(static_cast<double>(memory_limit_));
}

void Keeper::Run(const std::stop_token& stop) {
  LowerThreadPriority();
  while (!stop.stop_requested()) {
    const Duration pause = Step(stop);
    if (pause > 0s) node_.wakeups.keeper.Wait(stop, pause);
  }
}

Duration Keeper::Step(const std::stop_token& stop) {
  const ClusterView::Snapshot heard = node_.view.Read();
  if (heard.cluster_id.empty()) return kIdle;
  FollowPlacement(heard);
  if (!node_.gateway() && !shard_) return kIdle;
  FollowRollout(heard);

  const ResidencyStep step = NextResidencyStep(heard.ids, ResidentIds(), Postponed());
  if (step.action == ResidencyStep::Action::kUnload) {
    // Every node hears of an acknowledgement at once. Unless the room is wanted, they spread the work out.
    const Instant now = BootClock::now();
    if (!unload_at_) unload_at_ = now + RandomDelay(0s, kUnloadSpread);
    if (jobs_.empty() && now < *unload_at_) return *unload_at_ - now;
    unload_at_.reset();
    Unload(step.id);
    return 0s;
  }
  if (FreeUnloaded()) return kFreePoll;
  if (step.action != ResidencyStep::Action::kLoad)
    return jobs_.empty() && unloaded_.empty() ? kIdle : kJobPoll;

  Job& job = jobs_.at(step.id);
  if (const absl::Status outcome = Advance(job, stop); !outcome.ok()) Fail(job, outcome);
  if (resident_.contains(step.id)) jobs_.erase(step.id);
  return 0s;
}

void Keeper::FollowPlacement(const ClusterView::Snapshot& heard) {
  if (!node_.gateway() && heard.planned_shard && heard.planned_shard != shard_) {
    // First, so that no status shows the new shard as ready with the old one's generations.
    while (!resident_.empty()) Unload(resident_.begin()->first);
    for (const auto& [id, job] : jobs_) node_.status.RemoveGeneration(id);
    jobs_.clear();
    shard_ = heard.planned_shard;
    node_.status.SetShard(*shard_);
    LOG(INFO) << "placed on shard " << *shard_;
  }
  node_.status.SetProblem(OwnStatus::Concern::kDisk, directory_.Remember(heard.cluster_id, shard_));
}

void Keeper::FollowRollout(const ClusterView::Snapshot& heard) {
  std::erase_if(jobs_, [&](const auto& entry) {
    if (heard.Wanted(entry.first) == entry.second.key) return false;
    node_.status.RemoveGeneration(entry.first);
    return true;
  });
  for (const uint64_t id : {heard.ids.floor, heard.ids.staged}) {
    if (id == 0 || resident_.contains(id) || jobs_.contains(id)) continue;
    jobs_[id].key = heard.Wanted(id);
    Report(jobs_[id], State::PENDING);
  }
  sources_.cache.MarkServed(heard.ids.floor);
}

std::vector<uint64_t> Keeper::ResidentIds() const {
  const auto ids = std::views::keys(resident_);
  return {ids.begin(), ids.end()};
}

std::vector<uint64_t> Keeper::Postponed() const {
  std::vector<uint64_t> ids;
  for (const auto& [id, job] : jobs_) {
    const bool lacks_order =
        job.state == State::WAITING && !node_.view.OrderFor(id, job.fetch->failed_peers());
    if (lacks_order || BootClock::now() < job.retry_at) ids.push_back(id);
  }
  return ids;
}

absl::Status Keeper::Advance(Job& job, const std::stop_token& stop) {
  if (!job.fetch) {
    if (job.memory != 0) RETURN_IF_ERROR(Reserve(job));  // spares a retry the hashing
    RETURN_IF_ERROR(job.fetch.emplace(sources_, job.key, shard_).Begin());
  }
  Fetch& fetch = *job.fetch;
  if (fetch.has_manifest() && !std::exchange(job.made_room, true)) {
    // Now that it is known which old files the new generation shares, and before it needs the room.
    // Later ones stay: a node that has just started may not have heard what is staged.
    CleanDisk(job.key.id);
  }
  if (fetch.complete()) return Load(job);

  const std::optional<pb::FetchOrder> order = node_.view.OrderFor(job.key.id, fetch.failed_peers());
  Report(job, order ? State::FETCHING : State::WAITING);
  return order ? fetch.Continue(*order, stop) : absl::OkStatus();
}

absl::Status Keeper::Load(Job& job) {
  ASSIGN_OR_RETURN(const LocalGeneration local, job.fetch->Finish());
  job.memory = MemoryNeeded(local.manifest, shard_);
  job.state = State::FETCHED;
  RETURN_IF_ERROR(Reserve(job));
  Report(job, State::LOADING);
  ASSIGN_OR_RETURN(std::unique_ptr<Resident> generation, loader_(local));
  generation->key = job.key;
  generation->shard = local.shard;

  const Loaded& loaded = resident_[job.key.id] = {std::move(generation), job.memory};
  node_.serving.Add(loaded.generation);
  job.problem.clear();
  Report(job, State::READY);
  node_.metrics.loads.Increment();
  LOG(INFO) << "generation " << job.key.id << " is ready";
  return absl::OkStatus();
}

absl::Status Keeper::Reserve(const Job& job) const {
  // A tower's weights may be mapped from their file, which the kernel's count leaves out.
  uint64_t reserved = 0;
  for (const auto& [id, loaded] : resident_) reserved += loaded.memory;
  for (const Loaded& loaded : unloaded_) reserved += loaded.memory;
  const auto check = [&] {
    return CheckFits(job.memory, std::max(reserved, AnonymousMemory()), memory_limit_);
  };
  if (check().ok()) return absl::OkStatus();
  // Only now, because it locks the request threads' heaps from this low-priority thread.
  malloc_trim(0);
  return check();
}

void Keeper::Fail(Job& job, const absl::Status& failure) {
  LOG(WARNING) << "cannot load generation " << job.key.id << ", and will try again: " << failure.message();
  node_.metrics.load_failures.Increment();
  const bool fetched = job.state == State::FETCHED || job.state == State::LOADING;
  // On a full disk, the generation that is wanted now comes before a quick rollback.
  if (!fetched && absl::IsResourceExhausted(failure)) CleanDisk(UINT64_MAX, 0);

  job.fetch.reset();
  job.problem = failure.message();
  job.backoff = std::clamp(2 * job.backoff, kFirstBackoff,
                           absl::IsUnavailable(failure) ? kLongestBackoffInOutage : kLongestBackoff);
  job.retry_at = BootClock::now() + job.backoff;
  Report(job, fetched ? State::FETCHED : State::PENDING);
}

void Keeper::Report(Job& job, State::State state) {
  job.state = state;
  pb::GenerationStatus status;
  *status.mutable_generation() = RefOf(job.key);
  status.set_state(state);
  status.set_problem(job.problem);
  if (job.fetch) {
    for (const std::string& peer : job.fetch->failed_peers()) status.add_failed_peers(peer);
  }
  node_.status.SetGeneration(status);
}

void Keeper::Unload(uint64_t id) {
  node_.status.RemoveGeneration(id);
  node_.serving.Remove(id);
  unloaded_.push_back(std::move(resident_.extract(id).mapped()));
  unloaded_.back().unloaded = BootClock::now();
  LOG(INFO) << "generation " << id << " is unloaded";
}

bool Keeper::FreeUnloaded() {
  // Nothing can find these any more, so a count of one stays one.
  if (std::erase_if(unloaded_, [](const Loaded& loaded) { return loaded.generation.use_count() == 1; }) > 0) {
    for (auto& [id, job] : jobs_) job.retry_at = {};  // it may fit now
  }
  const Instant now = BootClock::now();
  return absl::c_any_of(unloaded_,
                        [&](const Loaded& loaded) { return now - loaded.unloaded < kFreePatience; });
}

void Keeper::CleanDisk(uint64_t before, size_t served_kept) const {
  std::vector<uint64_t> in_use = ResidentIds();
  absl::c_copy(std::views::keys(jobs_), std::back_inserter(in_use));
  sources_.cache.Clean(before, in_use, served_kept);
}

}  // namespace genpin
