// Queries with many exclusions, on an index that was dealt at random. GENPIN_PLANTED_SEEDS asks for more
// seeds, and a summary.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "absl/strings/str_format.h"
#include "search/filter/test_attributes.h"
#include "search/fit/test_index.h"

namespace genpin {
namespace {

constexpr uint32_t kCount = 1000;

struct FirstRound {
  QueryHeader header;
  size_t section_bytes = 0;
};

FirstRound FirstRoundOf(const TestIndex& index, const Query& query) {
  SearchBatch batch(*index.search.searcher, {&query, 1}, nullptr);
  const std::string request = batch.Plan();
  FirstRound round;
  std::string_view rest = request;
  Consume(rest, &round.header);
  for (const auto [unused, bytes] : batch.sections().Entries(SectionId::kSelection))
    round.section_bytes += bytes.size();
  return round;
}

std::string BloomOf(std::span<const int64_t> ids) {
  std::string bitset(BloomFilter::kBlockBytes * (1 + (ids.size() / 16)), 0);
  for (const int64_t id : ids) BloomFilter::Insert(id, bitset);
  return bitset;
}

class LadderTest : public testing::Test {
 protected:
  static constexpr int kItems = 60'000;
  static constexpr Cap kCap{.attribute = 0, .most = 3};

  // One creator has a twentieth of the items, and each other about six.
  static Value CreatorOf(int64_t row) { return row % 20 == 0 ? 0 : row % 10'007; }
  static TestIndex& Index() {
    static TestIndex index = [] {
      std::vector<std::vector<Value>> creators(kItems);
      for (int row = 0; row < kItems; ++row) creators[row] = {CreatorOf(row)};
      TestIndex::Options options{.shards = 128, .dealing = Dealing::kAtRandom};
      AddColumn(options.attributes, "creator", pb::Attribute::INT64, creators);
      return TestIndex(Gaussians(kItems, 24, 1), options);
    }();
    return index;
  }

  // All ids, best first.
  std::vector<int64_t> Ranking(size_t user) const {
    const Eigen::VectorXd scores = Index().Scores(RowOf(users_, user));
    std::vector<int64_t> ids(kItems);
    std::iota(ids.begin(), ids.end(), 0);
    std::ranges::sort(ids, std::greater(), [&](int64_t row) { return scores[row]; });
    std::ranges::transform(ids, ids.begin(), TestIndex::IdOf);
    return ids;
  }
  // So many of the best four times as many.
  std::vector<int64_t> SomeOf(std::span<const int64_t> ranking, size_t count) {
    std::vector<int64_t> ids;
    std::ranges::sample(ranking.first(count * (1 + (random_() % 4))), std::back_inserter(ids),
                        static_cast<ptrdiff_t>(count), random_);
    return ids;
  }

  const Matrix users_ = Gaussians(6, 24, 2);
  std::mt19937_64 random_{1};
};

// The proof needs that.
TEST_F(LadderTest, ExclusionsOnlyChooseAmongAFewLooseRounds) {
  const std::vector<int64_t> ranking = Ranking(0);
  for (const std::optional<Cap> cap : {std::optional<Cap>(), {kCap}}) {
    std::set<std::pair<float, int>> rounds;
    int loose = 0;
    for (size_t seen = 1; seen < 3000; seen += 5) {
      const std::vector<int64_t> ids = SomeOf(ranking, seen);
      const std::string bitset = seen % 2 == 0 ? BloomOf(ids) : "";
      const Selection selection{.cap = cap, .seen = BloomFilter(bitset)};
      const Query query{RowOf(users_, 0), kCount, std::span(ids).first(bitset.empty() ? seen : 0),
                        &selection};
      const QueryHeader header = FirstRoundOf(Index(), query).header;
      if (header.caution != Caution::kLoose) continue;
      ++loose;
      rounds.emplace(header.threshold, header.extra_depth);
    }
    EXPECT_GT(loose, 10 * kRungs);
    EXPECT_LE(rounds.size(), kRungs + 1);
  }
}

TEST_F(LadderTest, SeenListsAndBloomFiltersTakeOneLooseRoundUnderACap) {
  for (size_t user = 0; std::cmp_less(user, users_.rows()); ++user) {
    const std::vector<int64_t> ranking = Ranking(user);
    const std::vector<int64_t> ids = SomeOf(ranking, 1000);
    const std::string bitset = user % 2 == 0 ? BloomOf(ids) : "";
    const Selection selection{.cap = kCap, .seen = BloomFilter(bitset)};
    const Query query{RowOf(users_, user), kCount, std::span(ids).first(bitset.empty() ? ids.size() : 0),
                      &selection};
    const FirstRound first = FirstRoundOf(Index(), query);
    EXPECT_EQ(first.header.caution, Caution::kLoose);
    EXPECT_LT(first.section_bytes, 100)
        << "replicas would pass seen hits over, and leave their chances unknown";

    Index().cost = {};
    const std::vector<int64_t> answer = Index().Search({&query, 1})[0].ids;
    EXPECT_EQ(Index().cost.queries, 1);
    const IdSet excluded(query.excluded);
    const IdSet served(answer);
    std::map<Value, uint32_t> counts;
    size_t best = 0;
    size_t lacking = 0;
    for (const int64_t id : ranking) {
      const bool belongs = best < kCount && !excluded.contains(id) && !selection.seen.contains(id) &&
                           ++counts[CreatorOf(TestIndex::RowOfId(id))] <= kCap.most;
      best += belongs ? 1 : 0;
      lacking += belongs && !served.contains(id) ? 1 : 0;
    }
    EXPECT_EQ(answer.size(), kCount);
    EXPECT_LT(lacking, FatalFor(kCount));
  }
}

// More of one creator's items are excluded than a value has spares.
TEST_F(LadderTest, AShortAnswerRanksAllThatALightCapSkips) {
  const Selection selection{.cap = kCap};
  for (size_t user = 0; std::cmp_less(user, users_.rows()); ++user) {
    std::vector<int64_t> seen = Ranking(user);
    std::erase_if(seen, [](int64_t id) { return CreatorOf(TestIndex::RowOfId(id)) != 0; });
    const Query query{RowOf(users_, user), 200, std::span(seen).first(SpareOfAValue(kCap.most) + 2),
                      &selection};
    EXPECT_EQ(FirstRoundOf(Index(), query).header.caution, Caution::kLoose);
    Index().cost = {};
    Index().Search({&query, 1});
    EXPECT_EQ(Index().cost.queries, 1);
  }
}

// The threshold bears these exclusions, but so many hits would fail the tally.
TEST_F(LadderTest, AShortAnswerThatLiesTooDeepForTheTallyIsStrictAtOnce) {
  TestIndex::Options options{.dealing = Dealing::kAtRandom};
  AddColumn(options.attributes, "creator", pb::Attribute::INT64, std::vector<std::vector<Value>>(kItems));
  TestIndex index(Gaussians(kItems, 8, 1), options);
  const Matrix users = Gaussians(60, 8, 2);
  const Selection selection{.cap = kCap};
  int second_rounds = 0;
  for (Query query : QueriesOf(users)) {
    const std::vector<int64_t> page = index.Search({&query, 1})[0].ids;
    query.excluded = std::span(page).first(90);
    query.selection = &selection;
    index.cost = {};
    index.Search({&query, 1});
    second_rounds += index.cost.queries > 1 ? 1 : 0;
  }
  EXPECT_LE(second_rounds, 1);
}

// The mean recall of a short answer allows for one loose round only.
TEST_F(LadderTest, ShortCountsHaveNone) {
  const std::vector<int64_t> ranking = Ranking(0);
  for (const uint32_t count : {1, 200}) {
    const Query query{RowOf(users_, 0), count, std::span(ranking).first(300)};
    EXPECT_EQ(FirstRoundOf(Index(), query).header.caution, Caution::kAnyLook);
  }
}

constexpr int kDim = 128;
constexpr int kQueries = 8;
constexpr int kEach = 2000;

// Query i is axis i. Its items' scores fall very slowly, so all of them barely reach any threshold, at about
// `cosine`. They lie in sets of copies, which a group loses together.
Matrix PlantedItems(float cosine) {
  const Matrix noise = Gaussians(kQueries * kEach, kDim - kQueries, 1);
  Matrix items = Matrix::Zero(kQueries * kEach, kDim);
  for (int row = 0; row < items.rows(); ++row) {
    const int query = row / kEach;
    const int i = row % kEach;
    const int sets = std::array{1, 3, 20, kEach}[query % 4];
    // Half of the queries have only a quarter of their items at risk.
    const bool risky = query < 4 || i % 4 == 0;
    const float score = 0.5F - (1e-6F * static_cast<float>(i));
    const float across = score * std::sqrt((1 / (cosine * cosine)) - 1) * (risky ? 1 : 0.05F);
    items(row, query) = score;
    items.row(row).tail(kDim - kQueries) = across * noise.row((query * kEach) + (i % sets)).normalized();
  }
  return items;
}

class PlantedPages : public testing::TestWithParam<float> {};
INSTANTIATE_TEST_SUITE_P(Cosines, PlantedPages, testing::Values(0.35F, 0.5F, 0.7F));

// What a page has lost stays eligible, so the next ones would lose it again, and more.
TEST_P(PlantedPages, EachKeepsTheFloorWhenItExcludesTheRealEarlierAnswers) {
  const char* const asked = std::getenv("GENPIN_PLANTED_SEEDS");
  const int seeds = asked == nullptr ? 2 : std::stoi(asked);
  const Matrix items = PlantedItems(GetParam());
  const Matrix vectors = Matrix::Identity(kQueries, kDim);
  int pages = 0;
  int loose = 0;
  int lacking_any = 0;
  int most_lacking = 0;
  for (int seed = 1; seed <= seeds; ++seed) {
    TestIndex index(items, {.shards = 128,
                            .seed = static_cast<uint64_t>(seed),
                            .sample_seed = static_cast<uint64_t>(seed % 5),
                            .dealing = Dealing::kAtRandom});
    for (Query query : QueriesOf(vectors, seed % 2 == 0 ? 400 : 600)) {
      std::vector<int64_t> seen;
      std::set<int64_t> left;  // of the query's items, so best first
      const int64_t first = kEach * (query.vector.data() - vectors.data()) / kDim;
      for (int64_t row = first; row < first + kEach; ++row) left.insert(TestIndex::IdOf(row));
      while (seen.size() + query.count <= kEach * 3 / 4) {
        query.excluded = seen;
        const std::vector<int64_t> page = index.Search({&query, 1})[0].ids;
        const int64_t last = *std::next(left.begin(), query.count - 1);
        const auto right =
            std::ranges::count_if(page, [&](int64_t id) { return id <= last && left.erase(id); });
        const auto lacking = static_cast<int>(query.count - right);
        ASSERT_LT(lacking, FatalFor(query.count)) << "seed " << seed << ", after " << seen.size();
        ++pages;
        loose += !seen.empty() && FirstRoundOf(index, query).header.caution == Caution::kLoose ? 1 : 0;
        lacking_any += lacking > 0 ? 1 : 0;
        most_lacking = std::max(most_lacking, lacking);
        for (const int64_t id : page) left.erase(id);
        seen.insert(seen.end(), page.begin(), page.end());
      }
    }
  }
  if (asked != nullptr) {
    absl::PrintF("%d pages, %d of them on the ladder; %d lacked an item, and none more than %d\n", pages,
                 loose, lacking_any, most_lacking);
  }
  EXPECT_GT(loose, 0);
}

}  // namespace
}  // namespace genpin
