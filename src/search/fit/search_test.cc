// Whole searches against brute force. At the guaranteed chance, none of them should miss even one item.
#include <gmock/gmock.h>

#include "hwy/highway.h"
#include "search/fit/test_index.h"

namespace genpin {
namespace {

using testing::ElementsAre;

// Topics of 200 items, with a falling spectrum and unequal lengths.
Matrix Topical(Eigen::Index count, Eigen::Index dim) {
  const Matrix centres = Gaussians((count / 200) + 1, dim, 11);
  const Matrix lengths = (0.2F * Gaussians(count, 1, 12)).array().exp();
  const Eigen::RowVectorXf spectrum = Eigen::ArrayXf::LinSpaced(dim, 1, static_cast<float>(dim)).pow(-0.3F);
  Matrix items = Gaussians(count, dim, 13);
  for (Eigen::Index i = 0; i < count; ++i)
    items.row(i) = lengths(i) * (items.row(i) + centres.row(i / 200)).cwiseProduct(spectrum);
  return items;
}

// Each is the sum of one to eight items.
Matrix UsersOf(const Matrix& items, Eigen::Index count) {
  Matrix users = Matrix::Zero(count, items.cols());
  for (Eigen::Index user = 0; user < count; ++user) {
    for (Eigen::Index i = 0; i <= user % 8; ++i)
      users.row(user) += items.row((user * 7919 + i * 104729) % items.rows());
  }
  return users;
}

void ExpectNoMiss(TestIndex& index, std::span<const Query> queries, const IdSet& taken_down = IdSet()) {
  const auto results = index.Search(queries, std::make_shared<IdSet>(taken_down));
  for (size_t i = 0; i < queries.size(); ++i)
    EXPECT_EQ(index.Missed(queries[i], results[i], taken_down), 0) << i;
}

class SearchTest : public testing::Test {
 protected:
  const Matrix items_ = Topical(30'000, 64);
  const Matrix users_ = UsersOf(items_, 48);
};

TEST_F(SearchTest, FindsTheBestAndLooksLeaveMostItemsOut) {
  TestIndex index(items_, {.users = users_});
  ExpectNoMiss(index, QueriesOf(users_));
  EXPECT_GT(index.cost.scanned.sweeps, 0);
  EXPECT_LT(index.cost.scanned.exact, 1500 * users_.rows());
  index.cost = {};
  index.SearchSingly(QueriesOf(users_));
  EXPECT_LT(index.cost.scanned.rows + (kTileItems * index.cost.scanned.sweeps),
            items_.rows() * users_.rows() / 2);
}

TEST_F(SearchTest, TheSamplePassesOverMostOfACatalogThatIsTakenDown) {
  TestIndex index(items_, {});
  std::vector<int64_t> ids;
  for (int64_t row = 0; row < items_.rows(); ++row) {
    if (row % 10 != 0) ids.push_back(TestIndex::IdOf(row));
  }
  const auto taken_down = std::make_shared<const IdSet>(ids);
  const Searcher& searcher = *index.search.searcher;
  const SampleMask::Mask mask = searcher.MaskFor(taken_down);
  ASSERT_NE(mask, nullptr);
  const Eigen::VectorXf unit = users_.row(0).normalized();
  const std::span<const float> query(unit.data(), unit.size());
  const auto eligible = [&](int64_t id) {
    EXPECT_FALSE(taken_down->contains(id));
    return true;
  };
  const SampleQueries prepared = searcher.sample().Prepare(ViewOf(query, query.size()));
  EXPECT_NE(searcher.sample().CutAt({{160, 0}}, 1, query, prepared[0], eligible, mask.get()).threshold,
            kNoThreshold);
  ExpectNoMiss(index, QueriesOf(users_), *taken_down);

  // Another list of that length finds the mask of this one still in use.
  for (int64_t& id : ids) id = TestIndex::IdOf(TestIndex::RowOfId(id) - 1);
  ExpectNoMiss(index, QueriesOf(users_), IdSet(ids));
}

TEST_F(SearchTest, AShortTakedownListGetsAMaskOnlyOnceSearchesKeepMeetingIt) {
  TestIndex index(items_, {});
  const Searcher& searcher = *index.search.searcher;
  const std::vector queries(64, QueriesOf(users_)[0]);
  const auto search_beside = [&](std::span<const int64_t> ids) {
    const auto taken_down = std::make_shared<const IdSet>(ids);
    EXPECT_EQ(searcher.MaskFor(taken_down), nullptr);
    for (int batch = 0; batch < 8; ++batch)
      EXPECT_EQ(index.Missed(queries[0], index.Search(queries, taken_down)[0], *taken_down), 0);
    return searcher.MaskFor(taken_down);
  };
  const Matrix opposite = -users_.topRows(1);
  EXPECT_EQ(search_beside(index.Search(QueriesOf(opposite))[0].ids), nullptr);
  EXPECT_NE(search_beside(index.Search(queries)[0].ids), nullptr);
}

TEST_F(SearchTest, AnyCountWorksAndAShortAnswerIsTheHeadOfTheUsualOne) {
  TestIndex index(items_, {});
  for (const uint32_t count : {1, 201, 2000}) ExpectNoMiss(index, QueriesOf(users_, count));
  const auto usual = index.Search(QueriesOf(users_));
  const auto few = index.Search(QueriesOf(users_, 150));
  for (size_t i = 0; i < few.size(); ++i)
    EXPECT_EQ(few[i].ids, std::vector(&usual[i].ids[0], &usual[i].ids[150]));
}

TEST_F(SearchTest, ExcludingTheBest10000TakesOneRound) {
  TestIndex index(items_, {});
  const Eigen::VectorXd scores = index.Scores(RowOf(users_, 0));
  std::vector<int64_t> best(index.ids().begin(), index.ids().end());
  std::ranges::sort(best, std::greater(), [&](int64_t id) { return scores[TestIndex::RowOfId(id)]; });
  ExpectNoMiss(index, std::array{Query{RowOf(users_, 0), 200, std::span(best).first(10'000)}});
  EXPECT_EQ(index.cost.queries, 1);
}

TEST_F(SearchTest, ARequestIsAVectorAndAHeaderAndFurtherRoundsSaySo) {
  TestIndex index(items_, {});
  const Query query{RowOf(users_, 0)};
  SearchBatch batch(*index.search.searcher, {&query, 1}, nullptr);
  for (const Caution caution : {Caution::kFirstRound, Caution::kAnyLook}) {
    const std::string request = batch.Plan();
    ASSERT_EQ(request.size(), 12 + query.vector.size_bytes());
    // It has scanned nothing, so too few hits come.
    const auto job = ScanJob::Parse(request, index.dim());
    EXPECT_EQ(job->header(0).caution, caution);
    batch.Merge(std::array{ScanReply{std::array{0U, 1U, 2U, 3U}, job->Reply()}}, [](auto...) {});
  }
}

TEST_F(SearchTest, ExcludingAWholeAnswerTakesTheLooserBars) {
  TestIndex index(items_, {});
  const std::vector<int64_t> answer = index.Search(std::array{Query{RowOf(users_, 0)}})[0].ids;
  const std::array queries{Query{RowOf(users_, 0), 200, answer}, Query{RowOf(users_, 0)}};
  const auto job = ScanJob::Parse(SearchBatch(*index.search.searcher, queries, nullptr).Plan(), index.dim());
  EXPECT_EQ(job->header(0).caution, Caution::kAnyLook);
  EXPECT_EQ(job->header(1).caution, Caution::kFirstRound);
}

// Exclusions may come from earlier answers, and so know of the rotation.
TEST_F(SearchTest, AFirstRoundsThresholdIsTheSameWhateverItExcludes) {
  TestIndex index(items_, {});
  int first_rounds = 0;
  for (Eigen::Index user = 0; user < users_.rows(); ++user) {
    std::vector<Query> queries{{RowOf(users_, user)}};
    const std::vector<int64_t> answer = index.Search(queries)[0].ids;
    for (const size_t seen : {10, 20, 50, 199})
      queries.push_back({RowOf(users_, user), 200, std::span(answer).first(seen)});
    const auto job =
        ScanJob::Parse(SearchBatch(*index.search.searcher, queries, nullptr).Plan(), index.dim());
    for (size_t i = 1; i < queries.size(); ++i) {
      if (job->header(i).caution != Caution::kFirstRound) continue;
      ++first_rounds;
      EXPECT_EQ(job->header(i).threshold, job->header(0).threshold);
    }
    index.cost = {};
    ExpectNoMiss(index, queries);
    EXPECT_LE(index.cost.queries, queries.size() + 2) << "paging should seldom take a second round";
  }
  EXPECT_GT(first_rounds, users_.rows());
}

// An answer fails only if 11 of the items above its last are lost, and it is accepted only if those are few
// enough. So Markov's inequality leaves each look this chance, and the bars must be no tighter than those for
// it.
TEST_F(SearchTest, TheBarsKeepOneInAMillionAtAnyDepthThatIsAccepted) {
  TestIndex index(items_, {});
  const auto& shard = dynamic_cast<const Shard&>(*index.search.shards[0]);
  const LookPlan& plan = shard.codebook().plan();
  const std::vector<Query> queries = QueriesOf(users_);
  SearchBatch batch(*index.search.searcher, queries, nullptr);
  for (const double chance :
       {8.5e-7 * 11 / 1.05 / kMostFirstHead, 1.5e-7 * 11 / 1.05 / (2 * kMostHead * kLooks.size())}) {
    const auto job = ScanJob::Parse(batch.Plan(), index.dim());
    batch.Merge(std::array{ScanReply{std::array{0U, 1U, 2U, 3U}, job->Reply()}}, [](auto...) {});
    job->Prepare(shard.codebook());
    const PreparedQueries allowed(ViewOf(std::span(job->vector(0), users_.size()), index.dim()),
                                  shard.codebook().rotation(), plan,
                                  [&](size_t) { return chance / plan.miss_chance(); });
    size_t tighter = 0;
    for (size_t i = 0; i < queries.size(); ++i) {
      for (size_t look = 0; look < kLooks.size(); ++look) {
        for (int level = 0; plan.bars(look) && level < kBarLevels; ++level)
          tighter += job->prepared(shard.codebook(), i).coded->starts[look][level] >
                     allowed[i].coded->starts[look][level];
      }
    }
    EXPECT_EQ(tighter, 0) << chance;
  }
}

TEST_F(SearchTest, TakedownsOfAnyShareAreLeftOut) {
  TestIndex index(items_, {});
  for (const size_t left : {27'000, 3'000, 150, 0})
    ExpectNoMiss(index, QueriesOf(users_), IdSet(index.ids().subspan(left)));
}

TEST_F(SearchTest, HiddenItemsAreNeverScored) {
  TestIndex index(items_, {.shards = 1});
  const auto& shard = dynamic_cast<const Shard&>(*index.search.shards[0]);
  const IdSet taken_down(index.ids().subspan(150));
  const std::vector<Query> queries = QueriesOf(users_);
  SearchBatch batch(*index.search.searcher, queries, std::make_shared<IdSet>(taken_down));
  const auto job = ScanJob::Parse(batch.Plan(), shard.dim());
  const auto hidden = shard.Hide([&](int64_t id) { return taken_down.contains(id); });
  EXPECT_EQ(Scanner().Scan(shard, 0, shard.runs(), std::array{ScanReader{job.get(), &hidden}}).exact,
            150 * queries.size());
  batch.Merge(std::array{ScanReply{std::array{0U}, job->Reply()}},
              [](size_t, const Answer& answer) { EXPECT_EQ(answer.item_ids.size(), 150); });
  EXPECT_TRUE(batch.finished());
}

TEST_F(SearchTest, TheFloorHoldsOverTheShardsThatAreLeft) {
  TestIndex index(items_, {.shards = 64});
  for (const size_t left : {63, 20, 1}) {
    index.search.shards.resize(left);
    ExpectNoMiss(index, QueriesOf(users_));
    EXPECT_EQ(index.Search(QueriesOf(users_))[0].missing_shards.size(), 64 - left);
  }
}

TEST_F(SearchTest, AMalformedOrRepeatedReplyCoversNothing) {
  TestIndex index(items_.topRows(100), {.shards = 3});
  const Query query{RowOf(users_, 0)};
  SearchBatch batch(*index.search.searcher, {&query, 1}, nullptr);
  const auto job = ScanJob::Parse(batch.Plan(), index.dim());
  const auto& shard = dynamic_cast<const Shard&>(*index.search.shards[0]);
  Scanner().Scan(shard, 0, shard.runs(), std::array{ScanReader{job.get()}});
  const std::string reply = job->Reply();
  const std::array<uint32_t, 3> all{0, 1, 2};
  batch.Merge(std::array{ScanReply{std::span(all).first(1), reply}, ScanReply{std::span(all).first(2), reply},
                         ScanReply{std::span(all).last(1), std::string_view(reply).substr(1)}},
              [&](size_t, const Answer& answer) {
                EXPECT_THAT(answer.missing_shards, ElementsAre(1, 2));
                EXPECT_EQ(answer.item_ids.size(), shard.items().size());
              });
  EXPECT_TRUE(batch.finished());
  EXPECT_EQ(ScanJob::Parse("short", index.dim()), nullptr);
}

TEST_F(SearchTest, CopiesNearCopiesAndItemsThatEqualTheQuery) {
  Matrix items = items_;
  const Matrix noise = Gaussians(3000, items.cols(), 21);
  for (Eigen::Index i = 0; i < 3000; ++i) {
    items.row(i) = 3 * users_.row(0);
    items.row(3000 + i) = 3 * users_.row(8) + 1e-4F * noise.row(i);
  }
  items.middleRows(6000, users_.rows()) = users_;
  TestIndex index(items, {.users = users_});
  ExpectNoMiss(index, QueriesOf(users_));
}

TEST_F(SearchTest, ZeroTinyAndHugeVectors) {
  Matrix items = items_;
  items.topRows(5000).setZero();
  items.middleRows(5000, 5000) *= 1e-30F;
  items.middleRows(10'000, 100) *= 1e17F;
  Matrix users = users_;
  users.row(0).setZero();
  users.row(1) *= 1e-20F;
  users.row(2) *= 1e15F;
  TestIndex index(items, {.users = users});
  ExpectNoMiss(index, QueriesOf(users));
}

TEST_F(SearchTest, NegativeThresholdsAndALargeCommonPart) {
  TestIndex index(items_.array() + 30, {.users = users_});
  const Matrix users = users_.array() - 1;
  ExpectNoMiss(index, QueriesOf(users));
}

TEST_F(SearchTest, AnUnrepresentativeSampleOfUsersCostsNoRecall) {
  Matrix odd = Matrix::Zero(5000, items_.cols());
  odd.col(63).setOnes();
  TestIndex index(items_, {.users = odd});
  ExpectNoMiss(index, QueriesOf(users_));
}

TEST_F(SearchTest, AnExactSearchTakesNoLook) {
  TestIndex index(items_, {.miss_chance = 4});
  const std::vector<Query> queries = QueriesOf(users_);
  const auto results = index.Search(queries, nullptr, SearchBatch::Mode::kExact);
  for (size_t i = 0; i < queries.size(); ++i) EXPECT_EQ(index.Missed(queries[i], results[i]), 0);
  EXPECT_EQ(index.cost.scanned.lines, 0);
}

TEST_F(SearchTest, AMeanRecallIsReachedForOtherUsersWithLessWork) {
  const Matrix users = UsersOf(items_, 1200);
  TestIndex index(items_, {.users = users.topRows(1000), .mean_recall = 0.9});
  const Matrix others = users.bottomRows(200);
  const std::vector<Query> queries = QueriesOf(others);
  size_t missed = 0;
  for (size_t i = 0; const TestIndex::Result& result : index.Search(queries))
    missed += index.Missed(queries[i++], result);
  EXPECT_GT(missed, 0);
  EXPECT_LT(missed, 0.1 * 200 * 200);

  TestIndex guaranteed(items_, {.users = users});
  guaranteed.Search(queries);
  EXPECT_LT(index.cost.scanned.visits, guaranteed.cost.scanned.visits);
}

TEST_F(SearchTest, WithAMeanRecallASecondRoundIsRare) {
  const Matrix users = UsersOf(items_, 2000);
  TestIndex index(items_, {.users = users.topRows(1000), .mean_recall = 0.6});
  const Matrix others = users.bottomRows(1000);
  index.Search(QueriesOf(others));
  EXPECT_LT(index.cost.queries, 1010);
}

TEST(Searcher, PullsEndLevelsToTheUsualOneOnlyIfTheGenerationHasOne) {
  const Matrix row = Matrix::Ones(1, 8);
  const std::array<int64_t, 1> ids{1};
  const Items items = Items{.dim = 8, .rows = Flat(row), .ids = ids}.Regrouped(1);
  pb::SearchSettings settings;
  settings.set_mean_recall(0.9);
  const auto end_for = [&](int16_t own) {
    return Searcher({}, settings, Sample::Build(items, settings, 1).value()).EndLevelFor(own);
  };
  EXPECT_EQ(end_for(60), 60);
  settings.set_usual_end_level(80);
  EXPECT_EQ(end_for(60), 67);
  EXPECT_EQ(end_for(100), 93);
  EXPECT_EQ(end_for(kLevels), kLevels);
}

TEST_F(SearchTest, WithAMeanRecallTooAShortAnswerIsTheHeadOfTheUsualOneInAnyBatch) {
  const Matrix users = UsersOf(items_, 300);
  TestIndex index(items_, {.users = users, .mean_recall = 0.9});
  const auto usual = index.Search(QueriesOf(users));
  const auto few = index.SearchSingly(QueriesOf(users, 150));
  for (size_t i = 0; i < few.size(); ++i)
    EXPECT_EQ(few[i].ids, std::vector(&usual[i].ids[0], &usual[i].ids[150]));
}

TEST_F(SearchTest, EveryInstructionSetServesWhatAnyOtherLoaded) {
  TestIndex index(items_, {.users = users_});
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    ExpectNoMiss(index, QueriesOf(users_));
    TestIndex own(items_.topRows(6000), {.users = users_});
    hwy::SetSupportedTargetsForTest(0);
    ExpectNoMiss(own, QueriesOf(users_));
  }
}

// Embeddings with a raw attribute before them, which users ignore.
std::pair<Matrix, Matrix> WithAttribute(float scale, Eigen::Index user_count) {
  Matrix items = Gaussians(60'000, 8, 21) * Gaussians(8, 128, 22) / 32;
  items.col(0).setZero();
  Matrix users = UsersOf(items, user_count);
  items.col(0) = scale * Gaussians(items.rows(), 1, 23) / 11;
  return {std::move(items), std::move(users)};
}

TEST_F(SearchTest, AMeanRecallThatTheSampleCannotShowIsKeptByTheGuarantee) {
  EXPECT_EQ(TestIndex(items_, {.users = users_, .mean_recall = 0.99}).settings.mean_recall(), 0);
}

TEST(Search, AMeanRecallHoldsWhereOneCoordinateDwarfsTheRest) {
  const auto [items, users] = WithAttribute(10'000, 300);
  TestIndex index(items, {.users = users, .mean_recall = 0.97});
  const auto exact = index.Search(QueriesOf(users), nullptr, SearchBatch::Mode::kExact);
  size_t missed = 0;
  for (size_t i = 0; const TestIndex::Result& result : index.Search(QueriesOf(users))) {
    const float least = exact[i++].scores.back();
    missed += std::ranges::count_if(result.scores, [&](float score) { return score < least; });
  }
  EXPECT_LT(missed, 0.03 * 200 * 300);
}

TEST(Search, WhatAMeanRecallLosesDoesNotDependOnTheBatch) {
  const auto [items, users] = WithAttribute(3000, 300);
  TestIndex index(items, {.shards = 1, .users = users, .mean_recall = 0.8});
  ASSERT_GT(index.settings.mean_recall(), 0);
  const auto together = index.Search(QueriesOf(users));
  size_t differing = 0;
  for (size_t i = 0; const TestIndex::Result& alone : index.SearchSingly(QueriesOf(users)))
    differing += alone.ids != together[i++].ids ? 1 : 0;
  EXPECT_EQ(differing, 0);
}

TEST(Search, AMeanRecallMustBeANumberInItsRange) {
  for (const float mean_recall : {NAN, -1.F, 1.F})
    EXPECT_TRUE(absl::IsInvalidArgument(
        FitSearch("nowhere", {}, {.mean_recall = mean_recall}, [](auto...) {}).status()));
}

TEST_F(SearchTest, AZeroVectorIsCheapWhicheverCoordinateIsConstant) {
  for (const float constant : {0.F, 50.F}) {
    Matrix items = items_;
    items.col(0).setConstant(constant);
    TestIndex index(items, {});
    const Matrix zero = Matrix::Zero(1, items.cols());
    ExpectNoMiss(index, QueriesOf(zero));
    EXPECT_LT(index.cost.scanned.exact, items.rows() / 10) << constant;
  }
}

TEST_F(SearchTest, AZeroVectorGetsTheItemsThatSuitTheMostUsers) {
  Matrix items = items_;
  items.topRows(300).col(7).array() += 30;
  TestIndex index(items, {});
  const Matrix zero = Matrix::Zero(1, items.cols());
  EXPECT_THAT(index.Search(QueriesOf(zero))[0].ids, testing::Each(testing::Lt(TestIndex::IdOf(300))));
}

// The users are orthogonal to what all items share. Summed in float32, its rounding would decide their order.
TEST(Search, ItemsThatDifferByAMillionthOfTheirLengthAreRankedRightly) {
  const Eigen::RowVectorXf common = Gaussians(1, 128, 21).row(0).normalized();
  Matrix users = Gaussians(20, 128, 22);
  users -= (users * common.transpose()) * common;
  for (const float length : {1.F, 1e6F}) {
    Matrix items = (1e-7F * Gaussians(3000, 128, 23)).rowwise() + common;
    TestIndex index(length * items, {});
    ExpectNoMiss(index, QueriesOf(users));
  }
}

TEST(Search, AnyDimensionAndAnySize) {
  for (const auto& [count, dim] :
       {std::pair(1, 8), {150, 128}, {9000, 1}, {9000, 2}, {9000, 100}, {9000, 300}, {3000, 2048}}) {
    SCOPED_TRACE(dim);
    const Matrix items = Topical(count, dim);
    const Matrix users = UsersOf(items, 8);
    TestIndex index(items, {.shards = 3, .users = users});
    ExpectNoMiss(index, QueriesOf(users));
  }
}

}  // namespace
}  // namespace genpin
