#include "rollout/record/takedowns/takedown_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "rollout/record/takedowns/test_log.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

using testing::ElementsAre;

constexpr size_t kDigestBytes = 66;  // of the parent, in an entry

class TakedownLogTest : public testing::Test {
 protected:
  TakedownKey Append(const IdChanges& changes) { return AppendTakedowns(StoreLayout(store), changes); }
  TakedownKey Replace(const std::vector<int64_t>& ids) {
    return AppendTakedowns(StoreLayout(store), {.added = ids}, kWholeTakedownList);
  }
  uint64_t Change(const IdChanges& changes) { return Append(changes).version; }
  // Adds id N as version N, up to `last`, and cleans up.
  void GrowTo(int64_t last) {
    for (; version < last; ++version) ASSERT_EQ(Change({.added = {version + 1}}), version + 1);
    ASSERT_EQ(log.Compact(version), absl::OkStatus());
  }
  static std::string Key(uint64_t version) {
    return StoreLayout::NumberedKey(StoreLayout::kTakedowns, version);
  }
  static std::vector<int64_t> UpTo(size_t last) {
    std::vector<int64_t> ids(last);
    std::iota(ids.begin(), ids.end(), 1);
    return ids;
  }

  HookedStore store{absl::UnixEpoch};
  TakedownLog log{StoreLayout(store)};
  int64_t version = 0;
};

TEST_F(TakedownLogTest, TheLastWordOnAnIdStands) {
  Change({.added = {5, INT64_MIN, 5, 0}});
  Change({.added = {INT64_MAX, 77}, .removed = {5, 77}});
  Change({.added = {5}, .removed = {0}});
  const Takedowns first = *log.Read({1});
  EXPECT_THAT(first.ids->Sorted(), ElementsAre(INT64_MIN, 0, 5));
  EXPECT_THAT(log.Read({2}, first)->ids->Sorted(), ElementsAre(INT64_MIN, 0, INT64_MAX));
  EXPECT_THAT(log.Read({3})->ids->Sorted(), ElementsAre(INT64_MIN, 5, INT64_MAX));
}

TEST_F(TakedownLogTest, CountsTheVersionsSinceTheLastRemoval) {
  GrowTo(3);
  Change({.removed = {2}});
  Change({.added = {2}});
  Change({.added = {9}});
  const std::vector<uint32_t> subsets = {0, 1, 2, 3, 0, 1, 2};
  for (uint64_t known = 0; known < subsets.size(); ++known) {
    for (uint64_t wanted = known; wanted < subsets.size(); ++wanted)
      EXPECT_EQ(log.Read({wanted}, *log.Read({known}))->subsets, subsets[wanted])
          << known << " to " << wanted;
  }
}

TEST(Takedowns, TheVersionsThatRestoredIdsReachAreSubsetsButForThose) {
  std::mt19937 random(1);
  const auto some = [&](size_t most) {
    std::vector<int64_t> ids(random() % (most + 1));
    for (int64_t& id : ids) id = static_cast<int64_t>(random() % 3000);
    return ids;
  };
  std::vector<Takedowns> lists(1);
  std::vector<TakedownStep> steps;
  Takedowns skipping;
  size_t beyond_subsets = 0;
  for (uint64_t version = 1; version <= 300; ++version) {
    steps.push_back({{version}, random() % 40 == 0, {some(500), some(random() % 10 == 0 ? 1500 : 300)}});
    lists.push_back(lists.back().After({&steps.back(), 1}));
    if (random() % 3 != 0) continue;
    skipping = skipping.After(std::exchange(steps, {}));
    if (skipping.restored == nullptr) continue;
    EXPECT_LE(skipping.restored->ids.size(), Restored::kMost);
    const IdSet allowed = skipping.ids->With({.added = skipping.restored->ids});
    for (uint64_t earlier = skipping.restored->since; earlier < version - skipping.subsets; ++earlier) {
      EXPECT_THAT(allowed.Since(*lists[earlier].ids).removed, testing::IsEmpty());
      ++beyond_subsets;
    }
  }
  EXPECT_GT(beyond_subsets, 200);
}

TEST_F(TakedownLogTest, AChangeToALongListIsReadAlone) {
  Change({.added = UpTo(100'000)});
  const Takedowns known = *log.Read({Change({.added = {-1}})});
  const TakedownKey key = Append({.added = {-2}, .removed = {7}});
  size_t bytes_read = 0;
  store.before_read = [&](std::string_view key) { bytes_read += store.List(key)->front().bytes; };
  const Takedowns next = *log.Read(key, known);
  EXPECT_LT(bytes_read, 100 + kDigestBytes);
  const IdChanges changes = next.ids->Since(*known.ids);
  EXPECT_THAT(changes.added, ElementsAre(-2));
  EXPECT_THAT(changes.removed, ElementsAre(7));
}

TEST_F(TakedownLogTest, BuildsOnTheWholeListsOfTheFirstRelease) {
  pb::TakedownList list;
  list.set_format(1);
  for (const int64_t id : {-3, 8}) list.add_item_ids(id);
  ASSERT_TRUE(store.Create(Key(40), StoreLayout::Seal(list)).ok());
  ASSERT_EQ(Change({.added = {9}, .removed = {8}}), 41);
  EXPECT_THAT(log.Read({41})->ids->Sorted(), ElementsAre(-3, 9));
  EXPECT_EQ(log.Read({40})->subsets, 0);
  ASSERT_EQ(log.Compact(41), absl::OkStatus());
  EXPECT_THAT(log.Read({41})->ids->Sorted(), ElementsAre(-3, 9));
}

TEST_F(TakedownLogTest, ADamagedVersionIsNotRead) {
  std::string bytes = *store.Get(Key(Change({.added = {5}})));
  bytes.back() ^= 1;
  ASSERT_TRUE(store.Upload(Key(1), bytes, "").ok());
  EXPECT_TRUE(absl::IsDataLoss(log.Read({1}).status()));
}

TEST_F(TakedownLogTest, ACopyThatWentItsOwnWayIsNotTakenForTheLog) {
  GrowTo(1);
  HookedStore copy = store;
  const TakedownLog other{StoreLayout(copy)};
  const TakedownKey ours = Append({.added = {2}});
  ASSERT_EQ(AppendTakedowns(StoreLayout(copy), {.added = {-2}}).version, ours.version);
  EXPECT_TRUE(absl::IsDataLoss(other.CheckHolds(ours)));
  EXPECT_TRUE(absl::IsDataLoss(other.Read(ours).status()));
  EXPECT_EQ(log.Read(ours, *other.Read({2}))->ids->Sorted(), UpTo(2));

  // The same change on both leaves them as different as they were.
  const TakedownKey next = Append({.added = {3}});
  ASSERT_EQ(AppendTakedowns(StoreLayout(copy), {.added = {3}}).version, next.version);
  EXPECT_TRUE(absl::IsDataLoss(other.CheckHolds(next)));
  EXPECT_TRUE(absl::IsDataLoss(other.Read({3}, *log.Read(ours)).status()));
}

TEST_F(TakedownLogTest, ACheckpointOrAWholeListMendsALogThatLostVersions) {
  GrowTo(3);
  const Takedowns held = *log.Read({3});
  for (const uint64_t lost : {1, 3}) {
    ASSERT_TRUE(store.Delete(Key(lost)).ok());
    EXPECT_TRUE(absl::IsDataLoss(log.CheckComplete(3)));
  }
  ASSERT_EQ(log.WriteCheckpoint(held), absl::OkStatus());
  EXPECT_EQ(log.CheckComplete(3), absl::OkStatus());
  const TakedownKey next = Append({.added = {4}});
  EXPECT_EQ(log.Read(next)->ids->Sorted(), UpTo(4));
  EXPECT_EQ(log.Read(next, held)->ids->Sorted(), UpTo(4));

  const TakedownKey replaced = Replace({7});
  ASSERT_TRUE(store.Delete(Key(next.version)).ok());
  EXPECT_EQ(log.CheckComplete(replaced.version), absl::OkStatus());
  EXPECT_THAT(log.Read(replaced, held)->ids->Sorted(), ElementsAre(7));
}

TEST_F(TakedownLogTest, AReaderThatSleptThroughACleanUpIgnoresWhatSuchAWriterLeft) {
  GrowTo(2);
  const Takedowns known = *log.Read({1});
  const std::string other = *store.Get(Key(1));
  store.before_read = [&, slept = false](std::string_view) mutable {
    if (std::exchange(slept, true)) return;
    GrowTo(40);
    ASSERT_TRUE(store.Create(Key(2), other).ok());
  };
  const Takedowns list = *log.Read({2}, known);
  EXPECT_EQ(list.version, 40);
  EXPECT_EQ(list.ids->Sorted(), UpTo(40));
}

TEST_F(TakedownLogTest, AVersionThatWasPassedOverIsNotBuiltOn) {
  GrowTo(2);
  pb::TakedownEntry entry = TakedownEntryOf(kTakedownChangeToEarlier, {.added = {3}});
  entry.set_base(1);
  entry.set_parent(log.KeyAt(1)->digest);
  ASSERT_TRUE(store.Create(Key(3), StoreLayout::Seal(entry)).ok());
  for (const uint64_t known : {0, 1, 2})
    EXPECT_THAT(log.Read(*log.KeyAt(3), *log.Read({known}))->ids->Sorted(), ElementsAre(1, 3));
  for (const uint64_t lost : {2, 1}) {
    ASSERT_TRUE(store.Delete(Key(lost)).ok());
    EXPECT_EQ(log.CheckComplete(3).ok(), lost == 2);
  }
}

TEST_F(TakedownLogTest, AnotherClustersEntryIsRefused) {
  pb::TakedownEntry entry = TakedownEntryOf(kTakedownChange, {.added = {1}});
  entry.set_cluster("theirs");
  ASSERT_TRUE(store.Create(Key(1), StoreLayout::Seal(entry)).ok());
  const TakedownKey key{1};
  EXPECT_TRUE(TakedownLog(StoreLayout(store), "theirs").Read(key).ok());
  EXPECT_TRUE(absl::IsDataLoss(TakedownLog(StoreLayout(store), "ours").Read(key).status()));
}

TEST_F(TakedownLogTest, AHeadTellsWhichListAMarkerMeans) {
  for (; version < 20; ++version) Change({.added = {version + 1}});
  const TakedownKey marked = *log.KeyAt(20);
  ASSERT_EQ(log.WriteHead(marked), absl::OkStatus());
  ASSERT_TRUE(store.Delete(Key(20)).ok());
  ASSERT_EQ(Change({.added = {-20}}), 20);
  EXPECT_EQ(*log.Identify({20}), marked);
  EXPECT_TRUE(absl::IsDataLoss(log.WriteHead({20})));
  // A checkpoint of the other list would be the end of the true one.
  EXPECT_TRUE(absl::IsDataLoss(log.Compact(20)));
}

TEST_F(TakedownLogTest, ARestoredListKeepsItsNumberTaken) {
  GrowTo(2);
  const Takedowns held = *log.Read({2});
  for (const uint64_t lost : {1, 2}) ASSERT_TRUE(store.Delete(Key(lost)).ok());
  ASSERT_EQ(log.WriteCheckpoint(held), absl::OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(log.CheckStored(held.key())));
  ASSERT_EQ(log.Restore(held), absl::OkStatus());
  EXPECT_EQ(log.CheckStored(held.key()), absl::OkStatus());
  EXPECT_THAT(*StoreLayout(store).ListNumbers(StoreLayout::kTakedowns), ElementsAre(2));
  EXPECT_EQ(log.Read(Append({.added = {3}}))->ids->Sorted(), UpTo(3));
}

TEST_F(TakedownLogTest, ACheckpointIsNotHeldBesideALaterWholeList) {
  ASSERT_EQ(log.WriteCheckpoint(*log.Read(Replace({1, 2}))), absl::OkStatus());
  const TakedownKey replaced = Replace({3});
  const std::vector<TakedownStep> steps = *log.ReadSteps(replaced, {});
  ASSERT_EQ(steps.size(), 1);
  EXPECT_EQ(steps[0].key, replaced);
}

TEST_F(TakedownLogTest, DamagedCheckpointsHideNoIntactVersions) {
  TakedownKey key;
  for (int64_t id = 1; id <= 60; ++id) {
    key = Append({.added = {id}});
    if (id % 25 == 0) CHECK_OK(log.WriteCheckpoint(*log.Read(key)));
  }
  for (const uint64_t checkpoint : {50, 25}) {
    ASSERT_TRUE(
        store.Replace(StoreLayout::NumberedKey(StoreLayout::kTakedownCheckpoints, checkpoint), "damaged")
            .ok());
    EXPECT_EQ(log.Read(key).value_or(Takedowns()).ids->Sorted(), UpTo(60));
    EXPECT_TRUE(absl::IsDataLoss(log.CheckUndamaged(key)));
  }
}

// It garbles what it reads, and has no room.
class FailingStore final : public MemoryStore {
 public:
  explicit FailingStore(const MemoryStore& content) : MemoryStore(content) {}

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    return MemoryStore::Read(key, offset,
                             [&](std::string_view bytes) { return sink(garbles ? "garbled" : bytes); });
  }
  absl::Status Create(std::string_view, std::string_view) override {
    return absl::ResourceExhaustedError("full");
  }
  absl::Status Replace(std::string_view key, std::string_view content) override {
    return Create(key, content);
  }

  bool garbles = true;
};

TEST_F(TakedownLogTest, ARepairThatFailsAfterABadReadLosesNothing) {
  const Takedowns list = *log.Read(Append({.added = {1}}));
  for (const bool as_checkpoint : {false, true}) {
    if (as_checkpoint) CHECK(store.Delete(Key(1)).ok() && log.Restore(list).ok());
    FailingStore failing(store);
    const TakedownLog through{StoreLayout(failing)};
    EXPECT_FALSE(through.Restore(list).ok());
    EXPECT_FALSE(through.WriteCheckpoint(list).ok());
    failing.garbles = false;
    EXPECT_EQ(through.Read(list.key()).status(), absl::OkStatus());
  }
}

}  // namespace
}  // namespace genpin
