#include <gtest/gtest.h>

#include <numeric>

#include "search/scan/scanner.h"

namespace genpin {
namespace {

constexpr size_t kDim = 32;

std::shared_ptr<const Codebook> CodebookFor(uint64_t seed, const pb::SearchSettings& settings = {}) {
  return Codebook::For(kDim, seed, settings, kGuaranteedMissChance).value();
}

TEST(Codebook, OnlyShardsOfOneGenerationShareOne) {
  pb::SearchSettings lossy;
  lossy.set_mean_recall(0.9F);
  const auto codebook = CodebookFor(1);
  EXPECT_EQ(CodebookFor(1), codebook);
  EXPECT_NE(CodebookFor(2), codebook);
  EXPECT_NE(CodebookFor(1, lossy), codebook);
}

class ShardTest : public testing::Test {
 protected:
  Shard Load(const std::shared_ptr<const Codebook>& codebook) const {
    const Items items = Items{.dim = kDim, .rows = Flat(rows_), .ids = ids_}.Regrouped(3000);
    return {items, Tiles::Build(items, codebook->rotation()).value(), codebook};
  }

  std::unique_ptr<ScanJob> JobFor(size_t first_row, size_t queries, const QueryHeader& header) const {
    std::string request;
    for (size_t row = first_row; row < first_row + queries; ++row) {
      const Eigen::RowVectorXf unit = rows_.row(row).normalized();
      Append(request, &header);
      Append(request, unit.data(), kDim);
    }
    return ScanJob::Parse(request, kDim);
  }

  static std::vector<std::vector<int64_t>> Found(ScanJob& job) {
    const std::string bytes = job.Reply();
    std::vector<std::vector<int64_t>> found(job.size());
    for (std::string_view reply = bytes; std::vector<int64_t>& ids : found) {
      std::vector<Hit> hits;
      ConsumeHits(reply, hits);
      KeepBest(hits, hits.size());
      for (const Hit& hit : hits) ids.push_back(int64_t{hit.id});
    }
    return found;
  }

  const Matrix rows_ = Gaussians(9000, kDim, 1);
  const std::vector<int64_t> ids_ = [] {
    std::vector<int64_t> ids(9000);
    std::iota(ids.begin(), ids.end(), 0);
    return ids;
  }();
};

TEST_F(ShardTest, ThousandsOfQueriesInSlicesFindWhatEachJobFindsAlone) {
  const Shard shard = Load(CodebookFor(1));
  const auto job = [&](size_t i) {
    return JobFor(200 * i, 150 + i, {.threshold = 3.5F, .limit = 20, .caution = static_cast<Caution>(i % 3)});
  };
  std::vector<std::unique_ptr<ScanJob>> owned;
  std::vector<ScanReader> jobs;
  while (jobs.size() < 16) jobs.emplace_back(owned.emplace_back(job(jobs.size())).get());
  Scanner scanner;
  for (size_t run = shard.runs(); run-- > 0;) scanner.Scan(shard, run, 1, jobs);
  for (size_t i = 0; i < jobs.size(); ++i) {
    const auto alone = JobFor(200 * i, 150 + i, {.threshold = 3.5F, .limit = 20, .caution = Caution::kExact});
    scanner.Scan(shard, 0, shard.runs(), std::array{ScanReader{alone.get()}});
    EXPECT_EQ(Found(*owned[i]), Found(*alone));
  }
}

TEST_F(ShardTest, JobsWithDifferentEligibilitiesShareOnePass) {
  const Shard shard = Load(CodebookFor(1));
  const std::array<int64_t, 3> divisors{2, 3, INT64_MAX};
  const auto hides = [&](size_t job) {
    return [&, job](int64_t id) { return (id + 1) % divisors[job] == 0; };
  };
  const std::array eligible{shard.Hide(hides(0)), shard.Hide(hides(1))};
  // A few queries take looks, and many sweep.
  for (const size_t queries : {1, 40}) {
    const auto job = [&] { return JobFor(0, queries, {.threshold = 2.8F, .limit = 9000}); };
    const auto plain = job();
    const ScanStats alone = Scanner().Scan(shard, 0, shard.runs(), std::array{ScanReader{plain.get()}});
    for (const size_t sharing : {2, 3}) {
      const std::array jobs{job(), job(), job()};
      const std::array<ScanReader, 3> readers{
          {{jobs[0].get(), &eligible.front()}, {jobs[1].get(), &eligible.back()}, {jobs[2].get()}}};
      EXPECT_EQ(Scanner().Scan(shard, 0, shard.runs(), std::span(readers).first(sharing)).tiles, alone.tiles);
      for (size_t i = 0; i < sharing; ++i) {
        auto expected = Found(*plain);
        for (std::vector<int64_t>& ids : expected) std::erase_if(ids, hides(i));
        EXPECT_EQ(Found(*jobs[i]), expected);
        EXPECT_EQ(expected == Found(*plain), i == 2);
      }
    }
  }
}

// What is found depends on the rotation, and the guarantee is for looks that do not.
TEST_F(ShardTest, AThresholdThatRisesWithTheHitsChangesNoLook) {
  const Shard shard = Load(CodebookFor(1));
  const auto scan = [&](uint32_t limit) {
    const auto job = JobFor(0, 1, {.threshold = 3.5F, .limit = limit});
    Scanner().Scan(shard, 0, shard.runs(), std::array{ScanReader{job.get()}});
    job->Reply();
    return std::pair(Scanner().Scan(shard, 0, shard.runs(), std::array{ScanReader{job.get()}}),
                     job->threshold(0));
  };
  const auto [risen, higher] = scan(1);
  const auto [steady, first] = scan(9000);
  ASSERT_GT(higher, first + 0.5F);
  EXPECT_GT(steady.lines, 0);
  EXPECT_EQ(risen.lines, steady.lines);
}

TEST_F(ShardTest, AFurtherRoundHasLooserBars) {
  const Shard shard = Load(CodebookFor(1));
  const auto rows = [&](Caution caution) {
    const auto job = JobFor(0, 1, {.threshold = 3.5F, .limit = 200, .caution = caution});
    return Scanner().Scan(shard, 0, shard.runs(), std::array{ScanReader{job.get()}}).rows;
  };
  EXPECT_GT(rows(Caution::kAnyLook), rows(Caution::kFirstRound));
}

}  // namespace
}  // namespace genpin
