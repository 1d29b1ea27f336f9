#include "search/filter/tiled/value_table.h"

#include <gtest/gtest.h>

#include "search/codes/test_targets.h"

namespace genpin {
namespace {

// Of each four values, the table has one with a place, one with two and one with a list.
void ExpectToFindAll(uint32_t size, Value first, Value step) {
  ValueTable table(size - (size / 4));
  std::vector<Value> sought;
  std::vector<uint32_t> places;
  std::vector<uint32_t> lists;
  for (uint32_t i = 0; i < size; ++i) {
    const Value value = sought.emplace_back(first + (i * step));
    if (i % 4 == 0) table.Add(value, {~places.emplace_back(i), 0});
    if (i % 4 == 1) table.Add(value, {~places.emplace_back(i), ~places.emplace_back(i + 1)});
    if (i % 4 == 2) table.Add(value, {lists.emplace_back(i), i + 3});
  }
  OnEveryTarget([&] {
    std::vector<uint32_t> got(places.size() + ValueTable::kSpare);
    std::vector<ValueTable::Where> bounds(lists.size() + ValueTable::kSpare);
    const ValueTable::Found found = table.Find(sought, got.data(), bounds.data());
    got.resize(found.places);
    EXPECT_EQ(got, places);
    ASSERT_EQ(found.lists, lists.size());
    for (size_t i = 0; i < lists.size(); ++i) ASSERT_EQ(bounds[i].first, lists[i]);
  });
}

TEST(ValueTable, FindsEachValueOnceAndTellsZeroFromAnEmptySlot) {
  for (const uint32_t size : {0, 1, 5, 256, 20'001}) {
    for (const Value step : {Value{1}, Value{1} << 40}) {
      ExpectToFindAll(size, 0, step);
      ExpectToFindAll(size, -3 * step, step);
    }
  }
}

}  // namespace
}  // namespace genpin
