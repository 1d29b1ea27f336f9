#include "rollout/items/recent_writes.h"

#include <gtest/gtest.h>

#include <random>

#include "base/sha256.h"
#include "rollout/items/item_client.h"

namespace genpin {
namespace {

using Cell = std::pair<int64_t, std::string>;

// Random changes, of which some were delayed for many entries. `exact` leaves out new leaders and lost races.
void Simulate(uint64_t seed, size_t most_ids, bool exact) {
  std::mt19937_64 random(seed);
  RecentWrites leader(most_ids, /*most_yields=*/0);
  pb::ItemStream stream;
  std::map<Cell, uint64_t> written;
  for (uint64_t position = 1; position <= 200;) {
    if (!exact && random() % 20 == 0) leader = RecentWrites(most_ids);
    pb::ItemSegment segment;
    std::map<Cell, uint64_t> with_entry = written;
    for (int changes = 0; changes < 3; ++changes) {
      pb::ItemChange change;
      std::vector<uint32_t> overtaken;
      for (uint32_t number = 0; number < 2; ++number) {
        const Cell cell(random() % 12, random() % 2 == 0 ? "rating" : "region");
        pb::ItemBatch& batch = *change.add_batches();
        batch.add_ids(cell.first);
        batch.add_columns()->mutable_attribute()->set_name(cell.second);
        change.add_seen(position - 1 - (random() % std::min<uint64_t>(position, 8)));
        if (with_entry[cell] > *change.seen().rbegin()) overtaken.push_back(number);
      }
      const absl::Status status = leader.Check(stream, segment, change);
      const pb::ItemRefusal refusal = status.ok() ? pb::ItemRefusal() : RefusalIn(status.message(), 2);
      ASSERT_TRUE(std::ranges::includes(refusal.batches(), overtaken)) << "seed " << seed;
      ASSERT_TRUE(!exact || std::ranges::equal(refusal.batches(), overtaken)) << "seed " << seed;
      if (!status.ok()) continue;
      segment.mutable_batches()->MergeFrom(change.batches());
      for (const pb::ItemBatch& batch : change.batches())
        with_entry[{batch.ids(0), batch.columns(0).attribute().name()}] = position;
    }
    const SegmentName name =
        SegmentName::After(LastSegmentOf(stream), position, Sha256Of(segment.SerializeAsString()));
    leader.Note(name, segment);
    if (!exact && random() % 5 == 0) continue;
    stream.add_recent(name.ToString());
    written = with_entry;
    ++position;
  }
}

TEST(RecentWrites, RefusesJustTheBatchesThatWereOvertaken) {
  for (uint64_t seed = 0; seed < 20; ++seed) Simulate(seed, 1000, /*exact=*/true);
}

TEST(RecentWrites, LetsNoneOfThoseInWhateverItHasMissedOrForgotten) {
  for (uint64_t seed = 0; seed < 20; ++seed) Simulate(seed, seed, /*exact=*/false);
}

TEST(RecentWrites, ARefusalOfManyBatchesFitsAReceipt) {
  pb::ItemStream stream;
  stream.add_recent(SegmentName::After({}, 1, Sha256Of("")).ToString());
  pb::ItemChange change;
  for (int id = 0; id < 1000; ++id) {
    change.add_seen(0);
    change.add_batches()->add_ids(id);
  }
  const absl::Status status = RecentWrites().Check(stream, {}, change);
  const pb::ItemRefusal refusal = RefusalIn(status.message().substr(0, 1024), 1000);
  EXPECT_TRUE(refusal.overtaken());
  EXPECT_EQ(refusal.batches_size(), 1000);
}

TEST(RecentWrites, OthersYieldToAnOvertakenChangeButNotForEver) {
  const auto change_of = [](const std::vector<int64_t>& ids, uint64_t seen) {
    pb::ItemChange change;
    change.add_seen(seen);
    change.add_batches()->mutable_ids()->Assign(ids.begin(), ids.end());
    change.mutable_batches(0)->add_columns()->mutable_attribute()->set_name("views");
    return change;
  };
  pb::ItemStream stream;
  stream.add_recent(SegmentName::After({}, 1, Sha256Of("")).ToString());
  for (const bool comes_again : {true, false}) {
    RecentWrites leader(1000, /*most_yields=*/2);
    const auto takes = [&](const std::vector<int64_t>& ids, uint64_t seen) {
      return leader.Check(stream, {}, change_of(ids, seen)).ok();
    };
    EXPECT_FALSE(takes({1, 2, 3}, 0));
    EXPECT_FALSE(takes({2}, 1));
    EXPECT_TRUE(takes({4}, 1));
    EXPECT_TRUE(comes_again ? takes({1, 2, 3}, 1) : !takes({2}, 1));
    EXPECT_TRUE(takes({2}, 1));
  }
}

}  // namespace
}  // namespace genpin
