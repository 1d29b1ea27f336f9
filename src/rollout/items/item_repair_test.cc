#include "rollout/items/item_repair.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/log/check.h"
#include "rollout/items/item_client.h"
#include "rollout/items/item_packer.h"
#include "rollout/items/item_trimmer.h"
#include "rollout/items/item_writer.h"
#include "rollout/items/log_end.h"
#include "rollout/items/test_items.h"
#include "rollout/record/store/recoveries.h"
#include "testing/memory_etcd.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Range = std::pair<int64_t, int64_t>;  // the first and the last

std::vector<int64_t> Numbers(std::initializer_list<Range> ranges) {
  std::vector<int64_t> numbers;
  for (const auto& [first, last] : ranges) {
    for (int64_t number = first; number <= last; ++number) numbers.push_back(number);
  }
  return numbers;
}

// The leader takes a step whenever a client sleeps.
class ItemRepairTest : public testing::Test, public Environment {
 protected:
  Instant Now() override { return now; }
  uint64_t Random() override { return ++draws; }
  void Sleep(Duration duration) override {
    now += duration;
    stepped = writer->Step({}, [](const pb::ItemChange&) { return absl::OkStatus(); }).status();
  }

  void Elect() { writer = std::make_unique<ItemWriter>(etcd, catalog, *this); }
  absl::StatusOr<uint64_t> Append(const pb::ItemChange& change) {
    return ItemClient(etcd, catalog, *this).Append(change, now + std::chrono::seconds(2));
  }
  void Add(Range range) {
    for (const int64_t number : Numbers({range})) CHECK_OK(Append(NumberedChange("a", number)));
  }
  pb::ItemStream Stream() { return StreamOf(log.ReadHead(etcd).value(), "a"); }
  absl::StatusOr<std::vector<int64_t>> Read() { return NumbersIn(log, Stream()); }
  void Pack() { CHECK_OK(PackStream(log, Stream())); }
  // As after six hours.
  absl::Status Sweep() {
    std::vector<KeptGeneration> kept(1);
    kept[0].index.set_training_run("a");
    return ItemTrimmer(etcd, catalog, *this, {}).Sweep([&] { return kept; });
  }

  std::string Key(uint64_t position, std::string_view kind = "") {
    return store.List(absl::StrFormat("%s%s%010d", ItemLog::SegmentPrefix("a"), kind, position))->at(0).key;
  }
  std::string PackKey(uint64_t position) { return Key(position, SegmentName::kPack); }
  static std::string EntryKey(uint64_t position) {
    return StoreLayout::NumberedKey(ItemLog::kEntries, position);
  }
  void Lose(Range range) {
    for (const int64_t position : Numbers({range})) CHECK_OK(store.Delete(Key(position)));
  }
  void LoseEntries(Range range) {
    for (const int64_t position : Numbers({range})) CHECK_OK(store.Delete(EntryKey(position)));
  }
  // Returns what was there.
  std::string Overwrite(const std::string& key, std::string_view content = "damaged") {
    std::string before = store.Stored(key).value();
    CHECK_OK(store.Delete(key));
    CHECK_OK(store.Create(key, content));
    return before;
  }

  absl::StatusOr<StreamRepair> TryToRepair(OnLoss on_loss = OnLoss::kGiveUp) {
    return RepairStream(etcd, log, *this, Stream(), on_loss);
  }
  std::vector<Range> Repair() {
    const StreamRepair repair = TryToRepair().value();
    std::vector<Range> ranges;
    ranges.reserve(repair.given_up.size());
    for (const pb::ItemHole& hole : repair.given_up) ranges.emplace_back(hole.after() + 1, hole.through());
    return ranges;
  }
  void RepairAsVersion060(std::initializer_list<uint64_t> lost) {
    pb::ItemChange change;
    change.set_training_run("a");
    change.mutable_lost()->Assign(lost.begin(), lost.end());
    CHECK_OK(Append(change));
  }

  void RestoreGenerationBuiltAt(uint64_t position) {
    pb::IndexDescription index = StoreCatalog(store, {});
    index.set_position(position);
    StoreManifest(catalog, index);
    Elect();
  }
  // Packs end at 40, 60 and 76, and their segments and entries are deleted.
  void WriteThreePacks() {
    for (const Range& range : {Range{1, 56}, {57, 76}, {77, 92}}) {
      Add(range);
      Pack();
    }
    CHECK_OK(Sweep());
  }
  // Adds these, and then makes it as if another cluster had, whose positions this one uses again, as 0.6.0
  // did.
  void AddUncommitted(Range range) {
    const pb::ItemLogHead head = log.ReadHead(etcd).value();
    Add(range);
    LoseEntries({head.position() + 1, log.FindEnd().value()});
    std::map<std::string, std::string> segments;
    for (uint64_t position = log.FindLastSegment().value(); position > head.position(); --position) {
      const std::string key = Key(position);
      segments[key] = store.Stored(key).value();
      CHECK_OK(store.Delete(key));
    }
    LoseEtcd();
    for (const auto& [key, content] : segments) CHECK_OK(store.Create(key, content));
  }
  void LoseEtcd() {
    etcd.Restore(0);
    Elect();
    for (int step = 0; step < 4; ++step) Sleep({});
  }
  // The store has a lost cluster's segments at 2 to 21. This one's at 11 to 13 are lost.
  void LoseSomeBesideALostClustersLog() {
    Add({1, 1});
    AddUncommitted({802, 821});
    Add({2, 13});
    const std::vector<SegmentName> own = RecentSegmentsOf(Stream());
    for (const SegmentName& name : std::span(own).last(3))
      CHECK_OK(store.Delete(ItemLog::SegmentPrefix("a") + name.ToString()));
    Add({14, 40});
  }

  Instant now;
  uint64_t draws = 0;
  absl::Status stepped;
  MemoryEtcd etcd;
  UnsoundStore store;
  StoreLayout catalog{store};
  ItemLog log{catalog};
  std::unique_ptr<ItemWriter> writer = std::make_unique<ItemWriter>(etcd, catalog, *this);
};

TEST_F(ItemRepairTest, ThePacksBeforeALostOneStay) {
  WriteThreePacks();
  CHECK_OK(store.Delete(PackKey(76)));
  EXPECT_THAT(Repair(), ElementsAre(Range{61, 76}));
  EXPECT_EQ(Read().value(), Numbers({{1, 60}, {77, 92}}));
  EXPECT_FALSE(TryToRepair()->changed);
}

TEST_F(ItemRepairTest, WhatIsGivenUpIsPassedOverAndNothingElse) {
  Add({1, 30});
  for (const Range& range : {Range{1, 1}, {5, 6}, {30, 30}}) Lose(range);
  Overwrite(Key(9));
  EXPECT_THAT(Repair(), ElementsAre(Range{1, 1}, Range{5, 6}, Range{9, 9}, Range{30, 30}));
  Add({31, 80});
  Pack();
  EXPECT_EQ(Sweep(), absl::OkStatus());
  EXPECT_EQ(Read().value(), Numbers({{2, 4}, {7, 8}, {10, 29}, {31, 80}}));
  EXPECT_THAT(Repair(), IsEmpty());
}

TEST_F(ItemRepairTest, BadRepliesCostNothing) {
  WriteThreePacks();
  for (const int replies : {1, 2}) {
    for (const std::string& key : {PackKey(60), Key(80)}) store.SpoilReplies(key, replies);
    EXPECT_EQ(Repair().empty(), replies == 1);
    EXPECT_EQ(Read().value(), Numbers({{1, 92}}));
  }
}

TEST_F(ItemRepairTest, APackAndItsSegmentsStandInForEachOther) {
  Add({1, 50});
  Pack();
  Overwrite(PackKey(34));
  EXPECT_TRUE(absl::IsDataLoss(Sweep()));
  EXPECT_EQ(Read().value(), Numbers({{1, 50}}));
  EXPECT_THAT(Repair(), IsEmpty());
  Pack();
  Overwrite(Key(1));
  EXPECT_THAT(Repair(), IsEmpty());
  EXPECT_EQ(Sweep(), absl::OkStatus());
  EXPECT_EQ(Read().value(), Numbers({{1, 50}}));
  EXPECT_EQ(log.ListStored("a")->size(), 17);
}

TEST_F(ItemRepairTest, APackOfChangesStaysSmallHoweverLargeTheLogIs) {
  constexpr int64_t kRows = 200'000;  // 4 MB
  for (int64_t number = 0; number < 26; ++number) {
    pb::ItemChange change = NumberedChange("", 0);
    pb::ItemBatch& batch = *change.mutable_batches(0);
    for (int row = 1; number < 10 && row < kRows; ++row) {
      batch.add_ids((number * kRows) + row);
      batch.mutable_columns(0)->add_values(0);
      batch.mutable_columns(0)->add_starts(row + 1);
    }
    CHECK_OK(Append(change));
  }
  CHECK_OK(PackStream(log, StreamOf(log.ReadHead(etcd).value(), "")));
  EXPECT_THAT(log.ListStored("", SegmentName::kPack).value(),
              ElementsAre(testing::Field(&SegmentName::bytes, testing::Lt(32 << 20))));
}

TEST_F(ItemRepairTest, ALaterLossBesideAHoleStopsReaders) {
  Add({1, 28});
  Lose({10, 10});
  EXPECT_THAT(Repair(), ElementsAre(Range{10, 10}));
  Lose({5, 9});
  EXPECT_THAT(Read().status().message(), HasSubstr("position 9"));
  EXPECT_THAT(Repair(), ElementsAre(Range{5, 9}));
  EXPECT_EQ(Read().value(), Numbers({{1, 4}, {11, 28}}));
}

TEST_F(ItemRepairTest, WhatIsRestoredAfterARepairIsReadAgain) {
  Add({1, 60});
  const std::string backup = Overwrite(Key(20));
  EXPECT_THAT(Repair(), ElementsAre(Range{20, 20}));
  Pack();
  CHECK_OK(Sweep());
  Overwrite(Key(20), backup);
  EXPECT_EQ(Read().value(), Numbers({{1, 60}}));
  EXPECT_TRUE(TryToRepair()->regained);
}

TEST_F(ItemRepairTest, AReaderWithAllAtHandPassesAHoleWithoutTheStore) {
  Add({1, 28});
  Lose({10, 10});
  Repair();
  UnsoundStore empty;
  const std::vector<SegmentName> names = log.ListStored("a").value();
  EXPECT_EQ(ItemLog(StoreLayout(empty)).ListSegments(Stream(), 0, {.at_hand = names})->size(), 27);
}

TEST_F(ItemRepairTest, TheEntriesTellWhichChainWasCommitted) {
  LoseSomeBesideALostClustersLog();
  EXPECT_THAT(Repair(), ElementsAre(Range{11, 13}));
  CHECK_OK(Sweep());
  EXPECT_EQ(Read().value(), Numbers({{1, 10}, {14, 40}}));
  Lose({7, 9});
  EXPECT_THAT(Repair(), ElementsAre(Range{7, 9}));
  EXPECT_EQ(Read().value(), Numbers({{1, 6}, {10, 10}, {14, 40}}));
}

TEST_F(ItemRepairTest, WithoutEntriesItDoesNotChooseBetweenTwoChains) {
  LoseSomeBesideALostClustersLog();
  LoseEntries({1, 39});
  EXPECT_THAT(TryToRepair().status().message(), HasSubstr("whether this cluster wrote"));
}

TEST_F(ItemRepairTest, ASegmentThatMayPassForItsLostTwinIsNamed) {
  Add({1, 4});
  AddUncommitted({805, 805});
  Add({5, 5});
  CHECK_OK(store.Delete(ItemLog::SegmentPrefix("a") + LastSegmentOf(Stream()).ToString()));
  Add({6, 30});
  Lose({6, 7});
  LoseEntries({1, 29});
  const StreamRepair repair = TryToRepair().value();
  EXPECT_EQ(repair.given_up.at(0).after(), 5);
  EXPECT_THAT(repair.doubted, ElementsAre(5));
}

TEST_F(ItemRepairTest, WhatAnEarlierReleaseGaveUpWronglyComesBack) {
  WriteThreePacks();
  CHECK_OK(store.Delete(PackKey(76)));
  RepairAsVersion060({40, 60, 76, 80});
  EXPECT_EQ(Read().value(), Numbers({{1, 60}, {77, 92}}));
  CHECK_OK(TryToRepair(OnLoss::kFail));
  CHECK_OK(store.Delete(PackKey(60)));
  EXPECT_THAT(Read().status().message(), HasSubstr("position 60"));
  EXPECT_THAT(TryToRepair(OnLoss::kFail).status().message(), HasSubstr("position 60"));
}

TEST_F(ItemRepairTest, ThatHoldsAlsoIfTheEarlierReleasePackedAcrossIt) {
  Add({1, 60});
  Pack();
  SegmentName name = log.ListStored("a", SegmentName::kPack)->front();
  pb::ItemSegment pack = log.ReadSegment("a", name).value();
  pack.mutable_batches()->DeleteSubrange(23, 2);
  name.digest = Sha256Of(pack.SerializeAsString());
  CHECK_OK(store.Delete(PackKey(44)));
  CHECK_OK(store.Create(ItemLog::SegmentPrefix("a") + name.ToString(), pack.SerializeAsString()));
  Lose({25, 25});
  RepairAsVersion060({25, 24});
  EXPECT_TRUE(TryToRepair(OnLoss::kFail)->regained);
  EXPECT_EQ(Read().value(), Numbers({{1, 24}, {26, 60}}));
}

TEST_F(ItemRepairTest, ADamagedLastEntryIsMadeAnewFromTheSegments) {
  Add({1, 10});
  Overwrite(EntryKey(9));
  Overwrite(EntryKey(10));
  etcd.Restore(0);
  EXPECT_THAT(log.ReadHead(etcd).status().message(), HasSubstr(EntryKey(10)));
  EXPECT_EQ(MendEnd(log, {})->rebuilt_after, 8);
  Add({11, 11});
  EXPECT_EQ(Read().value(), Numbers({{1, 11}}));
}

TEST_F(ItemRepairTest, ALogThatLacksEntriesDoesNotBeginAgain) {
  Add({1, 10});
  for (int64_t next = 11; const Range& lost : {Range{2, 2}, {1, 11}}) {
    LoseEntries(lost);
    etcd.Restore(0);
    Add({next, next});
    EXPECT_EQ(Read().value(), Numbers({{1, next++}}));
  }
}

TEST_F(ItemRepairTest, SegmentsOutlastTheNewestEntriesAndEtcd) {
  Add({1, 10});
  CHECK_OK(Append(NumberedChange("", 11)));
  LoseEntries({5, 11});
  LoseEtcd();
  EXPECT_EQ(Append(NumberedChange("a", 11)).value(), 12);
  EXPECT_EQ(Read().value(), Numbers({{1, 11}}));
  EXPECT_THAT(NumbersIn(log, StreamOf(log.ReadHead(etcd).value(), "")).value(), ElementsAre(11));
}

TEST_F(ItemRepairTest, TheyAlsoDoIfTheLastEntryThatIsLeftIsDamaged) {
  Add({1, 10});
  LoseEntries({5, 10});
  Overwrite(EntryKey(4));
  LoseEtcd();
  CHECK_OK(MendEnd(log, {}));
  Add({11, 11});
  EXPECT_EQ(Read().value(), Numbers({{1, 11}}));
}

TEST_F(ItemRepairTest, ABackupWithSomeLaterSegmentsNeedsNoRepairAndUsesNoPositionAgain) {
  Add({1, 10});
  LoseEntries({5, 10});
  Lose({7, 7});
  LoseEtcd();
  EXPECT_EQ(Append(NumberedChange("a", 11)).value(), 11);
  EXPECT_EQ(Read().value(), Numbers({{1, 6}, {11, 11}}));
}

TEST_F(ItemRepairTest, AnEarlierClustersLateEntryIsNotTheLogsEnd) {
  pb::ClusterConfig config;
  config.set_format(kControlFormat);
  config.set_cluster_id("ours");
  CHECK_OK(catalog.CreateConfig(config));
  Add({1, 1});
  pb::ItemLogEntry late;
  late.set_cluster_id("earlier");
  CHECK_OK(StoreEntry(log, 6, {}, late));
  EXPECT_THAT(log.ReadNewest().status().message(), HasSubstr("genpin items repair"));
  CHECK_OK(MendEnd(log, ItemLog::ReadHint(etcd).value()));
  Elect();
  Add({2, 2});
  EXPECT_EQ(Read().value(), Numbers({{1, 2}}));
}

TEST_F(ItemRepairTest, NothingIsConfirmedIntoAStoreThatLacksTheHeadOrHasAnother) {
  Add({1, 5});
  for (const bool has_another : {false, true}) {
    const pb::ItemLogHead head = ItemLog::ReadHint(etcd).value();
    CHECK_OK(store.Delete(EntryKey(head.position())));
    if (has_another) CHECK_OK(StoreEntry(log, head.position(), {}, {}));
    Elect();
    EXPECT_FALSE(Append(NumberedChange("b", 1)).ok());
    EXPECT_THAT(stepped.message(), HasSubstr("Check --store"));
    EXPECT_TRUE(MendEnd(log, head)->changed);
    EXPECT_TRUE(Append(NumberedChange("b", 1)).ok());
    EXPECT_EQ(Read().value(), Numbers({{1, 5}}));
  }
}

TEST_F(ItemRepairTest, ALogThatIsBehindAGenerationSkipsAheadForEveryWriterAndReader) {
  Add({1, 2});
  const pb::ItemLogHead before = ItemLog::ReadHint(etcd).value();
  RestoreGenerationBuiltAt(100'000);
  Sleep({});
  Elect();
  EXPECT_EQ(Append(NumberedChange("a", 3)).value(), 100'001);
  EXPECT_EQ(log.Confirm(before)->position(), 100'001);
  EXPECT_EQ(Read().value(), Numbers({{1, 3}}));
}

// As 0.6.0 does.
void NoteFormerRecovery(const StoreLayout& catalog, uint64_t random) {
  CHECK_OK(NoteRecovery(catalog, random));
  CHECK_OK(catalog.store().Replace(catalog.store().List("default/recoveries/")->back().key, ""));
}

TEST_F(ItemRepairTest, WhatAnEarlierReleaseConfirmedBehindAGenerationIsAppendedAgain) {
  Add({1, 2});
  NoteFormerRecovery(catalog, 1);
  Add({3, 40});
  Pack();
  RestoreGenerationBuiltAt(50);
  Add({41, 41});
  EXPECT_EQ(NumbersIn(log, Stream(), 50).value(), Numbers({{3, 41}}));
}

class ItemRepeatTest : public ItemRepairTest {
 protected:
  // 0.6.0 takes a restored log past the generation's position, and loses etcd on the way.
  void PassGeneration() {
    Add({1, 2});
    pb::IndexDescription index = StoreCatalog(store, {});
    index.set_position(10);
    StoreManifest(catalog, index);
    CHECK_OK(catalog.ClaimId({}));
    store.time += absl::Hours(1);
    for (const Range& range : {Range{3, 6}, {7, 12}}) {
      NoteFormerRecovery(catalog, Random());
      Add(range);
    }
  }
};

TEST_F(ItemRepeatTest, WhatAGenerationIgnoredIsAppendedAgainOnceThoughTheLogHasPassedIt) {
  PassGeneration();
  for (const int64_t number : {13, 14}) {
    Elect();
    Add({number, number});
  }
  EXPECT_EQ(NumbersIn(log, Stream(), 10).value(), Numbers({{11, 12}, {3, 14}}));
}

TEST_F(ItemRepeatTest, WhatALaterExportHasAbsorbedIsNotAppendedAgain) {
  PassGeneration();
  store.time += absl::Hours(1);
  RestoreGenerationBuiltAt(8);
  Add({13, 13});
  EXPECT_EQ(NumbersIn(log, Stream(), 12).value(), Numbers({{9, 13}}));
}

TEST_F(ItemRepeatTest, TheTimesOfACopyAreNoReasonToAppendAnything) {
  store.time += absl::Hours(1);
  PassGeneration();
  Elect();
  Add({13, 13});
  EXPECT_EQ(Read().value(), Numbers({{1, 13}}));
}

TEST_F(ItemRepeatTest, AnOperatorNamesThePositionWhereTheTimesCannot) {
  store.time += absl::Hours(1);
  PassGeneration();
  Pack();
  const uint64_t end = log.ReadHead(etcd)->position();
  EXPECT_GT(RepeatFrom(etcd, log, *this, 3)->position(), end);
  EXPECT_EQ(NumbersIn(log, Stream(), end).value(), Numbers({{3, 12}}));
}

TEST_F(ItemRepeatTest, NothingIsRepeatedOverALostOrDamagedWrite) {
  Add({1, 4});
  const auto expect_refusal = [&] {
    const uint64_t end = log.ReadHead(etcd)->position();
    const absl::Status status = RepeatFrom(etcd, log, *this, 2).status();
    EXPECT_TRUE(absl::IsDataLoss(status)) << status;
    EXPECT_THAT(status.message(), HasSubstr("position 3 of the item log is missing or damaged"));
    EXPECT_EQ(log.ReadHead(etcd)->position(), end);
  };
  const std::string key = Key(3);
  const std::string content = Overwrite(key);
  expect_refusal();
  Lose({3, 3});
  expect_refusal();
  ASSERT_THAT(Repair(), ElementsAre(Range{3, 3}));
  expect_refusal();

  const uint64_t end = log.ReadHead(etcd)->position();
  ASSERT_TRUE(RepeatFrom(etcd, log, *this, 4).ok());
  EXPECT_EQ(NumbersIn(log, Stream(), end).value(), Numbers({{4, 4}}));
  CHECK_OK(store.Create(key, content));
  EXPECT_TRUE(RepeatFrom(etcd, log, *this, 2).ok());
}

class ItemRepeatRaceTest : public ItemRepairTest {
 protected:
  void Sleep(Duration duration) override {
    if (!doomed.empty()) CHECK_OK(store.Delete(std::exchange(doomed, "")));
    ItemRepairTest::Sleep(duration);
    if (absl::IsDataLoss(stepped) && std::exchange(repairs, false)) Repair();
  }

  std::string doomed;
  bool repairs = false;  // as soon as the leader asks for it
};

TEST_F(ItemRepeatRaceTest, ALossDuringTheRepeatIsReported) {
  Add({1, 4});
  doomed = Key(3);
  repairs = true;
  EXPECT_THAT(RepeatFrom(etcd, log, *this, 2).status().message(), HasSubstr("may have undone"));
}

TEST_F(ItemRepeatRaceTest, ALossDuringTheRepeatStopsItUntilTheWriteIsBack) {
  Add({1, 4});
  const std::string key = doomed = Key(3);
  const std::string content = store.Stored(key).value();
  for (int run = 0; run < 2; ++run) {
    EXPECT_THAT(RepeatFrom(etcd, log, *this, 2).status().message(),
                testing::AllOf(HasSubstr("position 3"), HasSubstr("`genpin items repair`"),
                               testing::Not(HasSubstr("export"))));
  }
  CHECK_OK(store.Create(key, content));
  Add({5, 5});
  EXPECT_EQ(NumbersIn(log, Stream(), 4).value(), Numbers({{2, 5}}));
}

// Else 4 would come again without 5, and outlast it for good once that is restored.
TEST_F(ItemRepeatTest, TheLeadersOwnRepeatWaitsAtALossUntilItIsRestoredOrGivenUp) {
  PassGeneration();
  const std::string key = Key(5);
  const std::string content = Overwrite(key);
  Lose({8, 8});
  Elect();
  const auto expect_wait = [&](std::string_view position) {
    EXPECT_THAT(Append(NumberedChange("a", 99)).status().message(), HasSubstr("genpin items repair"));
    Sleep({});
    EXPECT_THAT(stepped.message(), HasSubstr(position));
    EXPECT_EQ(LastSegmentOf(Stream()).position, 12);
  };
  expect_wait("position 5");
  Overwrite(key, content);
  expect_wait("position 8");
  EXPECT_THAT(Repair(), ElementsAre(Range{8, 8}));
  Add({13, 13});
  EXPECT_EQ(NumbersIn(log, Stream(), 12).value(), Numbers({{3, 7}, {9, 13}}));
}

TEST_F(ItemRepeatTest, TheLeadersOwnRepeatJoinsOneThatIsUnfinished) {
  PassGeneration();
  pb::ItemChange change;
  change.set_repeat_from(1);
  ASSERT_EQ(Append(change).value(), 13);
  Elect();
  Add({13, 13});
  EXPECT_EQ(NumbersIn(log, Stream(), 12).value(), Numbers({{1, 13}}));
}

TEST_F(ItemRepeatTest, ANewLeaderEndsTheRepeatsBeforeItTakesAChange) {
  Add({1, 4});
  pb::ItemChange change;
  change.set_repeat_from(3);
  ASSERT_EQ(Append(change).value(), 5);
  Elect();
  Add({5, 5});
  EXPECT_EQ(NumbersIn(log, Stream(), 4).value(), Numbers({{3, 5}}));
}

}  // namespace
}  // namespace genpin
