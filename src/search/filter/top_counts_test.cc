#include "search/filter/top_counts.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/raw_bytes.h"
#include "search/filter/test_attributes.h"

namespace genpin {
namespace {

constexpr Value kItems = 10'000;

// Each item stands for two.
TopCounts Counted(size_t picks) {
  std::array<std::vector<std::vector<Value>>, 2> columns;
  for (Value item = 0; item < kItems; ++item) {
    columns[0].push_back({-item});
    columns[1].emplace_back(item < kItems / 2 ? 1 : 0, item % 2 == 0 ? INT64_MIN : 7);
  }
  Attributes attributes;
  AddColumn(attributes, "time", pb::Attribute::INT64, columns[0]);
  AddColumn(attributes, "rating", pb::Attribute::INT64, columns[1]);
  AddColumn(attributes, "name", pb::Attribute::STRING, columns[0]);
  std::vector<TopCounts::Entry> entries;
  TopCounts::Pick(attributes, picks, [](size_t) { return 2.F; }, entries);
  return TopCounts(std::move(entries));
}

TEST(TopCounts, ErrsLowAndByLittleAlsoOnceItHasTravelled) {
  const TopCounts own = Counted(kItems);
  EXPECT_LT(own.Bytes().size(), 4000);
  std::vector<TopCounts::Entry> entries;
  ASSERT_TRUE(TopCounts::Parse(own.Bytes(), entries));
  for (const TopCounts& counts : {own, TopCounts(entries)}) {
    EXPECT_EQ(counts.AtLeast(0, 1), 0);
    EXPECT_EQ(counts.ReachedBy(0, 1), std::nullopt);
    for (const Value items : {1, 10, 333, 5000, 10'000}) {
      EXPECT_LE(counts.AtLeast(0, 1 - items), 2 * items);
      EXPECT_GE(counts.AtLeast(0, 1 - items), 1.9 * static_cast<double>(items));
      EXPECT_EQ(counts.AtLeast(0, counts.ReachedBy(0, 2. * static_cast<double>(items)).value()),
                counts.AtLeast(0, 1 - items));
    }
    EXPECT_EQ(counts.AtLeast(1, 7), kItems / 2);
    EXPECT_EQ(counts.AtLeast(1, INT64_MIN), kItems);
    EXPECT_EQ(counts.ReachedBy(1, kItems - 1), 7);
    EXPECT_EQ(counts.AtLeast(2, INT64_MIN), 0);
  }
}

TEST(TopCounts, AFewPicksStandForAll) { EXPECT_NEAR(Counted(100).AtLeast(0, -2000), 4000, 200); }

TEST(TopCounts, RefusesWhatIsMalformed) {
  std::vector<TopCounts::Entry> entries;
  EXPECT_FALSE(TopCounts::Parse(Counted(10).Bytes() + "x", entries));
  for (const float items : {-1.F, NAN, INFINITY}) {
    const TopCounts::Entry entry{1, items, 0};
    std::string bytes;
    Append(bytes, &entry);
    EXPECT_FALSE(TopCounts::Parse(bytes, entries));
  }
  EXPECT_TRUE(entries.empty());
}

}  // namespace
}  // namespace genpin
