#include "commands/publish/lost_writes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "commands/publish/test_warehouse.h"
#include "commands/publish/undone_changes.h"
#include "rollout/items/unmended_writes.h"

namespace genpin {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class LostWritesTest : public testing::Test, public Warehouse {
 protected:
  LostWritesTest() {
    table = {{1, {{"age", 0}}}, {2, {{"age", 0}}}};
    GoLive("a");
  }

  // Of the warehouse as it is now, with the log's end as its position.
  Export Checked(const std::string& run, std::string_view model = "default") {
    Export made = Build(TakeSnapshot(), run, model);
    made.generation.index.set_position(Head().position());
    Check(made);
    return made;
  }
  std::string HeldFor(const std::string& run, std::string_view model = "default") {
    return DescribeLostWrites(Checked(run, model).lost);
  }
  void GoLive(const std::string& run, std::string_view model = "default") {
    const Export made = Checked(run, model);
    EXPECT_EQ(DescribeLostWrites(made.lost), "");
    Serve(made);
  }
  UnmendedWrites Watch(const Export& made) {
    pb::Manifest manifest;
    *manifest.mutable_index() = made.generation.index;
    *manifest.mutable_lost_writes() = made.lost;
    return {log, manifest};
  }
  void Lose(const std::string& prefix) {
    const std::vector<StoredObject> objects = store.List(prefix).value();
    CHECK_OK(store.Delete(objects.at(0).key));
  }
};

TEST_F(LostWritesTest, TheHoldSaysWhatWouldBeLostAndHowToGoOn) {
  Set(9, "age", 1);
  Set(1, "age", 18);
  for (int64_t id = 3; id < 7; ++id) Add("a", id);
  EXPECT_EQ(
      HeldFor("b"),
      "would undo 1 confirmed change (item 1's age) and drop 4 uploads (item 3, item 4, item 5, ...) that "
      "no export has had, so its snapshot seems older than its --as-of or --position says. Export a later "
      "snapshot, or build the index again with `--position 1@c1`. The hold for lost-writes also ends once "
      "each change is set again, and each upload is added to its run again or taken down. Accept it only "
      "if the export is meant to undo those writes");
}

TEST_F(LostWritesTest, TheWarehouseMayUndoWhatAnExportHasHad) {
  Set(1, "age", table[1]["age"] = 18);
  Add("a", 3);
  table[3];
  GoLive("b");
  table[1]["age"] = 12;
  table.erase(3);
  EXPECT_EQ(HeldFor("c"), "");
  Serve(served[{}][1]);
  Add("a", 3);  // a copy, to make up for the rollback
  EXPECT_EQ(HeldFor("c"), "");
}

TEST_F(LostWritesTest, AValueThatAnEarlierExportHasByChanceIsStillGuarded) {
  Set(1, "age", table[1]["age"] = 5);
  Set(1, "age", 0);
  EXPECT_THAT(HeldFor("b"), HasSubstr("item 1's age"));
}

TEST_F(LostWritesTest, AChangeIsGuardedUntilAnExportHasItsItemAndItsAttribute) {
  Set(3, "age", 18);
  Set(1, "region", 7);
  GoLive("b");
  GoLive("c");
  PackAndTrim();
  table[3]["age"] = 0;
  exported_attributes.insert("region");
  EXPECT_THAT(HeldFor("d"), HasSubstr("2 confirmed changes (item 3's age, item 1's region)"));
}

TEST_F(LostWritesTest, AnUploadOfAnItemThatWasDroppedIsGuardedAnew) {
  table.erase(2);
  GoLive("b");
  Add("b", 2);
  EXPECT_THAT(HeldFor("c"), HasSubstr("drop 1 upload (item 2)"));
}

TEST_F(LostWritesTest, AnUploadThatARollbackHasLeftBehindIsStillGuarded) {
  GoLive("b");
  Add("b", 3);
  Serve(served[{}][1]);
  EXPECT_THAT(HeldFor("c"), HasSubstr("drop 1 upload (item 3)"));
  Serve(Checked("c"));
  EXPECT_EQ(HeldFor("d"), "");
}

TEST_F(LostWritesTest, AnotherModelsExportCountsOnlyForAFirstGeneration) {
  GoLive("w", "wide");
  Set(1, "age", 18);
  EXPECT_THAT(HeldFor("n", "new"), HasSubstr("item 1's age"));
  table[1]["age"] = 18;
  GoLive("b");
  table[1]["age"] = 0;
  EXPECT_THAT(HeldFor("x", "wide"), HasSubstr("item 1's age"));
  EXPECT_EQ(HeldFor("n", "new"), "");
}

TEST_F(LostWritesTest, WhatWasAcceptedHoldsNoLaterExportUnlessItIsRolledBack) {
  Set(1, "age", 18);
  Add("a", 3);
  Serve(Checked("b"));
  EXPECT_EQ(HeldFor("c"), "");
  Serve(served[{}][1]);
  EXPECT_THAT(HeldFor("c"), AllOf(HasSubstr("item 1's age"), HasSubstr("(item 3)")));
}

TEST_F(LostWritesTest, RepeatsAndTakedownsEndTheHold) {
  Set(1, "age", 18);
  Add("a", 3);
  Add("a", 4);
  UnmendedWrites watch = Watch(Checked("b"));
  const auto held_for = [&](const std::vector<int64_t>& down) {
    CHECK_OK(watch.Update(Head()));
    return watch.Describe(IdSet(down));
  };
  Set(1, "region", 1);
  Set(2, "age", 1);
  Add("a", 3);
  EXPECT_THAT(held_for({1}), AllOf(HasSubstr("1 confirmed change"), HasSubstr("2 uploads")));
  Set(1, "age", 18);
  Add("b", 3);
  EXPECT_EQ(held_for({4}), "");
  EXPECT_THAT(held_for({}), StartsWith("would drop 1 upload (item 4)"));
}

TEST_F(LostWritesTest, OfVeryManyTheManifestListsOnlyTheFirst) {
  std::vector<int64_t> uploads;
  while (uploads.size() <= kMostListedWrites) Add("a", uploads.emplace_back(10 + uploads.size()));
  const Export made = Checked("b");
  EXPECT_EQ(made.lost.listed_uploads_size(), kMostListedWrites);
  uploads.pop_back();
  EXPECT_THAT(Watch(made).Describe(IdSet(uploads)), AllOf(HasSubstr("1001 uploads"), Not(HasSubstr("ends"))));
}

TEST_F(LostWritesTest, LostAdditionsHoldNothingButThoseThatAreLeftDo) {
  Add("a", 3);
  Add("a", 4);
  Lose(ItemLog::SegmentPrefix("a"));
  EXPECT_THAT(HeldFor("b"), HasSubstr("drop 1 upload (item 4)"));
  table[4];
  EXPECT_EQ(HeldFor("b"), "");
}

TEST_F(LostWritesTest, LostChangesCannotBeCheckedAndHold) {
  Set(1, "age", 18);
  Set(2, "age", 0);
  Lose(ItemLog::SegmentPrefix(""));
  EXPECT_THAT(HeldFor("b"), AllOf(HasSubstr("could not check"), HasSubstr("genpin items repair")));
}

TEST_F(LostWritesTest, TheLossOfTheServingFilesHoldsNoSoundExport) {
  Set(1, "age", table[1]["age"] = 18);
  GoLive("b");
  table[1]["age"] = 12;
  CHECK_OK(store.Delete(StoreLayout::FileKey(served[{}][0].generation.index.shards(0).sha256())));
  EXPECT_EQ(HeldFor("c"), "");
  Set(2, "age", 18);
  EXPECT_THAT(HeldFor("c"), HasSubstr("1 confirmed change (item 2's age)"));
}

TEST(ValueDigest, IgnoresOnlyTheOrderOfAListAndTheWidthOfAFloat) {
  pb::Attribute attribute;
  const auto same = [&](const std::vector<Value>& one, const std::vector<Value>& other) {
    return ValueDigest(one).Matches(ValueDigest(other), attribute);
  };
  EXPECT_TRUE(same({1, 2, 2}, {2, 1}));
  EXPECT_TRUE(same({1, 1}, {1}));
  EXPECT_FALSE(same({0}, {}));
  EXPECT_FALSE(same({0, 1}, {1}));
  EXPECT_FALSE(same({1, 4}, {2, 3}));
  EXPECT_FALSE(same({FloatValue(0.1)}, {FloatValue(0.1F)}));
  attribute.set_type(pb::Attribute::FLOAT);
  EXPECT_TRUE(same({FloatValue(0.1)}, {FloatValue(0.1F)}));
  EXPECT_TRUE(same({FloatValue(-0.1F)}, {FloatValue(-0.1)}));
  EXPECT_FALSE(same({FloatValue(1'800'000'001)}, {FloatValue(1'800'000'002)}));
}

}  // namespace
}  // namespace genpin
