#include "rollout/items/item_gap.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>
#include <map>
#include <random>
#include <set>

#include "absl/log/check.h"
#include "base/sha256.h"
#include "rollout/items/item_client.h"
#include "rollout/items/item_trimmer.h"
#include "rollout/items/item_writer.h"
#include "rollout/items/test_items.h"
#include "search/format/homes.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum KeptGeneration::Role;
using Ids = std::set<int64_t>;

// A log, catalogs, and what the manual says of them. The leader takes a step whenever a client sleeps.
class World : public Environment {
 public:
  Instant Now() override { return now_; }
  void Sleep(Duration duration) override {
    now_ += duration;
    const auto admit = [&](const pb::ItemChange& change) {
      return change.trim() > 0 && checks_trims ? CheckTrim(change, [&] { return kept; }) : absl::OkStatus();
    };
    writer_.Step({}, admit).IgnoreError();
  }
  uint64_t Random() override { return ++draws_; }

  pb::ItemLogHead Head() { return log_.ReadHead(etcd_).value(); }

  uint64_t Add(const std::string& run, const std::vector<int64_t>& ids) {
    pb::ItemChange change;
    change.set_training_run(run);
    change.set_dim(1);
    pb::ItemBatch& batch = *change.add_batches();
    batch.mutable_ids()->Assign(ids.begin(), ids.end());
    batch.mutable_vectors()->Resize(batch.ids_size(), 1);
    const uint64_t position =
        ItemClient(etcd_, log_.catalog(), *this).Append(change, now_ + std::chrono::seconds(10)).value();
    for (const int64_t id : ids) added_.push_back({run, position, id});
    return position;
  }

  KeptGeneration Export(const std::string& run, KeptGeneration::Role role, std::optional<uint64_t> position,
                        const Ids& ids = {}, std::string_view model = "default") {
    KeptGeneration one{.id = catalogs_.size() + 1, .role = role, .model = ModelName::Parse(model).value()};
    one.index = StoreCatalog(store, ids);
    one.index.set_training_run(run);
    if (position) one.index.set_position(*position);
    catalogs_[one.id] = ids;
    return one;
  }

  // Puts it in the store's past.
  KeptGeneration Served(KeptGeneration one, uint64_t rollback_of = 0) {
    pb::Claim claim;
    claim.mutable_generation()->set_manifest(Sha256Of(""));
    claim.set_training_run(one.index.training_run());
    claim.set_rollback_of(rollback_of);
    const pb::Claim made = log_.catalog().ClaimId(claim, one.id - 1).value();
    CHECK_OK(log_.catalog().WriteMarker({.floor = KeyOf(made.generation())}));
    return one;
  }

  Ids AddedAfter(uint64_t position, std::string_view run = "") const {
    Ids ids;
    for (const Addition& one : added_) {
      if (one.position > position && (run.empty() || one.run == run)) ids.insert(one.id);
    }
    return ids;
  }
  uint64_t UploadedAt(int64_t id) const { return std::ranges::find(added_, id, &Addition::id)->position; }
  Ids ServedBy(const KeptGeneration& one) const {
    Ids ids = catalogs_.at(one.id);
    ids.merge(AddedAfter(one.index.position(), one.index.training_run()));
    return ids;
  }

  absl::StatusOr<std::vector<int64_t>> Missing(std::string_view run, std::string_view from_run = "") {
    return ListMissing(log_, Head(), kept, {}, run, from_run);
  }
  ItemGap Gap(const KeptGeneration& from, const KeptGeneration& next) const { return {log_, from, next}; }
  absl::Status Trim(ItemTrimmer::ReadKept read) {
    return ItemTrimmer(etcd_, log_.catalog(), *this, {}).Sweep(read);
  }
  void Trim() {
    CHECK_OK(Trim([&] { return kept; }));
  }

  HookedStore store{absl::UnixEpoch};
  std::vector<KeptGeneration> kept;
  bool checks_trims = true;

 private:
  struct Addition {
    std::string run;
    uint64_t position;
    int64_t id;
  };

  Instant now_;
  uint64_t draws_ = 0;
  MemoryEtcd etcd_;
  ItemLog log_{StoreLayout(store)};
  ItemWriter writer_{etcd_, log_.catalog(), *this};
  std::vector<Addition> added_;
  std::map<uint64_t, Ids> catalogs_;
};

class ItemGapTest : public testing::Test, public World {};

// Stages `next`, fills its gap and cuts over, unless it is refused. Returns how many it lacked.
size_t Publish(World& world, const KeptGeneration& next) {
  if (!CheckPosition(world.Head(), next.index, world.kept).ok()) return 0;
  const KeptGeneration serving = world.kept.front();
  Ids due = world.AddedAfter(next.index.position());
  std::erase_if(due, [&, before = world.ServedBy(serving), after = world.ServedBy(next)](int64_t id) {
    return !before.contains(id) || after.contains(id);
  });
  ItemGap hold = world.Gap(serving, next);
  CHECK_OK(hold.Update(world.Head()));
  const std::vector<int64_t> held_for = hold.Missing(IdSet()).value();
  EXPECT_THAT(held_for, testing::IsSubsetOf(due));
  // The others are copies, of videos that the export has seen and dropped.
  std::erase_if(due, [&](int64_t id) { return world.UploadedAt(id) <= next.index.position(); });
  EXPECT_THAT(held_for, testing::IsSupersetOf(due));
  world.kept.insert(world.kept.begin(), next);
  if (const std::vector<int64_t> listed = world.Missing(next.index.training_run()).value(); !listed.empty())
    world.Add(next.index.training_run(), listed);
  CHECK_OK(hold.Update(world.Head()));
  EXPECT_THAT(hold.Missing(IdSet()).value(), IsEmpty());
  world.kept[0].role = kServing;
  world.kept[1].role = kRollbackTarget;
  world.kept.resize(2);
  return due.size();
}

TEST(ItemGapProperty, OverlappingExportsDropNoAdditionUnheldAndWhatIsListedEndsTheHold) {
  size_t filled = 0;
  for (unsigned seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    World world;
    Ids videos = {1, 2, 3};
    world.kept = {world.Export("first", kServing, 0, videos)};
    std::vector<KeptGeneration> jobs;
    for (int64_t step = 10; step < 70; ++step) {
      const std::string serving = world.kept.front().index.training_run();
      if (const auto event = random() % 10; event < 3) {
        world.Add(serving, {*videos.insert(step).first});
      } else if (event < 4 && !videos.empty()) {
        videos.erase(std::next(videos.begin(), static_cast<int>(random() % videos.size())));
      } else if (event < 5) {
        world.Trim();
      } else if (event < 7 || jobs.empty()) {
        jobs.push_back(world.Export(random() % 3 == 0 ? serving : std::to_string(step), kStaged,
                                    world.Head().position(), videos));
        if (random() % 4 == 0) jobs.back().index.clear_position();
      } else {
        std::ranges::shuffle(jobs, random);
        filled += Publish(world, jobs.back());
        jobs.pop_back();
      }
    }
  }
  EXPECT_GT(filled, 100);
}

TEST_F(ItemGapTest, AnIndexWithoutAPositionNeedsTheWholeLog) {
  kept = {Export("a", kServing, Add("a", {1}), {1})};
  EXPECT_TRUE(CheckPosition(Head(), Export("b", kStaged, {}).index, kept).ok());
  Trim();
  for (const char* run : {"a", "b"})
    EXPECT_THAT(CheckPosition(Head(), Export(run, kStaged, {}).index, kept).message(), HasSubstr("trimmed"));
}

// Sanitizers multiply what a process takes.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
int64_t PeakBytes() {
  rusage usage{};
  CHECK_EQ(getrusage(RUSAGE_SELF, &usage), 0);
  return usage.ru_maxrss * 1024;
}

TEST_F(ItemGapTest, ALargeGapTakesAFewWordsForEachId) {
  constexpr int64_t kIds = 2'000'000;
  std::vector<int64_t> some(100'000);
  for (int64_t next = 0; next < kIds;) {
    for (int64_t& id : some) id = next++;
    Add("a", some);
  }
  kept = {Export("a", kServing, 0), Export("b", kStaged, 0)};
  std::ofstream("/proc/self/clear_refs") << 5;  // forgets the peak so far
  const int64_t before = PeakBytes();
  EXPECT_EQ(Missing("b").value().size(), kIds);
  EXPECT_LT(PeakBytes(), before + (40 * kIds));
}
#endif

TEST_F(ItemGapTest, RunsThatAreGoneStillCount) {
  Add("a", {1});
  kept = {Export("c", kServing, Add("b", {2}), {1, 2, 9})};
  Trim();
  Trim();
  ASSERT_EQ(Head().entry().streams_size(), 1);
  EXPECT_THAT(CheckPosition(Head(), Export("b", kStaged, 1).index, kept).message(), HasSubstr("trimmed"));
  kept.insert(kept.begin(), Export("a", kStaged, 0, {2}));
  EXPECT_THAT(Missing("a").value(), ElementsAre(1));
  kept[0] = Export("d", kStaged, {}, {1, 2, 3});
  EXPECT_THAT(Missing("d").value(), IsEmpty());
  kept[0] = Export("d", kStaged, 2, {3});
  EXPECT_THAT(Missing("d").value(), IsEmpty());
}

TEST_F(ItemGapTest, OfTwoExportsWithOnePositionEitherMayHaveBeenReadFirst) {
  Add("a", {1});
  kept = {Export("b", kServing, 0, {1, 9})};
  Trim();
  kept.insert(kept.begin(), Export("c", kStaged, 0));
  EXPECT_THAT(Missing("c").value(), ElementsAre(1));
}

TEST_F(ItemGapTest, ACopyIsNoUploadButASecondUploadIs) {
  const uint64_t position = Add("a", {1});
  kept = {Export("c", kStaged, position), Export("b", kServing, position, {1})};
  Add("w", {1});
  EXPECT_THAT(Missing("c").value(), IsEmpty());
  kept[0].role = kServing;
  kept[1].role = kRollbackTarget;
  EXPECT_THAT(Missing("c", "b").value(), IsEmpty());
  kept.insert(kept.begin(), Export("d", kStaged, position));
  const uint64_t again = Add("c", {1});
  EXPECT_THAT(Missing("d").value(), ElementsAre(1));
  kept[1] = Export("e", kServing, again, {1});
  EXPECT_THAT(Missing("d").value(), ElementsAre(1));
}

TEST_F(ItemGapTest, ASecondUploadToAnEarlierRunOfTheModelCounts) {
  Served(Export("a", kServing, 0));
  const uint64_t position = Add("a", {1});
  Add("a", {1});
  kept = {Export("c", kStaged, position), Served(Export("b", kServing, position, {1}))};
  EXPECT_THAT(Missing("c").value(), ElementsAre(1));
  Trim();
  EXPECT_THAT(Missing("c").value(), ElementsAre(1));
}

TEST_F(ItemGapTest, ARepeatInAnyRunIsAnUploadButACanarysCopyIsNot) {
  const uint64_t position = Add("w", {1, 2});
  const uint64_t canary = Served(Export("b", kStaged, 0)).id;
  CHECK_OK(store.Delete(store.List(StoreLayout(store).floors())->front().key));
  kept = {Export("c", kStaged, position), Served(Export("a", kServing, position, {1, 2}), canary)};
  Add("b", {1});
  Add("w", {2});
  EXPECT_THAT(Missing("c").value(), ElementsAre(2));
}

TEST_F(ItemGapTest, ARepeatCountsIfAnEarlierAdditionServesIt) {
  Add("a", {1});
  const uint64_t own = Add("w", {1, 2, 3});
  const uint64_t position = Add("a", {2});
  kept = {Export("b", kStaged, position), Served(Export("a", kServing, own))};
  Add("w", {1, 2, 3});
  EXPECT_THAT(Missing("b").value(), ElementsAre(2));
}

TEST_F(ItemGapTest, AnotherRunsLossDoesNotHideTheGapOfARollback) {
  const uint64_t first = Served(Export("a", kServing, 0)).id;
  const KeptGeneration undone = Served(Export("c", kRollbackTarget, 0, {9}));
  kept = {Served(Export("a", kServing, 0), first), undone};
  Add("w", {2});
  CHECK_OK(store.Delete(store.List(ItemLog::kSegments)->front().key));
  Add("c", {1});
  EXPECT_EQ(Missing("a", "c").value_or(std::vector<int64_t>()), std::vector<int64_t>{1});
}

TEST_F(ItemGapTest, TheGapOfARollbackHasTheRunsBetweenThatAreGone) {
  const uint64_t first = Served(Export("a", kServing, 0)).id;
  const KeptGeneration undone = Served(Export("c", kRollbackTarget, Add("b", {1}), {1}));
  kept = {Served(Export("a", kServing, 0), first), undone};
  Trim();
  EXPECT_THAT(Missing("a", "c").value(), ElementsAre(1));
}

TEST_F(ItemGapTest, AStagedRefreshDoesNotHideTheGapOfARollback) {
  kept = {Export("a", kServing, 0), Export("b", kRollbackTarget, 0)};
  const uint64_t position = Add("b", {1, 2});
  EXPECT_THAT(Missing("a", "b").value(), ElementsAre(1, 2));
  kept.insert(kept.begin(), Export("a", kStaged, position, {1}));
  Add("b", {3});
  EXPECT_THAT(Missing("a", "b").value(), ElementsAre(1, 3));  // the refresh has dropped 2
  EXPECT_THAT(Missing("a").value(), IsEmpty());
}

TEST_F(ItemGapTest, NorDoesAGenerationOfItsRunThatAnotherModelHasStaged) {
  kept = {Export("a", kServing, 0), Export("x", kServing, 0, {}, "wide"),
          Export("y", kRollbackTarget, 0, {}, "wide")};
  const uint64_t position = Add("y", {1, 2});
  EXPECT_THAT(Missing("x", "y").value(), ElementsAre(1, 2));
  kept.insert(kept.begin(), Export("x", kStaged, position, {1}));
  EXPECT_THAT(Missing("x", "y").value(), ElementsAre(1));  // the staged one has dropped 2
  EXPECT_THAT(Missing("x").value(), IsEmpty());
}

TEST_F(ItemGapTest, AServingGenerationsGapBringsBackNothingThatAnyStagedOneHasDropped) {
  const uint64_t position = Add("y", {1, 2, 3});
  kept = {Export("x", kStaged, position, {1, 2}), Export("a", kServing, 0),
          Export("x", kStaged, position, {1, 3}, "wide"), Export("x", kServing, 0, {}, "wide"),
          Export("y", kRollbackTarget, 0, {}, "wide")};
  EXPECT_THAT(Missing("x", "y").value(), ElementsAre(1));
}

TEST_F(ItemGapTest, ALostCatalogMayHaveWhatOnlyAnotherModelWasGiven) {
  Served(Export("a", kServing, 0));
  KeptGeneration serving = Served(Export("b", kServing, Add("w", {1}), {1}));
  const KeptGeneration slow = Export("c", kStaged, 0);
  for (const bool lost : {false, true}) {
    serving.lost = lost;
    ItemGap gap = Gap(serving, slow);
    CHECK_OK(gap.Update(Head()));
    EXPECT_THAT(gap.Missing(IdSet()).value(), ElementsAre(1)) << lost;
  }
}

// An open fault: B2061.
TEST_F(ItemGapTest, TheRecordsOfTrimmedIdsGrowWithoutABound) {
  std::vector<size_t> records;
  for (int64_t day = 0; day < 40; ++day) {
    kept = {Export("a", kServing, Add("a", {day}))};
    Trim();
    records.push_back(ListTrimmedIds(ItemLog(StoreLayout(store))).value().size());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(records.back(), records[19]), "40 vs 20");
}

TEST_F(ItemGapTest, ARunThatIsForgottenIsStillTrimmed) {
  const uint64_t position = Add("a", {1});
  Add("b", {2});
  Trim();
  Trim();
  ASSERT_EQ(StreamOf(Head(), "a").trimmed(), 0);
  const std::vector<TrimmedIds> records = ListTrimmedIds(ItemLog(StoreLayout(store))).value();
  EXPECT_THAT(CheckPosition(Head(), Export("a", kStaged, 0).index, {}, {}, records).message(),
              HasSubstr("trimmed"));
  EXPECT_TRUE(CheckPosition(Head(), Export("a", kStaged, position).index, {}, {}, records).ok());
}

TEST_F(ItemGapTest, TheGapOfARollbackOutlastsTrimming) {
  kept = {Export("a", kServing, 0), Export("b", kRollbackTarget, Add("b", {1}), {1})};
  Trim();
  EXPECT_THAT(Missing("a", "b").value(), ElementsAre(1));
  checks_trims = false;
  CHECK_OK(Trim([&] { return std::vector{kept[1]}; }));
  EXPECT_THAT(Missing("a", "b").value(), ElementsAre(1));
  CHECK_OK(store.Delete(store.List("default/items/trimmed/")->front().key));  // 0.6.0 wrote none
  EXPECT_THAT(Missing("a", "b").status().message(), HasSubstr("trimmed"));
}

TEST_F(ItemGapTest, ARunThatTwoModelsHaveIsListedForWhereItIsStaged) {
  Add("w", {1});
  kept = {Export("b", kServing, 0), Export("b", kStaged, 0, {}, "wide"),
          Export("w", kServing, 0, {}, "wide")};
  EXPECT_THAT(Missing("b").value(), ElementsAre(1));
  EXPECT_THAT(Missing("b", "w").value(), ElementsAre(1));
}

TEST_F(ItemGapTest, ACopyInAnotherModelDoesNotBringBackWhatARefreshDropped) {
  kept = {Export("a", kServing, Add("a", {1})), Export("w", kServing, {}, {}, "wide")};
  EXPECT_THAT(Missing("w", "a").value(), IsEmpty());
  Add("w", {1, 2});
  EXPECT_THAT(Missing("a", "w").value(), ElementsAre(2));
}

TEST_F(ItemGapTest, AGenerationThatIsStagedDuringASweepKeepsItsAdditions) {
  Add("b", {1});
  CHECK_OK(Trim([&] { return std::exchange(kept, {Export("b", kStaged, 0)}); }));
  EXPECT_EQ(store.List(ItemLog::kSegments)->size(), 1);
}

TEST_F(ItemGapTest, ATrimThatWasHeldUpIsRefusedIfItsRunServesAgain) {
  Add("b", {1});
  const KeptGeneration again = Export("b", kServing, 0);
  store.before_create = [&](std::string_view) { kept = {again}; };
  EXPECT_THAT(Trim([&] { return kept; }).message(), HasSubstr("in use again"));
  EXPECT_EQ(StreamOf(Head(), "b").trimmed(), 0);
}

TEST_F(ItemGapTest, ADamagedIdOfTheCatalogFillsNoGap) {
  Add("a", {3});
  kept = {Export("b", kStaged, 0, {2}), Export("a", kServing, 0)};
  const std::string key = StoreLayout::FileKey(kept[0].index.shards(0).sha256());
  std::string file = store.Get(key).value();
  file[file.size() - HomesSections({{2}}, 1)[0].size()] ^= 1;
  CHECK_OK(store.Delete(key));
  CHECK_OK(store.Create(key, file));
  EXPECT_TRUE(absl::IsDataLoss(Missing("b").status()));
}

}  // namespace
}  // namespace genpin
