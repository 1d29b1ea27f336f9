#include "roles/node/loading/keeper.h"

#include <algorithm>
#include <future>
#include <ranges>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/cleanup/cleanup.h"
#include "absl/log/log.h"
#include "base/pause.h"
#include "base/random_delay.h"
#include "base/threads.h"
#include "io/store/deadline.h"
#include "roles/node/loading/allocator.h"
#include "roles/node/loading/memory.h"
#include "rollout/manifest/manifest.h"
#include "rollout/record/fleet/assignment.h"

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
// replica that answers this much rests after each metered fetch, for a few times as long as that takes at its
// rate. Few copies are then at it at any moment, and gateways prefer the others. A slow fetch has had some of
// its rest. It loads meanwhile, and takes its turns at the store, which are few and which its peers wait for.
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

// A call to a silent store would not notice by itself.
void EndingStoreCallsOnce(absl::FunctionRef<bool()> cancelled, absl::FunctionRef<void()> work) {
  constexpr Duration kPoll = 200ms;
  std::stop_source end;
  // If no thread is to be had, it never runs.
  [[maybe_unused]] const std::future<void> watch =
      std::async(std::launch::async | std::launch::deferred, [&] {
        while (Pause(end.get_token(), kPoll)) {
          if (cancelled()) end.request_stop();
        }
      });
  const absl::Cleanup stop_watching = [&] { end.request_stop(); };
  const StoreDeadline deadline(end.get_token());
  work();
}

}  // namespace

Keeper::Keeper(Fetch::Sources sources, DataDirectory& directory, Loader loader)
    : node_(sources.node),
      directory_(directory),
      means_{.sources = std::move(sources),
             .loader = std::move(loader),
             .awaited = MemoryEntry(node_.ledger, MemoryUse::kAwaited),
             .clean_disk =
                 [this] {
                   ReleaseMovedShards();
                   CleanDisk(UINT64_MAX, DiskCache::None);
                 }},
      right_of_way_(node_.gateway()),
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
  MemoryLedger& ledger = *node_.ledger;
  const uint64_t limit = MemoryLimit(node_.options.memory_limit);
  ledger.SetLimit(limit);
  process_memory_.Settle(first_memory_ +
                         TakedownMemory(node_.serving.Get(&Serving::Terms::takedowns).ids->size()));
  const uint64_t of_log = ledger.BytesOf(MemoryUse::kItemLog);
  const uint64_t held = process_memory_.bytes() + of_log + ledger.BytesOf(MemoryUse::kGeneration);
  uint64_t awaited = 0;
  uint64_t scratch = 0;
  // The next generation is likely to be like the largest serving one.
  uint64_t in_rollout = process_memory_.bytes() + of_log;
  uint64_t next = 0;
  uint64_t added = 0;  // of `of_log`, what the copies report as their own, or is about to be freed
  for (Line& line : std::views::values(lines_)) {
    for (LocalCopy& copy : std::views::values(line.copies)) {
      copy.FollowGrowth();
      if (copy.resident()) added += copy.growth().added_bytes;
      // A staged one that is too large for this node must not make it seem too small for what serves.
      if (!copy.short_of_memory() || copy.key().id == line.heard.ids.floor)
        scratch = std::max(scratch, copy.scratch_bytes());
      // Requests make way for a load, unless it would not fit even so.
      if (copy.coming() && CheckFits(copy.load_bytes(), held + awaited, limit).ok())
        awaited += copy.load_bytes();
    }
    uint64_t again = 0;
    for (const LocalCopy& copy : std::views::values(line.CopiesOf(line.heard.ids.floor))) {
      in_rollout += copy.resident() ? copy.resident()->bytes : copy.load_bytes();
      again += copy.load_bytes() + copy.growth().bytes();
    }
    next = std::max(next, again);
  }
  means_.awaited.Settle(awaited);
  for (const Leaving& leaving : leaving_) added += leaving.generation->growth().bytes();
  KeepFreedMemory(RequestMemory(std::max(held + awaited, in_rollout + next), limit) - kHeadroom);

  if (limit < limit_) node_.options.free_idle_memory();
  node_.status.SetMemoryLimit(limit, first_memory_ + of_log - std::min(of_log, added) + kHeadroom, scratch);
  if (std::exchange(limit_, limit) == limit) return;
  node_.metrics.memory_limit.Set(static_cast<double>(limit));
  RetryAll();
}

Duration Keeper::Step(const std::stop_token& stop) {
  node_.ledger->ForgetMeasurement();
  DropLost();
  FollowMemoryLimit();
  const ClusterView::Shared heard = node_.view.ReadShared();
  if (heard.cluster_id.empty()) return kIdle;
  node_.status.SetProblem(OwnStatus::Concern::kDisk,
                          directory_.Remember(heard.cluster_id, *heard.assignment));
  FollowModels();

  // Let go first, so that the memory is free for what comes.
  GiveWay();
  if (FreeUnused()) return 0s;
  for (Line& line : std::views::values(lines_)) {
    const ResidencyStep step = NextStep(line);
    if (step.action != ResidencyStep::Action::kUnload) continue;
    Drop(line, [&](const Copies::value_type& entry) { return entry.first.first == step.id; }, 0s);
    LOG(INFO) << "generation " << step.id << " is unloaded";
    return 0s;
  }
  const Instant now = BootClock::now();
  if (absl::c_any_of(leaving_, [&](const Leaving& one) { return now - one.hidden_at < kFreePatience; }))
    return kFreePoll;

  // A lost tower has its files, and any fetch may have to wait for a silent store.
  for (Line& line : std::views::values(lines_)) {
    for (const uint64_t id : {line.heard.ids.floor, line.heard.ids.canary}) {
      if (std::ranges::none_of(std::views::values(line.CopiesOf(id)), &LocalCopy::was_lost)) continue;
      if (const std::optional<Duration> pause = Load(line, id, stop)) return *pause;
    }
  }
  std::map<Rank, Line*> staged;
  for (Line& line : std::views::values(lines_)) {
    const RolloutIds& ids = line.heard.ids;
    if (const std::optional<Duration> pause = Load(line, ids.floor, stop)) return *pause;
    if (ids.staged != 0 && ids.staged != ids.canary) staged[line.RankOf(ids.staged)] = &line;
  }
  // A canary serves, so it waits for no turn, and nothing that is only staged may take its memory.
  bool taken = false;
  for (Line& line : std::views::values(lines_)) {
    if (const std::optional<Duration> pause = Load(line, line.heard.ids.canary, stop)) return *pause;
    taken = taken || line.UnderWay(line.heard.fence.canary.id);
  }
  // One at a time. Else two might each get half of the memory for one.
  for (const auto& [rank, line] : staged) {
    if (taken) {
      for (LocalCopy& copy : std::views::values(line->CopiesOf(rank.id))) copy.Postpone();
      continue;
    }
    if (const std::optional<Duration> pause = Load(*line, rank.id, stop)) return *pause;
    taken = line->UnderWay(rank.id);
  }

  for (auto& [model, line] : lines_) {
    if (const std::optional<Duration> pause = Tidy(model, line, stop)) return *pause;
  }
  return node_.gateway() || Unfinished() || !leaving_.empty() ? kWaitingPoll : kIdle;
}

std::optional<Duration> Keeper::Load(Line& line, uint64_t id, const std::stop_token& stop) {
  if (!absl::c_linear_search(line.ResidentGenerations(), id) &&
      NextStep(line) != ResidencyStep{ResidencyStep::Action::kLoad, id})
    return std::nullopt;
  std::vector<LocalCopy*> due = line.NextCopies(id, /*resident=*/false);
  if (due.empty()) return std::nullopt;
  const Instant now = BootClock::now();
  const bool busy = !node_.gateway() && !line.heard.Urgent(id) && !line.heard.staged_is_rollback &&
                    node_.answers_a_second >= kPacedFrom;
  if (busy && now < rest_until_) {
    due = line.NextCopies(id, /*resident=*/false, /*resting=*/true);
    if (due.empty()) return std::min(rest_until_ - now, kWaitingPoll);
  }
  const Duration before = means_.sources.metered;
  Advance(line, due, stop);
  if (const Duration cost = means_.sources.metered - before; busy && cost > 0s)
    rest_until_ = now + cost + std::min(kLongestRest, RandomDelay(cost, 4 * cost));
  return 0s;
}

// With nothing to load, keep the disk as sound as the memory.
std::optional<Duration> Keeper::Tidy(const ModelName& model, Line& line, const std::stop_token& stop) {
  for (const uint64_t id : {line.heard.ids.floor, line.heard.ids.staged}) {
    const std::vector<LocalCopy*> due = line.NextCopies(id, /*resident=*/true);
    if (due.empty()) continue;
    Advance(line, due, stop);
    return 0s;
  }
  // Only now, as the generations in use may share files with a forgotten one.
  const uint64_t forgotten = line.heard.forgotten;
  if (forgotten > line.forgotten && HasHeardOfAll() &&
      (line.copies.empty() || line.copies.begin()->first.first > forgotten)) {
    line.forgotten = forgotten;
    // A later one that was withdrawn may have the same files.
    CleanDisk(UINT64_MAX, [&](std::string_view served, uint64_t id) {
      return served != model.stored() || id > forgotten;
    });
  }
  return std::nullopt;
}

void Keeper::GiveWay() {
  std::vector<RightOfWay::Demand> demands;
  uint64_t held = 0;
  for (Line& line : std::views::values(lines_)) {
    held += line.ResidentBytes();
    const RolloutIds& ids = line.heard.ids;
    if (ids.floor != 0) demands.push_back(line.DemandOf(ids.floor));
    // A retreat shares the floor's memory.
    if (ids.staged != 0 && line.heard.Wanted(ids.staged).manifest != line.heard.fence.floor.manifest)
      demands.push_back(line.DemandOf(ids.staged));
  }
  const uint64_t room = limit_ - std::min(limit_, first_memory_ + kHeadroom);
  const RightOfWay::Yield yield = right_of_way_.Next(std::move(demands), held, room, BootClock::now());
  for (Line& line : std::views::values(lines_)) {
    const auto yields = [&](const Copies::value_type& one) {
      return absl::c_linear_search(yield.ids, one.first.first);
    };
    if (yield.now && absl::c_any_of(line.copies, yields)) {
      LOG(INFO) << "generation " << line.heard.ids.staged << " is unloaded, to make room for generation "
                << yield.to;
      Drop(line, yields, 0s);
    }
    for (Copies::value_type& one : line.copies) one.second.Withhold(yields(one));
  }
}

void Keeper::DropLost() {
  for (Line& line : std::views::values(lines_)) {
    for (LocalCopy& copy : std::views::values(line.copies)) {
      std::shared_ptr<const Resident> lost = copy.TakeIfLost();
      if (lost == nullptr) continue;
      if (node_.serving.Serves(lost->key.id)) node_.reload_expected = BootClock::now() + kRequestLife;
      // Little is left of it to wait for.
      leaving_.push_back({std::move(lost), BootClock::now() - kFreePatience});
    }
  }
}

void Keeper::FollowModels() {
  const std::vector<ModelName> models = node_.view.Models();
  const auto deleted = [&](const auto& one) { return !absl::c_linear_search(models, one.first); };
  for (Line& line : lines_ | std::views::filter(deleted) | std::views::values)
    Drop(line, [](const Copies::value_type&) { return true; }, kLinger);
  if (std::erase_if(lines_, deleted) > 0) CleanDisk(UINT64_MAX, DiskCache::Any);

  bool starting = false;
  for (const ModelName& model : models) {
    Line& line = lines_[model];
    Follow(model, line);
    line.ShareMemory();
    // What fails to load must keep no node out of service.
    const uint64_t canary = line.heard.fence.canary.id;
    if (!line.UnderWay(canary)) node_.serving.StopAwaitingCanary(model, canary);
    starting = starting || !line.heard.heard || line.UnderWay(line.heard.ids.floor) || line.UnderWay(canary);
  }
  // A replica learns only from its shards what it has to load.
  starting = starting ||
             (!node_.gateway() && std::ranges::all_of(std::views::values(lines_),
                                                      [](const Line& line) { return line.copies.empty(); }));
  if (!starting) node_.serving.EndStart();
}

void Keeper::Follow(const ModelName& model, Line& line) {
  const ClusterView::Snapshot& heard = line.heard = node_.view.Read(model);
  Drop(
      line,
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
    if (node_.gateway()) line.copies.try_emplace({id, std::nullopt}, means_, key, std::nullopt, model);
    size_t begun = std::ranges::count_if(std::views::values(line.CopiesOf(id)), &LocalCopy::under_way);
    const std::vector<uint32_t> shards = heard.ShardsOf(key);
    for (const uint32_t shard : shards) {
      if (begun >= std::max(kMostUnderWay, shards.size() / kMostRounds)) break;
      begun += line.copies.try_emplace({id, shard}, means_, key, shard, model).second ? 1 : 0;
    }
  }
  std::erase_if(line.room_made_for, [&](uint64_t id) { return line.CopiesOf(id).empty(); });
  means_.sources.cache.MarkServed(heard.ids.floor, model.stored());
}

void Keeper::Line::ShareMemory() {
  for (const uint64_t other : ResidentGenerations()) {
    for (auto& [id, copy] : copies) {
      const auto twin = copy.resident() ? copies.end() : copies.find({other, id.second});
      if (twin != copies.end()) copy.ShareIfAlike(twin->second);
    }
  }
}

std::ranges::subrange<Keeper::Copies::iterator> Keeper::Line::CopiesOf(uint64_t id) {
  return {copies.lower_bound({id, std::nullopt}), copies.lower_bound({id + 1, std::nullopt})};
}

bool Keeper::Line::UnderWay(uint64_t id) {
  return std::ranges::any_of(std::views::values(CopiesOf(id)), &LocalCopy::under_way);
}

Rank Keeper::Line::RankOf(uint64_t id) const {
  if (id == heard.ids.floor) return {Rank::kFloor, id};
  if (id == heard.ids.canary) return {Rank::kCanary, id};
  return Rank::OfStaged(id, heard.staged_is_rollback, heard.staged_is_held, heard.ids.floor);
}

RightOfWay::Demand Keeper::Line::DemandOf(uint64_t id) {
  RightOfWay::Demand demand{RankOf(id)};
  const auto& leaving = LayoutOf(*heard.assignment, heard.ShardCount(heard.Wanted(id))).leaving();
  for (const auto& [name, copy] : CopiesOf(id)) {
    if (!absl::c_binary_search(leaving, name.second.value_or(0))) demand.bytes += copy.load_bytes();
    if (copy.resident()) demand.held += copy.resident()->bytes;
    ++(copy.resident() ? demand.resident : demand.lacking);
    demand.short_of_memory |= copy.reports_shortage();
  }
  return demand;
}

std::vector<LocalCopy*> Keeper::Line::NextCopies(uint64_t id, bool resident, bool resting) {
  std::vector<LocalCopy*> best;
  LocalCopy::Next least = LocalCopy::Next::kNothing;
  for (LocalCopy& copy : std::views::values(CopiesOf(id))) {
    if ((copy.resident() != nullptr) != resident) continue;
    const LocalCopy::Next next = copy.next();
    if (next > least || next == LocalCopy::Next::kNothing) continue;
    if (resting && next == LocalCopy::Next::kCopy && copy.metered()) continue;
    if (std::exchange(least, next) != next) best.clear();
    best.push_back(&copy);
  }
  return best;
}

std::vector<uint64_t> Keeper::Line::ResidentGenerations() const {
  std::vector<uint64_t> ids;
  for (const LocalCopy& copy : std::views::values(copies)) {
    if (copy.resident() && !absl::c_linear_search(ids, copy.key().id)) ids.push_back(copy.key().id);
  }
  return ids;
}

uint64_t Keeper::Line::ResidentBytes() const {
  uint64_t bytes = 0;
  const std::vector<uint64_t> resident = ResidentGenerations();
  for (const auto& [id, copy] : copies) {
    const auto counted_there = [&](uint64_t other) {
      const auto twin = other < id.first ? copies.find({other, id.second}) : copies.end();
      return twin != copies.end() && copy.Shares(twin->second);
    };
    if (copy.resident() && absl::c_none_of(resident, counted_there)) bytes += copy.resident()->bytes;
  }
  return bytes;
}

void Keeper::Advance(Line& line, const std::vector<LocalCopy*>& due, const std::stop_token& stop) {
  const Instant until = BootClock::now() + (kWorkForEachCopy * line.copies.size());
  for (LocalCopy* copy : due) {
    Work(*copy, stop, [&, loading = !copy->resident()] {
      copy->Advance(stop);
      if (loading) MakeRoom(line, copy->key().id);
    });
    if (stop.stop_requested() || BootClock::now() >= until) return;
  }
}

ResidencyStep Keeper::NextStep(Line& line) {
  const RolloutIds& ids = line.heard.ids;
  std::vector<uint64_t> postponed;
  for (const uint64_t id : {ids.floor, ids.staged}) {
    if (line.NextCopies(id, /*resident=*/false).empty()) postponed.push_back(id);
  }
  // A replica that has no part in the floor needs no older generation to fall back on.
  const bool let_go = line.CopiesOf(ids.floor).empty() ||
                      std::ranges::any_of(std::views::values(line.copies), &LocalCopy::short_of_memory);
  return NextResidencyStep(let_go && node_.gateway() ? ids.ForAGatewayShortOfMemory() : ids,
                           line.ResidentGenerations(), postponed, let_go);
}

// Once it is known which old files the generation shares. Later generations stay: a node that has just
// started may not have heard what is staged.
void Keeper::MakeRoom(Line& line, uint64_t id) {
  if (line.room_made_for.contains(id) || !HasHeardOfAll() ||
      !std::ranges::all_of(std::views::values(line.CopiesOf(id)), &LocalCopy::knows_files))
    return;
  line.room_made_for.insert(id);
  CleanDisk(id, DiskCache::Any);
}

void Keeper::Drop(Line& line, absl::FunctionRef<bool(const Copies::value_type&)> unwanted, Duration linger) {
  // First, so that no status shows a replica that is out of memory and has nothing left to give up.
  if (!node_.gateway() &&
      absl::c_any_of(line.copies, [&](const auto& one) { return one.second.resident() && unwanted(one); })) {
    for (Line& any : std::views::values(lines_)) {
      for (LocalCopy& copy : std::views::values(any.copies)) copy.ExpectMemory();
    }
  }
  std::erase_if(line.copies, [&](const Copies::value_type& entry) {
    if (!unwanted(entry)) return false;
    if (entry.second.resident()) leaving_.push_back({entry.second.resident(), BootClock::now() + linger});
    return true;
  });
}

void Keeper::RetryAll() {
  for (Line& line : std::views::values(lines_)) {
    for (LocalCopy& copy : std::views::values(line.copies)) copy.RetryNow();
  }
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
  RetryAll();  // it may fit now
  return true;
}

std::vector<std::shared_ptr<const Resident>> Keeper::ServingTowers() const {
  std::vector<std::shared_ptr<const Resident>> towers;
  if (!node_.gateway()) return towers;
  for (const Line& line : std::views::values(lines_)) {
    for (const uint64_t id : {line.heard.ids.floor, line.heard.fence.canary.id}) {
      if (auto tower = node_.serving.Find(id, 0)) towers.push_back(std::move(tower));
    }
  }
  return towers;
}

// Work ends early if its generation is withdrawn or a serving one is lost. Unless it is urgent it yields to
// serving, and also ends if it becomes urgent. A thread cannot get its priority back, hence a new one each
// time.
void Keeper::Work(const LocalCopy& copy, const std::stop_token& stop, absl::FunctionRef<void()> work) {
  const auto urgent = [&, loading = !copy.resident()] {
    return loading && node_.view.ReadFor(copy.key().id).Urgent(copy.key().id);
  };
  const auto withdrawn = [&] {
    return stop.stop_requested() || node_.view.ReadFor(copy.key().id).Wanted(copy.key().id) != copy.key();
  };
  const auto threads = [&](size_t wanted) {
    return [&copy, wanted] { return std::min(wanted, copy.most_threads()); };
  };
  const std::vector<std::shared_ptr<const Resident>> towers = ServingTowers();
  const auto lost = [&] {
    return absl::c_any_of(
        towers, [&](const auto& one) { return node_.serving.Serves(one->key.id) && !one->Health().ok(); });
  };
  // The watch takes a thread, which a replica does not spend on each step of each shard.
  const bool watched = node_.gateway() || copy.next() == LocalCopy::Next::kReadStore;
  const auto work_until = [&](absl::FunctionRef<bool()> cancelled) {
    watched ? EndingStoreCallsOnce(cancelled, work) : work();
  };
  if (urgent()) {
    // A fetch resumes. A load starts over, and so yields only once, since a rollback may be what ends a
    // series of such losses.
    const bool yields = interrupted_ != copy.key().id;
    const auto cancelled = [&] { return withdrawn() || ((yields || !copy.loading()) && lost()); };
    AtOwnPriority({.threads = threads(CoreCount()), .cancelled = cancelled}, [&] { work_until(cancelled); });
    if (copy.loading() && lost()) interrupted_ = copy.key().id;
    return;
  }
  const auto cancelled = [&] { return withdrawn() || urgent() || lost(); };
  const auto rest = [this](Duration cpu) {
    if (node_.answers_a_second == 0) return Duration();
    return std::max(brake_.RestAfter(cpu, BootClock::now()), node_.options.loader_rest(cpu));
  };
  InTheBackground({.threads = threads(BackgroundShare()), .cancelled = cancelled, .rest = rest}, [&] {
    stall_watch_.WatchThisThread();
    work_until(cancelled);
  });
}

bool Keeper::HasHeardOfAll() const {
  return std::ranges::all_of(std::views::values(lines_), [](const Line& line) { return line.heard.heard; });
}

bool Keeper::Unfinished() const {
  return std::ranges::any_of(std::views::values(lines_), [](const Line& line) {
    return std::ranges::any_of(std::views::values(line.copies), &LocalCopy::unfinished);
  });
}

void Keeper::ReleaseMovedShards() const {
  const DiskCache& cache = means_.sources.cache;
  for (const Line& line : std::views::values(lines_)) {
    for (const uint64_t id : {line.heard.ids.floor, line.heard.ids.staged}) {
      const GenerationKey key = line.heard.Wanted(id);
      const absl::StatusOr<pb::Manifest> manifest =
          ParseManifest(cache.ReadIntact(key.manifest).value_or(""), key.manifest);
      for (int shard = 0; manifest.ok() && shard < manifest->index().shards_size(); ++shard) {
        if (!line.heard.Holds(key, shard)) cache.Release(id, manifest->index().shards(shard));
      }
    }
  }
}

void Keeper::CleanDisk(uint64_t before, DiskCache::MayStay may_stay) const {
  std::vector<uint64_t> ids;
  for (const Line& line : std::views::values(lines_))
    std::ranges::unique_copy(std::views::keys(std::views::keys(line.copies)), std::back_inserter(ids));
  const std::vector<ModelName> models = node_.view.Models();
  means_.sources.cache.Clean(before, ids, [&](std::string_view model, uint64_t id) {
    return std::ranges::count(models, model, &ModelName::stored) > 0 && may_stay(model, id);
  });
}

}  // namespace genpin
