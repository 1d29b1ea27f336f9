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

  // Makes the bars of loose rounds so much more forgiving, and changes nothing else.
  static void Deepen(std::string& request, uint8_t depths) {
    for (size_t at = 0; at < request.size(); at += sizeof(QueryHeader) + (kDim * sizeof(float))) {
      QueryHeader header;
      std::memcpy(&header, &request[at], sizeof header);
      header.extra_depth += header.caution == Caution::kLoose ? depths : 0;
      std::memcpy(&request[at], &header, sizeof header);
    }
  }

  // Fails unless each answer is the truth but for items that a loose round has lost, and counts those.
  size_t Lost(const std::shared_ptr<const IdSet>& taken_down, uint8_t deeper) {
    size_t lost = 0;
    const auto judge = [&](size_t query, const Answer& answer) {
      const IdSet got(answer.item_ids);
      std::vector<int64_t> lacking = Truth(query, *taken_down);
      EXPECT_EQ(answer.item_ids.size(), lacking.size()) << query;
      const bool loose = std::ranges::any_of(answer.hits, [](Hit hit) { return hit.chance != kNoChance; });
      std::erase_if(lacking, [&](int64_t id) { return !loose || got.contains(id); });
      lost += lacking.size();
      EXPECT_THAT(answer.item_ids,
                  testing::UnorderedElementsAreArray(Truth(query, taken_down->With({.added = lacking}))))
          << query;
    };
    SearchCost& cost = index().cost = {};
    for (SearchBatch batch(*index().search.searcher, queries_, taken_down); !batch.finished();) {
      cost.queries += batch.open();
      std::string request = batch.Plan();
      if (const std::optional<ScanPrice> price = batch.PriceOf(0)) {
        price_ += price->seconds;
        EXPECT_FALSE(selections_[0].empty());
        EXPECT_GT(batch.PlanningSecondsOf(0), 0);
      }
      Deepen(request, deeper);
      const std::string reply = index().search.Scan(request, cost.scanned, batch.sections());
      batch.Merge({{ScanReply{{{0, 1, 2, 3}}, reply}}}, judge);
    }
    return lost;
  }

  // All share one pass. The replicas know nothing of the takedowns. Returns the rounds that a query took.
  double ExpectTheTruth(const std::vector<int64_t>& taken_down = {}) {
    const auto list = std::make_shared<const IdSet>(taken_down);
    // Only bars may lose an item. A fault of a mask, a cap or a tier would lose it under these too.
    if (GetParam() == Dealing::kAtRandom) {
      EXPECT_EQ(Lost(list, 12), 0);
    }
    // The true ones lose an item of one answer in hundreds. The promise allows ten of each.
    EXPECT_LE(Lost(list, 0), GetParam() == Dealing::kAtRandom ? (queries_.size() < 100 ? 1 : 2) : 0);
    return static_cast<double>(index().cost.queries) / static_cast<double>(queries_.size());
  }
  double ScoredEach() const {
    return static_cast<double>(index().cost.scanned.exact) / static_cast<double>(queries_.size());
  }

  Catalog* catalog_ = nullptr;  // in place of the one that tests share
  std::array<std::vector<int64_t>, kUsers> rankings_;
  double price_ = 0;  // of the first query, in all rounds so far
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

TEST_P(Selecting, ACapIsRightInAFrameWhoseTiersTakeASecondPass) {
  for (size_t user = 0; user < 4; ++user) Ask(user, {.cap = Cap{kTopic, 5}});
  while (queries_.size() < kMostQueries - 2) Ask(0, {{{.attribute = kTags, .any_of = {1}}}}, {}, 1);
  ExpectTheTruth();
}

// Equal chances show that it met the same bars, also where those lose nothing.
TEST_P(Selecting, ACappedAnswerIsTheSameAloneAndInAFullFrame) {
  using Answers = std::map<size_t, std::vector<std::pair<int64_t, int>>>;
  const auto search = [&](size_t first, size_t count, Answers& answers) {
    const auto keep = [&](size_t query, const Answer& answer) {
      for (const Hit& hit : answer.hits) answers[first + query].emplace_back(hit.id, hit.chance);
    };
    SearchBatch batch(*index().search.searcher, std::span(queries_).subspan(first, count), nullptr);
    while (!batch.finished()) index().search.RunRound(batch, keep, index().cost);
  };
  std::mt19937 random(5);
  const Matrix users = Normal(kMostQueries, random);
  for (uint32_t i = 0; i < kMostQueries; ++i) {
    Ask(0, {.cap = i % 2 == 0 ? Cap{kTopic, 5} : Cap{kLanguage, 15}});
    queries_.back().vector = RowOf(users, i);
  }
  Answers together;
  search(0, kMostQueries, together);
  Answers alone;
  for (size_t i = 0; i < kMostQueries; i += 31) {
    search(i, 1, alone);
    ASSERT_EQ(alone.at(i), together.at(i)) << i;
  }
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
  for (const auto& shard : index().search.shards) {
    std::vector<uint32_t> items;
    for (uint32_t item = 0; item < shard->size(); ++item) {
      if (std::ranges::count(ids, shard->ids()[item]) > 0) items.push_back(item);
    }
    shard->attributes().Change({{{items, changes.Select(std::vector<uint32_t>(items.size(), 0))}}});
  }
  changed.attributes = Changed(changed.attributes, rows, changes);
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

// The certificate needs to know how deep the answer lies.
TEST_P(Selecting, AReplicaCountsAllTheSeenItemsThatItLeavesOut) {
  Ask(0, {.seen = Bloom(std::span(Ranking(0)).first(10'000), 16 << 10)});
  SearchBatch batch(*index().search.searcher, queries_, nullptr);
  const std::string request = batch.Plan();
  const std::string reply = index().search.Scan(request, index().cost.scanned, batch.sections());
  std::string_view rest = reply;
  std::vector<Hit> hits;
  EXPECT_THAT(ConsumeHits(rest, hits).passed_over, testing::AllOf(testing::Ge(10'000), testing::Lt(15'000)));
  EXPECT_LT(hits.size(), 1000);
}

TEST_P(Selecting, ThePriceFollowsTheItemsThatAreScored) {
  const auto price = [&](Selection selection, uint32_t count = 200) {
    queries_.clear();
    selections_.clear();
    Ask(0, std::move(selection), {}, count);
    price_ = 0;
    Lost(std::make_shared<const IdSet>(), 0);
    return price_;
  };
  EXPECT_EQ(price({}), 0);
  const double cheap = price({{{.attribute = kDraw, .max = FloatValue(0.1)}}});
  const double each = cheap / ScoredEach();
  ASSERT_GT(each, 0);
  const auto times = [&](Selection selection, uint32_t count = 200) {
    const double own = price(std::move(selection), count);
    EXPECT_THAT(own / ScoredEach() / each, testing::AllOf(testing::Gt(0.5), testing::Lt(2))) << ScoredEach();
    return own / cheap;
  };
  EXPECT_LT(times({.cap = Cap{kLanguage, 4}}), 10);  // which its tiers make cheap
  EXPECT_GT(times({.cap = Cap{kLanguage, 4000}}, 2000), 4);
  EXPECT_GT(times({.cap = Cap{kTopic, 39}}, 2000), 30);
  EXPECT_GT(times({.cap = Cap{kCreator, 1}}, 2000), 30);
  // A dealt shard finds these, but need not score them.
  EXPECT_GT(price({.seen = Bloom(std::span(Ranking(0)).first(30'000), BloomFilter::kMostBytes)}), 30 * cheap);
}

}  // namespace
}  // namespace genpin
