// Which round follows which, on an index that was dealt at random.
#include <gmock/gmock.h>

#include "search/fit/test_index.h"

namespace genpin {
namespace {

using testing::ElementsAre;

class RoundsTest : public testing::Test {
 protected:
  static TestIndex& Index() {
    static TestIndex index(Gaussians(40'000, 24, 1), {.shards = 4, .dealing = Dealing::kAtRandom});
    return index;
  }

  static QueryHeader HeaderOf(std::string_view request) {
    QueryHeader header;
    Consume(request, &header);
    return header;
  }

  struct Played {
    QueryHeader header;
    SearchBatch::Setbacks setbacks;
  };
  // One round of a single query. `edit` may change the reply, which is said to cover `shards`.
  Played Play(SearchBatch& batch, const std::function<void(std::vector<Hit>&, Extent&)>& edit = {},
              const std::vector<uint32_t>& shards = {0, 1, 2, 3}) {
    const std::string request = batch.Plan();
    ScanStats ignored;
    const std::string scanned = Index().search.Scan(request, ignored);
    std::string_view rest = scanned;
    std::vector<Hit> hits;
    Extent extent = ConsumeHits(rest, hits);
    if (edit) edit(hits, extent);
    std::string reply;
    AppendHits(reply, hits, extent);
    const auto keep = [&](size_t, const Answer& answer) {
      result_ = {{answer.item_ids.begin(), answer.item_ids.end()},
                 {answer.scores.begin(), answer.scores.end()}};
    };
    return {HeaderOf(request), batch.Merge(std::array{ScanReply{shards, reply}}, keep)};
  }

  const Matrix users_ = Gaussians(20, 24, 2);
  const Query query_{RowOf(users_, 0)};
  SearchBatch batch_{*Index().search.searcher, {&query_, 1}, nullptr};
  TestIndex::Result result_;
};

TEST_F(RoundsTest, AnAnswerInDoubtIsHeldBackAndAskedForStrictly) {
  const Played loose = Play(batch_, [](std::vector<Hit>& hits, Extent&) {
    for (Hit& hit : hits) hit.chance = CodeOfChance(0.01);
  });
  EXPECT_EQ(loose.header.caution, Caution::kLoose);
  EXPECT_THAT(loose.setbacks, ElementsAre(0, 0, 1, 0));
  EXPECT_TRUE(result_.ids.empty());

  const Played strict = Play(batch_);
  EXPECT_EQ(strict.header.caution, Caution::kAnyLook);
  EXPECT_GE(strict.header.threshold, loose.header.threshold);
  EXPECT_TRUE(batch_.finished());
  EXPECT_EQ(Index().Missed(query_, result_), 0);
}

TEST_F(RoundsTest, TheTallyGoesByTheGroupsThatAnswered) {
  const auto some_at_risk = [](std::vector<Hit>& hits, Extent&) {
    KeepBest(hits, hits.size());
    for (size_t i = 0; i < hits.size(); ++i) hits[i].chance = i < 70 ? CodeOfChance(5e-4) : kNoChance;
  };
  EXPECT_THAT(Play(batch_, some_at_risk).setbacks, ElementsAre(0, 0, 0, 0));
  SearchBatch other(*Index().search.searcher, {&query_, 1}, nullptr);
  EXPECT_THAT(Play(other, some_at_risk, {0, 1}).setbacks, ElementsAre(0, 0, 1, 0));
}

TEST_F(RoundsTest, ExcludedHitsAreTalliedToo) {
  const std::vector<int64_t> answer = Index().Search({&query_, 1})[0].ids;
  const Query query{query_.vector, 200, std::span(answer).first(15)};
  const auto excluded_at_risk = [&](std::vector<Hit>& hits, Extent&) {
    for (Hit& hit : hits)
      hit.chance = std::ranges::count(query.excluded, hit.id) > 0 ? CodeOfChance(0.05) : kNoChance;
  };
  SearchBatch batch(*Index().search.searcher, {&query, 1}, nullptr);
  EXPECT_THAT(Play(batch, excluded_at_risk).setbacks, ElementsAre(0, 0, 1, 0));
}

TEST_F(RoundsTest, TooFewGroupsInReachTakeStrictBarsAtOnce) {
  EXPECT_EQ(HeaderOf(batch_.Plan(2)).caution, Caution::kAnyLook);
}

TEST_F(RoundsTest, ADeepAnswerTakesStricterBarsAndInTheEndNone) {
  const auto deep = [](std::vector<Hit>&, Extent& extent) { extent.passed_over = kMostHead; };
  for (const Caution caution : {Caution::kLoose, Caution::kAnyLook}) {
    const Played played = Play(batch_, deep);
    EXPECT_EQ(played.header.caution, caution);
    EXPECT_THAT(played.setbacks, ElementsAre(0, 0, 0, 1));
  }
  EXPECT_EQ(Play(batch_, deep).header.caution, Caution::kExact);
  EXPECT_TRUE(batch_.finished());
}

TEST_F(RoundsTest, EachRoundOfAnyKindHalvesTheDepthOfTheNext) {
  const auto none = [](std::vector<Hit>& hits, Extent&) { hits.clear(); };
  EXPECT_EQ(Play(batch_, none).header.caution, Caution::kLoose);
  EXPECT_EQ(Play(batch_, none).header.caution, Caution::kAnyLook);
  EXPECT_THAT(
      Play(batch_, [](std::vector<Hit>&, Extent& extent) { extent.passed_over = kMostHead / 4; }).setbacks,
      ElementsAre(0, 0, 0, 1));
}

TEST_F(RoundsTest, OneThatFallsALittleShortGoesOnlyALittleDeeper) {
  const auto reaching = [&](size_t left) {
    SearchBatch batch(*Index().search.searcher, {&query_, 1}, nullptr);
    Play(batch, [&](std::vector<Hit>& hits, Extent& extent) {
      KeepBest(hits, left);
      extent.threshold = std::numeric_limits<float>::lowest();  // as if no limit had cut it
    });
    const double threshold = Play(batch).header.threshold * users_.row(0).norm();
    EXPECT_TRUE(batch.finished());
    return (Index().Scores(query_.vector).array() >= threshold).count();
  };
  EXPECT_LT(3 * reaching(190), 2 * reaching(20));
}

TEST_F(RoundsTest, ALongAnswerTakesBolderBarsThanAShortOneMay) {
  TestIndex index(Gaussians(40'000, 128, 1), {.shards = 4, .dealing = Dealing::kAtRandom});
  const int usual = index.search.searcher->loss_table().usual_extra_depth;
  const Matrix users = Gaussians(10, 128, 2);
  for (Query query : QueriesOf(users)) {
    for (const uint32_t count : {1, 200, 2000}) {
      query.count = count;
      const QueryHeader header = HeaderOf(SearchBatch(*index.search.searcher, {&query, 1}, nullptr).Plan());
      ASSERT_EQ(header.caution, Caution::kLoose);
      EXPECT_EQ(header.extra_depth < usual, count == 2000) << count << " " << int{header.extra_depth};
    }
    EXPECT_LT(index.Missed(query, index.Search({&query, 1})[0]), FatalFor(query.count));
  }
}

// The replies to a source are dropped if an earlier one's further round covers other shards.
TEST_F(RoundsTest, SoDoesOneThatWasNeverSettled) {
  batch_.Plan();
  const auto deep = [](std::vector<Hit>&, Extent& extent) { extent.passed_over = kMostHead / 2; };
  EXPECT_THAT(Play(batch_, deep).setbacks, ElementsAre(0, 0, 0, 1));
}

// Exclusions may come from earlier answers, and so know of the seed.
TEST_F(RoundsTest, ALooseRoundAsksTheSameWhateverItExcludes) {
  int loose_rounds = 0;
  for (Query query : QueriesOf(users_)) {
    const auto header = [&] {
      return HeaderOf(SearchBatch(*Index().search.searcher, {&query, 1}, nullptr).Plan());
    };
    const QueryHeader plain = header();
    const std::vector<int64_t> answer = Index().Search({&query, 1})[0].ids;
    for (const size_t seen : {3, 10, 30, 200}) {
      // However many they are, those far down the ranking cost nothing.
      std::vector<int64_t> excluded(10'000 - seen);
      std::iota(excluded.begin(), excluded.end(), int64_t{1} << 40);
      excluded.insert(excluded.end(), answer.end() - static_cast<ptrdiff_t>(seen), answer.end());
      query.excluded = excluded;
      EXPECT_LE(Index().Missed(query, Index().Search({&query, 1})[0]), 10);
      if (header().caution != Caution::kLoose) continue;
      ++loose_rounds;
      EXPECT_LT(seen, 200);
      EXPECT_EQ(header().threshold, plain.threshold);
      EXPECT_EQ(header().extra_depth, plain.extra_depth);
    }
  }
  EXPECT_GT(loose_rounds, users_.rows());
}

}  // namespace
}  // namespace genpin
