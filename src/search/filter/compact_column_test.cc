#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/mix.h"
#include "search/filter/test_attributes.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using ByItem = std::vector<std::vector<Value>>;

Column ColumnOf(const ByItem& by_item) {
  Attributes attributes;
  AddColumn(attributes, "any", pb::Attribute::INT64, by_item);
  return attributes.columns[0];
}

void ExpectValues(const Column& column, const ByItem& by_item) {
  ASSERT_EQ(column.size(), by_item.size());
  for (size_t item = 0; item < by_item.size(); ++item)
    EXPECT_THAT(column[item], ElementsAreArray(by_item[item]));
}

TEST(PackedNumbers, KeepsNumbersOfEveryWidth) {
  for (int width = 0; width <= 32; ++width) {
    std::vector<uint32_t> numbers(67);
    for (size_t i = 0; i < numbers.size(); ++i) numbers[i] = Mix(i) & ((uint64_t{1} << width) - 1);
    const PackedNumbers packed(numbers);
    EXPECT_LE(packed.bytes(), 8 + (numbers.size() * width / 8));
    for (size_t i = 0; i < numbers.size(); ++i) ASSERT_EQ(packed[i], numbers[i]) << width;
  }
}

TEST(CompactedColumn, TakesManyDistinctValuesToo) {
  ByItem by_item(20'000);
  for (size_t item = 0; item < by_item.size(); ++item) {
    if (item % 9 != 0) by_item[item] = {static_cast<Value>(Mix(item / 2))};
  }
  const Column compacted = ColumnOf(by_item).Compacted();
  ExpectValues(compacted, by_item);
  EXPECT_EQ(compacted.values().size(), 10'000);
  EXPECT_TRUE(std::ranges::is_sorted(compacted.values()));
}

TEST(CompactedColumn, GivesEachItemTheSameValues) {
  const std::vector<Value> unreadable(kUnreadable.begin(), kUnreadable.end());
  for (const ByItem& by_item :
       {ByItem{}, ByItem{{}, {}}, ByItem{{7}}, ByItem{{INT64_MAX}, {}, {INT64_MIN}, {0}, {0}},
        ByItem{{2, 1}, {}, {1, 2}, {2, 1}, {1, 1}}, ByItem{{3}, unreadable, {}}}) {
    const Column compacted = ColumnOf(by_item).Compacted();
    ExpectValues(compacted, by_item);
    ExpectValues(compacted.Compacted(), by_item);
    std::vector<uint32_t> backward(by_item.size());
    std::iota(backward.rbegin(), backward.rend(), 0);
    ExpectValues(ColumnOf(by_item).Compacted(backward), {by_item.rbegin(), by_item.rend()});
  }
}

TEST(CompactedColumn, HoldsEachValueOrListOnce) {
  EXPECT_THAT(ColumnOf({{5}, {-1}, {}, {5}, {-1}}).Compacted().values(), ElementsAre(-1, 5));
  EXPECT_THAT(ColumnOf({{5, 6}, {7}, {5, 6}, {7}}).Compacted().values(), ElementsAre(5, 6, 7));
}

TEST(CompactedColumn, TakesChangesAndIsCompactedAgain) {
  const Column changed = ColumnOf({{5}, {6}, {}}).Compacted().With({{2, 0}}, ColumnOf({{9}, {}}));
  ExpectValues(changed, {{}, {6}, {9}});
  ExpectValues(changed.Compacted(), {{}, {6}, {9}});
  EXPECT_THAT(changed.Compacted().values(), ElementsAre(6, 9));
}

}  // namespace
}  // namespace genpin
