#include "roles/node/keeper.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/log/log.h"
#include "base/random_delay.h"
#include "roles/node/memory.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// How often the files of a resident generation are looked at.
constexpr Duration kIdle = 3s;
// While a copy waits for time to pass: for its retry, or for the patience with the controller to end.
constexpr Duration kWaitingPoll = 500ms;
constexpr Duration kUnloadSpread = 4s;
constexpr Duration kFreePoll = 20ms;
// Far longer than a request lives. After it, the next load goes ahead if both fit in memory.
constexpr Duration kFreePatience = 10s;

}  // namespace

Keeper::Keeper(Fetch::Sources sources, DataDirectory& directory, Loader loader)
    : node_(sources.node),
      directory_(directory),
      means_{
          .sources = std::move(sources),
          .loader = std::move(loader),
          .memory_limit = node_.options.memory_limit != 0 ? node_.options.memory_limit : SystemMemoryLimit(),
          .clean_disk = std::bind_front(&Keeper::CleanDisk, this)},
      shard_(node_.gateway() ? std::nullopt : directory.shard()),
      thread_([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          if (const Duration pause = Step(stop); pause > 0s) node_.wakeups.keeper.Wait(stop, pause);
        }
      }) {
  node_.metrics.memory_limit.Set(static_cast<double>(means_.memory_limit));
}

Duration Keeper::Step(const std::stop_token& stop) {
  spare_cpu_.Check();
  const ClusterView::Snapshot heard = node_.view.Read();
  if (heard.cluster_id.empty()) return kIdle;
  FollowPlacement(heard);
  if (!node_.gateway() && !shard_) return kIdle;
  FollowRollout(heard);

  // Let go first, so that the memory is free for what comes.
  const ResidencyStep step = NextStep(heard);
  if (step.action == ResidencyStep::Action::kUnload) return UnloadSoon(step.id);
  if (FreeLeaving()) return kFreePoll;

  if (step.action == ResidencyStep::Action::kLoad) {
    const bool urgent = step.id == heard.ids.floor || heard.staged_is_rollback;
    Work(urgent, [&] { copies_.at(step.id).Advance(stop); });
    return 0s;
  }

  // With nothing to load, keep the disk as sound as the memory.
  for (auto& [id, copy] : copies_) {
    if (!copy.resident() || heard.Wanted(id) != copy.key() || !copy.CanAdvance()) continue;
    Work(/*urgent=*/false, [&] { copy.Advance(stop); });
    return 0s;
  }
  return Unfinished() || !leaving_.empty() ? kWaitingPoll : kIdle;
}

void Keeper::FollowPlacement(const ClusterView::Snapshot& heard) {
  if (!node_.gateway() && heard.planned_shard && heard.planned_shard != shard_) {
    // First, so that no status shows the new shard as ready with the old one's generations.
    while (!copies_.empty()) Drop(copies_.begin()->first);
    shard_ = heard.planned_shard;
    node_.status.SetShard(*shard_);
    LOG(INFO) << "placed on shard " << *shard_;
  }
  node_.status.SetProblem(OwnStatus::Concern::kDisk, directory_.Remember(heard.cluster_id, shard_));
}

void Keeper::FollowRollout(const ClusterView::Snapshot& heard) {
  std::erase_if(copies_, [&](const auto& entry) {
    return !entry.second.resident() && heard.Wanted(entry.first) != entry.second.key();
  });
  for (const uint64_t id : {heard.ids.floor, heard.ids.staged}) {
    if (id != 0) copies_.try_emplace(id, means_, heard.Wanted(id), shard_);
  }
  means_.sources.cache.MarkServed(heard.ids.floor);
}

ResidencyStep Keeper::NextStep(const ClusterView::Snapshot& heard) const {
  std::vector<uint64_t> resident;
  std::vector<uint64_t> postponed;
  bool short_of_memory = false;
  for (const auto& [id, copy] : copies_) {
    if (copy.resident()) {
      resident.push_back(id);
    } else if (!copy.CanAdvance()) {
      postponed.push_back(id);
    }
    short_of_memory = short_of_memory || copy.short_of_memory();
  }
  return NextResidencyStep(heard.ids, resident, postponed, short_of_memory);
}

// Every node hears of an acknowledgement at once. Unless the room is wanted, they spread the work out.
Duration Keeper::UnloadSoon(uint64_t id) {
  const Instant now = BootClock::now();
  if (!unload_at_) unload_at_ = now + RandomDelay(0s, kUnloadSpread);
  if (!Unfinished() && now < *unload_at_) return *unload_at_ - now;
  unload_at_.reset();
  Drop(id);
  return 0s;
}

void Keeper::Drop(uint64_t id) {
  if (const std::shared_ptr<const Resident>& resident = copies_.at(id).resident()) {
    leaving_.push_back({resident, BootClock::now()});
    LOG(INFO) << "generation " << id << " is unloaded";
  }
  copies_.erase(id);
}

bool Keeper::FreeLeaving() {
  // Nothing can find these any more, so a count of one stays one.
  const auto unused = [](const Leaving& leaving) { return leaving.generation.use_count() == 1; };
  if (absl::c_any_of(leaving_, unused)) {
    Work(/*urgent=*/Unfinished(), [&] { std::erase_if(leaving_, unused); });
    for (auto& [id, copy] : copies_) copy.RetryNow();  // it may fit now
  }
  const Instant now = BootClock::now();
  return absl::c_any_of(leaving_,
                        [&](const Leaving& leaving) { return now - leaving.since < kFreePatience; });
}

// Work yields to serving, unless it is urgent or would then never end. It then has the share of one thread.
// A thread cannot get its priority back, hence a new one each time.
void Keeper::Work(bool urgent, absl::FunctionRef<void()> work) {
  if (urgent || !spare_cpu_.Check()) return work();
  const std::jthread yielding([&] {
    LowerThreadPriority();
    work();
  });
}

bool Keeper::Unfinished() const {
  return std::ranges::any_of(std::views::values(copies_), &LocalCopy::unfinished);
}

void Keeper::CleanDisk(uint64_t before, size_t served_kept) const {
  const auto ids = std::views::keys(copies_);
  means_.sources.cache.Clean(before, std::vector(ids.begin(), ids.end()), served_kept);
}

}  // namespace genpin
