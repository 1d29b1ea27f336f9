// Build, calibrate, plan, scan and merge together, against brute force.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "absl/log/check.h"
#include "hwy/targets.h"
#include "search/index/build.h"
#include "search/index/calibrate.h"
#include "search/index/kernels.h"
#include "search/index/local_index.h"

namespace genpin {
namespace {

using ::testing::ElementsAre;
using ::testing::ElementsAreArray;

constexpr uint32_t kShards = 8;

// Topics of 200 items. Item 0 is zero, item 1 is tiny, and items 400 to 699 are near copies.
struct Catalog : ItemSource {
  Catalog(size_t count, size_t width) : width(width), vectors(count * width), numbers(count) {
    std::mt19937 random(1);
    std::normal_distribution<float> normal;
    std::vector<float> topic(width);
    for (size_t item = 0; item < count; ++item) {
      numbers[item] = static_cast<int64_t>(item);
      for (size_t d = 0; d < width; ++d) {
        if (item % 200 == 0) topic[d] = normal(random);
        float& value = vectors[item * width + d];
        value = (topic[d] + normal(random)) / std::sqrt(static_cast<float>(d + 1));
        if (item < 2) value *= 1e-6F * static_cast<float>(item);
        if (item > 400 && item < 700) value = vectors[400 * width + d] + 1e-4F * normal(random);
      }
    }
  }

  size_t dim() const override { return width; }
  std::span<const int64_t> ids() const override { return numbers; }
  absl::Status Read(size_t first, size_t count, float* out) const override {
    std::copy_n(&vectors[first * width], count * width, out);
    return absl::OkStatus();
  }
  std::span<const float> operator[](size_t item) const { return {&vectors[item * width], width}; }

  size_t width;
  std::vector<float> vectors;
  std::vector<int64_t> numbers;
};

double Score(std::span<const float> a, std::span<const float> b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0, std::plus(), std::multiplies<double>());
}

struct Kept {
  std::vector<int64_t> ids;
  std::vector<float> scores;
  std::vector<uint32_t> missing;
};

struct World {
  explicit World(size_t items, size_t dim = 72) : World(Catalog(items, dim)) {}

  explicit World(Catalog items) : catalog(std::move(items)) {
    const Path directory = Path(testing::TempDir()) / absl::StrCat("index-", getpid());
    const Progress quiet = [](std::string_view, double) {};
    std::filesystem::create_directories(directory);
    shard_of = BuildIndex(catalog, {kShards, "run"}, directory, quiet).value();
    index = LocalIndex::Open(directory).value();
    std::filesystem::remove_all(directory);
    calibration = Calibrate(*index, index->SampleVectors(200, 5), false, quiet).value();
    searcher = std::make_unique<Searcher>(index->routing(), calibration.settings());
  }

  // Loses `lost` after the first round's requests have gone out.
  Kept Ask(const Query& query, std::span<const uint32_t> lost = {}, std::span<const int64_t> taken_down = {},
           SearchBatch::Mode mode = SearchBatch::Mode::kCalibrated) const {
    Kept kept;
    SearchBatch batch(*searcher, {&query, 1}, std::make_shared<IdSet>(taken_down), mode);
    for (int round = 0; !batch.finished(); ++round) {
      CHECK_LT(round, 12);
      const ShardRequests requests = batch.Plan();
      std::vector<std::string> replies(kShards);
      for (uint32_t shard = 0; shard < kShards; ++shard) {
        const std::string_view request = requests[shard];
        index->shards()[shard]->Scan({&request, 1}, {&replies[shard], 1});
      }
      for (const uint32_t shard : lost) batch.Lose(shard);
      batch.Merge(std::vector<std::string_view>(replies.begin(), replies.end()),
                  [&](size_t, const Answer& answer) {
                    kept = {{answer.item_ids.begin(), answer.item_ids.end()},
                            {answer.scores.begin(), answer.scores.end()},
                            {answer.missing_shards.begin(), answer.missing_shards.end()}};
                  });
    }
    return kept;
  }

  // Checks the length, eligibility, order and scores, and returns the recall.
  double Recall(const Query& query, const Kept& kept, std::span<const int64_t> taken_down = {}) const {
    const IdSet excluded(query.excluded);
    const IdSet gone(taken_down);
    const auto eligible = [&](int64_t id) {
      return !excluded.contains(id) && !gone.contains(id) &&
             !std::ranges::binary_search(kept.missing, shard_of[id]);
    };
    std::vector<double> scores;
    for (const int64_t id : catalog.ids()) {
      if (eligible(id)) scores.push_back(Score(query.vector, catalog[id]));
    }
    std::ranges::sort(scores, std::greater());
    const size_t count = std::min<size_t>(query.count, scores.size());
    EXPECT_EQ(kept.ids.size(), count);
    EXPECT_EQ(IdSet(kept.ids).size(), count);
    EXPECT_TRUE(std::ranges::is_sorted(kept.scores, std::greater()));
    double good = 0;
    for (size_t i = 0; i < kept.ids.size(); ++i) {
      const auto item = catalog[kept.ids[i]];
      const double score = Score(query.vector, item);
      EXPECT_TRUE(eligible(kept.ids[i]));
      EXPECT_NEAR(kept.scores[i], score,
                  0.005 * std::sqrt(Score(item, item) * Score(query.vector, query.vector)));
      good += score >= scores[count - 1] - 1e-5 * std::abs(scores[count - 1]) ? 1 : 0;
    }
    return good / static_cast<double>(count);
  }

  Catalog catalog;
  std::vector<uint16_t> shard_of;
  std::unique_ptr<LocalIndex> index;
  pb::Calibration calibration;
  std::unique_ptr<Searcher> searcher;
};

const World& Large() {
  static const World world(30'000);
  return world;
}

TEST(SearchTest, EachAnswerKeepsTheFloorWithoutScanningEverything) {
  for (size_t item = 2; item < 30'000; item += 149) {
    for (const uint32_t count : {200, 2000}) {
      const Query query{Large().catalog[item], count};
      EXPECT_GE(Large().Recall(query, Large().Ask(query)), 0.95) << item;
    }
  }
  EXPECT_LT(Large().calibration.reports(0).scanned_share(), 0.8);
}

TEST(SearchTest, ExactModeMissesNothing) {
  for (size_t item = 400; item < 30'000; item += 997) {
    const Query query{Large().catalog[item]};
    EXPECT_EQ(Large().Recall(query, Large().Ask(query, {}, {}, SearchBatch::Mode::kExact)), 1) << item;
  }
}

// The sieves have a path for each instruction set, and for the usual width.
TEST(SearchTest, EveryInstructionSetAndWidthFindsTheSameItems) {
  for (const size_t dim : {3, 64, 100, 128, 200}) {
    const World world(6000, dim);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      SCOPED_TRACE(absl::StrCat(hwy::TargetName(target), ", dimension ", dim));
      hwy::SetSupportedTargetsForTest(target);
      for (size_t item = 800; item < 6000; item += 997) {
        const Query query{world.catalog[item]};
        EXPECT_GE(world.Recall(query, world.Ask(query)), 0.95);
        EXPECT_EQ(world.Recall(query, world.Ask(query, {}, {}, SearchBatch::Mode::kExact)), 1);
      }
      EXPECT_TRUE(world.index->shards()[1]->Check(world.calibration.shard_answers(1)).ok());
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

// Far tighter than the promise, so that a kernel that lost the low four bits would show.
TEST(SearchTest, EveryInstructionSetScoresAtTwelveBits) {
  for (const size_t dim : {64, 100, 128, 200}) {
    World world(6000, dim);
    pb::SearchSettings coded = world.calibration.settings();
    coded.set_precise(false);
    coded.set_exact(false);
    world.searcher = std::make_unique<Searcher>(world.index->routing(), coded);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      SCOPED_TRACE(absl::StrCat(hwy::TargetName(target), ", dimension ", dim));
      hwy::SetSupportedTargetsForTest(target);
      const auto user = world.catalog[1000];
      const Kept kept = world.Ask({user});
      ASSERT_EQ(kept.ids.size(), 200);
      double worst = 0;
      for (size_t i = 0; i < kept.ids.size(); ++i) {
        const auto item = world.catalog[kept.ids[i]];
        const double lengths = std::sqrt(Score(item, item) * Score(user, user));
        worst = std::max(worst, std::abs(kept.scores[i] - Score(user, item)) / lengths);
      }
      EXPECT_LT(worst, 5e-4);
      EXPECT_GT(worst, 1e-5) << "these are float32 scores";
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

// A list is cut where its items get too short, which is the wrong end if all scores are negative.
TEST(SearchTest, TheShortestItemsWinWhereAllScoresAreNegative) {
  Catalog catalog(20'000, 72);
  for (size_t item = 0; item < 20'000; ++item) {
    const std::span vector(&catalog.vectors[item * 72], 72);
    vector[71] = 6;
    for (float& value : vector) value *= 1 + static_cast<float>(item % 97) / 97;
  }
  const World world(catalog);
  for (size_t item = 800; item < 20'000; item += 997) {
    std::vector<float> vector(catalog[item].begin(), catalog[item].end());
    vector[71] = -20;
    const Kept kept = world.Ask({vector});
    EXPECT_LT(kept.scores[0], 0);
    EXPECT_GE(world.Recall({vector}, kept), 0.95) << item;
  }
}

TEST(SearchTest, AQueryGetsTheSameAnswerAloneAndInADeepBatch) {
  std::vector<Query> queries;
  queries.reserve(700);
  for (size_t i = 0; i < 700; ++i) queries.push_back({Large().catalog[9000 + i % 300]});
  const Searcher searcher(Large().index->routing(), Large().calibration.settings());
  SearchBatch batch(searcher, queries, nullptr);
  std::vector<Kept> answers(queries.size());
  Large().index->Run(batch, [&](size_t query, const Answer& answer) {
    answers[query].ids.assign(answer.item_ids.begin(), answer.item_ids.end());
  });
  for (size_t i = 0; i < queries.size(); i += 7) EXPECT_EQ(answers[i].ids, Large().Ask(queries[i]).ids) << i;
}

TEST(SearchTest, AShortAnswerIsTheHeadOfTheFullOne) {
  const Kept full = Large().Ask({Large().catalog[5000]});
  EXPECT_THAT(Large().Ask({Large().catalog[5000], 7}).ids, ElementsAreArray(full.ids.data(), 7));
}

TEST(SearchTest, ShardsLostInMidRequestAreNamedAndTheRestKeepTheFloor) {
  for (const std::vector<uint32_t>& lost : {std::vector<uint32_t>{3}, {0, 1, 2, 3, 4, 6, 7}}) {
    for (size_t item = 400; item < 30'000; item += 997) {
      const Query query{Large().catalog[item]};
      const Kept kept = Large().Ask(query, lost);
      EXPECT_EQ(kept.missing, lost);
      EXPECT_GE(Large().Recall(query, kept), 0.95) << item;
    }
  }
}

TEST(SearchTest, TheUsersBestItemsMayAllBeExcludedOrTakenDown) {
  Query query{Large().catalog[9000], 2000};
  const std::vector<int64_t> best = Large().Ask(query).ids;
  query.count = 200;
  EXPECT_GE(Large().Recall(query, Large().Ask(query, {}, best), best), 0.95);
  query.excluded = best;
  EXPECT_GE(Large().Recall(query, Large().Ask(query)), 0.95);
}

TEST(SearchTest, AVectorTooLongForFloat32StillGetsItsScores) {
  Catalog catalog(3000, 72);
  for (float& value : catalog.vectors) value *= 1e-4F;
  const World world(catalog);
  const std::vector<float> vector(72, 1e38F);
  EXPECT_GE(world.Recall({vector}, world.Ask({vector})), 0.95);
}

TEST(SearchTest, AZeroVectorGetsAFullAnswer) {
  const Query query{Large().catalog[0]};
  EXPECT_EQ(Large().Recall(query, Large().Ask(query)), 1);
}

TEST(SearchTest, ASmallCatalogIsReturnedWholeWithRightScoresForTinyVectors) {
  for (const size_t items : {3, 150}) {
    const World world(items);
    const Query query{world.catalog[2]};
    EXPECT_EQ(world.Recall(query, world.Ask(query)), 1);
  }
}

TEST(SearchTest, AMalformedRequestGetsAnEmptyReplyAndThatLosesTheShard) {
  const Query query{Large().catalog[9000], 2000};
  SearchBatch batch(*Large().searcher, {&query, 1}, nullptr);
  const ShardRequests requests = batch.Plan();
  std::vector<std::string> replies(kShards);
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    std::string_view request = requests[shard];
    if (shard == 2) request.remove_suffix(1);
    Large().index->shards()[shard]->Scan({&request, 1}, {&replies[shard], 1});
  }
  EXPECT_EQ(replies[2], "");
  std::vector<uint32_t> missing;
  const auto keep = [&](size_t, const Answer& answer) {
    missing.assign(answer.missing_shards.begin(), answer.missing_shards.end());
  };
  batch.Merge(std::vector<std::string_view>(replies.begin(), replies.end()), keep);
  Large().index->Run(batch, keep);
  EXPECT_THAT(missing, ElementsAre(2));
}

TEST(SearchTest, AShardReproducesOnlyItsOwnKnownAnswer) {
  EXPECT_TRUE(Large().index->shards()[1]->Check(Large().calibration.shard_answers(1)).ok());
  EXPECT_FALSE(Large().index->shards()[1]->Check(Large().calibration.shard_answers(2)).ok());
}

// Otherwise it would depend on the order of the sieves, and a sound shard could fail after an upgrade.
TEST(SearchTest, AKnownAnswerHoldsTheShardsTrueBest) {
  const Shard& shard = *Large().index->shards()[0];
  const ShardFile& file = shard.file();
  std::vector<float> queries = Large().index->SampleVectors(200, 1);
  for (size_t at = 0; at < queries.size(); at += file.dim) Normalise({&queries[at], file.dim}, &queries[at]);
  std::vector<float> rotated(queries.size());
  MultiplyRows(queries, file.dim, Large().index->routing()->rotation, rotated.data());
  for (size_t at = 0; at < queries.size(); at += file.dim) {
    std::vector<float> exact;
    for (size_t row = 0; row < file.rows.size(); row += file.dim) {
      exact.push_back(Dot(&queries[at], &file.rows[row], file.dim));
    }
    std::ranges::sort(exact, std::greater());
    exact.resize(8);
    const float offset = Dot(&queries[at], Large().index->routing()->mean.data(), file.dim);
    ASSERT_THAT(shard.Answer({&rotated[at], file.dim}, offset).scores(),
                testing::Pointwise(testing::FloatNear(2e-3F * exact[0]), exact));
  }
}

TEST(SearchTest, CalibrationKeepsAWishForExactSearch) {
  const World world(150);
  EXPECT_TRUE(
      Calibrate(*world.index, world.catalog[5], true, [](std::string_view, double) {})->settings().exact());
}

TEST(DialTest, RisesWhenManyFailAndFallsWhenFewDo) {
  Dial dial(2);
  for (int i = 0; i < 1000; ++i) dial.Note(0, 64, 1);
  EXPECT_EQ(dial.level(), 0);
  for (int i = 0; i < 20; ++i) dial.Note(0, 64, 30);
  EXPECT_EQ(dial.level(), 1) << "failures at an earlier level must not raise it again";
  for (int i = 0; i < 20; ++i) dial.Note(dial.level(), 64, 30);
  EXPECT_EQ(dial.level(), 2);
  for (int i = 0; i < 1000; ++i) dial.Note(dial.level(), 64, 0);
  EXPECT_EQ(dial.level(), 0);
}

}  // namespace
}  // namespace genpin
