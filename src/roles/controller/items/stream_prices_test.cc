#include "roles/controller/items/stream_prices.h"

#include <gtest/gtest.h>

#include "rollout/items/test_log.h"
#include "search/fresh/prices.h"

namespace genpin {
namespace {

constexpr int kIds = 10'000;

Schema SchemaOf(std::string_view name) {
  Schema schema;
  schema.Add()->set_name(name);
  return schema;
}

TEST(StreamPrices, CountsTheLastValuesThatAGenerationReadsHoweverOftenTheyWereSet) {
  TestLog items;
  for (int64_t position = 1; position <= 60; ++position)
    items.Write("", position % 20 * kIds, kIds, "views", position);
  StreamPrices prices;
  const auto writes_after = [&](uint64_t position) {
    return static_cast<double>(prices.After(position, SchemaOf("views"))) /
           static_cast<double>(kIds * ChangedBytes(1));
  };
  int readings = 0;
  do {
    uint64_t budget = 1 << 20;
    CHECK_OK(prices.Read(items.log, StreamOf(items.Head(), ""), 0, budget));
    EXPECT_GT(writes_after(0), 19.5);
    ++readings;
  } while (!prices.has_read_all());
  EXPECT_GT(readings, 3);
  EXPECT_NEAR(writes_after(0), 20, 0.4);
  EXPECT_NEAR(writes_after(55), 5, 0.2);
  EXPECT_EQ(prices.After(0, SchemaOf("rating")), 0);
}

TEST(StreamPrices, ARepeatedAdditionCostsNothing) {
  TestLog items;
  StreamPrices prices;
  const auto add = [&](int64_t first) {
    items.Write("run", first, kIds, "views", 0);
    uint64_t budget = UINT64_MAX;
    CHECK_OK(prices.Read(items.log, StreamOf(items.Head(), "run"), 0, budget));
    return prices.After(0, {});
  };
  const uint64_t once = add(0);
  EXPECT_GT(once, AddedBytes(1, kIds, {}));
  EXPECT_EQ(add(0), once);
  EXPECT_EQ(add(kIds), 2 * once);
}

}  // namespace
}  // namespace genpin
