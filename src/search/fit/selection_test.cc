// Filters, caps and Bloom filters from plan to merge, beside brute force.
#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <random>

#include "absl/base/no_destructor.h"
#include "search/filter/test_attributes.h"
#include "search/fit/test_index.h"

namespace genpin {
namespace {

constexpr Eigen::Index kItems = 40'000;
constexpr Eigen::Index kDim = 64;
constexpr Eigen::Index kTopics = 50;
constexpr Eigen::Index kUsers = 12;

enum Attribute : uint8_t { kDraw, kTopic, kCreator, kTags, kLanguage };

Matrix Normal(Eigen::Index rows, std::mt19937& random) {
  std::normal_distribution<float> normal;
  return Matrix::NullaryExpr(rows, kDim, [&] { return normal(random); });
}

// Creators keep to one topic, in which one has half of the items. Some items have no creator.
struct Catalog {
  explicit Catalog(Dealing dealing) {
    std::mt19937 random(3);
    const Matrix topics = Normal(kTopics, random);
    Matrix items = Normal(kItems, random);
    users = Normal(kUsers, random) + topics.topRows(kUsers);
    std::array<std::vector<std::vector<Value>>, 5> columns;
    for (Eigen::Index item = 0; item < kItems; ++item) {
      const auto below = [&](Value end) { return static_cast<Value>(random() % end); };
      const Value topic = below(kTopics);
      items.row(item) += topics.row(topic);
      columns[kDraw].push_back({FloatValue(std::uniform_real_distribution()(random))});
      columns[kTopic].push_back({topic});
      columns[kCreator].emplace_back(below(50) == 0 ? 0 : 1, (100 * topic) + (below(2) * below(40)));
      columns[kTags].emplace_back(below(3), below(1000));
      columns[kLanguage].push_back({below(1 + below(12))});
    }
    AddColumn(attributes, "draw", pb::Attribute::FLOAT, columns[kDraw]);
    AddColumn(attributes, "topic", pb::Attribute::INT64, columns[kTopic]);
    AddColumn(attributes, "creator", pb::Attribute::INT64, columns[kCreator]);
    AddColumn(attributes, "tags", pb::Attribute::INT64, columns[kTags], /*list=*/true);
    AddColumn(attributes, "language", pb::Attribute::STRING, columns[kLanguage]);
    index.emplace(std::move(items),
                  TestIndex::Options{.users = users, .attributes = attributes, .dealing = dealing});
  }

  Matrix users;
  Attributes attributes;
  std::optional<TestIndex> index;
};

class Selecting : public testing::TestWithParam<Dealing> {
 protected:
  Catalog& catalog() const {
    if (catalog_ != nullptr) return *catalog_;
    static absl::NoDestructor<std::map<Dealing, Catalog>> catalogs;
    return catalogs->try_emplace(GetParam(), GetParam()).first->second;
  }
  TestIndex& index() const { return *catalog().index; }

  // All ids, best first.
  const std::vector<int64_t>& Ranking(size_t user) {
    std::vector<int64_t>& ids = rankings_[user];
    if (!ids.empty()) return ids;
    const Eigen::VectorXd scores = index().Scores(RowOf(catalog().users, user));
    ids.resize(kItems);
    std::iota(ids.begin(), ids.end(), 0);
    std::ranges::sort(ids, std::greater(), [&](int64_t row) { return scores[row]; });
    std::ranges::transform(ids, ids.begin(), TestIndex::IdOf);
    return ids;
  }

  void Ask(size_t user, Selection selection, std::vector<int64_t> excluded = {}, uint32_t count = 200) {
    users_.push_back(user);
    queries_.push_back({RowOf(catalog().users, user), count, exclusions_.emplace_back(std::move(excluded)),
                        &selections_.emplace_back(std::move(selection))});
  }

  BloomFilter Bloom(std::span<const int64_t> ids, size_t bytes) {
    std::string& bitset = bitsets_.emplace_back(bytes, 0);
    for (const int64_t id : ids) BloomFilter::Insert(id, bitset);
    return BloomFilter(bitset);
  }

  std::vector<int64_t> Truth(size_t query, const IdSet& taken_down) {
    const Selection& selection = selections_[query];
    const IdSet excluded(exclusions_[query]);
    std::map<Value, uint32_t> counts;
    std::vector<int64_t> ids;
    for (const int64_t id : Ranking(users_[query])) {
      const int64_t row = TestIndex::RowOfId(id);
      if (ids.size() == queries_[query].count) break;
      if (excluded.contains(id) || taken_down.contains(id) || selection.seen.contains(id) ||
          !Admits(selection.filter, catalog().attributes, row)) {
        continue;
      }
      if (selection.cap) {
        const std::span value = catalog().attributes.columns[selection.cap->attribute][row];
        if (!value.empty() && ++counts[value[0]] > selection.cap->most) continue;
      }
      ids.push_back(id);
    }
    return ids;
  }

  // All share one pass. The replicas know nothing of the takedowns. Returns the rounds that a query took.
  double ExpectTheTruth(const std::vector<int64_t>& taken_down = {}) {
    const auto list = std::make_shared<const IdSet>(taken_down);
    index().cost = {};
    const std::vector<TestIndex::Result> results = index().Search(queries_, list);
    size_t lost = 0;
    for (size_t query = 0; query < queries_.size(); ++query) {
      const std::vector<int64_t>& ids = results[query].ids;
      const IdSet got(ids);
      std::vector<int64_t> lacking = Truth(query, *list);
      EXPECT_EQ(ids.size(), lacking.size()) << query;
      std::erase_if(lacking, [&](int64_t id) { return got.contains(id); });
      lost += lacking.size();
      // But for what it has lost, it is the truth.
      EXPECT_THAT(ids, testing::UnorderedElementsAreArray(Truth(query, list->With({.added = lacking}))))
          << query;
    }
    // Loose looks lose an item of one answer in hundreds.
    EXPECT_LE(lost, GetParam() == Dealing::kAtRandom ? 3 : 0);
    return static_cast<double>(index().cost.queries) / static_cast<double>(queries_.size());
  }
  double ScoredEach() const {
    return static_cast<double>(index().cost.scanned.exact) / static_cast<double>(queries_.size());
  }

  Catalog* catalog_ = nullptr;  // in place of the one that tests share
  std::array<std::vector<int64_t>, kUsers> rankings_;
  std::vector<size_t> users_;
  std::vector<Query> queries_;
  std::deque<Selection> selections_;
  std::deque<std::vector<int64_t>> exclusions_;
  std::deque<std::string> bitsets_;
};

INSTANTIATE_TEST_SUITE_P(BothLayouts, Selecting, testing::Values(Dealing::kByRuns, Dealing::kAtRandom));

TEST_P(Selecting, AFilterOfAnySelectivityTakesOneRoundAndFewScores) {
  for (size_t user = 0; user < kUsers; ++user) {
    Ask(user, {});
    for (const double share : {0., 1e-4, 3e-3, 0.01, 0.1, 0.6, 1.})
      Ask(user, {{{.attribute = kDraw, .max = FloatValue(share)}}});
    // The user's own topic, and then only others.
    Ask(user, {{{.attribute = kTopic, .any_of = {static_cast<Value>(user)}}}}, {}, 500);
    Ask(user, {{{.attribute = kTopic, .min = 30, .max = 33}, {.attribute = kLanguage, .none_of = {0}}}});
    Ask(user, {{{.attribute = kTags, .any_of = {1, 2, 3, 700}}}}, {}, 10);
  }
  EXPECT_LT(ExpectTheTruth(), 1.1);
  EXPECT_LT(ScoredEach(), 1500);
}

TEST_P(Selecting, ALongListOfBlockedCreatorsHoldsHoweverMuchItHides) {
  for (size_t user = 0; user < kUsers; ++user) {
    for (const Value spared : {2, 30}) {
      Condition blocked{.attribute = kCreator, .allow_missing = user % 2 == 0};
      for (Value creator = 0; creator < 100 * kTopics; ++creator) {
        if (creator % spared != 1) blocked.none_of.push_back(creator);
      }
      Ask(user, {{blocked}});
      blocked.none_of.resize(spared * 10);
      Ask(user, {{blocked, {.attribute = kLanguage, .any_of = {0, 1}}}});
    }
  }
  EXPECT_LT(ExpectTheTruth(), 1.1);
}

TEST_P(Selecting, ACapCountsOnlyItemsThatTheAnswerHas) {
  std::vector<int64_t> taken_down;
  for (size_t user = 0; user < kUsers; ++user) {
    const std::vector<int64_t>& best = Ranking(user);
    if (user % 3 == 0) taken_down.insert(taken_down.end(), best.begin(), best.begin() + 120);
    for (const uint32_t most : {1U, 3U, 50U, UINT32_MAX}) {
      Ask(user, {.cap = Cap{kCreator, most}});
      Ask(user, {.cap = Cap{kCreator, most}}, {best.begin(), best.begin() + 300});
    }
    Ask(user, {{{.attribute = kDraw, .max = FloatValue(0.1)}}, Cap{kCreator, 2}, Bloom({&best[0], 99}, 256)});
    Ask(user, {.cap = Cap{kLanguage, 4}}, {best[0], best[1]});  // which leaves 48
  }
  ExpectTheTruth();
  ExpectTheTruth(taken_down);
}

TEST_P(Selecting, ACapOnFewValuesScoresLittleOfTheCatalog) {
  for (size_t user = 0; user < kUsers; ++user) {
    Ask(user, {.cap = Cap{kTopic, 5}});
    Ask(user, {.cap = Cap{kLanguage, 2}});  // which leaves 24
  }
  EXPECT_LT(ExpectTheTruth(), 1.2);
  EXPECT_LT(ScoredEach(), kItems / 5);
}

TEST_P(Selecting, ACapIsRightInAFrameWithNoRoomForItsTiers) {
  for (size_t user = 0; user < 4; ++user) Ask(user, {.cap = Cap{kTopic, 5}});
  while (queries_.size() < kMostQueries - 2) Ask(0, {{{.attribute = kTags, .any_of = {1}}}}, {}, 1);
  ExpectTheTruth();
}

// As after `items set`, which the gateway's sample does not follow.
TEST_P(Selecting, ACapIsRightWhenTheSampleIsWrongAboutWhatFillsIt) {
  Catalog changed(GetParam());
  catalog_ = &changed;
  std::vector<uint32_t> rows;
  std::vector<int64_t> ids;
  for (const int64_t id : std::span(Ranking(0)).first(kItems / 2)) {
    if (changed.attributes.columns[kLanguage][TestIndex::RowOfId(id)][0] != 0) continue;
    rows.push_back(TestIndex::RowOfId(ids.emplace_back(id)));
  }
  Attributes changes;
  AddColumn(changes, "language", pb::Attribute::STRING, std::vector(ids.size(), std::vector<Value>{77}));
  for (const auto& shard : index().search.shards) shard->attributes().Change(ids, changes);
  changed.attributes = changed.attributes.With(rows, changes);
  Ask(0, {.cap = Cap{kLanguage, 2}});
  Ask(0, {{{.attribute = kLanguage, .any_of = {77}}}});
  Ask(0, {{{.attribute = kLanguage, .any_of = {0}}}});
  EXPECT_GT(ExpectTheTruth(), 1);
}

TEST_P(Selecting, ABloomFilterMayHideAnyPartOfTheRanking) {
  for (size_t user = 0; user < kUsers; ++user) {
    const std::vector<int64_t>& best = Ranking(user);
    for (const size_t seen : {50, 2000, 15'000, 39'900})
      Ask(user, {.seen = Bloom(std::span(best).first(seen), BloomFilter::kMostBytes)});
    // Mostly false positives, and then nothing else.
    for (const size_t seen : {150, 2000}) Ask(user, {.seen = Bloom(std::span(best).first(seen), 64)});
  }
  ExpectTheTruth();
}

TEST_P(Selecting, ThePriceFollowsTheItemsThatAreScored) {
  const std::vector<int64_t>& best = Ranking(0);
  Ask(0, {{{.attribute = kDraw, .max = FloatValue(0.1)}}});
  Ask(0, {.cap = Cap{kLanguage, 4000}}, {}, 2000);
  Ask(0, {.seen = Bloom(std::span(best).first(30'000), BloomFilter::kMostBytes)});
  Ask(0, {});
  SearchBatch batch(*index().search.searcher, queries_, nullptr);
  batch.Plan();
  const auto seconds = [&](size_t query) { return batch.PriceOf(query).value_or(ScanPrice()).seconds; };
  EXPECT_GT(seconds(0), 0);
  EXPECT_GT(seconds(1), 4 * seconds(0));
  EXPECT_GT(seconds(2), 30 * seconds(0));
  EXPECT_FALSE(batch.PriceOf(3));
  EXPECT_GT(batch.PlanningSecondsOf(2), 0);
}

}  // namespace
}  // namespace genpin
