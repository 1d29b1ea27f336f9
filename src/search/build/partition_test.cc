#include "search/build/partition.h"

#include <gmock/gmock.h>

#include <functional>
#include <numeric>

#include "search/build/lists.h"
#include "search/filter/test_attributes.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Values = std::vector<Value>;

constexpr size_t kItems = 6400;
constexpr size_t kLists = 83;
constexpr Value kNow = 1'800'000'000;

void Add(Attributes& attributes, std::string_view name, const std::function<Values(Value)>& of_item,
         pb::Attribute::Type type = pb::Attribute::INT64, bool list = false) {
  std::vector<Values> values(kItems);
  for (size_t item = 0; item < kItems; ++item) values[item] = of_item(static_cast<Value>(item));
  AddColumn(attributes, name, type, values, list);
}

// The last item is not in the sample.
Partition Chosen(const Attributes& attributes, const PartitionRules& rules, size_t lists = kLists) {
  std::vector<uint32_t> sample(kItems - 1);
  std::iota(sample.begin(), sample.end(), 0);
  Partition partition = Partition::Choose(attributes, rules, kItems, sample, lists);
  EXPECT_EQ(std::reduce(partition.lists.begin(), partition.lists.end()), lists);
  EXPECT_LT(std::ranges::max(partition.of_item), partition.lists.size());
  const std::vector<Part> sampled = partition.Of(sample);
  for (size_t part = 0; part < partition.lists.size(); ++part) EXPECT_THAT(sampled, testing::Contains(part));
  return partition;
}

Partition ByValue(const std::function<Values(Value)>& of_item, bool list = false) {
  Attributes attributes;
  Add(attributes, "a", of_item, pb::Attribute::INT64, list);
  return Chosen(attributes, {.by_value = 0});
}

size_t RecentBy(const std::function<Values(Value)>& of_item, size_t lists = kLists) {
  Attributes attributes;
  Add(attributes, "a", of_item);
  const Partition partition = Chosen(attributes, {.by_time = 0}, lists);
  return std::ranges::count(partition.of_item, partition.first_recent);
}

TEST(Partition, GivesCommonValuesTheirShareOfTheListsAndPoolsTheRest) {
  const Partition partition = ByValue(
      [](Value item) { return item % 10 < 5 ? Values{7} : (item % 10 < 8 ? Values() : Values{-item}); });
  EXPECT_THAT(partition.lists, ElementsAre(40, 24, 19));
  EXPECT_EQ(partition.first_recent, 3);
  for (size_t item = 0; item < kItems; ++item)
    ASSERT_EQ(partition.of_item[item], item % 10 < 5 ? 0 : (item % 10 < 8 ? 1 : 2));
}

TEST(Partition, HasOnePartIfNoSplitIsWorthIt) {
  EXPECT_THAT(ByValue([](Value item) { return Values{item}; }).lists, ElementsAre(kLists));
  EXPECT_THAT(ByValue([](Value item) { return Values{item % 1000 == 0 ? 1 : 0}; }).lists,
              ElementsAre(kLists));
  EXPECT_THAT(ByValue([](Value) { return Values(); }).lists, ElementsAre(kLists));
}

TEST(Partition, HasNoMorePartsThanBlocks) {
  const Partition partition = ByValue([](Value item) { return Values{item % 19}; });
  EXPECT_THAT(partition.lists, ElementsAre(8, 8, 8, 8, 8, 8, 8, 8, 8, 11));
}

TEST(Partition, TakesAListAsOneValueInAnyOrder) {
  const std::array<Values, 4> lists{{{1, 2}, {2, 1}, {1}, {1, 2}}};
  const Partition partition = ByValue([&](Value item) { return lists[item % 4]; }, /*list=*/true);
  EXPECT_THAT(std::span(partition.of_item).first(4), ElementsAre(0, 0, 1, 0));
}

TEST(Partition, PutsTheNewestItemsLastAndSplitsThemByValueToo) {
  Attributes attributes;
  Add(attributes, "language", [](Value item) { return Values{item % 2}; });
  Add(attributes, "uploaded", [](Value item) { return item % 7 == 6 ? Values() : Values{-item}; });
  const Partition partition = Chosen(attributes, {.by_value = 0, .by_time = 1}, 1024);
  EXPECT_THAT(partition.lists, ElementsAre(496, 496, 16, 16));
  EXPECT_EQ(partition.first_recent, 2);
  for (size_t item = 0; item < kItems; ++item) {
    const bool recent = item < 232 && item % 7 != 6;
    ASSERT_EQ(partition.of_item[item], partition.of_item[(recent ? 0 : 1000) + (item % 2)]);
    ASSERT_EQ(partition.of_item[item] >= 2, recent);
  }
}

TEST(Partition, KeepsItemsOfOneTimeTogether) {
  EXPECT_EQ(RecentBy([](Value item) { return Values{-(item / 150)}; }), 150);
  EXPECT_EQ(RecentBy([](Value item) { return Values{-(item / 250)}; }), 250);
  EXPECT_EQ(RecentBy([](Value item) { return Values{-(item / 3000)}; }), 0);
  EXPECT_EQ(RecentBy([](Value) { return Values{INT64_MAX}; }), 0);
}

TEST(Partition, HasNoRecentPartThatIsShortOfAList) {
  EXPECT_EQ(RecentBy([](Value item) { return item < 150 ? Values{item} : Values(); }), 150);
  EXPECT_EQ(RecentBy([](Value item) { return item < 10 ? Values{item} : Values(); }), 0);
  EXPECT_EQ(RecentBy([](Value) { return Values(); }), 0);
  EXPECT_EQ(RecentBy([](Value item) { return Values{item}; }, 20), 0);
  EXPECT_EQ(RecentBy([](Value item) { return Values{item}; }, 0), 0);
}

TEST(FirstTime, GoesByTheTypeAndElseByTheValues) {
  Attributes attributes;
  Add(attributes, "uploaded", [](Value item) { return Values{item}; });
  Add(attributes, "hash", [](Value item) { return Values{item * (Value{UINT32_MAX} / Value{kItems})}; });
  Add(attributes, "edits", [](Value) { return Values{kNow}; }, pb::Attribute::INT64, /*list=*/true);
  EXPECT_EQ(FirstTime(attributes), std::nullopt);
  Add(attributes, "a", [](Value item) { return Values{item % 20 == 0 ? 0 : 1000 * (kNow - item)}; });
  EXPECT_EQ(FirstTime(attributes), 3);
  Add(attributes, "b", [](Value) { return Values{FloatValue(5)}; }, pb::Attribute::FLOAT);
  attributes.schema[4].set_time(true);
  EXPECT_EQ(FirstTime(attributes), 4);
}

TEST(PartitionRules, NameAnAttributeOfTheRightType) {
  Attributes attributes;
  EXPECT_THAT(AttributeToPartitionBy(attributes.schema, "a").status().message(), HasSubstr("--attributes"));
  AddColumn(attributes, "language", pb::Attribute::STRING, {});
  AddColumn(attributes, "quality", pb::Attribute::FLOAT, {});
  const Schema& schema = attributes.schema;
  EXPECT_EQ(AttributeToPartitionBy(schema, "language").value(), 0);
  EXPECT_EQ(AttributeForRecency(schema, "quality").value(), 1);
  EXPECT_THAT(AttributeToPartitionBy(schema, "quality").status().message(), HasSubstr("is a float"));
  EXPECT_THAT(AttributeForRecency(schema, "language").status().message(), HasSubstr("is a string"));
  EXPECT_THAT(AttributeForRecency(schema, "lang").status().message(), HasSubstr("only language, quality"));
}

TEST(Lists, GiveEachPointTheNearestOfItsOwnPart) {
  const Matrix points = Gaussians(900, 8, 1);
  std::vector<Part> parts(points.rows());
  for (size_t i = 0; i < parts.size(); ++i) parts[i] = i % 3 == 0 ? 2 : 0;
  const Lists lists(ViewOf(Flat(points), 8), parts, std::array<size_t, 3>{8, 8, 5});
  ASSERT_EQ(lists.centroids().rows(), 13);
  for (Eigen::Index i = 0; const Nearest& nearest : lists.AssignAll(ViewOf(Flat(points), 8), parts)) {
    const Eigen::VectorXf distances = (lists.centroids().rowwise() - points.row(i)).rowwise().norm();
    const bool later = parts[i++] == 2;
    EXPECT_EQ(nearest.centroid >= 8, later);
    EXPECT_NEAR(nearest.distance, distances[nearest.centroid], 1e-4);
    EXPECT_NEAR(nearest.distance, (later ? distances.tail(5) : distances.head(8)).minCoeff(), 1e-4);
  }
}

}  // namespace
}  // namespace genpin
