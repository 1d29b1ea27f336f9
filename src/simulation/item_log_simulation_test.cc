// The item log's real clients, writers, packer and trimmer, under pauses, kills, late calls and restores of
// etcd. Two writers lead at all times.
#include <gtest/gtest.h>

#include <map>

#include "rollout/items/item_client.h"
#include "rollout/items/item_packer.h"
#include "rollout/items/item_trimmer.h"
#include "rollout/items/item_writer.h"
#include "simulation/services.h"
#include "simulation/test_seeds.h"

namespace genpin::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::string_view, 3> kRuns = {"", "a", "b"};
constexpr Duration kStormy = 70s;
constexpr Duration kGrace = 5 * Services::kLongestDelay;

struct ItemOutcome {
  uint64_t seed = 0;
  std::string violation;
  size_t acknowledged = 0;
  size_t packs_read = 0;
};

// Each stream has a client, which counts up. It adds each number as an id, or sets it as an item's value.
class ItemRun {
 public:
  static ItemOutcome Simulate(uint64_t seed, ServiceBug bug, std::string* trace) {
    return ItemRun(seed, bug, trace).Play();
  }

 private:
  static constexpr int64_t kSetItems = 3;

  struct Actor {
    Process& process;
    Etcd& etcd;
    ItemLog log;
  };
  struct Reading {
    SegmentName last;
    std::map<int64_t, int64_t> values;  // by id
  };

  ItemRun(uint64_t seed, ServiceBug bug, std::string* trace) : world_(seed, bug, trace), outcome_{seed} {}

  ItemOutcome Play() {
    Scheduler& scheduler = world_.scheduler;
    world_.fault_chance = scheduler.Share() * scheduler.Share() / 20;
    for (size_t stream = 0; stream < kRuns.size(); ++stream) {
      Spawn([=, this](Actor& actor) { Write(actor, stream); });
      Spawn([=, this](Actor& actor) { Follow(actor, stream); });
    }
    std::array leaders = {Spawn(Lead), Spawn(Lead)};
    std::array keepers = {Spawn(KeepUp), Spawn(KeepUp)};
    const auto failed = [&] { return !outcome_.violation.empty(); };
    for (Instant next; next < Instant() + kStormy && !failed();) {
      scheduler.Run(next += scheduler.UpTo(8s), failed);
      if (scheduler.Chance(0.3)) std::exchange(leaders[scheduler.Below(2)], Spawn(Lead))->Kill();
      if (scheduler.Chance(0.1)) std::exchange(keepers[scheduler.Below(2)], Spawn(KeepUp))->Kill();
      if (scheduler.Chance(0.2)) world_.RestoreEtcd();
    }
    world_.fault_chance = 0;
    const size_t before = outcome_.acknowledged;
    scheduler.Run(scheduler.now() + 60s, [&] { return failed() || outcome_.acknowledged > before + 10; });
    Require(outcome_.acknowledged > before + 10, "the log takes no changes after the faults have ended");
    scheduler.Shutdown();
    return outcome_;
  }

  std::shared_ptr<Process> Spawn(const std::function<void(Actor&)>& body) {
    const auto process = std::make_shared<Process>(world_.scheduler, "an actor", 1);
    const std::shared_ptr<Etcd> etcd = world_.ConnectEtcd(*process);
    const std::shared_ptr<Store> store = world_.ConnectStore(*process);
    world_.scheduler.Spawn(process, [=] {
      Actor actor{*process, *etcd, ItemLog(StoreLayout(*store))};
      body(actor);
    });
    return process;
  }

  void Require(bool holds, std::string_view otherwise) {
    if (!holds && outcome_.violation.empty()) outcome_.violation = otherwise;
  }

  static void Lead(Actor& actor) {
    ItemWriter writer(actor.etcd, actor.log.catalog(), actor.process);
    for (;; actor.process.Sleep(1ms * (actor.process.Random() % 1000)))
      writer.Step({}, [](const pb::ItemChange&) { return absl::OkStatus(); }).IgnoreError();
  }

  static void KeepUp(Actor& actor) {
    std::vector<KeptGeneration> kept;
    for (const std::string_view run : kRuns) kept.emplace_back().index.set_training_run(run);
    ItemTrimmer trimmer(actor.etcd, actor.log.catalog(), actor.process, kGrace);
    for (;; actor.process.Sleep(3s)) {
      const pb::ItemLogHead head = actor.log.ReadHead(actor.etcd).value_or(pb::ItemLogHead());
      for (const pb::ItemStream& stream : head.entry().streams()) PackStream(actor.log, stream).IgnoreError();
      trimmer.Sweep([&] { return kept; }).IgnoreError();
    }
  }

  static int64_t IdOf(size_t stream, int64_t number) { return stream == 0 ? number % kSetItems : number; }

  void Write(Actor& actor, size_t stream) {
    for (int64_t number = 1;; ++number, actor.process.Sleep(10ms)) {
      pb::ItemChange change;
      change.set_training_run(kRuns[stream]);
      change.set_dim(stream);
      pb::ItemBatch& batch = *change.add_batches();
      batch.add_ids(IdOf(stream, number));
      batch.mutable_vectors()->Resize(static_cast<int>(stream), 0);
      pb::ItemColumn& column = *batch.add_columns();
      column.mutable_attribute()->set_name("number");
      column.mutable_attribute()->set_type(pb::Attribute::INT64);
      column.add_starts(0);
      column.add_starts(1);
      column.add_values(number);
      const uint64_t before = highest_;
      const absl::StatusOr<uint64_t> position =
          ItemClient(actor.etcd, actor.log.catalog(), actor.process).Append(change, actor.process.Now() + 3s);
      if (!position.ok()) continue;
      world_.scheduler.Trace("%d of stream %d is acknowledged at %d", number, stream, *position);
      Require(*position > before, "a position has not grown");
      highest_ = std::max(highest_, *position);
      acknowledged_[stream].emplace_back(number, *position);
      ++outcome_.acknowledged;
    }
  }

  void Follow(Actor& actor, size_t stream) {
    for (Reading reading;;
         actor.process.Sleep(world_.scheduler.UpTo(world_.scheduler.Chance(0.05) ? 40s : 2s))) {
      if (world_.scheduler.Chance(0.2)) reading = {};
      const absl::Status status = Advance(actor, stream, reading);
      Require(status.ok() || absl::IsUnavailable(status), status.message());
    }
  }

  absl::Status Advance(Actor& actor, size_t number, Reading& reading) {
    const uint64_t due = highest_;
    ASSIGN_OR_RETURN(const pb::ItemLogHead head, actor.log.ReadHead(actor.etcd));
    Require(head.position() >= due, "the head lacks what was acknowledged");
    const pb::ItemStream& stream = StreamOf(head, kRuns[number]);
    ASSIGN_OR_RETURN(
        const std::vector<SegmentName> names,
        actor.log.ListSegments(stream, reading.last.position, {.resuming = reading.last.position > 0}));
    const absl::Status read = actor.log.ReadSegments(stream, names, [&](const pb::ItemSegment& segment) {
      for (const pb::ItemBatch& batch : segment.batches()) {
        Require(std::cmp_equal(batch.vectors_size(), number), "a vector is under another run");
        reading.values[batch.ids(0)] = batch.columns(0).values(0);
      }
      return absl::OkStatus();
    });
    // One that resumes in a pack's midst can meet the trimmer there. Its next attempt takes the pack.
    if (!read.ok()) return std::exchange(reading, {}).last.position > 0 ? absl::OkStatus() : read;
    if (!names.empty()) reading.last = names.back();
    outcome_.packs_read += std::ranges::count_if(names, &SegmentName::is_pack);
    for (const auto& [value, position] : acknowledged_[number]) {
      Require(position > head.position() || reading.values[IdOf(number, value)] >= value,
              number == 0 ? "an attribute has an old value" : "an acknowledged addition is lost");
    }
    return absl::OkStatus();
  }

  Services world_;
  ItemOutcome outcome_;
  std::array<std::vector<std::pair<int64_t, uint64_t>>, kRuns.size()> acknowledged_;  // numbers and positions
  uint64_t highest_ = 0;
};

TEST(ItemLogSimulationTest, WhatIsAcknowledgedIsReadAtItsPositionAndNeverUndone) {
  size_t packs_read = 0;
  for (const ItemOutcome& outcome :
       Play(ItemRun::Simulate, 1, Setting("GENPIN_ITEM_SEEDS").value_or(50), ServiceBug::kNone)) {
    EXPECT_EQ(outcome.violation, "") << "GENPIN_SEED=" << outcome.seed;
    packs_read += outcome.packs_read;
  }
  EXPECT_GT(packs_read, 0);
}

TEST(ItemLogSimulationTest, FindsPlantedBugs) {
  for (const ServiceBug bug : {ServiceBug::kStoreOverwrites, ServiceBug::kNoGate}) {
    uint64_t seed = 1;
    while (ItemRun::Simulate(seed, bug, nullptr).violation.empty())
      ASSERT_LT(++seed, 1000) << static_cast<int>(bug);
  }
}

}  // namespace
}  // namespace genpin::simulation
