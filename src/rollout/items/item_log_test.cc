#include "rollout/items/item_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/log/check.h"
#include "rollout/items/item_client.h"
#include "rollout/items/item_gap.h"
#include "rollout/items/item_packer.h"
#include "rollout/items/item_trimmer.h"
#include "rollout/items/item_writer.h"
#include "rollout/record/store/backup_holds.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The leader takes a step whenever a client sleeps.
class ItemLogTest : public testing::Test, public Environment {
 protected:
  Instant Now() override { return now; }
  void Sleep(Duration duration) override {
    now += duration;
    Step(writer);
  }
  uint64_t Random() override { return ++draws; }

  void Step(ItemWriter& leader) {
    leader.Step(notes, [&](const pb::ItemChange&) { return admission; }).IgnoreError();
  }

  static pb::ItemChange Addition(const std::string& run, const std::vector<int64_t>& ids) {
    pb::ItemChange change;
    change.set_format(kItemLogFormat);
    change.set_training_run(run);
    change.set_dim(1);
    change.add_batches()->mutable_ids()->Assign(ids.begin(), ids.end());
    change.mutable_batches(0)->mutable_vectors()->Assign(ids.begin(), ids.end());
    return change;
  }
  absl::StatusOr<uint64_t> Append(const pb::ItemChange& change) {
    return ItemClient(etcd, catalog, *this).Append(change, now + std::chrono::seconds(10));
  }
  uint64_t Add(const std::string& run, const std::vector<int64_t>& ids) {
    return Append(Addition(run, ids)).value();
  }
  pb::ItemLogHead Head() { return log.ReadHead(etcd).value(); }

  absl::StatusOr<std::vector<int64_t>> Read(const std::string& run, uint64_t after = 0) {
    const pb::ItemStream stream = StreamOf(Head(), run);
    ASSIGN_OR_RETURN(const std::vector<SegmentName> names, log.ListSegments(stream, after));
    std::vector<int64_t> ids;
    RETURN_IF_ERROR(log.ReadSegments(stream, names, [&](const pb::ItemSegment& segment) {
      for (const pb::ItemBatch& batch : segment.batches()) {
        if (PositionOf(segment, batch) > after) ids.insert(ids.end(), batch.ids().begin(), batch.ids().end());
      }
      return absl::OkStatus();
    }));
    return ids;
  }
  void Pack(const std::string& run) { CHECK_OK(PackStream(log, StreamOf(Head(), run))); }
  static KeptGeneration Serving(const std::string& run) {
    KeptGeneration serving;
    serving.index.set_training_run(run);
    return serving;
  }
  static absl::Status SweepKeeping(const std::string& run, ItemTrimmer& trimmer) {
    return trimmer.Sweep([&] { return std::vector{Serving(run)}; });
  }
  std::string FirstSegment(const std::string& run) {
    return store.List(ItemLog::SegmentPrefix(run))->front().key;
  }

  Instant now;
  uint64_t draws = 0;
  EntryNotes notes;
  absl::Status admission;
  MemoryEtcd etcd;
  HookedStore store{absl::UnixEpoch};
  StoreLayout catalog{store};
  ItemLog log{catalog};
  ItemWriter writer{etcd, catalog, *this};
};

TEST_F(ItemLogTest, EachRunReadsItsOwnAdditionsInOrder) {
  std::vector<int64_t> expected;
  for (int64_t id = 1; id <= 30; ++id) {
    EXPECT_EQ(Add(id % 3 == 0 ? "b" : "a", {id}), id);
    if (id % 3 != 0) expected.push_back(id);
  }
  EXPECT_EQ(Read("a").value(), expected);
  EXPECT_THAT(Read("b", 24).value(), ElementsAre(27, 30));
  EXPECT_THAT(Read("c").value(), IsEmpty());
}

TEST_F(ItemLogTest, WhatADeposedWriterStoredIsNeverRead) {
  CHECK_OK(
      LogClient(ItemLog::Place(etcd, catalog, *this)).Submit(Addition("a", {1}).SerializeAsString(), 0, ""));
  bool raced = false;
  store.before_create = [&](std::string_view key) {
    if (key.starts_with(ItemLog::kEntries) && !std::exchange(raced, true)) Add("a", {2});
  };
  ItemWriter deposed(etcd, catalog, *this);
  Step(deposed);
  ASSERT_EQ(store.List(ItemLog::kSegments)->size(), 2);
  std::vector<int64_t> expected = {1, 2};
  while (expected.size() < 20) Add("a", {expected.emplace_back(expected.size() + 1)});
  EXPECT_EQ(Read("a").value(), expected);
}

TEST_F(ItemLogTest, ARestoredEtcdLosesNothingAndReusesNoPosition) {
  Add("a", {1});
  const int64_t snapshot = etcd.Run({})->revision;
  for (int64_t id = 2; id <= 5; ++id) Add("a", {id});
  for (uint64_t cleaned = 1; cleaned <= 3; ++cleaned)
    CHECK_OK(store.Delete(StoreLayout::NumberedKey(ItemLog::kEntries, cleaned)));
  etcd.Restore(snapshot);
  EXPECT_EQ(Head().position(), 5);
  EXPECT_EQ(Add("a", {6}), 6);
  etcd.Restore(0);
  EXPECT_EQ(Add("a", {7}), 7);
  EXPECT_THAT(Read("a").value(), ElementsAre(1, 2, 3, 4, 5, 6, 7));
}

TEST_F(ItemLogTest, ADamagedOrMissingSegmentIsNotPassedOver) {
  for (int64_t id = 1; id <= 20; ++id) Add("a", {id});
  const std::string key = FirstSegment("a");
  std::string bytes = store.Get(key).value();
  CHECK_OK(store.Delete(key));
  EXPECT_TRUE(absl::IsDataLoss(Read("a").status()));
  bytes.back() ^= 1;
  CHECK_OK(store.Create(key, bytes));
  EXPECT_TRUE(absl::IsDataLoss(Read("a").status()));
  EXPECT_EQ(Read("a", 1)->size(), 19);
}

TEST_F(ItemLogTest, ARefusedChangeAddsNothing) {
  Add("a", {1});
  pb::ItemChange wider = Addition("a", {2});
  wider.set_dim(2);
  wider.mutable_batches(0)->add_vectors(0);
  EXPECT_TRUE(absl::IsFailedPrecondition(Append(wider).status()));
  admission = absl::ResourceExhaustedError("no room");
  EXPECT_THAT(Append(Addition("a", {3})).status().message(), HasSubstr("no room"));
  EXPECT_THAT(Read("a").value(), ElementsAre(1));
}

TEST_F(ItemLogTest, TheGapHasWhatCameAfterTheExportAndBeforeTheStaging) {
  pb::IndexDescription next;
  next.set_training_run("b");
  next.set_position(Add("a", {1}));
  Add("a", {2, 3, 4});
  notes.staged = {7};
  Add("b", {2});
  notes.staged = {7, 8};  // of another model
  Add("a", {5});
  ItemGap gap(log, Serving("a"), {.index = next});
  CHECK_OK(gap.Update(Head(), PositionAtStaging(Head(), 7)));
  EXPECT_THAT(gap.Missing(IdSet()).value(), ElementsAre(3, 4));
  Add("b", {3, 6});
  Add("a", {6});
  CHECK_OK(gap.Update(Head(), PositionAtStaging(Head(), 7)));
  EXPECT_THAT(gap.Missing(IdSet({{4}})).value(), IsEmpty());
  CHECK_OK(gap.Update(Head()));
  EXPECT_THAT(gap.Missing(IdSet()).value(), ElementsAre(4, 5));
}

TEST_F(ItemLogTest, APositionThatIsTrimmedOrInTheFutureIsRefused) {
  for (int64_t id = 1; id <= 3; ++id) Add("a", {id});
  pb::ItemChange trim;
  trim.set_training_run("a");
  trim.set_trim(2);
  ASSERT_EQ(Append(trim).value(), 4);
  CHECK_OK(store.Delete(FirstSegment("a")));
  EXPECT_THAT(Read("a").value(), ElementsAre(3));
  pb::IndexDescription index;
  index.set_training_run("b");
  for (const auto& [position, usable] : {std::pair(1, false), {2, true}, {4, true}, {5, false}}) {
    index.set_position(position);
    EXPECT_EQ(CheckPosition(Head(), index, {Serving("a")}).ok(), usable) << position;
  }
}

TEST_F(ItemLogTest, TrimmingTakesOnlyWhatNoKeptGenerationHasReadForAWhile) {
  for (int64_t id = 1; id <= 4; ++id) {
    for (const char* run : {"refreshed", "old", "gone", "aborted"}) Add(run, {id});
  }
  const auto generation = [](const char* run, KeptGeneration::Role role, uint64_t position) {
    KeptGeneration one{.role = role};
    one.index.set_training_run(run);
    one.index.set_position(position);
    return one;
  };
  using enum KeptGeneration::Role;
  std::vector kept = {generation("refreshed", kServing, 12), generation("refreshed", kRollbackTarget, 8),
                      generation("old", kRollbackTarget, 1)};
  ItemTrimmer trimmer(etcd, catalog, *this, std::chrono::hours(2));
  const auto sweep = [&] {
    CHECK_OK(trimmer.Sweep([&] { return kept; }));
    now += std::chrono::hours(1);
  };
  sweep();
  kept.push_back(generation("aborted", kStaged, 9));
  sweep();
  kept.pop_back();
  EXPECT_EQ(store.List(ItemLog::kSegments)->size(), 16);
  sweep();
  // A rollback to "old" would be compared with these from its own position.
  EXPECT_THAT(Read("refreshed").value(), ElementsAre(2, 3, 4));
  EXPECT_THAT(Read("old").value(), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(Read("aborted").value(), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(StreamOf(Head(), "gone").trimmed(), 15);
  EXPECT_EQ(store.List(ItemLog::kSegments)->size(), 11);
  EXPECT_EQ(catalog.ListNumbers(ItemLog::kEntries)->front(), 16);
  for (int hour = 0; hour < 3; ++hour) sweep();
  EXPECT_EQ(StreamOf(Head(), "aborted").trimmed(), 16);
  EXPECT_EQ(Head().entry().streams_size(), 3);
  EXPECT_EQ(store.List(ItemLog::kSegments)->size(), 7);
  Add("gone", {5});
  EXPECT_THAT(Read("gone").value(), ElementsAre(5));
}

TEST_F(ItemLogTest, PacksKeepALongStreamShortAndReplaceItsSegmentsAfterAWhile) {
  std::vector<int64_t> expected;
  while (expected.size() < 450) {
    if (Add("a", {expected.emplace_back(expected.size() + 1)}) % 10 == 0) Pack("a");
  }
  const size_t objects = log.ListSegments(StreamOf(Head(), "a"), 0)->size();
  EXPECT_LT(objects, 40);
  ItemTrimmer trimmer(etcd, catalog, *this, std::chrono::hours(1));
  CHECK_OK(SweepKeeping("a", trimmer));
  EXPECT_GT(store.List(ItemLog::kSegments)->size(), 450);
  EXPECT_EQ(log.ListSegments(StreamOf(Head(), "a"), 333, {.resuming = true})->front().previous_position, 333);
  now += std::chrono::hours(1);
  CHECK_OK(SweepKeeping("a", trimmer));
  EXPECT_EQ(store.List(ItemLog::kSegments)->size(), objects);
  EXPECT_EQ(Read("a").value(), expected);
  EXPECT_EQ(Read("a", 333).value(), std::vector(expected.begin() + 333, expected.end()));
  EXPECT_LT(log.ListSegments(StreamOf(Head(), "a"), 333, {.resuming = true})->front().previous_position, 333);

  pb::IndexDescription next;
  next.set_training_run("b");
  next.set_position(333);
  ItemGap gap(log, Serving("a"), {.index = next});
  CHECK_OK(gap.Update(Head(), 335));
  EXPECT_THAT(gap.Missing(IdSet()).value(), ElementsAre(334, 335));
}

TEST_F(ItemLogTest, NothingIsTrimmedDuringABackupHoweverLongItTakes) {
  Add("a", {1});
  CHECK_OK(store.Create("default/cluster.json", ""));
  const std::string backup = BeginBackup(catalog, Random()).value();
  ItemTrimmer trimmer(etcd, catalog, *this, std::chrono::hours(1));
  for (int hour = 0; hour < 3; ++hour, now += std::chrono::hours(1)) CHECK_OK(SweepKeeping("b", trimmer));
  EXPECT_THAT(Read("a").value(), ElementsAre(1));
  CHECK_OK(EndBackup(catalog, backup));
  CHECK_OK(SweepKeeping("b", trimmer));
  EXPECT_THAT(*store.List(ItemLog::kSegments), IsEmpty());
}

}  // namespace
}  // namespace genpin
