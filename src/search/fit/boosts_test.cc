// Queries with boosts from plan to merge, beside brute force.
#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <random>

#include "absl/base/no_destructor.h"
#include "search/filter/test_attributes.h"
#include "search/filter/unreadable.h"
#include "search/fit/test_index.h"

namespace genpin {
namespace {

constexpr Eigen::Index kItems = 40'000;
constexpr Eigen::Index kDim = 64;
constexpr Eigen::Index kTopics = 40;
constexpr Eigen::Index kUsers = 4;

enum Attribute : uint8_t { kUploaded, kCreator, kQuality, kLikes };

// The best products are about 100, and e times as many items reach 5 less.
struct Catalog {
  explicit Catalog(Dealing dealing) {
    std::mt19937 random(5);
    std::normal_distribution<float> normal;
    const auto draw = [&](Eigen::Index rows) -> Matrix {
      return Matrix::NullaryExpr(rows, kDim, [&] { return normal(random); });
    };
    const auto below = [&](Value end) { return static_cast<Value>(random() % end); };
    const Matrix topics = draw(kTopics);
    Matrix items = draw(kItems);
    users = draw(kUsers) + topics.topRows(kUsers);
    std::array<std::vector<std::vector<Value>>, 4> columns;
    for (Eigen::Index item = 0; item < kItems; ++item) {
      const Value topic = below(kTopics);
      items.row(item) += topics.row(topic);
      columns[kUploaded].push_back({1'700'000'000 + below(1'000'000)});
      columns[kCreator].emplace_back(below(50) == 0 ? 0 : 1, (100 * topic) + (below(2) * below(90)));
      columns[kQuality].emplace_back(below(10) == 0 ? 0 : 1,
                                     FloatValue(static_cast<double>(below(1000)) / 1000));
      columns[kLikes].push_back({static_cast<Value>(std::exp(3 + (2 * normal(random))))});
    }
    AddColumn(attributes, "uploaded", pb::Attribute::INT64, columns[kUploaded]);
    AddColumn(attributes, "creator", pb::Attribute::INT64, columns[kCreator]);
    AddColumn(attributes, "quality", pb::Attribute::FLOAT, columns[kQuality]);
    AddColumn(attributes, "likes", pb::Attribute::INT64, columns[kLikes]);
    index.emplace(std::move(items),
                  TestIndex::Options{.users = users, .attributes = attributes, .dealing = dealing});
  }

  // As `items set` does. The sample does not learn of it.
  void Set(Attribute attribute, uint32_t row, const std::vector<Value>& values) {
    const pb::Attribute& column = attributes.schema[attribute];
    Attributes change;
    AddColumn(change, column.name(), column.type(), {values});
    attributes = Changed(attributes, {&row, 1}, change);
    const LoadedShard& shard = *index->search.shards[index->shard_of[row]];
    const auto item = std::ranges::find(shard.ids(), TestIndex::IdOf(row)) - shard.ids().begin();
    shard.attributes().Change({{{{static_cast<uint32_t>(item)}, change}}});
  }

  Matrix users;
  Attributes attributes;
  std::optional<TestIndex> index;
};

Boost Quality(float weight) { return {.weight = weight, .attribute = kQuality, .of_floats = true}; }
Boost Likes(float weight) { return {.weight = weight, .attribute = kLikes}; }
Boost Freshness(float weight) {
  return {.weight = weight, .attribute = kUploaded, .origin = 1'701'000'000, .half_life = 10'000};
}
Boost Followed(float weight) {
  return {.weight = weight, .when = {{.attribute = kCreator, .any_of = {7, 800, 2100}}}};
}

std::vector<Boosts> Kinds() {
  std::vector<Boosts> all;
  for (const float size : {1.F, 100.F, -1.F, -100.F}) {
    for (const Boost& boost :
         {Quality(8 * size), Likes(0.01F * size), Freshness(10 * size), Followed(40 * size)})
      all.push_back({boost});
  }
  all.push_back({Quality(8), Freshness(10), Followed(90), Likes(-0.02F)});
  all.push_back({{.weight = 1e-5F, .attribute = kUploaded}, {.weight = -17'000}});
  return all;
}

class Boosted : public testing::TestWithParam<Dealing> {
 protected:
  Catalog& catalog() {
    static absl::NoDestructor<std::map<Dealing, Catalog>> catalogs;
    return own_ ? *own_ : catalogs->try_emplace(GetParam(), GetParam()).first->second;
  }
  std::span<const float> Users(Eigen::Index first, Eigen::Index count = 1) {
    return {RowOf(catalog().users, first).data(), static_cast<size_t>(count * kDim)};
  }

  struct Scored {
    double score;
    int64_t row;
  };
  // The eligible items under the cap, best first.
  std::vector<Scored> Ranking(const Query& query) {
    const Selection& selection = *query.selection;
    const Attributes& attributes = catalog().attributes;
    Eigen::VectorXd products = catalog().index->Scores(query.vector.first(kDim));
    for (size_t first = kDim; first < query.vector.size(); first += kDim)
      products = products.cwiseMax(catalog().index->Scores(query.vector.subspan(first, kDim)));
    const IdSet excluded(query.excluded);
    std::vector<Scored> all;
    for (int64_t row = 0; row < kItems; ++row) {
      const std::optional<double> boost = BoostOf(selection.boosts, attributes, row);
      if (boost && Admits(selection.filter, attributes, row) && !excluded.contains(TestIndex::IdOf(row)))
        all.push_back({products[row] + *boost, row});
    }
    std::ranges::sort(all, std::greater(), &Scored::score);
    std::map<Value, uint32_t> counts;
    std::erase_if(all, [&](const Scored& one) {
      const std::span value = attributes.columns[kCreator][one.row];
      return selection.cap && !value.empty() && ++counts[value[0]] > selection.cap->most;
    });
    return all;
  }

  // The answer is the truth, but for a few items that a loose round may lose.
  TestIndex::Result Judge(Query query, const Selection& selection) {
    query.selection = &selection;
    const TestIndex::Result result = catalog().index->Search({&query, 1}).front();
    const std::vector<Scored> truth = Ranking(query);
    EXPECT_EQ(result.ids.size(), std::min<size_t>(query.count, truth.size()));
    EXPECT_EQ(IdSet(result.ids).size(), result.ids.size());
    EXPECT_TRUE(std::ranges::is_sorted(result.scores, std::greater()));
    size_t lost = 0;
    for (size_t rank = 0; rank < result.ids.size(); ++rank) {
      const double margin = 1e-3 + (1e-6 * std::abs(result.scores[rank]));
      const auto own = std::ranges::find(truth, TestIndex::RowOfId(result.ids[rank]), &Scored::row);
      if (own != truth.end()) EXPECT_NEAR(result.scores[rank], own->score, margin);
      EXPECT_TRUE(own != truth.end() || selection.cap);
      lost += result.scores[rank] + margin < truth[result.ids.size() - 1].score ? 1 : 0;
    }
    EXPECT_LE(lost, GetParam() == Dealing::kAtRandom ? 3 : 0);
    return result;
  }

  std::optional<Catalog> own_;  // for a test that changes it
};

TEST_P(Boosted, AnswersGoByTheWholeScore) {
  for (size_t kind = 0; const Boosts& boosts : Kinds()) {
    SCOPED_TRACE(kind);
    Judge({Users(static_cast<Eigen::Index>(kind++ % kUsers))}, {.boosts = boosts});
  }
}

TEST_P(Boosted, SoDoTheCapAndTheLadder) {
  for (size_t kind = 0; const Boosts& boosts : Kinds()) {
    SCOPED_TRACE(kind);
    const Query first{Users(static_cast<Eigen::Index>(kind++ % kUsers)), 400};
    const Selection selection{
        .filter = {{.attribute = kLikes, .min = 5}}, .cap = Cap{kCreator, 3}, .boosts = boosts};
    Judge({first.vector, 400, Judge(first, selection).ids}, selection);
  }
}

TEST_P(Boosted, AnItemHasItsBestVectorsScore) {
  std::vector<float> vectors(Users(0, 3).begin(), Users(0, 3).end());
  for (float& value : std::span(vectors).first(kDim)) value *= 0.8F;
  vectors.resize(4 * kDim);
  for (const Boosts& boosts : Kinds()) Judge({vectors}, {.boosts = boosts});
}

TEST_P(Boosted, EachVectorsOwnBestAreThoseWithTheirBoosts) {
  std::vector<float> vectors(Users(0, 2).begin(), Users(0, 2).end());
  for (float& value : std::span(vectors).first(kDim)) value /= 10;
  const Selection selection{.boosts = {Quality(8), Freshness(10)}};
  const Query query{.vector = vectors, .selection = &selection, .min_per_vector = 20};
  const std::vector<int64_t> ids = catalog().index->Search({&query, 1}).front().ids;
  const std::vector<Scored> own =
      Ranking({.vector = std::span(vectors).first(kDim), .selection = &selection});
  for (const Scored& one : std::span(own).first(20))
    EXPECT_THAT(ids, testing::Contains(TestIndex::IdOf(one.row)));
}

TEST_P(Boosted, AVectorOfZerosGoesByTheBoostsAlone) {
  const std::vector<float> zeros(kDim);
  for (const Boosts& boosts : Kinds()) Judge({zeros}, {.boosts = boosts});
}

TEST_P(Boosted, AValueThatIsRaisedFarAboveAllOthersIsFound) {
  own_.emplace(GetParam());
  Eigen::Index worst = 0;
  catalog().index->Scores(Users(0)).minCoeff(&worst);
  for (const double value : {100., 1e30, HUGE_VAL, -1e6}) {
    catalog().Set(kQuality, worst, {FloatValue(value)});
    const Selection selection{.boosts = {Quality(value > 0 ? 8 : -8), Freshness(3)}};
    EXPECT_EQ(Judge({Users(0)}, selection).ids.front(), TestIndex::IdOf(worst));
  }
}

TEST_P(Boosted, AnItemWithAnUnreadableValueHasNoScore) {
  own_.emplace(GetParam());
  const Selection selection{.boosts = {Likes(-0.01F)}};
  const int64_t best = Judge({Users(0)}, selection).ids.front();
  catalog().Set(kLikes, TestIndex::RowOfId(best), {kUnreadable.begin(), kUnreadable.end()});
  EXPECT_THAT(Judge({Users(0)}, selection).ids, testing::Not(testing::Contains(best)));
}

TEST_P(Boosted, AMildOneScoresFewMoreItems) {
  const auto scored = [&](const Boosts& boosts) {
    const Selection selection{.boosts = boosts};
    std::vector<Query> queries = QueriesOf(catalog().users);
    for (Query& query : queries) query.selection = &selection;
    TestIndex& index = *catalog().index;
    index.cost = {};
    index.Search(queries);
    return static_cast<double>(index.cost.scanned.exact);
  };
  const double plain = scored({});
  for (const Boost& boost : {Quality(8), Freshness(10), Followed(40)}) EXPECT_LT(scored({boost}), 2 * plain);
}

INSTANTIATE_TEST_SUITE_P(Dealings, Boosted, testing::Values(Dealing::kByRuns, Dealing::kAtRandom));

}  // namespace
}  // namespace genpin
