#include "roles/replica/served_shard.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "search/fresh/parts.h"

namespace genpin {
namespace {

constexpr size_t kDim = 4;
constexpr int64_t kItems = 1500;

// Its ids are the even numbers below twice kItems.
std::shared_ptr<const Shard> MakeShard() {
  AddedRows rows{.vectors = std::vector<float>(kItems * kDim)};
  for (int64_t item = 0; item < kItems; ++item) rows.ids.push_back(2 * item);
  std::iota(rows.vectors.begin(), rows.vectors.end(), 0);
  return BuildPart(rows, {}, Codebook::For(kDim, 1, {}, kGuaranteedMissChance).value()).value();
}

Takedowns After(const Takedowns& list, IdChanges changes, bool whole = false) {
  const TakedownKey key{list.version + 1, absl::StrCat("digest ", list.version + 1)};
  return list.After({{{.key = key, .whole = whole, .changes = std::move(changes)}}});
}

// However many versions it has missed, and whatever they did.
TEST(ServedShard, AListsMaskHidesItsItemsAndNoOthers) {
  const std::shared_ptr<const Shard> data = MakeShard();
  for (uint64_t seed = 0; seed < 8; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw = [&] {
      std::vector<int64_t> ids(random() % (random() % 20 == 0 ? 3 * kItems : 6));
      for (int64_t& id : ids) id = static_cast<int64_t>(random() % (2 * kItems));
      return ids;
    };
    const ServedShard shard(data);
    Takedowns list;
    std::set<int64_t> model;
    for (int turn = 0; turn < 60; ++turn) {
      for (size_t versions = random() % 15 == 0 ? RecentStep::kMost + 1 : 1 + (random() % 3); versions > 0;
           --versions) {
        const IdChanges changes{.added = draw(), .removed = draw()};
        const bool whole = random() % 40 == 0;
        if (whole) model.clear();
        model.insert(changes.added.begin(), changes.added.end());
        for (const int64_t id : changes.removed) model.erase(id);
        list = After(list, changes, whole);
      }
      shard.Hide(list);
      ASSERT_EQ(*shard.MaskFor(list.version), data->Hide([&](int64_t id) { return model.contains(id); }))
          << "seed " << seed << ", turn " << turn;
    }
  }
}

TEST(ServedShard, ASmallStepReadsNothingElseOfTheList) {
  const std::shared_ptr<const Shard> data = MakeShard();
  const ServedShard shard(data);
  const Takedowns first = After({}, {.added = {0, 2}});
  shard.Hide(first);
  Takedowns next = After(first, {.added = {4}, .removed = {0}});
  // No real list has an id that no step has added. Only a walk would find it.
  next.ids = std::make_shared<IdSet>(next.ids->With({.added = {6}}));
  shard.Hide(next);
  EXPECT_EQ(*shard.MaskFor(next.version), data->Hide([](int64_t id) { return id == 2 || id == 4; }));
}

TEST(ServedShard, EachListIsClaimedOnceAndOneThatChangesNothingHereCostsNoMask) {
  const ServedShard shard(MakeShard());
  Takedowns list = After({}, {.added = {0, 2}});
  shard.Hide(list);
  const ServedShard::Mask first = shard.MaskFor(list.version);
  for (const bool whole : {false, true}) {
    list = After(list, {.added = {0, 2, 7}}, whole);
    EXPECT_TRUE(shard.ClaimHiding(list));
    EXPECT_FALSE(shard.ClaimHiding(list));
    shard.Hide(list);
    EXPECT_FALSE(shard.ClaimHiding(list));
    EXPECT_EQ(shard.MaskFor(list.version), first);
  }
}

}  // namespace
}  // namespace genpin
