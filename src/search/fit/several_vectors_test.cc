// Queries with several vectors from plan to merge, beside brute force.
#include <gmock/gmock.h>

#include <map>

#include "absl/base/no_destructor.h"
#include "search/filter/test_attributes.h"
#include "search/fit/test_index.h"

namespace genpin {
namespace {

constexpr Eigen::Index kItems = 30'000;
constexpr Eigen::Index kDim = 48;
constexpr Eigen::Index kTopics = 30;

enum Attribute : uint8_t { kTopic, kCreator, kDraw };

struct Catalog {
  explicit Catalog(Dealing dealing) {
    Matrix items = Gaussians(kItems, kDim, 2);
    std::array<std::vector<std::vector<Value>>, 3> columns;
    for (Eigen::Index item = 0; item < kItems; ++item) {
      items.row(item) += topics.row(item % kTopics);
      columns[kTopic].push_back({item % kTopics});
      columns[kCreator].push_back({item % (40 * kTopics)});
      columns[kDraw].push_back({item % 997});
    }
    AddColumn(attributes, "topic", pb::Attribute::INT64, columns[kTopic]);
    AddColumn(attributes, "creator", pb::Attribute::INT64, columns[kCreator]);
    AddColumn(attributes, "draw", pb::Attribute::INT64, columns[kDraw]);
    index.emplace(std::move(items),
                  TestIndex::Options{.users = topics, .attributes = attributes, .dealing = dealing});
  }

  Matrix topics = Gaussians(kTopics, kDim, 1);
  Attributes attributes;
  std::optional<TestIndex> index;
};

class SeveralVectors : public testing::TestWithParam<Dealing> {
 protected:
  static Catalog& catalog() {
    static absl::NoDestructor<std::map<Dealing, Catalog>> catalogs;
    return catalogs->try_emplace(GetParam(), GetParam()).first->second;
  }
  static TestIndex& index() { return *catalog().index; }

  // Each a little shorter than the last.
  static Matrix Interests(Eigen::Index count, Eigen::Index user) {
    Matrix vectors = Gaussians(count, kDim, 100 + user);
    for (Eigen::Index i = 0; i < count; ++i) {
      vectors.row(i) += catalog().topics.row((user + i) % kTopics);
      vectors.row(i) /= 1 + (static_cast<float>(i) / 10);
    }
    return vectors;
  }

  static std::set<int64_t> Truth(const Query& query, const Matrix& scores, const IdSet& taken_down) {
    const Selection selection = query.selection == nullptr ? Selection() : *query.selection;
    const IdSet excluded(query.excluded);
    std::vector<int64_t> rows;
    for (int64_t row = 0; row < kItems; ++row) {
      const int64_t id = TestIndex::IdOf(row);
      if (!excluded.contains(id) && !taken_down.contains(id) &&
          Admits(selection.filter, catalog().attributes, row))
        rows.push_back(row);
    }
    std::set<int64_t> ids;
    for (Eigen::Index i = 0; i < scores.cols(); ++i) {
      const auto end = rows.begin() + std::min<ptrdiff_t>(query.min_per_vector, std::ssize(rows));
      std::ranges::partial_sort(rows, end, std::greater(), [&](int64_t row) { return scores(row, i); });
      std::transform(rows.begin(), end, std::inserter(ids, ids.end()), TestIndex::IdOf);
    }
    const Eigen::VectorXf highest = scores.rowwise().maxCoeff();
    std::ranges::sort(rows, std::greater(), [&](int64_t row) { return highest[row]; });
    std::map<Value, uint32_t> counts;
    for (const int64_t row : rows) {
      if (ids.size() == query.count) break;
      const auto& cap = selection.cap;
      if (!cap || ++counts[catalog().attributes.columns[cap->attribute][row][0]] <= cap->most)
        ids.insert(TestIndex::IdOf(row));
    }
    return ids;
  }

  static TestIndex::Result Check(const Query& query, std::span<const int64_t> taken_down = {}) {
    const auto down = std::make_shared<const IdSet>(taken_down);
    const TestIndex::Result result = index().Search({&query, 1}, down)[0];
    const Matrix scores = index().items() * ViewOf(query.vector, kDim).transpose();
    std::set<int64_t> lacking = Truth(query, scores, *down);
    EXPECT_EQ(std::set(result.ids.begin(), result.ids.end()).size(), lacking.size());
    EXPECT_EQ(result.vector_index.size(), lacking.size());
    EXPECT_TRUE(std::ranges::is_sorted(result.scores, std::greater()));
    for (size_t i = 0; i < result.vector_index.size(); ++i) {
      const auto own = scores.row(TestIndex::RowOfId(result.ids[i]));
      EXPECT_NEAR(result.scores[i], own.maxCoeff(), 1e-3);
      EXPECT_NEAR(result.scores[i], own[result.vector_index[i]], 1e-3);
      EXPECT_FALSE(down->contains(result.ids[i]) || std::ranges::count(query.excluded, result.ids[i]) > 0);
      lacking.erase(result.ids[i]);
    }
    EXPECT_LE(lacking.size(), std::max(query.count / 20, 2U));
    return result;
  }
};

TEST_P(SeveralVectors, AnItemHasItsHighestScore) {
  for (Eigen::Index user = 0; const Eigen::Index vectors : {2, 3, 4, 4, 4, 16}) {
    const Matrix interests = Interests(vectors, user++);
    for (const uint32_t count : {40, 200, 2000}) Check({Flat(interests), count});
  }
}

// One of them may lose an item that the others find.
TEST_P(SeveralVectors, AlikeVectorsGiveAnItemOnceAndWithItsHighestScore) {
  for (Eigen::Index user = 0; user < 20; ++user) {
    Matrix alike = Interests(1, user).replicate(4, 1) + (0.05F * Gaussians(4, kDim, user));
    alike.row(3) = alike.row(1);
    EXPECT_THAT(Check({Flat(alike)}).vector_index, testing::Each(testing::Lt(3)));
    Check({.vector = Flat(alike), .min_per_vector = 50});
  }
}

TEST_P(SeveralVectors, TheyShareOneThreshold) {
  const auto hits = [](std::span<const float> vectors) {
    SearchBatch batch(*index().search.searcher, std::array{Query{vectors}}, nullptr);
    const std::string request = batch.Plan();
    ScanStats stats;
    const std::string bytes = index().search.Scan(request, stats, batch.sections());
    std::vector<Hit> all;
    for (std::string_view reply = bytes; !reply.empty();) ConsumeHits(reply, all);
    return all.size();
  };
  Matrix interests = Interests(8, 0);
  interests.rowwise().normalize();
  EXPECT_LT(hits(Flat(interests)), 3 * hits(RowOf(interests, 0)));
}

TEST_P(SeveralVectors, AWeakVectorGetsItsOwnBest) {
  for (Eigen::Index user = 0; user < 4; ++user) {
    Matrix interests = Interests(4, user);
    interests.row(2) /= user == 0 ? 1e6F : 3;
    EXPECT_EQ(std::ranges::count(Check({Flat(interests)}).vector_index, 2), 0);
    for (const auto& [count, each] : {std::pair{200U, 30U}, {200, 50}, {200, 1}, {40, 10}, {2000, 400}})
      Check({.vector = Flat(interests), .count = count, .min_per_vector = each});
  }
}

// Alike vectors lose an item together, and each may then reserve another wrong one.
TEST_P(SeveralVectors, ReservedPlacesTakeStrictBars) {
  const Matrix interests = Interests(4, 0);
  SearchBatch batch(*index().search.searcher,
                    std::array{Query{.vector = Flat(interests), .min_per_vector = 5}}, nullptr);
  const auto job = ScanJob::Parse(batch.Plan(), kDim);
  ASSERT_EQ(job->size(), 4);
  for (size_t i = 0; i < job->size(); ++i) EXPECT_EQ(job->header(i).caution, Caution::kAnyLook);
}

// Exclusions could otherwise choose which of the rankings is the deep one.
TEST_P(SeveralVectors, EachOwnRankingHasOnlyItsPartOfTheDepth) {
  const Matrix interests = Interests(4, 0);
  for (const uint64_t passed_over : {(kMostHead / 8) - 16, (kMostHead / 8) - 15}) {
    SearchBatch batch(*index().search.searcher,
                      std::array{Query{.vector = Flat(interests), .min_per_vector = 5}}, nullptr);
    const std::string request = batch.Plan();
    ScanStats ignored;
    const std::string scanned = index().search.Scan(request, ignored, batch.sections());
    std::string_view rest = scanned;
    std::vector<Hit> hits;
    const Extent extent = ConsumeHits(rest, hits);
    std::string reply;
    AppendHits(reply, hits, {extent.threshold, passed_over});
    reply += rest;
    batch.Merge(std::array{ScanReply{std::array{0U, 1U, 2U, 3U}, reply}}, [](size_t, const Answer&) {});
    EXPECT_EQ(batch.finished(), passed_over + 5 + 11 <= kMostHead / 8) << passed_over;
  }
}

TEST_P(SeveralVectors, PagesAndTakedownsAreLeftOut) {
  const Matrix interests = Interests(4, 5);
  for (const uint32_t each : {0, 30}) {
    std::vector<int64_t> seen;
    for (int page = 0; page < 4; ++page) {
      Check({.vector = Flat(interests), .min_per_vector = each}, seen);
      const Query query{.vector = Flat(interests), .excluded = seen, .min_per_vector = each};
      std::ranges::copy(Check(query).ids, std::back_inserter(seen));
    }
  }
}

TEST_P(SeveralVectors, AShardThatIsLostBetweenRoundsIsMissingForEveryVector) {
  const Matrix interests = Interests(4, 6);
  LocalSearch& search = index().search;
  std::vector<int64_t> lost_ids;
  for (int64_t row = 0; row < kItems; ++row) {
    if (index().shard_of[row] == 3) lost_ids.push_back(TestIndex::IdOf(row));
  }
  for (const uint32_t each : {0, 30}) {
    const Query query{.vector = Flat(interests), .min_per_vector = each};
    std::set<int64_t> lacking = Truth(query, index().items() * interests.transpose(), IdSet(lost_ids));
    const auto check = [&](size_t, const Answer& answer) {
      EXPECT_THAT(answer.missing_shards, testing::ElementsAre(3));
      for (const int64_t id : answer.item_ids) {
        EXPECT_NE(index().shard_of[TestIndex::RowOfId(id)], 3);
        lacking.erase(id);
      }
    };
    // Only that shard answers the first round, which is too few, and then only the others do.
    LocalSearch lost{std::move(search.searcher)};
    lost.shards.push_back(std::move(search.shards.back()));
    search.shards.pop_back();
    SearchBatch batch(*lost.searcher, {&query, 1}, nullptr);
    lost.RunRound(batch, check, index().cost);
    search.searcher = std::move(lost.searcher);
    while (!batch.finished()) search.RunRound(batch, check, index().cost);
    search.shards.push_back(std::move(lost.shards[0]));
    EXPECT_LE(lacking.size(), 10);
  }
}

TEST_P(SeveralVectors, FiltersAndCapsApplyToTheWholeAnswer) {
  for (Eigen::Index user = 0; user < 3; ++user) {
    const Matrix interests = Interests(4, user);
    for (const Value draws : {500, 30, 2, -1}) {
      const Selection filtered{.filter = {{.attribute = kDraw, .max = draws}}};
      for (const uint32_t each : {0, 30})
        Check({.vector = Flat(interests), .selection = &filtered, .min_per_vector = each});
    }
    for (const Cap cap : {Cap{kCreator, 1}, {kTopic, 10}, {kTopic, 2}}) {
      const Selection capped{.cap = cap};
      const std::vector<int64_t> page = Check({.vector = Flat(interests), .selection = &capped}).ids;
      Check({.vector = Flat(interests), .excluded = page, .selection = &capped});
    }
  }
}

TEST_P(SeveralVectors, VectorsOfZerosScoreEveryItemZero) {
  Matrix interests = Interests(3, 0);
  interests.row(0).setZero();
  Check({Flat(interests)});
  // Its own best are any items. So are the answer's last, if the others score too few above zero.
  const Selection one_topic{.filter = {{.attribute = kTopic, .any_of = {7}}}};
  interests.bottomRows(2) = -catalog().topics.row(7).replicate(2, 1);
  for (const Matrix& vectors : {interests, Matrix(0 * interests)}) {
    for (const uint32_t each : {0, 30}) {
      const Query query{.vector = Flat(vectors), .selection = &one_topic, .min_per_vector = each};
      const TestIndex::Result result = index().Search({&query, 1})[0];
      EXPECT_EQ(std::set(result.ids.begin(), result.ids.end()).size(), 200);
      EXPECT_THAT(result.scores, testing::Each(0));
    }
  }
}

TEST_P(SeveralVectors, CopiesAndZerosAreNotScannedAndReserveNothing) {
  const Matrix two = Interests(2, 0);
  Matrix six = Matrix::Zero(6, kDim);
  six.middleRows(1, 2) = six.bottomRows(2) = two;
  const Query query{.vector = Flat(six), .min_per_vector = 30};
  const Query bare{.vector = Flat(two), .min_per_vector = 30};
  const Searcher& searcher = *index().search.searcher;
  EXPECT_TRUE(SearchBatch(searcher, {&query, 1}, nullptr).Plan() ==
              SearchBatch(searcher, {&bare, 1}, nullptr).Plan());
  const TestIndex::Result result = index().Search({&query, 1})[0];
  EXPECT_EQ(result.ids, Check(bare).ids);
  EXPECT_EQ(std::set(result.vector_index.begin(), result.vector_index.end()), (std::set<uint8_t>{1, 2}));
  Check({Flat(Matrix(two.row(0).replicate(3, 1)))});
}

TEST_P(SeveralVectors, AReservedItemScoresNoLessThanAVectorOfZerosGivesIt) {
  const Selection one_topic{.filter = {{.attribute = kTopic, .any_of = {7}}}};
  Matrix vectors = Matrix::Zero(3, kDim);
  vectors.row(2) = -catalog().topics.row(7).normalized();
  vectors.row(0) = catalog().topics.row(8) - (catalog().topics.row(8).dot(vectors.row(2)) * vectors.row(2));
  const Query query{.vector = Flat(vectors), .selection = &one_topic, .min_per_vector = 60};
  EXPECT_EQ(index().Search({&query, 1})[0].scores.back(), 0);
}

TEST_P(SeveralVectors, OnlyTheQueriesThatAskGetTheirItemsVectors) {
  const Matrix interests = Interests(3, 1);
  const Selection rare{.filter = {{.attribute = kDraw, .max = 9}}};
  const std::array queries{Query{.vector = Flat(interests), .min_per_vector = 60, .item_vectors = true},
                           Query{Flat(interests)},
                           Query{.vector = RowOf(interests, 0), .selection = &rare, .item_vectors = true},
                           Query{.vector = RowOf(interests, 1), .count = 7, .item_vectors = true}};
  for (size_t i = 0; const TestIndex::Result& result : index().Search(queries)) {
    const Query& query = queries[i++];
    ASSERT_EQ(result.item_vectors.size(), query.item_vectors ? query.count * kDim : 0);
    const MatrixView rows = ViewOf(result.item_vectors, kDim);
    for (Eigen::Index rank = 0; rank < rows.rows(); ++rank)
      EXPECT_TRUE(rows.row(rank).isApprox(index().items().row(TestIndex::RowOfId(result.ids[rank])), 2e-4F));
  }
}

TEST_P(SeveralVectors, AMeanRecallHoldsForThemToo) {
  constexpr Eigen::Index kUsers = 50;
  const Matrix vectors = catalog().topics.replicate(40, 1) + Gaussians(40 * kTopics, kDim, 3);
  TestIndex hasty(index().items(), {.users = vectors, .mean_recall = 0.9F, .dealing = GetParam()});
  ASSERT_GT(hasty.settings.mean_recall(), 0);
  size_t found = 0;
  for (Eigen::Index user = 0; user < kUsers; ++user) {
    const Query query{Flat(vectors).subspan(4 * user * kDim, 4 * kDim)};
    const auto truth = Truth(query, hasty.items() * vectors.middleRows(4 * user, 4).transpose(), IdSet());
    found += std::ranges::count_if(hasty.Search({&query, 1})[0].ids,
                                   [&](int64_t id) { return truth.contains(id); });
  }
  EXPECT_GE(found, 180 * kUsers);
}

TEST(SiblingQueries, RefusesAMalformedSection) {
  const auto parses = [](std::vector<std::pair<uint32_t, std::vector<float>>> families, char hits = 0) {
    SectionsBuilder sections;
    for (const auto& [first, scales] : families) {
      std::string bytes(1, hits);
      Append(bytes, scales.data(), scales.size());
      sections.AddEntry(SectionId::kSiblings, {first, bytes});
    }
    return SiblingQueries::Parse(std::move(sections).Build(), 20).has_value();
  };
  EXPECT_TRUE(parses({{0, {1, 0}}, {18, {0.5F, 1}}}));
  EXPECT_FALSE(parses({{0, {1, 0}}}, 2));
  EXPECT_FALSE(parses({{19, {1, 1}}}));
  EXPECT_FALSE(parses({{0, {1, 1}}, {1, {1, 1}}}));
  EXPECT_FALSE(parses({{0, {1, NAN}}}));
  EXPECT_FALSE(parses({{0, std::vector<float>(17, 1)}}));
}

INSTANTIATE_TEST_SUITE_P(, SeveralVectors, testing::Values(Dealing::kByRuns, Dealing::kAtRandom));

}  // namespace
}  // namespace genpin
