// --mean-recall against brute force, on requests and items that its fit has not seen.
#include "search/fit/test_index.h"
#include "search/fresh/parts.h"

namespace genpin {
namespace {

constexpr float kPromised = 0.95F;
constexpr Eigen::Index kDim = 64;
constexpr Eigen::Index kTopics = 32;
constexpr Eigen::Index kSubtopics = 1024;
constexpr Eigen::Index kItems = 100'000;
constexpr Eigen::Index kFitted = 1000;
constexpr Eigen::Index kJudged = 64;

// Unit vectors, in topics that have subtopics.
Matrix Topical(Eigen::Index count, uint64_t seed) {
  const Matrix subtopics =
      Gaussians(kTopics, kDim, 1).replicate(kSubtopics / kTopics, 1) + 0.8F * Gaussians(kSubtopics, kDim, 5);
  Matrix rows =
      subtopics.replicate((count / kSubtopics) + 1, 1).topRows(count) + 0.8F * Gaussians(count, kDim, seed);
  rows.rowwise().normalize();
  return rows;
}

// The ids of the best items, where each has its highest score.
std::vector<int64_t> Best(const Matrix& items, const Query& query, const IdSet& taken_down = IdSet()) {
  const Eigen::VectorXf scores = (items * ViewOf(query.vector, kDim).transpose()).rowwise().maxCoeff();
  const IdSet excluded(query.excluded);
  std::vector<int64_t> ids;
  for (int64_t row = 0; row < items.rows(); ++row) {
    const int64_t id = TestIndex::IdOf(row);
    if (!excluded.contains(id) && !taken_down.contains(id)) ids.push_back(id);
  }
  std::ranges::partial_sort(ids, ids.begin() + query.count, std::greater(),
                            [&](int64_t id) { return scores[TestIndex::RowOfId(id)]; });
  ids.resize(query.count);
  return ids;
}

class MeanRecall : public testing::TestWithParam<Dealing> {
 protected:
  void Publish(const Matrix& users, size_t vectors = 1) {
    index_.emplace(items_.topRows(kItems),
                   TestIndex::Options{
                       .users = users, .vectors = vectors, .mean_recall = kPromised, .dealing = GetParam()});
    ASSERT_GT(index_->settings.mean_recall(), 0);
  }

  // Of the items from `first_row` on.
  double Recall(std::span<const Query> queries, const IdSet& taken_down = IdSet(), int64_t first_row = 0) {
    double due = 0;
    double found = 0;
    for (size_t i = 0; const auto& result : index_->Search(queries, std::make_shared<IdSet>(taken_down))) {
      const IdSet answer(result.ids);
      for (const int64_t id : Best(items_, queries[i++], taken_down)) {
        if (TestIndex::RowOfId(id) < first_row) continue;
        due += 1;
        found += answer.contains(id) ? 1 : 0;
      }
    }
    return found / due;
  }

  Matrix items_ = Topical(kItems, 2);
  const Matrix fitted_ = Topical(kFitted, 3);
  const Matrix judged_ = Topical(kJudged, 4);
  std::optional<TestIndex> index_;
};

INSTANTIATE_TEST_SUITE_P(, MeanRecall, testing::Values(Dealing::kByRuns, Dealing::kAtRandom));

TEST_P(MeanRecall, HoldsHoweverDeepARequestReaches) {
  Publish(fitted_);
  for (const uint32_t depth : {50, 200, 3000}) {
    std::vector<Query> queries = QueriesOf(judged_);
    std::vector<std::vector<int64_t>> seen;
    seen.reserve(queries.size());
    for (Query& query : queries) query.excluded = seen.emplace_back(Best(items_, {query.vector, depth}));
    EXPECT_GE(Recall(queries), kPromised) << "without the best " << depth;
  }
  for (const uint32_t count : {200, 500, 4000})
    EXPECT_GE(Recall(QueriesOf(judged_, count)), kPromised) << "of " << count;
}

TEST_P(MeanRecall, HoldsWhenTheBestItemsAreTakenDown) {
  Publish(fitted_);
  const Matrix few = judged_.topRows(kTopics);
  for (const uint32_t depth : {1, 50, 600}) {
    std::vector<int64_t> down;
    for (const Query& query : QueriesOf(few, depth))
      std::ranges::copy(Best(items_, query), std::back_inserter(down));
    EXPECT_GE(Recall(QueriesOf(few), IdSet(down)), kPromised) << "without the best " << depth;
  }
}

TEST_P(MeanRecall, AddedItemsAreAllFound) {
  constexpr Eigen::Index kAdded = 4000;
  items_ = Topical(kItems + kAdded, 2);
  Publish(fitted_);
  AddedRows rows;
  for (int64_t row = kItems; row < items_.rows(); ++row) {
    rows.ids.push_back(TestIndex::IdOf(row));
    std::ranges::copy(RowOf(items_, row), std::back_inserter(rows.vectors));
  }
  index_->search.shards.push_back(
      BuildPart(rows, {}, Codebook::Guaranteed(kDim, TestIndex::Options().seed, index_->settings).value())
          .value());
  EXPECT_EQ(Recall(QueriesOf(judged_), IdSet(), kItems), 1);
  // A lone query takes looks where a batch would sweep the tile.
  for (const Query& query : QueriesOf(judged_)) ASSERT_EQ(Recall({&query, 1}, IdSet(), kItems), 1);
}

TEST_P(MeanRecall, HoldsIfMostInterestsAreUnused) {
  constexpr Eigen::Index kInterests = 4;
  constexpr Eigen::Index kRequests = 256;  // The mean of 64 strays by most of the fit's margin.
  const Matrix topics = Gaussians(kTopics, kDim, 1);
  for (const float unused_length : {0.F, 1e-3F}) {
    // The unused ones are easy to search, and the used one, which mixes two topics, is not.
    Matrix users = unused_length * topics.row(0).replicate(kInterests * kFitted, 1);
    for (Eigen::Index user = 0; user < kFitted; ++user)
      users.row(user * kInterests) = fitted_.row(user) + fitted_.row((7 * user + 1) % kFitted);
    Publish(users, kInterests);
    const Matrix requests = ViewOf(Flat(users), kInterests * kDim).topRows(kRequests);
    EXPECT_GE(Recall(QueriesOf(requests)), kPromised) << unused_length;
  }
}

}  // namespace
}  // namespace genpin
