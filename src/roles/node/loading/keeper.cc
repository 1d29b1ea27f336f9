#include "roles/node/loading/keeper.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/log/log.h"
#include "base/random_delay.h"
#include "base/threads.h"
#include "roles/node/loading/allocator.h"
#include "roles/node/loading/memory.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// How often the files of a resident generation are looked at.
constexpr Duration kIdle = 3s;
// While a copy waits for time to pass: for its retry, or for the patience with the controller to end. And on
// a gateway, whose tower may be lost.
constexpr Duration kWaitingPoll = 500ms;
constexpr Duration kFreePoll = 20ms;
// Far longer than a request lives. After it, the next load goes ahead if both fit in memory.
constexpr Duration kFreePatience = 10s;
constexpr Duration kFirstGiveWayPatience = 4s;
// For gateways to hear that a shard has moved.
constexpr Duration kLinger = 2s;
// A low priority does not cover the network's work, and all copies of a set begin to fetch together. So a
// node that answers this much rests after each metered fetch, for a few times as long. Few copies are then at
// it at any moment, and gateways prefer the others. It loads meanwhile.
constexpr double kPacedFrom = 100;
constexpr Duration kLongestRest = 8s;
// Of one generation, or one part in so many if that is more. Each round of orders costs a whole status.
constexpr size_t kMostUnderWay = 128;
constexpr size_t kMostRounds = 16;
// Each step walks all copies and all memory. So it then works for this long for each, which is several times
// what the walk takes, or else a load would grow with the square of the shards.
constexpr Duration kWorkForEachCopy = 20us;
constexpr std::chrono::seconds kLongestStandstill = 20s;

absl::Status Stalled() {
  return absl::DeadlineExceededError(
      absl::StrCat("it can load nothing, as its data directory or the store has not answered for over ",
                   kLongestStandstill.count(), " s; check the disk"));
}

}  // namespace

Keeper::Keeper(Fetch::Sources sources, DataDirectory& directory, Loader loader)
    : node_(sources.node),
      directory_(directory),
      means_{.sources = std::move(sources),
             .loader = std::move(loader),
             .clean_disk = std::bind_front(&Keeper::CleanDisk, this)},
      first_memory_(AnonymousMemory()),
      stall_watch_(kLongestStandstill,
                   [this](bool stalled) {
                     node_.status.SetProblem(OwnStatus::Concern::kStall,
                                             stalled ? Stalled() : absl::OkStatus());
                   }),
      thread_([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          stall_watch_.WatchThisThread();
          if (const Duration pause = Step(stop); pause > 0s) node_.wakeups.keeper.Wait(stop, pause);
        }
      }) {}

// A container can be resized while it runs.
void Keeper::FollowMemoryLimit() {
  const uint64_t limit = MemoryLimit(node_.options.memory_limit);
  const uint64_t beside = node_.options.other_memory();
  const uint64_t own =
      first_memory_ + beside + TakedownMemory(node_.serving.Get(&Serving::Terms::takedowns).ids->size());
  uint64_t held = own;
  for (const Leaving& leaving : leaving_) held += leaving.generation->bytes;
  const std::vector<uint64_t> resident = ResidentGenerations();
  for (const auto& [id, copy] : copies_) {
    const auto counted_there = [&](uint64_t other) {
      const auto twin = other < id.first ? copies_.find({other, id.second}) : copies_.end();
      return twin != copies_.end() && copy.Shares(twin->second);
    };
    if (copy.resident() && absl::c_none_of(resident, counted_there)) held += copy.resident()->bytes;
  }
  // Requests make way for a load, unless it would not fit even so.
  for (const LocalCopy& copy : std::views::values(copies_)) {
    if (copy.coming() && CheckFits(copy.load_bytes(), held, limit).ok()) held += copy.load_bytes();
  }
  limit_ = limit;
  request_memory_ = RequestMemory(held, limit);
  node_.scan_memory = ScanMemory(held, limit);
  // The next generation is likely to be like the serving one.
  uint64_t in_rollout = own;
  for (const LocalCopy& copy : std::views::values(CopiesOf(node_.serving.floor())))
    in_rollout += copy.load_bytes() + (copy.resident() ? copy.resident()->bytes : copy.load_bytes());
  KeepFreedMemory(RequestMemory(std::max(held, in_rollout), limit) - RequestMemory(limit, limit));

  if (limit < means_.memory_limit) node_.options.free_idle_memory();
  node_.status.SetMemoryLimit(limit, first_memory_ + beside + RequestMemory(limit, limit));
  if (std::exchange(means_.memory_limit, limit) == limit) return;
  node_.metrics.memory_limit.Set(static_cast<double>(limit));
  for (LocalCopy& copy : std::views::values(copies_)) copy.RetryNow();
}

Duration Keeper::Step(const std::stop_token& stop) {
  means_.memory = {};
  DropLost();
  FollowMemoryLimit();
  const ClusterView::Snapshot heard = node_.view.Read();
  if (heard.cluster_id.empty()) return kIdle;
  node_.status.SetProblem(OwnStatus::Concern::kDisk,
                          directory_.Remember(heard.cluster_id, *heard.assignment));
  Follow(heard);
  ShareMemory();
  // A canary that fails to load must keep no gateway out of service.
  if (node_.gateway() && node_.serving.Find(heard.ids.floor, 0) != nullptr &&
      std::ranges::none_of(std::views::values(CopiesOf(heard.fence.canary.id)), &LocalCopy::coming))
    node_.serving.EndStart();

  // Let go first, so that the memory is free for what comes.
  GiveWayToFloor(heard.ids);
  const ResidencyStep step = NextStep(heard);
  if (FreeUnused()) return 0s;
  if (step.action == ResidencyStep::Action::kUnload) {
    Drop([&](const Copies::value_type& entry) { return entry.first.first == step.id; }, 0s);
    LOG(INFO) << "generation " << step.id << " is unloaded";
    return 0s;
  }
  const Instant now = BootClock::now();
  if (absl::c_any_of(leaving_, [&](const Leaving& one) { return now - one.hidden_at < kFreePatience; }))
    return kFreePoll;

  const std::vector<uint64_t> resident = ResidentGenerations();
  for (const uint64_t id : {heard.ids.floor, heard.ids.staged}) {
    if (step != ResidencyStep{ResidencyStep::Action::kLoad, id} && !absl::c_linear_search(resident, id))
      continue;
    std::vector<LocalCopy*> due = NextCopies(id, /*resident=*/false);
    if (due.empty()) continue;
    bool paced = due.front()->metered() && !heard.Urgent(id) && !heard.staged_is_rollback &&
                 node_.answers_a_second >= kPacedFrom;
    if (paced && now < rest_until_) {
      due = NextCopies(id, /*resident=*/false, /*metered=*/false);
      if (due.empty()) return std::min(rest_until_ - now, kWaitingPoll);
      paced = false;
    }
    Advance(due, stop);
    const Instant done = BootClock::now();
    if (paced) rest_until_ = done + std::min(kLongestRest, RandomDelay(done - now, 4 * (done - now)));
    return 0s;
  }

  // With nothing to load, keep the disk as sound as the memory.
  for (const uint64_t id : {heard.ids.floor, heard.ids.staged}) {
    const std::vector<LocalCopy*> due = NextCopies(id, /*resident=*/true);
    if (due.empty()) continue;
    Advance(due, stop);
    return 0s;
  }
  // Only now, as the generations in use may share files with a forgotten one.
  if (heard.forgotten > forgotten_ && (copies_.empty() || copies_.begin()->first.first > heard.forgotten)) {
    forgotten_ = heard.forgotten;
    CleanDisk(forgotten_ + 1, /*served_kept=*/0);
  }
  return node_.gateway() || Unfinished() || !leaving_.empty() ? kWaitingPoll : kIdle;
}

// It must not hold up the staged generation, which may be the cure. So not if the floor would not fit even
// so, nor twice in vain. If the floor had its memory and failed otherwise, it waits twice as long each time.
void Keeper::GiveWayToFloor(const RolloutIds& ids) {
  const auto floor = std::views::values(CopiesOf(ids.floor));
  const auto resident = [](const LocalCopy& copy) { return copy.resident() != nullptr; };
  const size_t lacking = std::ranges::count_if(floor, std::not_fn(resident));
  if (lacking == 0) gave_way_ = {};
  if (std::ranges::none_of(floor, &LocalCopy::short_of_memory)) {
    gave_way_.helped = true;
    return;
  }
  uint64_t bytes = 0;
  for (const LocalCopy& copy : floor) bytes += copy.load_bytes();
  if (std::ranges::none_of(std::views::values(CopiesOf(ids.staged)), resident) ||
      !CheckFits(bytes, first_memory_, means_.memory_limit).ok())
    return;
  const std::pair shortage(ids.floor, lacking);
  const bool again = gave_way_.to == shortage;
  if (again) {
    const Instant now = BootClock::now();
    gave_way_.again_at = std::min(gave_way_.again_at, now + gave_way_.patience);
    if (!gave_way_.helped || now < gave_way_.again_at) return;
  }
  gave_way_ = {.to = shortage, .patience = again ? 2 * gave_way_.patience : kFirstGiveWayPatience};
  LOG(INFO) << "generation " << ids.staged << " is unloaded, to make room for generation " << ids.floor;
  Drop([&](const Copies::value_type& entry) { return entry.first.first == ids.staged; }, 0s);
}

void Keeper::DropLost() {
  for (LocalCopy& copy : std::views::values(copies_)) {
    std::shared_ptr<const Resident> lost = copy.TakeIfLost();
    if (lost == nullptr) continue;
    if (lost->key.id == node_.serving.floor()) node_.reload_expected = BootClock::now() + kRequestLife;
    // Little is left of it to wait for.
    leaving_.push_back({std::move(lost), BootClock::now() - kFreePatience});
  }
}

void Keeper::Follow(const ClusterView::Snapshot& heard) {
  Drop(
      [&](const Copies::value_type& entry) {
        const auto& [id, shard] = entry.first;
        const LocalCopy& copy = entry.second;
        // After a wipe of etcd, one id can be staged again with another manifest.
        const GenerationKey wanted = heard.Wanted(id);
        if (wanted != copy.key() && (!copy.resident() || wanted.id == id)) return true;
        return shard && !heard.Holds(copy.key(), *shard);
      },
      kLinger);
  for (const uint64_t id : {heard.ids.floor, heard.ids.staged}) {
    if (id == 0) continue;
    const GenerationKey key = heard.Wanted(id);
    if (node_.gateway()) copies_.try_emplace({id, std::nullopt}, means_, key, std::nullopt);
    size_t begun = std::ranges::count_if(std::views::values(CopiesOf(id)), &LocalCopy::under_way);
    const std::vector<uint32_t> shards = heard.ShardsOf(key);
    for (const uint32_t shard : shards) {
      if (begun >= std::max(kMostUnderWay, shards.size() / kMostRounds)) break;
      begun += copies_.try_emplace({id, shard}, means_, key, shard).second ? 1 : 0;
    }
  }
  std::erase_if(room_made_for_, [&](uint64_t id) { return CopiesOf(id).empty(); });
  means_.sources.cache.MarkServed(heard.ids.floor);
}

void Keeper::ShareMemory() {
  for (const uint64_t other : ResidentGenerations()) {
    for (auto& [id, copy] : copies_) {
      const auto twin = copy.resident() ? copies_.end() : copies_.find({other, id.second});
      if (twin != copies_.end()) copy.ShareIfAlike(twin->second);
    }
  }
}

std::ranges::subrange<Keeper::Copies::iterator> Keeper::CopiesOf(uint64_t id) {
  return {copies_.lower_bound({id, std::nullopt}), copies_.lower_bound({id + 1, std::nullopt})};
}

std::vector<LocalCopy*> Keeper::NextCopies(uint64_t id, bool resident, bool metered) {
  std::vector<LocalCopy*> best;
  LocalCopy::Next least = LocalCopy::Next::kNothing;
  for (LocalCopy& copy : std::views::values(CopiesOf(id))) {
    if ((copy.resident() != nullptr) != resident) continue;
    const LocalCopy::Next next = copy.next();
    if (next > least || next == LocalCopy::Next::kNothing || (!metered && copy.metered())) continue;
    if (std::exchange(least, next) != next) best.clear();
    best.push_back(&copy);
  }
  return best;
}

void Keeper::Advance(const std::vector<LocalCopy*>& due, const std::stop_token& stop) {
  const Instant until = BootClock::now() + (kWorkForEachCopy * copies_.size());
  for (LocalCopy* copy : due) {
    Work(*copy, stop, [&, loading = !copy->resident()] {
      copy->Advance(stop);
      if (loading) MakeRoom(copy->key().id);
    });
    if (stop.stop_requested() || BootClock::now() >= until) return;
  }
}

// Those of which any part is.
std::vector<uint64_t> Keeper::ResidentGenerations() const {
  std::vector<uint64_t> ids;
  for (const LocalCopy& copy : std::views::values(copies_)) {
    if (copy.resident() && !absl::c_linear_search(ids, copy.key().id)) ids.push_back(copy.key().id);
  }
  return ids;
}

ResidencyStep Keeper::NextStep(const ClusterView::Snapshot& heard) {
  std::vector<uint64_t> postponed;
  for (const uint64_t id : {heard.ids.floor, heard.ids.staged}) {
    if (NextCopies(id, /*resident=*/false).empty()) postponed.push_back(id);
  }
  // A replica that has no part in the floor needs no older generation to fall back on.
  const bool let_go = CopiesOf(heard.ids.floor).empty() ||
                      std::ranges::any_of(std::views::values(copies_), &LocalCopy::short_of_memory);
  return NextResidencyStep(let_go && node_.gateway() ? heard.ids.ForAGatewayShortOfMemory() : heard.ids,
                           ResidentGenerations(), postponed, let_go);
}

// Once it is known which old files the generation shares. Later generations stay: a node that has just
// started may not have heard what is staged.
void Keeper::MakeRoom(uint64_t id) {
  if (room_made_for_.contains(id) ||
      !std::ranges::all_of(std::views::values(CopiesOf(id)), &LocalCopy::knows_files))
    return;
  room_made_for_.insert(id);
  CleanDisk(id, DiskCache::kKeptForRollback);
}

void Keeper::Drop(absl::FunctionRef<bool(const Copies::value_type&)> unwanted, Duration linger) {
  std::erase_if(copies_, [&](const Copies::value_type& entry) {
    if (!unwanted(entry)) return false;
    if (entry.second.resident()) leaving_.push_back({entry.second.resident(), BootClock::now() + linger});
    return true;
  });
}

bool Keeper::FreeUnused() {
  const Instant now = BootClock::now();
  for (const Leaving& leaving : leaving_) {
    if (now >= leaving.hidden_at) node_.serving.Remove(*leaving.generation);
  }
  // Nothing can find it any more, so a count of one stays one. At normal priority, as it takes locks that
  // request threads need.
  if (std::erase_if(leaving_, [](const Leaving& one) { return one.generation.use_count() == 1; }) == 0)
    return false;
  for (LocalCopy& copy : std::views::values(copies_)) copy.RetryNow();  // it may fit now
  return true;
}

// Work ends early if its generation is withdrawn or the serving one is lost. Unless it is urgent it yields to
// serving, and also ends if it becomes urgent. A thread cannot get its priority back, hence a new one each
// time.
void Keeper::Work(const LocalCopy& copy, const std::stop_token& stop, absl::FunctionRef<void()> work) {
  const auto urgent = [&, loading = !copy.resident()] {
    return loading && node_.view.Read().Urgent(copy.key().id);
  };
  const auto withdrawn = [&] {
    return stop.stop_requested() || node_.view.Read().Wanted(copy.key().id) != copy.key();
  };
  const auto threads = [&](size_t wanted) {
    return [&copy, wanted] { return std::min(wanted, copy.most_threads()); };
  };
  const std::shared_ptr<const Resident> serving = node_.serving.Find(node_.serving.floor(), 0);
  const auto lost = [&] {
    return serving && serving->key.id == node_.serving.floor() && !serving->Health().ok();
  };
  if (urgent()) {
    // Only once, since a rollback may be what ends a series of such losses.
    const bool yields = interrupted_ != copy.key().id;
    AtOwnPriority(
        {.threads = threads(CoreCount()), .cancelled = [&] { return withdrawn() || (yields && lost()); }},
        work);
    if (lost()) interrupted_ = copy.key().id;
    return;
  }
  const auto cancelled = [&] { return withdrawn() || urgent() || lost(); };
  const auto rest = [this](Duration cpu) {
    return node_.answers_a_second > 0 ? brake_.RestAfter(cpu, BootClock::now()) : Duration();
  };
  InTheBackground({.threads = threads(BackgroundShare()), .cancelled = cancelled, .rest = rest}, [&] {
    stall_watch_.WatchThisThread();
    work();
  });
}

bool Keeper::Unfinished() const {
  return std::ranges::any_of(std::views::values(copies_), &LocalCopy::unfinished);
}

void Keeper::CleanDisk(uint64_t before, size_t served_kept) const {
  std::vector<uint64_t> ids;
  std::ranges::unique_copy(std::views::keys(std::views::keys(copies_)), std::back_inserter(ids));
  means_.sources.cache.Clean(before, ids, served_kept);
}

}  // namespace genpin
