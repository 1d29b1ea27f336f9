#include "rollout/items/entry_notes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace genpin {
namespace {

class EntryNotesTest : public testing::Test {
 protected:
  uint64_t Write() {
    head.set_position(head.position() + 1);
    notes.AddTo(*head.mutable_entry(), head.position());
    return head.position();
  }

  absl::Time now = absl::FromUnixSeconds(1'800'000'000);
  EntryNotes notes{.clock = [this] { return now; }};
  pb::ItemLogHead head;
};

TEST_F(EntryNotesTest, EachStagedGenerationKeepsItsOwnPosition) {
  const uint64_t first = Write();
  EXPECT_EQ(PositionAtStaging(head, 7), first);
  notes.staged = {7};
  const uint64_t second = Write();
  notes.staged = {7, 8};
  Write();
  EXPECT_EQ(PositionAtStaging(head, 7), first);
  EXPECT_EQ(PositionAtStaging(head, 8), second);
  notes.staged = {7};
  Write();
  EXPECT_EQ(PositionAtStaging(head, 7), first);
  EXPECT_EQ(head.entry().stagings_size(), 1);
}

TEST_F(EntryNotesTest, ATimeGivesAnEarlierPositionButNotMuchEarlier) {
  std::mt19937_64 random(1);
  std::vector<absl::Time> written;
  const auto true_position = [&](absl::Time time) {
    return static_cast<uint64_t>(std::ranges::upper_bound(written, time) - written.begin());
  };
  for (int entry = 0; entry < 100'000; ++entry) {
    now += random() % 3000 == 0 ? absl::Minutes(random() % 3000) : absl::Milliseconds(random() % 40'000);
    Write();
    written.push_back(now);
    ASSERT_LT(head.entry().times_size(), 160);
    const absl::Duration age = absl::Seconds(random() % (uint64_t{1} << (random() % 24)));
    const uint64_t reached = PositionReachedBy(head, now - age).value_or(0);
    ASSERT_LE(reached, true_position(now - age));
    ASSERT_GE(reached, true_position(now - age - std::max(absl::Minutes(1), age / 8) - absl::Seconds(3)));
    ASSERT_GE(PositionNotPassedAt(head, now - age), true_position(now - age));
  }
}

TEST_F(EntryNotesTest, ALeaderWhoseClockIsBehindDatesNothingTooEarly) {
  const absl::Time begun = now;
  Write();
  now -= absl::Hours(5);
  const uint64_t last = Write();
  EXPECT_EQ(PositionReachedBy(head, begun - absl::Seconds(1)), std::nullopt);
  EXPECT_EQ(PositionReachedBy(head, begun + absl::Seconds(1)), last);
}

TEST_F(EntryNotesTest, AClockThatWasYearsAheadIsForgotten) {
  const absl::Time begun = now;
  const uint64_t first = Write();
  now += absl::Hours(100'000);
  Write();
  now = begun + absl::Hours(1);
  const uint64_t last = Write();
  EXPECT_EQ(PositionReachedBy(head, now - absl::Seconds(1)), first);
  EXPECT_EQ(PositionReachedBy(head, now + absl::Seconds(1)), last);
}

}  // namespace
}  // namespace genpin
