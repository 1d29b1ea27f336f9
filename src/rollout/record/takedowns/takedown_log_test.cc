#include "rollout/record/takedowns/takedown_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "rollout/record/takedowns/takedown_lookahead.h"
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

// Every creation arrives twice, as after a lost reply, and `between` runs in between.
class RepeatingStore final : public MemoryStore {
 public:
  RepeatingStore() : MemoryStore(absl::UnixEpoch) {}

  absl::Status Create(std::string_view key, std::string_view content) override {
    absl::Status first = MemoryStore::Create(key, content);
    if (!between) return first;
    std::exchange(between, nullptr)();
    return second_is_lost ? absl::UnavailableError("no reply") : MemoryStore::Create(key, content);
  }

  std::function<void()> between;
  bool second_is_lost = false;
};

TEST(TakedownLog, AChangeWhoseReplyIsLostIsStoredOnce) {
  for (const bool second_is_lost : {false, true}) {
    RepeatingStore store;
    const TakedownLog log{StoreLayout(store)};
    store.second_is_lost = second_is_lost;
    store.between = [&] { ASSERT_TRUE(log.Append({.added = {7}}, RealEnvironment()).ok()); };
    EXPECT_EQ(log.Replace({100}, 0, RealEnvironment()).value_or(TakedownKey()).version, 1);
    EXPECT_THAT(log.Read({*log.Newest()})->ids->Sorted(), ElementsAre(7, 100));
  }
}

TEST(TakedownLog, NorIsItStoredAgainAfterACleanUp) {
  for (const uint64_t last : {17, 40}) {
    RepeatingStore store;
    const TakedownLog log{StoreLayout(store)};
    store.between = [&] {
      while (log.Append({.added = {7}}, RealEnvironment())->version < last) continue;
      ASSERT_EQ(log.Compact(last), absl::OkStatus());
    };
    // The next entry shows that it was stored, unless that is gone too.
    EXPECT_EQ(log.Append({.removed = {7}}, RealEnvironment()).status().code(),
              last == 17 ? absl::StatusCode::kOk : absl::StatusCode::kUnknown);
    EXPECT_THAT(log.Read({*log.Newest()})->ids->Sorted(), ElementsAre(7));
  }
}

TEST_F(TakedownLogTest, TwoCommandsWithTheSameChangeGetAVersionEach) {
  store.before_create = [&, raced = false](std::string_view) mutable {
    if (!std::exchange(raced, true)) Change({.added = {7}});
  };
  EXPECT_EQ(Change({.added = {7}}), 2);
}

TEST_F(TakedownLogTest, AVersionDescendsOnlyFromThoseThatItWasBuiltOn) {
  const TakedownKey first = *log.Append({.added = {1}}, RealEnvironment());
  const TakedownKey lost = *log.Append({.added = {2}}, RealEnvironment());
  ASSERT_TRUE(store.Delete(Key(2)).ok());
  const TakedownKey other = *log.Append({.added = {-2}}, RealEnvironment());
  const TakedownKey last = *log.Append({.added = {3}}, RealEnvironment());
  EXPECT_TRUE(*log.Descends(last, first));
  EXPECT_FALSE(*log.Descends(other, lost));
  EXPECT_FALSE(*log.Descends(last, lost));
  EXPECT_FALSE(*log.Descends(first, last));
  ASSERT_TRUE(store.Delete(Key(2)).ok());
  EXPECT_TRUE(absl::IsDataLoss(log.Descends(last, first).status()));
}

TEST_F(TakedownLogTest, AnotherClustersEntryIsRefused) {
  const TakedownKey key =
      *TakedownLog(StoreLayout(store), "theirs").Append({.added = {1}}, RealEnvironment());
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
  // As a command of 0.3.0 finds its number.
  EXPECT_THAT(*StoreLayout(store).ListNumbers(StoreLayout::kTakedowns), ElementsAre(2));
  EXPECT_EQ(log.Read(*log.Append({.added = {3}}, RealEnvironment()))->ids->Sorted(), UpTo(3));
}

TEST_F(TakedownLogTest, AWithdrawalUndoesOneChangeAndKeepsTheOthers) {
  const TakedownKey in_force = *log.Append({.added = {1, 2, 3}}, RealEnvironment());
  const auto withdraw = [&](const TakedownKey& key) {
    return log.Read(log.Withdraw({key}, in_force, RealEnvironment()).value())->ids->Sorted();
  };
  const TakedownKey replaced = *log.Replace({3, 4}, in_force.version, RealEnvironment());
  const TakedownKey added = *log.Append({.added = {1, 4, 5, 6}}, RealEnvironment());
  Change({.added = {6}, .removed = {3}});
  EXPECT_THAT(withdraw(replaced), ElementsAre(1, 2, 4, 5, 6));
  EXPECT_THAT(withdraw(added), ElementsAre(1, 2, 6));
}

TEST_F(TakedownLogTest, TwoFailedChangesToOneIdAreBothUndoneThoughTheFirstWasInForce) {
  const TakedownKey before = *log.Append({.added = {1}}, RealEnvironment());
  const TakedownKey first = *log.Append({.removed = {1}}, RealEnvironment());
  const TakedownKey second = *log.Append({.removed = {1}}, RealEnvironment());
  ASSERT_TRUE(log.Withdraw({first}, before, RealEnvironment()).ok());
  const TakedownKey last = *log.Withdraw({second}, /*in_force=*/first, RealEnvironment());
  EXPECT_THAT(log.Read(last)->ids->Sorted(), ElementsAre(1));
}

TEST_F(TakedownLogTest, TheListHasALimit) {
  const auto code = [&](const IdChanges& changes) {
    return log.Append(changes, RealEnvironment()).status().code();
  };
  EXPECT_EQ(code({.added = UpTo(kMostTakedowns + 1)}), absl::StatusCode::kInvalidArgument);
  EXPECT_TRUE(absl::IsInvalidArgument(log.Replace(UpTo(kMostTakedowns + 1), 0, RealEnvironment()).status()));
  EXPECT_EQ(Change({.added = UpTo(kMostTakedowns)}), 1);
  EXPECT_EQ(code({.added = {1, -1}}), absl::StatusCode::kInvalidArgument);
  EXPECT_EQ(Change({.removed = {2}}), 2);
  EXPECT_EQ(code({.added = {1, -1}}), absl::StatusCode::kOk);

  // Only a change that may pass the limit reads the list.
  Change({.removed = {3, 4}});
  Change({.added = {-2}});
  store.before_read = [&](std::string_view key) { EXPECT_NE(key, Key(1)); };
  Change({.added = {-3}});
}

TEST_F(TakedownLogTest, WhatWasReadAheadIsAtHandWhateverBecomesOfTheStore) {
  const Takedowns applied = *log.Read({Change({.added = {-1}})});
  const TakedownKey large = *log.Append({.added = UpTo(200'000)}, RealEnvironment());
  TakedownLookahead ahead;
  ASSERT_EQ(ahead.ReadNewest(log, applied), absl::OkStatus());
  const TakedownKey small = *log.Append({.removed = {-1}}, RealEnvironment());
  store.before_read = [&](std::string_view key) { EXPECT_EQ(key, Key(small.version)); };
  ASSERT_EQ(ahead.ReadNewest(log, applied), absl::OkStatus());
  store.before_read = [](std::string_view) {};
  EXPECT_EQ(ahead.newest(), small);
  EXPECT_EQ(ahead.Find(large)->ids, ahead.Find(large)->ids);  // built before it is asked for

  for (const uint64_t lost : {2, 3}) ASSERT_TRUE(store.Delete(Key(lost)).ok());
  const TakedownKey other = *log.Append({.added = {5}}, RealEnvironment());
  ASSERT_EQ(ahead.ReadNewest(log, applied), absl::OkStatus());
  EXPECT_EQ(ahead.newest(), other);
  EXPECT_THAT(ahead.Find(other)->ids->Sorted(), ElementsAre(-1, 5));
  EXPECT_EQ(ahead.Find(small)->ids->Sorted(), UpTo(200'000));
}

TEST_F(TakedownLogTest, ManyLongChangesAreReadAheadAsOneList) {
  for (const bool at_once : {true, false}) {
    const Takedowns applied = *log.Read(*log.Replace(UpTo(600'000), 0, RealEnvironment()));
    TakedownLookahead ahead;
    std::vector<TakedownKey> keys;
    for (int64_t i = 0; i < 3; ++i) {
      std::vector<int64_t> ids(kMostIdsUnapplied + 1);
      std::iota(ids.begin(), ids.end(), 1 + (i * std::ssize(ids)));
      keys.push_back(*log.Append({.removed = ids}, RealEnvironment()));
      if (at_once && i < 2) continue;
      ASSERT_EQ(ahead.ReadNewest(log, applied), absl::OkStatus());
    }
    for (const TakedownKey& key : keys) {
      const Takedowns found = *ahead.Find(key);
      const bool held = found.ids.use_count() > 1;
      EXPECT_EQ(held, key == keys.back()) << key.version;
      EXPECT_EQ(found.ids->Sorted(), log.Read(key)->ids->Sorted());
    }
  }
}

TEST_F(TakedownLogTest, ACheckpointIsNotHeldBesideALaterWholeList) {
  ASSERT_EQ(log.WriteCheckpoint(*log.Read(*log.Replace({1, 2}, 0, RealEnvironment()))), absl::OkStatus());
  const TakedownKey replaced = *log.Replace({3}, 0, RealEnvironment());
  const std::vector<TakedownStep> steps = *log.ReadSteps(replaced, {});
  ASSERT_EQ(steps.size(), 1);
  EXPECT_EQ(steps[0].key, replaced);
}

TEST_F(TakedownLogTest, ManyShortChangesAreReadAheadAsNoList) {
  TakedownLookahead ahead;
  for (int i = 0; i < 12; ++i) {
    const TakedownKey key = *log.Append({.added = UpTo(kMostIdsUnapplied / 10)}, RealEnvironment());
    ASSERT_EQ(ahead.ReadNewest(log, {}), absl::OkStatus());
    EXPECT_EQ(ahead.Find(key)->ids.use_count(), 1) << i;
  }
}

}  // namespace
}  // namespace genpin
