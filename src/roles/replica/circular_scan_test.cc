#include "roles/replica/circular_scan.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <future>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "absl/synchronization/notification.h"
#include "base/threads.h"
#include "roles/replica/scan_queue.h"
#include "search/cpu/cpu_back_end.h"
#include "search/scan/shard.h"

namespace genpin {
namespace {

using std::chrono::hours;
using std::chrono::milliseconds;

using Place = CircularScan::Place;
using Shards = std::vector<std::shared_ptr<const ServedShard>>;
using Slice = CircularScan::Slice;

constexpr size_t kDim = 8;
constexpr Instant kStart(hours(1));

// One item in each run.
std::shared_ptr<const ServedShard> ShardOf(size_t runs) {
  static const auto kCodebook = Codebook::For(kDim, 1, {}, kGuaranteedMissChance).value();
  std::vector<uint32_t> numbers(runs);
  std::iota(numbers.begin(), numbers.end(), 0);
  Items items{.dim = kDim};
  items.rows = items.Keep(std::vector<float>(runs * kDim, 1));
  items.centroids = items.Keep(std::vector<float>(runs * kDim));
  items.ids = items.Keep(std::vector<int64_t>(runs));
  items.runs = items.Keep(numbers);
  return std::make_shared<ServedShard>(
      std::make_unique<Shard>(items, Tiles::Build(items, kCodebook->rotation()).value(), kCodebook));
}

QueuedScan ScanOf(const Shards& shards, Instant expires = Instant::max(), uint32_t limit = 1) {
  const QueryHeader header{.limit = limit};
  const std::array<float, kDim> vector{1};
  std::string request;
  Append(request, &header);
  Append(request, vector.data(), vector.size());
  QueuedScan scan{.job = ScanJob::Parse(request, kDim), .arrived = kStart, .expires = expires};
  for (const auto& shard : shards) scan.targets.push_back({shard, std::make_shared<Eligibility>()});
  return scan;
}

// Keeps its own account of what each frame is still owed.
class Audited {
 public:
  explicit Audited(size_t slice_runs) : circle_(slice_runs) {}

  void Join(const Shards& shards, Duration life) {
    QueuedScan scan = ScanOf(shards, now_ + life);
    Frame frame{.expires = scan.expires};
    for (const auto& [shard, eligible] : scan.targets) {
      frame.masks[shard.get()] = eligible.get();
      for (size_t run = 0; run < shard->data().runs(); ++run) frame.owed.insert({shard.get(), run});
    }
    if (frame.owed.empty()) return;
    frames_[scan.job.get()] = frame;
    circle_.Join(std::move(scan));
  }

  void Take() {
    const bool owes = std::ranges::any_of(
        frames_, [](const auto& frame) { return !frame.second.expired && !frame.second.owed.empty(); });
    ASSERT_EQ(circle_.wanted(), owes);
    if (!owes) return;
    Slice& slice = under_way_.emplace_back();
    circle_.Take(slice);
    ASSERT_FALSE(slice.readers.empty());
    for (const Slice::Reader& reader : slice.readers) {
      Frame& frame = frames_.at(reader.job);
      EXPECT_FALSE(frame.expired);
      EXPECT_EQ(reader.eligible, frame.masks.at(slice.place.shard));
      ++frame.slices_under_way;
      for (size_t i = 0; i < slice.runs; ++i)
        EXPECT_EQ(frame.owed.erase({slice.place.shard, slice.place.run + i}), 1);
    }
    // Nobody is passed over.
    for (const auto& [job, frame] : frames_) EXPECT_TRUE(frame.expired || !frame.owed.contains(slice.place));
  }

  void Finish(size_t which) {
    if (under_way_.empty()) return;
    const auto slice = under_way_.begin() + static_cast<ptrdiff_t>(which % under_way_.size());
    for (const Slice::Reader& reader : slice->readers) --frames_.at(reader.job).slices_under_way;
    const Instant began = std::exchange(now_, now_ + milliseconds(1));
    CircularScan::Members ended;
    circle_.Finish(*slice, began, now_, ended);
    under_way_.erase(slice);
    Settle(ended);
  }

  void Expire() {
    for (auto& [job, frame] : frames_) frame.expired = !frame.owed.empty() && frame.expires <= now_;
    CircularScan::Members ended;
    circle_.Expire(now_, ended);
    Settle(ended);
  }

  size_t waiting() const { return frames_.size(); }
  int ended(bool dropped) const { return ended_[dropped ? 1 : 0]; }

 private:
  struct Frame {
    Instant expires;
    std::map<const ServedShard*, const Eligibility*> masks;
    std::set<Place> owed;  // run by run
    int slices_under_way = 0;
    bool expired = false;

    bool over() const { return slices_under_way == 0 && (expired || owed.empty()); }
  };

  void Settle(const CircularScan::Members& ended) {
    for (const CircularScan::Member& member : ended) {
      const Frame& frame = frames_.at(member.scan.job.get());
      EXPECT_TRUE(frame.over());
      EXPECT_EQ(member.scan.dropped, !frame.owed.empty());
      ++ended_[member.scan.dropped ? 1 : 0];
      frames_.erase(member.scan.job.get());
    }
    for (const auto& [job, frame] : frames_) EXPECT_FALSE(frame.over());
  }

  CircularScan circle_;
  Instant now_ = kStart;
  std::map<const ScanJob*, Frame> frames_;
  std::vector<Slice> under_way_;
  std::array<int, 2> ended_{};
};

TEST(CircularScan, EachFrameGetsEachOfItsRunsOnceOrIsDropped) {
  for (const size_t slice_runs : {1, 3, 8}) {
    std::mt19937 random(slice_runs);
    Shards shards = {ShardOf(0), ShardOf(1), ShardOf(3), ShardOf(8), ShardOf(17)};
    Audited circle(slice_runs);
    for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
      const size_t dice = random() % 100;
      std::ranges::shuffle(shards, random);
      if (dice == 0) {
        shards[0] = ShardOf(random() % 20);  // The cursor may still be on the one that goes.
      } else if (dice < 6) {
        const Shards some(shards.begin(), shards.end() - static_cast<ptrdiff_t>(random() % shards.size()));
        circle.Join(some, milliseconds(random() % 30));
      } else if (dice < 15) {
        circle.Expire();
      } else if (dice < 55) {
        circle.Take();
      } else {
        circle.Finish(random());
      }
    }
    for (int step = 0; step < 1000; ++step) circle.Take(), circle.Finish(0);
    EXPECT_EQ(circle.waiting(), 0);
    EXPECT_GT(circle.ended(/*dropped=*/false), 50);
    EXPECT_GT(circle.ended(/*dropped=*/true), 50);
  }
}

// Has it go round once, long before kStart, which leaves the cursor at the end.
void GoRound(CircularScan& circle, const Shards& shards) {
  const Instant early = kStart - std::chrono::seconds(1);
  Slice slice;
  CircularScan::Members ended;
  for (circle.Join(ScanOf(shards)); ended.empty(); circle.Finish(slice, early, early, ended))
    circle.Take(slice);
}

TEST(CircularScan, AFrameJoinsThePassUnderWayAndWaitsOnlyForWhatItMissed) {
  const Shards shards = {ShardOf(3)};
  CircularScan circle(1);
  GoRound(circle, shards);
  CircularScan::Members ended;
  std::vector<std::pair<size_t, size_t>> runs_and_readers;
  const auto scan = [&] {
    Slice slice;
    circle.Take(slice);
    circle.Finish(slice, kStart, kStart + milliseconds(1), ended);
    runs_and_readers.emplace_back(slice.place.run, slice.readers.size());
  };
  circle.Join(ScanOf(shards));
  scan();
  circle.Join(ScanOf(shards));
  scan();
  scan();
  EXPECT_EQ(ended.size(), 1);
  scan();
  EXPECT_EQ(ended.size(), 2);
  EXPECT_EQ(runs_and_readers, (decltype(runs_and_readers){{0, 1}, {1, 2}, {2, 2}, {0, 1}}));
  EXPECT_FALSE(circle.wanted());
}

class ScanQueueTest : public testing::Test {
 protected:
  // Tells whether it was dropped.
  static std::future<bool> Add(ScanQueue& queue, const Shards& shards, Priority priority, Duration life) {
    QueuedScan scan = ScanOf(shards, BootClock::now() + life);
    for (QueuedScan::Target& target : scan.targets) target.eligible = nullptr;
    const auto dropped = std::make_shared<std::promise<bool>>();
    scan.priority = priority;
    scan.arrived = scan.expires - life;
    scan.done = [dropped](QueuedScan& done) { dropped->set_value(done.dropped); };
    queue.Add(std::move(scan));
    return dropped->get_future();
  }

  prometheus::Registry registry_;
  ReplicaMetrics metrics_{registry_};
};

TEST_F(ScanQueueTest, ExpiredWorkIsFreedThoughNoThreadHasTimeForIt) {
  for (const Priority priority : {Priority::kCostly, Priority::kAudit}) {
    const Shards serving = {ShardOf(2)};
    // Room for one scan of that priority.
    const size_t memory = ScanOf(serving).job->most_bytes() << static_cast<int>(priority);
    ScanQueue queue(CpuBackEnd(), 1, [memory] { return memory; }, metrics_);
    std::promise<void> taken;
    std::promise<void> release;
    QueuedScan endless = ScanOf(serving);
    endless.targets[0].eligible = nullptr;
    endless.done = [&taken, released = release.get_future().share()](QueuedScan&) {
      taken.set_value();
      released.wait();
    };
    queue.Add(std::move(endless));
    taken.get_future().wait();

    Shards retired = {ShardOf(2)};
    const std::weak_ptr<const ServedShard> watched = retired[0];
    std::future<bool> starved = Add(queue, std::exchange(retired, {}), priority, milliseconds(1));
    EXPECT_TRUE(Add(queue, serving, priority, hours(1)).get());
    EXPECT_FALSE(watched.expired());
    std::this_thread::sleep_for(milliseconds(2));
    queue.Upkeep(milliseconds(100));
    EXPECT_TRUE(watched.expired());

    std::future<bool> next = Add(queue, serving, priority, hours(1));
    release.set_value();
    EXPECT_TRUE(starved.get());
    EXPECT_FALSE(next.get());
  }
}

TEST_F(ScanQueueTest, LowerPrioritiesAreServedThoughOrdinaryFramesAlwaysWait) {
  const Shards shards = {ShardOf(20)};
  std::function<void(QueuedScan&)> add_another;
  ScanQueue queue(CpuBackEnd(), 1, [] { return SIZE_MAX; }, metrics_);
  add_another = [&](QueuedScan&) {
    QueuedScan scan = ScanOf(shards);
    scan.targets[0].eligible = nullptr;
    scan.done = add_another;
    queue.Add(std::move(scan));
  };
  QueuedScan none;
  add_another(none);
  for (const Priority priority : {Priority::kCostly, Priority::kAudit})
    EXPECT_EQ(Add(queue, shards, priority, hours(1)).wait_for(std::chrono::minutes(1)),
              std::future_status::ready);
}

// Each run has one hit. The first Scan stands still until it is released, before or after its first hit.
class StallingBackEnd final : public ScanBackEnd {
 public:
  explicit StallingBackEnd(bool after_a_hit) : after_a_hit_(after_a_hit) {}

  LoadMemory MemoryToLoad(const pb::IndexDescription&, const pb::SearchSettings&, uint32_t) const override {
    return {};
  }
  absl::StatusOr<std::unique_ptr<LoadedShard>> Load(const pb::IndexDescription&, const pb::SearchSettings&,
                                                    uint32_t, const Path&) const override {
    return absl::UnimplementedError("");
  }
  std::unique_ptr<ScanWorker> NewWorker() const override { return std::make_unique<Worker>(*this); }
  size_t worker_bytes() const override { return 1; }
  size_t slice_runs() const override { return 2; }

  absl::Notification release;
  mutable std::atomic<int> scans = 0;

 private:
  struct Worker final : ScanWorker {
    explicit Worker(const StallingBackEnd& own) : back_end(own) {}

    ScanStats Scan(const LoadedShard& shard, size_t first_run, size_t runs,
                   std::span<const ScanReader> readers) override {
      const bool stalls = back_end.scans++ == 0;
      for (size_t i = 0; i < runs; ++i) {
        if (stalls && i == (back_end.after_a_hit_ ? 1 : 0)) back_end.release.WaitForNotification();
        const ScanJob::Found found{.query = 0,
                                   .hit = {.id = static_cast<int64_t>(first_run + i), .score = 1}};
        readers[0].job->Add({&found, 1}, shard.attributes().Current()->attributes(), {});
        readers[0].job->PassOver(0, 1);
      }
      return {};
    }

    const StallingBackEnd& back_end;
  };

  const bool after_a_hit_;
};

TEST_F(ScanQueueTest, AThreadThatLosesItsCoreHoldsUpNoFrameAndEachHitCountsOnce) {
  constexpr size_t kRuns = 6;
  for (const bool after_a_hit : {false, true}) {
    StallingBackEnd back_end(after_a_hit);
    std::shared_ptr<ScanJob> job;
    std::weak_ptr<const ServedShard> shard;
    {
      std::promise<void> done;
      ScanQueue queue(back_end, 3, [] { return SIZE_MAX; }, metrics_);
      QueuedScan scan = ScanOf({ShardOf(kRuns)}, Instant::max(), /*limit=*/100);
      job = scan.job;
      shard = scan.targets[0].shard;
      scan.done = [&done](QueuedScan&) { done.set_value(); };
      queue.Add(std::move(scan));
      const std::future<void> answered = done.get_future();
      // Hits that it has handed over cannot be taken back, so then it is waited for, unless it had lost.
      if (after_a_hit) {
        answered.wait_for(milliseconds(20));
      } else {
        EXPECT_EQ(answered.wait_for(std::chrono::minutes(1)), std::future_status::ready);
        EXPECT_FALSE(shard.expired());
      }
      back_end.release.Notify();
      answered.wait();
    }
    EXPECT_TRUE(shard.expired());
    const std::string bytes = job->Reply();
    std::string_view reply = bytes;
    std::vector<Hit> hits;
    EXPECT_EQ(ConsumeHits(reply, hits).passed_over, kRuns);
    EXPECT_EQ(hits.size(), kRuns);
  }
}

// By CPU time, so whatever else runs on that core changes nothing.
TEST_F(ScanQueueTest, ANeighbourOfTheLowestPriorityDoesNotGetMostOfItsCore) {
  if (getpriority(PRIO_PROCESS, 0) > 5) GTEST_SKIP() << "no priority is much lower than this test's";
  const Shards shards = {ShardOf(200)};
  double scanning = 0;
  double beside = 0;
  const Instant limit = BootClock::now() + std::chrono::seconds(20);
  std::jthread([&] {
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    const std::jthread neighbour([&](const std::stop_token& stop) {
      setpriority(PRIO_PROCESS, 0, 19);
      while (!stop.stop_requested()) continue;
      beside = ThreadCpuSeconds();
    });
    std::promise<void> ended;
    std::function<void(QueuedScan&)> add_another;
    ScanQueue queue(CpuBackEnd(), 1, [] { return SIZE_MAX; }, metrics_);
    const auto add = [&] {
      QueuedScan scan = ScanOf(shards);
      scan.targets[0].eligible = nullptr;
      scan.done = add_another;
      queue.Add(std::move(scan));
    };
    add_another = [&](QueuedScan&) {
      scanning = ThreadCpuSeconds();
      scanning < 0.3 && BootClock::now() < limit ? add() : ended.set_value();
    };
    add();
    ended.get_future().wait();
  }).join();
  EXPECT_LT(beside, scanning);
}

TEST_F(ScanQueueTest, PassesForOneQueryKeepItBusyButAreLittleLoad) {
  ScanQueue queue(CpuBackEnd(), 2, [] { return SIZE_MAX; }, metrics_);
  EXPECT_FALSE(Add(queue, {ShardOf(20)}, Priority::kOrdinary, hours(1)).get());
  queue.Upkeep(std::chrono::seconds(1000));
  const double busy_seconds = 4 * 1000 * queue.busy();  // The ratio moves a quarter of the way.
  EXPECT_NEAR(metrics_.load.Value() / busy_seconds, 1. / 33, 0.01);
}

TEST_F(ScanQueueTest, WorkingMemoryIsLimitedAndCanBeFreed) {
  constexpr int kThreads = 32;
  const Shards shards = {ShardOf(1)};
  std::atomic<int> ended = 0;
  ScanQueue queue(CpuBackEnd(), kThreads, [] { return size_t{16} << 20; }, metrics_);
  for (int i = 0; i < kThreads; ++i) {
    QueuedScan scan = ScanOf(shards);
    scan.targets[0].eligible = nullptr;
    // It keeps its thread, so that the next scan would take another.
    scan.done = [&ended](QueuedScan&) { std::this_thread::sleep_for(milliseconds(50)), ++ended; };
    queue.Add(std::move(scan));
    std::this_thread::sleep_for(milliseconds(1));
  }
  while (ended < kThreads) std::this_thread::sleep_for(milliseconds(1));
  EXPECT_LE(queue.scanners(), 6);
  queue.FreeScanners();
  while (queue.scanners() > 0) std::this_thread::sleep_for(milliseconds(1));
  EXPECT_FALSE(Add(queue, shards, Priority::kOrdinary, hours(1)).get());
}

// Nothing but the queue's own signals wakes a thread here.
TEST_F(ScanQueueTest, NoScanIsLeftWaitingBesideIdleThreads) {
  const Shards shards = {ShardOf(1), ShardOf(9), ShardOf(20)};
  ScanQueue queue(CpuBackEnd(), 4, [] { return SIZE_MAX; }, metrics_);
  std::mt19937 random(1);
  for (int burst = 0; burst < 200; ++burst) {
    std::vector<std::future<bool>> scans;
    for (size_t left = 1 + (random() % 4); left > 0; --left) {
      const auto priority = static_cast<Priority>(random() % kPriorities);
      scans.push_back(Add(queue, {shards[random() % shards.size()]}, priority, hours(1)));
    }
    for (std::future<bool>& dropped : scans) {
      ASSERT_EQ(dropped.wait_for(std::chrono::minutes(2)), std::future_status::ready);
      EXPECT_FALSE(dropped.get());
    }
  }
}

}  // namespace
}  // namespace genpin
