#include "rollout/record/takedown_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "testing/memory_store.h"

namespace genpin {
namespace {

using testing::ElementsAre;

constexpr size_t kDigestBytes = 66;  // of the parent, in an entry

class TakedownLogTest : public testing::Test {
 protected:
  uint64_t Change(const IdChanges& changes) { return log.Append(changes, RealEnvironment()).value().version; }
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

TEST_F(TakedownLogTest, AChangeToALongListIsWrittenAndReadAlone) {
  Change({.added = UpTo(100'000)});
  const Takedowns known = *log.Read({Change({.added = {-1}})});
  size_t bytes_read = 0;
  store.before_read = [&](std::string_view key) { bytes_read += store.List(key)->front().bytes; };
  const Takedowns next = *log.Read({Change({.added = {-2}, .removed = {7}})}, known);
  EXPECT_LT(bytes_read, 200 + 2 * kDigestBytes);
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

TEST_F(TakedownLogTest, ADamagedVersionIsNeitherReadNorBuiltOn) {
  std::string bytes = *store.Get(Key(Change({.added = {5}})));
  bytes.back() ^= 1;
  ASSERT_TRUE(store.Upload(Key(1), bytes, "").ok());
  EXPECT_TRUE(absl::IsDataLoss(log.Read({1}).status()));
  EXPECT_TRUE(absl::IsDataLoss(log.Append({.added = {6}}, RealEnvironment()).status()));
}

TEST_F(TakedownLogTest, ACopyThatWentItsOwnWayIsNotTakenForTheLog) {
  GrowTo(1);
  HookedStore copy = store;
  const TakedownLog other{StoreLayout(copy)};
  const TakedownKey ours = *log.Append({.added = {2}}, RealEnvironment());
  ASSERT_EQ(other.Append({.added = {-2}}, RealEnvironment())->version, ours.version);
  EXPECT_TRUE(absl::IsDataLoss(other.CheckHolds(ours)));
  EXPECT_TRUE(absl::IsDataLoss(other.Read(ours).status()));
  EXPECT_EQ(log.Read(ours, *other.Read({2}))->ids->Sorted(), UpTo(2));

  // The same change on both leaves them as different as they were.
  const TakedownKey next = *log.Append({.added = {3}}, RealEnvironment());
  ASSERT_EQ(other.Append({.added = {3}}, RealEnvironment())->version, next.version);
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
  const TakedownKey next = *log.Append({.added = {4}}, RealEnvironment());
  EXPECT_EQ(log.Read(next)->ids->Sorted(), UpTo(4));
  EXPECT_EQ(log.Read(next, held)->ids->Sorted(), UpTo(4));

  const TakedownKey replaced = *log.Replace({7}, /*in_force=*/9, RealEnvironment());
  EXPECT_EQ(replaced.version, 10);
  EXPECT_EQ(log.CheckComplete(10), absl::OkStatus());
  EXPECT_THAT(log.Read(replaced, held)->ids->Sorted(), ElementsAre(7));
}

TEST_F(TakedownLogTest, AWriterThatSleptThroughACleanUpWritesAgain) {
  store.before_create = [&, slept = false](std::string_view) mutable {
    if (!std::exchange(slept, true)) GrowTo(40);
  };
  EXPECT_EQ(Change({.added = {41}}), 41);
  EXPECT_EQ(log.Read({41})->ids->Sorted(), UpTo(41));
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

}  // namespace
}  // namespace genpin
