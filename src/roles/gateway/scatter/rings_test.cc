#include "roles/gateway/scatter/rings.h"

#include <gmock/gmock.h>

#include <set>

#include "absl/strings/str_cat.h"

namespace genpin {
namespace {

using testing::ElementsAre;

void Add(ReplicaList& replicas, std::vector<uint32_t> shards, bool live = true) {
  const size_t number = replicas.size();
  replicas.push_back(std::make_shared<ReplicaEntry>(ReplicaEntry{.name = absl::StrCat("replica-", number),
                                                                 .zone = absl::StrCat(number % 3),
                                                                 .live = live,
                                                                 .held = {{4, std::move(shards)}}}));
}

ReplicaList OneSet() {
  ReplicaList replicas;
  while (replicas.size() < 54) Add(replicas, {0, 1, 2, 3});
  return replicas;
}

std::set<std::string> NamesIn(const ReplicaList& replicas, uint32_t rank) {
  const Ring ring = RingsOf(replicas).at(0);
  std::set<std::string> names;
  for (const Overlap& one : Aperture(ring.arcs, {rank, 143}, [](size_t) { return true; })) {
    if (ring.copies[one.copy]->live) names.insert(ring.copies[one.copy]->name);
  }
  return names;
}

TEST(Rings, AStandInIsOnTheRingOfEachShardThatItHolds) {
  ReplicaList replicas;
  for (const std::vector<uint32_t>& shards : {std::vector<uint32_t>{0, 1}, {2, 3}, {1, 2, 3}, {}})
    Add(replicas, shards);
  std::vector<std::pair<std::vector<uint32_t>, size_t>> found;
  for (const Ring& ring : RingsOf(replicas))
    found.emplace_back(ring.shard_count == 0 ? std::vector<uint32_t>() : ring.shards, ring.copies.size());
  using testing::Pair;
  EXPECT_THAT(found, ElementsAre(Pair(ElementsAre(), 1), Pair(ElementsAre(0), 1), Pair(ElementsAre(1), 2),
                                 Pair(ElementsAre(2, 3), 2)));
}

TEST(Rings, EveryApertureHasTwoCopiesInEachZone) {
  const Ring ring = RingsOf(OneSet()).at(0);
  for (uint32_t rank = 0; rank < 143; ++rank) {
    std::multiset<std::string> zones;
    for (const Overlap& one : Aperture(ring.arcs, {rank, 143}, [](size_t) { return true; }))
      zones.insert(ring.copies[one.copy]->zone);
    for (const char* zone : {"0", "1", "2"}) ASSERT_GE(zones.count(zone), 2) << rank;
  }
}

TEST(Rings, TheDeadShiftNothingAndANewcomerLittle) {
  ReplicaList with_dead = OneSet();
  for (int dead = 0; dead < 40; ++dead) Add(with_dead, {0, 1, 2, 3}, /*live=*/false);
  ReplicaList grown = OneSet();
  Add(grown, {0, 1, 2, 3});
  for (uint32_t rank = 0; rank < 143; ++rank) {
    const std::set<std::string> before = NamesIn(OneSet(), rank);
    EXPECT_EQ(NamesIn(with_dead, rank), before);
    EXPECT_LE(
        std::ranges::count_if(NamesIn(grown, rank), [&](const auto& name) { return !before.contains(name); }),
        3);
  }
}

}  // namespace
}  // namespace genpin
