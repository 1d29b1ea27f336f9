// An index with parts by value and by time, beside brute force, as items move between the parts.
#include <gmock/gmock.h>

#include <random>

#include "search/filter/test_attributes.h"
#include "search/fit/test_index.h"

namespace genpin {
namespace {

constexpr uint32_t kItems = 160'000;
constexpr size_t kDim = 32;
constexpr size_t kUsers = 12;
constexpr Value kLanguages = 4;
// An item's time is its row.
constexpr Value kFresh = kItems - (kItems / 50);

enum Attribute : uint8_t { kLanguage, kUploaded };

Attributes Described(const std::vector<std::vector<Value>>& languages,
                     const std::vector<std::vector<Value>>& times) {
  Attributes attributes;
  AddColumn(attributes, "language", pb::Attribute::INT64, languages);
  AddColumn(attributes, "uploaded", pb::Attribute::INT64, times);
  return attributes;
}

Attributes AsBuilt() {
  std::vector<std::vector<Value>> languages;
  std::vector<std::vector<Value>> times;
  for (Value item = 0; item < kItems; ++item) {
    languages.push_back({item % kLanguages});
    times.push_back({item});
  }
  return Described(languages, times);
}

class Parts : public testing::TestWithParam<Dealing> {
 protected:
  // Users take the filters in turn. Returns the work of the scan.
  ScanStats ExpectRightAnswers(const std::vector<Filter>& filters) {
    std::vector<Query> queries = QueriesOf(users_);
    std::vector<Selection> selections(kUsers);
    for (size_t user = 0; user < kUsers; ++user) {
      selections[user].filter = filters[user % filters.size()];
      queries[user].selection = &selections[user];
    }
    index_.cost = {};
    for (size_t user = 0; const TestIndex::Result& result : index_.Search(queries)) {
      std::vector<int64_t> failing;
      for (uint32_t item = 0; item < kItems; ++item) {
        if (!Admits(selections[user].filter, now_, item)) failing.push_back(TestIndex::IdOf(item));
      }
      EXPECT_LE(index_.Missed(queries[user], result, IdSet(failing)), 3) << "user " << user;
      ++user;
    }
    return index_.cost.scanned;
  }

  void Set(const std::vector<uint32_t>& items, const Attributes& changes) {
    for (const std::unique_ptr<LoadedShard>& shard : index_.search.shards) {
      std::vector<uint32_t> own;
      std::vector<uint32_t> rows;
      for (uint32_t row = 0; row < items.size(); ++row) {
        if (index_.shard_of[items[row]] != shard->number()) continue;
        own.push_back(std::ranges::find(shard->ids(), TestIndex::IdOf(items[row])) - shard->ids().begin());
        rows.push_back(row);
      }
      shard->attributes().Change({{ShardAttributes::Changes{own, changes.Select(rows)}}});
    }
    now_ = Changed(now_, items, changes);
  }

  const Matrix users_ = Gaussians(kUsers, kDim, 2);
  Attributes now_ = AsBuilt();
  TestIndex index_{Gaussians(kItems, kDim, 1),
                   {.attributes = now_,
                    .dealing = GetParam(),
                    .partition = {.by_value = kLanguage, .by_time = kUploaded},
                    .list_items = 1024}};
};

TEST_P(Parts, GiveRightAnswersWhereverItemsAreMoved) {
  const std::vector<Filter> filters{
      {},
      {{.attribute = kLanguage, .any_of = {1}}},
      {{.attribute = kUploaded, .min = kFresh}},
      {{.attribute = kLanguage, .any_of = {2, 9}}, {.attribute = kUploaded, .min = kFresh}},
      {{.attribute = kUploaded, .allow_missing = true, .min = kFresh}},
      {{.attribute = kUploaded, .min = kItems}}};
  ExpectRightAnswers(filters);
  // A few items at first, which leave most tiles as they were, and then many.
  std::mt19937 random(1);
  for (const size_t count : {20, 3000}) {
    std::vector<uint32_t> items;
    std::vector<std::vector<Value>> languages;
    std::vector<std::vector<Value>> times;
    for (size_t i = 0; i < count; ++i) {
      const bool was_fresh = i % 4 == 0;
      items.push_back(was_fresh ? kFresh + (random() % (kItems - kFresh)) : random() % kFresh);
      languages.push_back({static_cast<Value>(random() % 10)});
      times.emplace_back(i % 5 == 0 ? 0 : 1, was_fresh ? 0 : kFresh + (random() % 2 * kItems));
    }
    Set(items, Described(languages, times));
    ExpectRightAnswers(filters);
  }
}

TEST_P(Parts, LetAFilterPassMostItemsOver) {
  const ScanStats all = ExpectRightAnswers({{{.attribute = kUploaded, .min = 0}}});
  const ScanStats fresh = ExpectRightAnswers({{{.attribute = kUploaded, .min = kFresh}}});
  const ScanStats one_language = ExpectRightAnswers({{{.attribute = kLanguage, .any_of = {1}}}});
  EXPECT_LT(2 * fresh.visits, all.visits);
  EXPECT_LT(3 * one_language.visits, 2 * all.visits);
  // Without any mask.
  if (GetParam() == Dealing::kAtRandom) EXPECT_LT(2 * fresh.tiles, all.tiles);
}

INSTANTIATE_TEST_SUITE_P(Dealt, Parts, testing::Values(Dealing::kByRuns, Dealing::kAtRandom));

}  // namespace
}  // namespace genpin
