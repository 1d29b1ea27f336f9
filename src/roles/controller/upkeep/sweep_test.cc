#include "roles/controller/upkeep/sweep.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "roles/controller/upkeep/founding.h"
#include "roles/controller/upkeep/mend_history.h"
#include "rollout/operator/operator.h"
#include "rollout/operator/reservation.h"
#include "rollout/operator/spares.h"
#include "rollout/record/store/backup_holds.h"
#include "rollout/record/store/precedent.h"
#include "rollout/record/store/rollback_targets.h"
#include "rollout/record/takedowns/test_log.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"
#include "testing/sample_manifest.h"

namespace genpin {
namespace {

// Releases do not wait here, unless a test says so. retention_test.cc has them wait.
class Sweep : public testing::Test, protected Environment {
 protected:
  Sweep() { EXPECT_EQ(FoundInventory(store), absl::OkStatus()); }

  Instant Now() override { return Instant(absl::ToChronoNanoseconds(time - absl::UnixEpoch())); }
  void Sleep(Duration duration) override { time += absl::FromChrono(duration); }
  uint64_t Random() override { return ++draws; }

  // All models share one tower.
  static pb::Manifest Model(uint64_t model) { return SampleManifest(0, model, 2); }

  GenerationKey Claim(uint64_t model, uint64_t rollback_of = 0) {
    time += absl::Minutes(2);
    pb::Claim claim;
    claim.set_training_run(run);
    claim.set_rollback_of(rollback_of);
    claim.mutable_time()->set_seconds(absl::ToUnixSeconds(time));
    pb::Manifest manifest = Model(model);
    manifest.set_tower_cpu_us(static_cast<double>(++draws));  // a measurement, which never repeats
    claim.mutable_generation()->set_manifest(*PutSample(catalog, manifest));
    return KeyOf(catalog.ClaimId(claim)->generation());
  }

  void Serve(uint64_t model, uint64_t takedowns = 0) {
    const GenerationKey generation = Claim(model);
    ASSERT_EQ(*catalog.GiveVerdict(generation.id, Verdict::kCleared), Verdict::kCleared);
    ASSERT_TRUE(catalog.WriteMarker({generation, takedowns}).ok());
  }

  void RollBack(uint64_t model, uint64_t to) { ASSERT_TRUE(catalog.WriteMarker({Claim(model, to), 0}).ok()); }

  std::vector<uint64_t> WholeAfterSweep() {
    EXPECT_EQ(SweepStore(catalog, *this, memory), absl::OkStatus());
    std::vector<uint64_t> whole;
    for (uint64_t model = 0; model < 10; ++model) {
      const auto stored = [&](const pb::FileRef& file) {
        return store.Get(StoreLayout::FileKey(file.sha256())).ok();
      };
      if (std::ranges::all_of(AllFiles(Model(model)), stored)) whole.push_back(model);
    }
    return whole;
  }

  void Keep(uint64_t id, bool kept = true) {
    const auto keep = [&](pb::Inventory& inventory) {
      FindEntry(inventory, id)->set_keeper(kept ? pb::InventoryEntry::OPERATOR : pb::InventoryEntry::NOBODY);
      return absl::OkStatus();
    };
    ASSERT_EQ(ChangeInventory(catalog, keep).status(), absl::OkStatus());
  }

  // As a copy does that keeps no times.
  void DateAll(absl::Time date) {
    const absl::Time now = std::exchange(time, date);
    const std::vector<StoredObject> objects = *store.List("");
    for (const StoredObject& object : objects) {
      const std::string content = *store.Get(object.key);
      ASSERT_TRUE(store.Delete(object.key).ok() && store.Create(object.key, content).ok());
    }
    time = now;
  }

  absl::Time time = absl::UnixEpoch();
  uint64_t draws = 0;
  SweepMemory memory{.wait = {}};
  std::string run;  // of the next claims
  HookedStore store{[this] { return time; }};
  StoreLayout catalog{store};
};

using testing::ElementsAre;

TEST_F(Sweep, KeepsTheLastFewModelsHoweverOftenOneIsRolledBackTo) {
  for (const uint64_t model : {0, 1, 2, 3, 4, 5, 4, 5, 4}) Serve(model);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(2, 3, 4, 5));
}

TEST_F(Sweep, TheSameFilesAgainAndAgainPushOutNoRollback) {
  for (const uint64_t model : {0, 1, 2, 3}) Serve(model);
  for (int repeat = 0; repeat < 40; ++repeat) {
    Serve(4);
    ASSERT_THAT(WholeAfterSweep(), ElementsAre(1, 2, 3, 4));
  }
  const pb::GenerationIds targets = DescribeRollbackTargets(*ReadInventory(store), {});
  ASSERT_EQ(targets.ids_size(), StoreLayout::kNumbersKept + 3);
  EXPECT_EQ(*targets.ids().rbegin(), 2);
  for (const uint64_t id : targets.ids()) EXPECT_TRUE(catalog.ReadClaim(id).ok()) << id;
}

TEST_F(Sweep, KeepsTheModelThatWasRolledBackToOrServedLongUntilAnotherHas) {
  for (const uint64_t model : {0, 1}) Serve(model);
  RollBack(0, /*to=*/1);
  for (const uint64_t model : {2, 3, 4, 5}) Serve(model);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 2, 3, 4, 5));
  memory.stopwatches.SawServing(7, Now());
  time += absl::FromChrono(kProvenAge);
  memory.stopwatches.SawServing(7, Now());
  for (const uint64_t model : {6, 7, 8, 9}) Serve(model);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(5, 6, 7, 8, 9));
}

TEST_F(Sweep, KeepsTheModelThatWasRolledBackToHoweverManyFollow) {
  for (const uint64_t model : {0, 1}) Serve(model);
  RollBack(0, /*to=*/1);
  for (uint64_t later = 0; later < 40; ++later) {
    Serve(1 + (later % 9));
    ASSERT_THAT(WholeAfterSweep(), testing::Contains(0)) << later;
  }
}

TEST_F(Sweep, BadRunsLeaveAGoodModelThatServedBrieflyIfItIsKept) {
  Serve(0);
  Keep(1);
  for (uint64_t later = 0; later < 40; ++later) {
    run = absl::StrCat("run-", later);
    Serve(1 + (later % 9));
    ASSERT_THAT(WholeAfterSweep(), testing::Contains(0)) << later;
  }
  Keep(1, false);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(1, 2, 3, 4));
}

TEST_F(Sweep, RefreshesOfOneRunsCatalogPushOutNoOtherRun) {
  for (uint64_t model = 0; model < 5; ++model) {
    run = absl::StrCat("run-", model);
    Serve(model);
  }
  for (uint64_t refresh = 0; refresh < 40; ++refresh) {
    Serve(5 + (refresh % 5));
    ASSERT_THAT(WholeAfterSweep(), testing::IsSupersetOf({1, 2, 3})) << refresh;
  }
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(1, 2, 3, 6, 7, 8, 9));
}

// The worst that any order can do: the copy has only what was there both when it began and when it ended.
TEST_F(Sweep, ACopyInAnyOrderHasTheGenerationAndTheListOfItsStart) {
  Serve(0);
  Serve(1);
  const TakedownLog log(catalog);
  Fence fence = *catalog.ReadFence();
  const auto take_down_and_sweep = [&] {
    for (int change = 0; change < 20; ++change) {
      const TakedownKey key = AppendTakedowns(catalog, {.added = {static_cast<int64_t>(++fence.takedowns)}});
      ASSERT_TRUE(log.WriteHead(key).ok() && catalog.WriteMarker(fence).ok());
      time += absl::Minutes(2);
      ASSERT_EQ(SweepStore(catalog, *this, memory), absl::OkStatus());
    }
  };
  for (int copies = 0; copies < 3; ++copies) {
    take_down_and_sweep();
    MemoryStore copy = store;
    const uint64_t began = fence.takedowns;
    for (const absl::Time end = time + absl::FromChrono(kLongestCopy) - absl::Hours(1); time < end;)
      take_down_and_sweep();
    const std::vector<StoredObject> listed = *copy.List("");
    for (const StoredObject& object : listed) {
      if (!store.Get(object.key).ok()) copy.Delete(object.key).IgnoreError();
    }
    const StoreLayout copied(copy);
    EXPECT_EQ(copied.ReadFence()->floor, fence.floor);
    EXPECT_EQ(TakedownLog(copied).NewestWhole()->version, began);
    EXPECT_EQ(copied.ReadTakedowns(began).value_or(std::vector<int64_t>()).size(), began);
  }
  EXPECT_LT(store.List(StoreLayout::kTakedowns)->size(), fence.takedowns / 2);
}

TEST_F(Sweep, TheStoredChangeOfAKilledTakedownGoesAfterHours) {
  const std::string key = absl::StrCat(StoreLayout::kTakedownChanges, "digest");
  ASSERT_TRUE(store.Create(key, "change").ok());
  SweepMemory first_seen;
  for (const bool kept : {true, true, false}) {
    ASSERT_EQ(SweepStore(catalog, *this, first_seen), absl::OkStatus());
    EXPECT_EQ(store.Get(key).ok(), kept);
    Sleep(kAbandonedAge * 2 / 3);
  }
}

TEST_F(Sweep, TheStoredChangeOfAPendingTakedownStays) {
  const std::string key = absl::StrCat(StoreLayout::kTakedownChanges, "digest");
  ASSERT_TRUE(store.Create(key, "change").ok());
  for (int sweeps = 0; sweeps < 3; ++sweeps, Sleep(kAbandonedAge))
    ASSERT_EQ(SweepStore(catalog, *this, memory, {.queued = {"digest"}}), absl::OkStatus());
  EXPECT_TRUE(store.Get(key).ok());
}

TEST_F(Sweep, AStreamOfTakedownsLeavesOnlySoManyVersionsForCopies) {
  for (int64_t id = 1; std::cmp_less_equal(id, kMostVersionsForCopies + 500); ++id) {
    AppendTakedowns(catalog, {.added = {id}});
    if (id % 100 != 0) continue;
    Serve(0, /*takedowns=*/id);
    ASSERT_EQ(SweepStore(catalog, *this, memory), absl::OkStatus());
  }
  EXPECT_EQ(store.List(StoreLayout::kTakedowns)->size(), kMostVersionsForCopies + StoreLayout::kNumbersKept);
}

TEST_F(Sweep, TheHoursOfAHoldCountForTheModelThatServedThem) {
  Serve(0);
  const GenerationKey held = Claim(1);
  time += absl::FromChrono(kProvenAge);
  ASSERT_TRUE(catalog.GiveVerdict(held.id, Verdict::kCleared).ok() && catalog.WriteMarker({held, 0}).ok());
  for (const uint64_t model : {2, 3, 4, 5}) Serve(model);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 2, 3, 4, 5));
  DateAll(time += absl::Hours(24));
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 2, 3, 4, 5));
}

TEST_F(Sweep, MeasuredServiceOutlastsItsControllerAndAnyDates) {
  Serve(0);
  for (int controllers = 0; controllers < 7; ++controllers) {
    memory = {.wait = {}};
    for (int sweeps = 0; sweeps < 2; ++sweeps, time += absl::Hours(1)) {
      memory.stopwatches.SawServing(1, Now());
      WholeAfterSweep();
    }
  }
  EXPECT_EQ(ReadInventory(store)->generations(0).measured_seconds(), 6 * 3600);
  for (const uint64_t model : {1, 2, 3, 4, 5}) Serve(model);
  DateAll(time);
  time += absl::Hours(24);  // By the dates, the last of them serves longest.
  Serve(6);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 3, 4, 5, 6));
}

TEST_F(Sweep, NoDateInTheStoreEndsAReservationOrANoticeOrSettlesAMarker) {
  Serve(0);
  const absl::StatusOr<Reservation> reservation = Reservation::Make(catalog, Model(1), *this);
  ASSERT_TRUE(PutSample(catalog, Model(1)).ok());
  ASSERT_TRUE(store.Create(absl::StrCat(kSweeps, "running"), "nothing").ok());
  ASSERT_TRUE(catalog.WriteMarker({catalog.ReadFence()->floor, 1}).ok());
  time += absl::Hours(24);
  ASSERT_TRUE(store.Create("default/misdated", "").ok());
  time -= absl::Hours(24);
  SweepStore(catalog, *this, memory).IgnoreError();
  EXPECT_EQ(store.List(kReservations)->size(), 1);
  EXPECT_EQ(store.List(kSweeps)->size(), 1);
  EXPECT_EQ(catalog.ListMarkers()->size(), 2);
  EXPECT_EQ(catalog.CheckFilesStored(Model(1)), absl::OkStatus());
}

// Takes only what fits.
class SmallStore final : public MemoryStore {
 public:
  using MemoryStore::MemoryStore;

  absl::Status Create(std::string_view key, std::string_view content) override {
    return Used() + content.size() < limit + (takes_empty ? 1 : 0) ? MemoryStore::Create(key, content)
                                                                   : absl::ResourceExhaustedError("full");
  }
  size_t Used() {
    size_t bytes = 0;
    const std::vector<StoredObject> objects = *List("");
    for (const StoredObject& object : objects) bytes += object.bytes;
    return bytes;
  }

  size_t limit = SIZE_MAX / 2;
  bool takes_empty = false;
};

TEST_F(Sweep, CleansAStoreThatIsFullWithoutWaiting) {
  // Another writer may have taken the ballast's room, and then only what was released before can go.
  for (const bool has_ballast : {true, false}) {
    SmallStore small([this] { return time; });
    const StoreLayout layout(small);
    SweepMemory waiting;
    ASSERT_TRUE(FoundInventory(small).ok() && PutSample(layout, Model(1)).ok());
    ASSERT_EQ(SweepStore(layout, *this, waiting), absl::OkStatus());
    ASSERT_EQ(layout.CheckFilesStored(Model(1)), absl::OkStatus());
    ASSERT_TRUE(PutSample(layout, Model(2)).ok());
    if (!has_ballast) {
      ASSERT_TRUE(small.Delete("default/ballast").ok());
      ASSERT_TRUE(small.Delete(StoreLayout::NumberedKey(kInventorySpares, 1)).ok());
    }
    small.limit = small.Used();
    small.takes_empty = !has_ballast;
    SweepStore(layout, *this, waiting).IgnoreError();
    EXPECT_THAT(*small.List(StoreLayout::kFiles), testing::SizeIs(has_ballast ? 0 : 3));
  }
}

TEST_F(Sweep, SaysThatTheStoreIsFullThoughItHasNothingToDelete) {
  SmallStore small([this] { return time; });
  const StoreLayout layout(small);
  ASSERT_TRUE(layout.WriteMarker({{1, *PutSample(layout, Model(1))}, 0}).ok());
  for (int sweeps = 0; sweeps < 2; ++sweeps) ASSERT_EQ(SweepStore(layout, *this, memory), absl::OkStatus());
  small.limit = small.Used();
  EXPECT_THAT(SweepStore(layout, *this, memory).message(), testing::HasSubstr("the store may be full"));
}

class SweepBesideBackups : public Sweep {
 protected:
  std::string Begin(const StoreLayout& layout) {
    pb::ClusterConfig config;
    config.set_format(kControlFormat);
    EXPECT_TRUE(layout.CreateConfig(config).ok() && FoundInventory(layout.store()).ok());
    return BeginBackup(layout, Random()).value();
  }
};

TEST_F(SweepBesideBackups, WhatServedStaysUntilTheLastOfThemHasEnded) {
  Serve(0);
  const std::string first = Begin(catalog);
  const std::string second = Begin(catalog);
  ASSERT_EQ(EndBackup(catalog, first), absl::OkStatus());
  for (uint64_t later = 0; later < 40; ++later) {
    Serve(1 + (later % 9));
    ASSERT_THAT(WholeAfterSweep(), testing::Contains(0)) << later;
  }
  EXPECT_EQ(catalog.ListMarkers()->front().floor.id, 1);
  ASSERT_EQ(EndBackup(catalog, second), absl::OkStatus());
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(1, 2, 3, 4));
}

TEST_F(SweepBesideBackups, OneThatHasDiedIsNamedAndThenGivenUp) {
  const std::string id = Begin(catalog);
  for (const uint64_t model : {0, 1, 2, 3, 4}) Serve(model);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 1, 2, 3, 4));
  time += absl::Hours(7);
  EXPECT_THAT(SweepStore(catalog, *this, memory).message(), testing::HasSubstr("`genpin backup end " + id));
  time += absl::FromChrono(kLongestBackup);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(1, 2, 3, 4));
  Begin(catalog);
  EXPECT_TRUE(absl::IsFailedPrecondition(EndBackup(catalog, id)));
}

TEST_F(SweepBesideBackups, OneThatHasDiedIsGivenUpThoughNoLeaderLastsADay) {
  const std::string id = Begin(catalog);
  for (const uint64_t model : {0, 1, 2, 3, 4}) {
    memory.first_seen.clear();
    SweepStore(catalog, *this, memory).IgnoreError();
    ASSERT_TRUE(*IsBackupUnderWay(catalog));
    time += absl::Hours(5);
    Serve(model);
  }
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(1, 2, 3, 4));
  EXPECT_TRUE(absl::IsFailedPrecondition(EndBackup(catalog, id)));
}

TEST_F(SweepBesideBackups, AFullStoreIsCleanedAndTheBackupFails) {
  SmallStore small([this] { return time; });
  const StoreLayout layout(small);
  const std::string id = Begin(layout);
  ASSERT_TRUE(PutSample(layout, Model(1)).ok());
  ASSERT_EQ(SweepStore(layout, *this, memory), absl::OkStatus());
  ASSERT_EQ(layout.CheckFilesStored(Model(1)), absl::OkStatus());
  small.limit = small.Used();
  for (int sweeps = 0; sweeps < 2; ++sweeps) SweepStore(layout, *this, memory).IgnoreError();
  EXPECT_THAT(*small.List(StoreLayout::kFiles), testing::IsEmpty());
  EXPECT_TRUE(absl::IsFailedPrecondition(EndBackup(layout, id)));
}

TEST_F(SweepBesideBackups, AnUploadThatLacksRoomEndsThemAndTheWait) {
  class NoRoomForFiles final : public MemoryStore {
   public:
    using MemoryStore::MemoryStore;
    absl::Status Upload(std::string_view /*key*/, const Path& /*file*/,
                        std::string_view /*sha256*/) override {
      return absl::ResourceExhaustedError("full");
    }
  } small(absl::UnixEpoch);
  const StoreLayout layout(small);
  const std::string id = Begin(layout);
  SweepMemory waiting;
  ASSERT_TRUE(small.Create(StoreLayout::FileKey("stray"), "").ok());
  ASSERT_EQ(SweepStore(layout, *this, waiting), absl::OkStatus());
  EXPECT_TRUE(absl::IsResourceExhausted(layout.PutFile({}, "tower")));
  ASSERT_EQ(SweepStore(layout, *this, waiting), absl::OkStatus());
  EXPECT_THAT(*small.List(StoreLayout::kFiles), testing::IsEmpty());
  EXPECT_THAT(*small.List(StoreLayout::kFull), testing::IsEmpty());
  EXPECT_TRUE(absl::IsFailedPrecondition(EndBackup(layout, id)));
}

// Lets something happen between the decision to delete a file and its deletion.
class SlowToDelete final : public MemoryStore {
 public:
  using MemoryStore::MemoryStore;

  absl::Status Delete(std::string_view key) override {
    if (key.starts_with(StoreLayout::kFiles)) std::exchange(meanwhile, [] {})();
    return MemoryStore::Delete(key);
  }

  std::function<void()> meanwhile = [] {};
};

TEST_F(Sweep, ADeletionThatOutlastsItsNoticeSparesAFileThatWasPublishedAgain) {
  for (const bool another_leads : {false, true}) {
    const auto slow = std::make_shared<SlowToDelete>([this] { return time; });
    const StoreLayout layout(*slow);
    const auto etcd = std::make_shared<MemoryEtcd>();
    ASSERT_EQ(EnsureCluster(*etcd, layout, *this, 2, 1), absl::OkStatus());
    ASSERT_TRUE(PutSample(layout, Model(1)).ok());
    slow->meanwhile = [&] {
      for (SweepMemory anothers; another_leads && !slow->List(kSweeps)->empty(); time += absl::Minutes(10))
        ASSERT_EQ(SweepStore(layout, *this, anothers), absl::OkStatus());
      const absl::StatusOr<Reservation> reservation = Reservation::Make(layout, Model(1), *this);
      const pb::Claim claim =
          *Operator(etcd, slow, *this, ModelName::Default()).Stage(*PutSample(layout, Model(1)));
      ASSERT_TRUE(layout.WriteMarker({KeyOf(claim.generation()), 0}).ok());
    };
    ASSERT_TRUE(SweepStore(layout, *this, memory).ok());
    EXPECT_EQ(layout.CheckFilesStored(Model(1)), absl::OkStatus());

    // The deletion may also arrive when its sender is long gone.
    ASSERT_TRUE(slow->Delete(slow->List(StoreLayout::kFiles)->front().key).ok());
    EXPECT_EQ(SweepStore(layout, *this, memory), absl::OkStatus());
    EXPECT_EQ(layout.CheckFilesStored(Model(1)), absl::OkStatus());

    for (uint64_t id = 2; id <= 6; ++id)
      ASSERT_TRUE(layout.WriteMarker({{id, *PutSample(layout, Model(id))}, 0}).ok());
    ASSERT_EQ(SweepStore(layout, *this, memory), absl::OkStatus());
    EXPECT_THAT(*slow->List(kSpares), testing::SizeIs(1));  // of the tower, which all share
  }
}

TEST_F(Sweep, SoDoesADeletionWhoseFirstTryArrivesAfterItsSecond) {
  struct Retrying final : MemoryStore {
    using MemoryStore::MemoryStore;
    absl::StatusOr<bool> DeleteAndSettle(std::string_view key) override {
      under_way.emplace_back(key);
      RETURN_IF_ERROR(Delete(key));
      return false;
    }
    std::vector<std::string> under_way;
  };
  const auto retrying = std::make_shared<Retrying>([this] { return time; });
  const StoreLayout layout(*retrying);
  const auto etcd = std::make_shared<MemoryEtcd>();
  ASSERT_EQ(EnsureCluster(*etcd, layout, *this, 2, 1), absl::OkStatus());
  ASSERT_TRUE(PutSample(layout, Model(1)).ok());
  ASSERT_EQ(SweepStore(layout, *this, memory), absl::OkStatus());
  ASSERT_THAT(*retrying->List(StoreLayout::kFiles), testing::IsEmpty());

  const pb::Claim claim =
      *Operator(etcd, retrying, *this, ModelName::Default()).Stage(*PutSample(layout, Model(1)));
  ASSERT_TRUE(layout.WriteMarker({KeyOf(claim.generation()), 0}).ok());
  ASSERT_THAT(retrying->under_way, testing::Not(testing::IsEmpty()));
  for (const std::string& key : retrying->under_way) ASSERT_TRUE(retrying->Delete(key).ok());
  EXPECT_EQ(SweepStore(layout, *this, memory), absl::OkStatus());
  EXPECT_EQ(layout.CheckFilesStored(Model(1)), absl::OkStatus());
}

TEST_F(Sweep, NamesAFileThatTheServingGenerationLacks) {
  Serve(1);
  ASSERT_TRUE(store.Delete(store.List(StoreLayout::kFiles)->front().key).ok());
  EXPECT_THAT(SweepStore(catalog, *this, memory).message(), testing::HasSubstr("generation 1 is not whole"));
}

TEST_F(Sweep, ANoticeThatNamesNothingHoldsUpEveryPublisher) {
  ASSERT_TRUE(store.Create(absl::StrCat(kSweeps, "cramped"), "").ok());
  ASSERT_TRUE(Reservation::Make(catalog, Model(1), *this).ok());
  EXPECT_EQ(Now(), Instant(kSweepLife));
}

TEST_F(Sweep, ADamagedObjectStopsOnlyWhatNeedsIt) {
  for (uint64_t model = 0; model < 6; ++model) Serve(model);
  for (const char* prefix : {StoreLayout::kClaims, StoreLayout::kVerdicts})
    ASSERT_TRUE(store.Upload(StoreLayout::NumberedKey(prefix, 1), "garbage", "").ok());
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(2, 3, 4, 5));

  const GenerationKey floor = catalog.ReadFence()->floor;
  ASSERT_TRUE(store.Delete(StoreLayout::ManifestKey(floor.manifest)).ok());
  for (int64_t id = 0; id < 100; ++id) AppendTakedowns(catalog, {.added = {id}});
  ASSERT_TRUE(catalog.WriteMarker({floor, 100}).ok());
  EXPECT_FALSE(SweepStore(catalog, *this, memory).ok());
  EXPECT_EQ(catalog.CheckFilesStored(Model(5)), absl::OkStatus());
  EXPECT_EQ(store.List(StoreLayout::kTakedownCheckpoints)->size(), 1);
}

TEST_F(Sweep, AJobThatBuildsOneRunAgainAndAgainLeavesTheRunBefore) {
  Serve(0);
  run = "retried";
  for (uint64_t build = 0; build < 40; ++build) {
    Serve(1 + (build % 9));
    ASSERT_THAT(WholeAfterSweep(), testing::Contains(0));
  }
}

TEST_F(Sweep, RemembersWhatARollbackUndidUntilItServesAgain) {
  const auto undone_by = [&](const std::string& name) {
    EXPECT_EQ(SweepStore(catalog, *this, memory), absl::OkStatus());
    pb::Manifest manifest = Model(9);
    manifest.set_training_run(name);
    return FindPrecedent(catalog, manifest)->undone_by;
  };
  for (uint64_t model = 0; const char* name : {"good", "bad", "worse"}) {
    run = name;
    Serve(model++);
  }
  run = "good";
  RollBack(0, /*to=*/1);
  for (int retry = 0; retry < 40; ++retry) ASSERT_TRUE(catalog.GiveVerdict(Claim(1).id, Verdict::kDead).ok());
  EXPECT_THAT((std::vector{undone_by("good"), undone_by("bad"), undone_by("worse"), undone_by("new")}),
              ElementsAre(0, 4, 4, 0));
  run = "bad";
  Serve(1);
  EXPECT_THAT((std::vector{undone_by("bad"), undone_by("worse")}), ElementsAre(0, 4));
}

TEST_F(Sweep, KeepsWhatMayYetServeAndDropsWhatIsDeadOrAbandoned) {
  Serve(0);
  ASSERT_TRUE(catalog.GiveVerdict(Claim(1).id, Verdict::kDead).ok());
  Claim(2);
  ASSERT_TRUE(PutSample(catalog, Model(3)).ok());
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 2));
}

TEST_F(Sweep, AReservationHoldsUntilItIsAbandoned) {
  const absl::StatusOr<Reservation> reservation = Reservation::Make(catalog, Model(1), *this);
  ASSERT_TRUE(PutSample(catalog, Model(1)).ok());
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(1));
  time += absl::FromChrono(kAbandonedAge);
  Serve(2);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(2));
}

TEST_F(Sweep, SeesAReservationMadeJustBeforeItsNotice) {
  ASSERT_TRUE(PutSample(catalog, Model(1)).ok());
  std::optional<Reservation> reservation;
  store.before_create = [&](std::string_view key) {
    if (key.starts_with(kSweeps)) reservation.emplace(*Reservation::Make(catalog, Model(1), *this));
  };
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(1));
}

TEST_F(Sweep, APublisherWaitsOutANoticeOnlyIfItNamesItsFiles) {
  const std::string doomed = StoreLayout::FileKey(Model(1).index().routing().sha256());
  ASSERT_TRUE(store.Create(absl::StrCat(kSweeps, "stuck"), doomed).ok());
  ASSERT_TRUE(Reservation::Make(catalog, Model(2), *this).ok());
  EXPECT_EQ(Now(), Instant());
  ASSERT_TRUE(Reservation::Make(catalog, Model(1), *this).ok());
  EXPECT_EQ(Now(), Instant(kSweepLife));
}

TEST_F(Sweep, DeletesNoFileWhileAManifestInUseIsUnreadable) {
  const GenerationKey staged = Claim(1);
  ASSERT_TRUE(store.Upload(StoreLayout::ManifestKey(staged.manifest), "garbage", staged.manifest).ok());
  EXPECT_TRUE(absl::IsDataLoss(SweepStore(catalog, *this, memory)));
  EXPECT_EQ(store.List(StoreLayout::kFiles)->size(), AllFiles(Model(1)).size());
}

TEST_F(Sweep, TheStoreStopsGrowingAndForgetsNeitherTheFenceNorTheLastId) {
  std::vector<size_t> sizes;
  for (uint64_t id = 1; id <= 200; ++id) {
    time += absl::FromChrono(kLongestCopy);
    Serve(id, AppendTakedowns(catalog, {.added = {static_cast<int64_t>(id)}}).version);
    ASSERT_TRUE(SweepStore(catalog, *this, memory).ok());
    sizes.push_back(store.List("")->size());
  }
  EXPECT_EQ(sizes[199], sizes[199 - 10 * StoreLayout::kNumbersKept]);  // as long after a checkpoint
  EXPECT_EQ(catalog.ReadFence()->floor.id, 200);
  EXPECT_EQ(catalog.ReadTakedowns(catalog.ReadFence()->takedowns)->size(), 200);
  EXPECT_EQ(Claim(0).id, 201);
}

TEST_F(Sweep, OnlyTheTakedownListWaitsHoursToBeCleanedUp) {
  std::vector<size_t> sizes;
  for (uint64_t id = 1; id <= 200; ++id) {
    Serve(id, AppendTakedowns(catalog, {.added = {static_cast<int64_t>(id)}}).version);
    ASSERT_TRUE(SweepStore(catalog, *this, memory).ok());
    sizes.push_back(store.List("")->size() - store.List("default/takedown")->size());
  }
  EXPECT_EQ(sizes[199], sizes[199 - 10 * StoreLayout::kNumbersKept]);
}

TEST_F(Sweep, AClaimThatSleptThroughACleanUpDoesNotReuseAnId) {
  bool slept = false;
  store.before_create = [&](std::string_view key) {
    if (!key.starts_with(StoreLayout::kClaims) || std::exchange(slept, true)) return;
    for (int generation = 0; generation < 40; ++generation) Serve(0);
    ASSERT_TRUE(SweepStore(catalog, *this, memory).ok());
    ASSERT_FALSE(catalog.ReadClaim(1).ok());
  };
  EXPECT_EQ(Claim(1).id, 41);
}

TEST_F(Sweep, NoNumberOfBrieferRunsPushesOutOneThatServedLonger) {
  for (uint64_t model = 0; const int minutes : {400, 90, 15}) {
    Serve(model++);
    time += absl::Minutes(minutes);
  }
  for (uint64_t later = 0; later < 40; ++later) {
    run = absl::StrCat("run-", later);
    Serve(3 + (later % 7));
    ASSERT_THAT(WholeAfterSweep(), testing::IsSupersetOf({0, 1, 2})) << later;
  }
  EXPECT_EQ(WholeAfterSweep().size(), 3 + kModelsKept);
}

TEST_F(Sweep, RefreshesDoNotInterruptARunsService) {
  run = "good";
  for (int refresh = 0; refresh < 12; ++refresh) {
    Serve(refresh % 2);
    time += absl::Minutes(5);
    WholeAfterSweep();
  }
  for (uint64_t later = 0; later < 20; ++later) {
    run = absl::StrCat("run-", later);
    Serve(2 + (later % 7));
    time += absl::Minutes(15);
    ASSERT_THAT(WholeAfterSweep(), testing::Contains(1)) << later;
  }
}

TEST_F(Sweep, ARunsServiceHasTheOddSecondsOfItsRefreshes) {
  run = "good";
  for (int refresh = 0; refresh < 4; ++refresh) {
    Serve(refresh % 2);
    time += absl::Seconds(50);  // and two minutes for the next claim
    WholeAfterSweep();
  }
  for (uint64_t later = 0; later < 7; ++later) {
    run = absl::StrCat("run-", later);
    Serve(2 + later);
    ASSERT_THAT(WholeAfterSweep(), testing::Contains(1)) << later;
  }
}

TEST_F(Sweep, ACanaryKeepsItsFilesWithoutItsClaim) {
  Serve(0);
  const GenerationKey canary = Claim(1);
  ASSERT_TRUE(catalog.WriteMarker({catalog.ReadFence()->floor, 0, canary}).ok());
  ASSERT_TRUE(store.Delete(StoreLayout::NumberedKey(StoreLayout::kClaims, canary.id)).ok());
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 1));
}

TEST_F(Sweep, ALostMarkerOrClaimChangesNothingAndNoCanaryBecomesATarget) {
  for (uint64_t turn = 0; turn < 40; ++turn) {
    Serve(turn % 9);
    const GenerationKey canary = Claim(9);  // The next floor ends it.
    ASSERT_TRUE(catalog.WriteMarker({catalog.ReadFence()->floor, 0, canary}).ok());
    const std::vector<uint64_t> whole = WholeAfterSweep();
    if (turn == 0) continue;
    for (const std::string& prefix : {catalog.floors(), std::string(StoreLayout::kClaims)})
      ASSERT_TRUE(
          store.Delete(store.List(StoreLayout::NumberedKey(prefix, canary.id - 3))->front().key).ok());
    ASSERT_EQ(WholeAfterSweep(), whole);
  }
  EXPECT_THAT(DescribeRollbackTargets(*ReadInventory(store), {}).ids(), ElementsAre(79, 77, 75, 73));
}

TEST_F(Sweep, RetreatsDoNotInterruptAModelsService) {
  Serve(0);
  for (int retreats = 0; retreats < 3; ++retreats) {
    time += absl::Minutes(4);
    pb::Claim again = *catalog.ReadClaim(catalog.ReadFence()->floor.id);
    again.set_rollback_of(again.generation().id());
    again.mutable_time()->set_seconds(absl::ToUnixSeconds(time));
    ASSERT_TRUE(catalog.WriteMarker({KeyOf(catalog.ClaimId(again)->generation())}).ok());
    WholeAfterSweep();
  }
  for (const uint64_t model : {1, 2, 3, 4, 5}) {
    run = absl::StrCat("run-", model);
    Serve(model);
    ASSERT_THAT(WholeAfterSweep(), testing::Contains(0)) << model;
  }
}

TEST_F(Sweep, TheHoursBesideACanaryCountForTheFloor) {
  Serve(0);
  const GenerationKey canary = Claim(1);
  ASSERT_TRUE(catalog.GiveVerdict(canary.id, Verdict::kCleared).ok());
  time += absl::FromChrono(kProvenAge);
  ASSERT_TRUE(catalog.WriteMarker({canary}).ok());
  for (const uint64_t model : {2, 3, 4, 5}) Serve(model);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 2, 3, 4, 5));
}

TEST_F(Sweep, ARetreatDoesNotDisplaceTheModelThatWasRolledBackTo) {
  for (const uint64_t model : {0, 1}) Serve(model);
  RollBack(0, /*to=*/1);
  Serve(2);
  RollBack(2, /*to=*/4);
  for (const uint64_t model : {3, 4, 5, 6}) Serve(model);
  EXPECT_THAT(WholeAfterSweep(), testing::Contains(0));
}

TEST_F(Sweep, ARollbackTakesNoneOfTheFourPlaces) {
  for (const uint64_t model : {0, 1, 2, 3, 4}) Serve(model);
  RollBack(0, /*to=*/1);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(Sweep, ACopyWhoseMarkersAreOlderThanItsInventoryKeepsWhatServesInIt) {
  memory = {};
  for (const uint64_t model : {0, 1, 2, 3, 4}) Serve(model);
  WholeAfterSweep();
  ASSERT_TRUE(IsReleased(ReadInventory(store)->generations(0)));
  for (uint64_t id = 2; id <= 5; ++id)
    ASSERT_TRUE(store.Delete(store.List(StoreLayout::NumberedKey(catalog.floors(), id))->front().key).ok());
  time += absl::Hours(7);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(Sweep, AKeptGenerationThatLostItsManifestIsNamedAndKeepsItsFiles) {
  Serve(0);
  const GenerationKey kept = catalog.ReadFence()->floor;
  Keep(1);
  for (const uint64_t model : {1, 2, 3, 4}) Serve(model);
  const size_t files = store.List(StoreLayout::kFiles)->size();
  ASSERT_TRUE(store.Delete(StoreLayout::ManifestKey(kept.manifest)).ok());
  EXPECT_THAT(SweepStore(catalog, *this, memory).message(), testing::HasSubstr("keep --undo 1"));
  EXPECT_EQ(store.List(StoreLayout::kFiles)->size(), files);
  Keep(1, false);
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(1, 2, 3, 4));
}

TEST_F(Sweep, AnotherClustersMarkerReleasesNothingAndLeavesNoTrace) {
  for (const uint64_t model : {0, 1, 2, 3}) Serve(model);
  Claim(4);
  ASSERT_TRUE(catalog.WriteMarker({{9, Sha256Of("elsewhere")}}).ok());
  EXPECT_FALSE(SweepStore(catalog, *this, memory).ok());
  ASSERT_TRUE(store.Delete(store.List(catalog.floors())->back().key).ok());
  EXPECT_THAT(WholeAfterSweep(), ElementsAre(0, 1, 2, 3, 4));
}

}  // namespace
}  // namespace genpin
