#include "search/scan/selected_hits.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "search/filter/test_attributes.h"

namespace genpin {
namespace {

// The items that each query keeps, of all that it is given.
std::vector<std::vector<Hit>> Kept(const std::vector<const ScanSelection*>& selections,
                                   const Attributes& attributes) {
  HitJudge judge;
  for (const ScanSelection* const selection : selections) judge.Add(selection);
  judge.Repeat(0);
  std::vector<FoundHit> found{{FoundHit::kDropped}};
  for (uint32_t item = 0; item < attributes.columns[0].size(); ++item) {
    for (uint32_t query = 0; query <= selections.size(); ++query) found.push_back({query, {item}, item});
  }
  judge.Judge(found, attributes);
  std::vector<std::vector<Hit>> kept(selections.size() + 1);
  for (const FoundHit& one : found) {
    if (one.query != FoundHit::kDropped) kept[one.query].push_back(one.hit);
  }
  return kept;
}

TEST(SelectedHits, AValueThatTheTypeCannotHoldEscapesNoCap) {
  Attributes given;
  AddColumn(given, "creator", pb::Attribute::INT64, {{}, {7}, {7, 8}}, /*list=*/true);
  Schema schema = given.schema;
  schema[0].set_list(false);
  const Attributes attributes = given.Under(schema, 3);
  const ScanSelection capped{.cap = Cap{0, 1}};
  const ScanSelection uncapped;
  const std::vector<std::vector<Hit>> kept = Kept({&capped, &uncapped}, attributes);
  EXPECT_THAT(kept[0], testing::ElementsAre(testing::Field(&Hit::id, 0), testing::Field(&Hit::id, 1)));
  EXPECT_EQ(kept[1].size(), 3);
}

TEST(SelectedHits, EachQueryKeepsWhatAllOfItsListsAdmitWithTheValueThatItCaps) {
  std::mt19937 random(1);
  const auto some = [&](size_t count) {
    std::set<Value> values;
    while (values.size() < count) values.insert(static_cast<Value>(random() % 200) - 100);
    return std::vector(values.begin(), values.end());
  };
  std::vector<std::vector<Value>> creators(300);
  std::vector<std::vector<Value>> tags(creators.size());
  std::ranges::generate(creators, [&] { return some(random() % 5 == 0 ? 0 : 1); });
  std::ranges::generate(tags, [&] { return some(random() % 4); });
  Attributes attributes;
  AddColumn(attributes, "creator", pb::Attribute::INT64, creators);
  AddColumn(attributes, "tags", pb::Attribute::INT64, tags, /*list=*/true);
  const auto list = [&](uint32_t attribute, bool allow_missing, size_t count) {
    return BlockList{attribute, allow_missing, SortedValues(some(count))};
  };
  const ScanSelection both{.late = {list(0, true, 30), list(1, false, 50), list(0, true, 3)},
                           .cap = Cap{0, 1}};
  const ScanSelection other{.late = {list(1, true, 1)}, .cap = Cap{0, 1}};
  const ScanSelection uncapped{.late = {list(0, false, 150)}};
  const ScanSelection none;
  const std::vector<std::vector<Hit>> kept = Kept({&both, &other, &uncapped, nullptr}, attributes);
  for (size_t query = 0; const ScanSelection* const selection : {&both, &other, &uncapped, &none, &both}) {
    std::vector<std::pair<int64_t, std::vector<Value>>> expected;
    for (size_t item = 0; item < creators.size(); ++item) {
      const auto admits = [&](const BlockList& own) {
        return own.Admits(attributes.columns[own.attribute][item]);
      };
      if (std::ranges::all_of(selection->late, admits))
        expected.emplace_back(item, selection->cap ? creators[item] : std::vector<Value>());
    }
    decltype(expected) found;
    for (const Hit& hit : kept[query++])
      found.emplace_back(hit.id, std::vector(hit.has_value ? 1 : 0, hit.value));
    EXPECT_EQ(found, expected) << query;
  }
}

}  // namespace
}  // namespace genpin
