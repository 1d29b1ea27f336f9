// The search of an index that was dealt at random.
#include <gtest/gtest.h>

#include <map>
#include <ranges>

#include "search/codes/test_targets.h"
#include "search/cpu/cpu_back_end.h"
#include "search/fit/test_index.h"

namespace genpin {
namespace {

// Topics of unequal widths, with lengths that vary.
Matrix Topics(size_t items, size_t dim, uint64_t seed) {
  const Matrix topics = Gaussians(12, dim, 1);
  const Matrix lengths = Gaussians(items, 1, seed + 1);
  Matrix rows = Gaussians(items, dim, seed);
  for (Eigen::Index i = 0; i < rows.rows(); ++i) {
    rows.row(i).tail(dim / 2) *= 0.3F;
    rows.row(i) = std::exp(0.1F * lengths(i)) * (topics.row(i % 12) + rows.row(i));
  }
  return rows;
}

class DealtTest : public testing::Test {
 protected:
  static TestIndex& Index() {
    static TestIndex index(Topics(60'000, 40, 2),
                           {.shards = 8, .users = Topics(200, 40, 4), .dealing = Dealing::kAtRandom});
    return index;
  }

  // For each user, with a threshold that `reach` items reach.
  std::string Request(Caution caution, size_t reach, uint8_t extra_depth = 0) {
    std::string request;
    for (size_t i = 0; i < kUsers; ++i) {
      Normalise(RowOf(users_, i), users_.row(static_cast<Eigen::Index>(i)).data());
      Eigen::VectorXd scores = Index().Scores(RowOf(users_, i));
      std::ranges::partial_sort(scores, scores.begin() + static_cast<ptrdiff_t>(reach) + 1, std::greater());
      const QueryHeader header{static_cast<float>(scores.segment(reach - 1, 2).mean()), 100'000, kLevels,
                               caution, extra_depth};
      Append(request, &header);
      Append(request, RowOf(users_, i).data(), Index().dim());
    }
    return request;
  }

  // By user and id.
  using Chances = std::map<std::pair<size_t, int64_t>, ChanceCode>;
  static void Read(std::string_view reply, size_t first_user, Chances& chances) {
    for (size_t user = first_user; !reply.empty(); ++user) {
      std::vector<Hit> hits;
      ConsumeHits(reply, hits);
      for (const Hit& hit : hits) ASSERT_TRUE(chances.emplace(std::pair(user, hit.id), hit.chance).second);
    }
  }
  static Chances Scan(std::string_view request, ScanStats& stats) {
    Chances chances;
    Read(Index().search.Scan(request, stats), 0, chances);
    return chances;
  }

  static constexpr size_t kUsers = 140;  // more than one crowd
  Matrix users_ = Topics(kUsers, 40, 6);
};

TEST_F(DealtTest, AnswersAreRightForAnyShardsAndDimension) {
  for (const auto& [shards, dim] : {std::pair{1, 5}, {3, 128}, {70, 33}}) {
    TestIndex index(Topics(20'000, dim, 2),
                    {.shards = static_cast<uint32_t>(shards), .dealing = Dealing::kAtRandom});
    const Matrix users = Topics(20, dim, 4);
    std::vector<Query> queries = QueriesOf(users);
    queries[1].count = 1;
    queries[2].count = 2000;
    const std::vector<int64_t> first_page = index.Search(queries)[3].ids;
    queries[3].excluded = first_page;
    for (size_t i = 0; const TestIndex::Result& result : index.Search(queries)) {
      EXPECT_LE(index.Missed(queries[i], result), queries[i].count / 20) << shards << " shards, query " << i;
      ++i;
    }
  }
}

// The copies differ by one step of their type, which any further rounding would lose.
TEST_F(DealtTest, NearDuplicatesKeepTheirOrderAtEitherPrecision) {
  for (const bool halves : {true, false}) {
    Matrix items = Topics(8'000, 128, 2).cast<Eigen::half>().cast<float>();
    const Matrix users = items.topRows(5);
    for (Eigen::Index row = 5; row < 4'000; ++row) {
      items.row(row) = items.row(row % 5);
      const Eigen::Index steps = row / 128;
      items(row, row % 128) = 1 + (static_cast<float>(steps) * (halves ? 0x1p-10F : 0x1p-23F));
    }
    TestIndex index(items, {.shards = 2, .dealing = Dealing::kAtRandom});
    ASSERT_EQ(index.description.float16_rows(), halves);
    const std::vector<Query> queries = QueriesOf(users);
    OnEveryTarget([&] {
      for (const auto mode : {SearchBatch::Mode::kAsPublished, SearchBatch::Mode::kExact}) {
        for (size_t i = 0; const TestIndex::Result& result : index.Search(queries, nullptr, mode))
          EXPECT_EQ(index.Missed(queries[i++], result), 0);
      }
    });
    std::vector<float> vector(128);
    for (const auto& shard : index.search.shards) {
      for (size_t item = 0; item < shard->size(); ++item) {
        shard->CopyVector(item, vector);
        ASSERT_TRUE(std::ranges::equal(vector, RowOf(items, TestIndex::RowOfId(shard->ids()[item]))));
      }
    }
  }
}

TEST_F(DealtTest, ExactAndStrictRoundsLoseNothing) {
  ScanStats exact;
  const Chances all = Scan(Request(Caution::kExact, 30), exact);
  EXPECT_NEAR(all.size(), 30 * kUsers, 2);  // for ties
  EXPECT_EQ(exact.lines, 0);
  const std::string request = Request(Caution::kAnyLook, 30);
  OnEveryTarget([&] {
    ScanStats strict;
    EXPECT_EQ(Scan(request, strict), all);
    EXPECT_GT(strict.sweeps, 0);
    EXPECT_LT(strict.sweeps, strict.visits);
  });

  const auto in_batches = [&](size_t batch) {
    ScanStats stats;
    Chances found;
    for (size_t each = request.size() / kUsers, user = 0; user < kUsers; user += batch)
      Read(Index().search.Scan(request.substr(user * each, batch * each), stats), user, found);
    EXPECT_EQ(found, all);
    return stats;
  };
  EXPECT_EQ(in_batches(1).sweeps, 0);
  const ScanStats few = in_batches(10);
  EXPECT_LT(few.rows, few.sieved / 2);
}

TEST_F(DealtTest, LooseLooksLoseNoMoreThanTheirHitsState) {
  ScanStats loose;
  ScanStats strict;
  ScanStats cautious;
  const size_t all = Scan(Request(Caution::kAnyLook, 30), strict).size();
  const auto expected_losses = [](const Chances& hits) {
    double sum = 0;
    for (const auto& [hit, code] : hits) sum += ChanceOf(code) / (1 - ChanceOf(code));
    return sum;
  };
  const Chances found = Scan(Request(Caution::kLoose, 30), loose);
  EXPECT_LT(found.size(), all);
  EXPECT_LT(static_cast<double>(all - found.size()), expected_losses(found));
  EXPECT_LT(expected_losses(Scan(Request(Caution::kLoose, 30, 20), cautious)), expected_losses(found) / 4);
  EXPECT_LT(loose.work(Index().dim()), cautious.work(Index().dim()));
  EXPECT_LT(loose.work(Index().dim()), strict.work(Index().dim()));
}

TEST_F(DealtTest, KeepsAMeanRecallWithFewerVisitsAndTheSameAnswersInAnyBatch) {
  TestIndex lossy(
      Index().items(),
      {.shards = 8, .users = Topics(600, 40, 4), .mean_recall = 0.9F, .dealing = Dealing::kAtRandom});
  ASSERT_GT(lossy.settings.mean_recall(), 0);
  const std::vector<Query> queries = QueriesOf(users_);
  const std::vector<TestIndex::Result> together = lossy.Search(queries);
  const ScanStats spent = lossy.cost.scanned;
  size_t missed = 0;
  for (size_t i = 0; const TestIndex::Result& alone : lossy.SearchSingly(queries)) {
    EXPECT_EQ(alone.ids, together[i].ids);
    missed += lossy.Missed(queries[i++], alone);
  }
  EXPECT_LT(missed, kUsers * 200 / 10);
  Index().cost = {};
  Index().Search(queries);
  EXPECT_LT(spent.visits, Index().cost.scanned.visits * 3 / 4);
  EXPECT_LT(spent.rotations, 2 * kUsers);
}

TEST_F(DealtTest, ASmallShareIsProbedAlikeInAnySlicesAndBatches) {
  TestIndex lossy(Index().items(), {.shards = 2,
                                    .users = Topics(600, 40, 4),
                                    .mean_recall = 0.95F,
                                    .scanned_share = 0.05F,
                                    .dealing = Dealing::kAtRandom});
  std::string request = Request(Caution::kFirstRound, 30);
  const size_t each = request.size() / kUsers;
  ScanStats looked;
  lossy.search.Scan(request, looked);
  EXPECT_EQ(looked.visits, 0) << "one query would make a whole pass plan its looks";
  lossy.search.Scan(Request(Caution::kAnyLook, 30), looked);
  EXPECT_GT(looked.visits, 0);
  for (size_t at = offsetof(QueryHeader, end_level); at < request.size(); at += each)
    request[at] = kLevels - 1;
  ScanStats probed;
  Chances found;
  Read(lossy.search.Scan(request, probed), 0, found);
  EXPECT_EQ(probed.visits, 0);
  EXPECT_GT(found.size(), 27 * kUsers);
  EXPECT_LT(probed.rows, 600 * kUsers);

  // Beside an exact query, run by run, and with odd ids taken down.
  const auto job = ScanJob::Parse(request + Request(Caution::kExact, 30).substr(0, each), lossy.dim());
  const std::unique_ptr<ScanWorker> worker = CpuBackEnd().NewWorker();
  for (const auto& shard : lossy.search.shards) {
    const Eligibility even = shard->Hide([](int64_t id) { return id % 2 != 0; });
    for (size_t run = 0; run < shard->runs(); ++run)
      worker->Scan(*shard, run, 1, std::array{ScanReader{job.get(), &even}});
  }
  Chances again;
  Read(job->Reply(), 0, again);
  EXPECT_GT(std::erase_if(again, [](const auto& hit) { return hit.first.first == kUsers; }), 0);
  std::erase_if(found, [](const auto& hit) { return hit.first.second % 2 != 0; });
  EXPECT_EQ(again, found);
}

TEST_F(DealtTest, AQueryLosesTheSameItemsInAnyBatchAndOnAnyProcessor) {
  for (const size_t reach : {30, 1000}) {  // The second is deep enough for sweeps.
    const std::string request = Request(Caution::kLoose, reach);
    ScanStats ignored;
    const Chances together = Scan(request, ignored);
    ASSERT_LT(together.size(), (reach * kUsers) - 2);
    OnEveryTarget([&] {
      // A stated chance may differ by a rounding where multiplications are not fused.
      const Chances here = Scan(request, ignored);
      EXPECT_TRUE(std::ranges::equal(std::views::keys(here), std::views::keys(together)));
      for (const size_t batch : {size_t{1}, kUsers / 2}) {
        Chances found;
        for (size_t each = request.size() / kUsers, user = 0; user < kUsers; user += batch)
          Read(Index().search.Scan(request.substr(user * each, batch * each), ignored), user, found);
        EXPECT_TRUE(found == here) << found.size() << " hits in batches of " << batch << ", and "
                                   << together.size() << " in one";
      }
    });
  }
}

// The proof needs that.
TEST_F(DealtTest, AHitsChanceIsItsOwn) {
  const std::string request = Request(Caution::kLoose, 30);
  ScanStats ignored;
  const Chances first = Scan(request, ignored);

  // Another seed deals and rotates otherwise. The queries come in jobs of ten, and the runs one by one.
  TestIndex other(Index().items(), {.shards = 5,
                                    .seed = 2,
                                    .sample_seed = ~uint64_t{1},
                                    .users = Topics(200, 40, 4),
                                    .dealing = Dealing::kAtRandom});
  std::vector<std::unique_ptr<ScanJob>> jobs;
  std::vector<ScanReader> readers;
  for (size_t each = request.size() / kUsers * 10, at = 0; at < request.size(); at += each)
    readers.push_back({jobs.emplace_back(ScanJob::Parse(request.substr(at, each), other.dim())).get()});
  const std::unique_ptr<ScanWorker> worker = CpuBackEnd().NewWorker();
  for (const auto& shard : other.search.shards) {
    for (size_t run = 0; run < shard->runs(); ++run) worker->Scan(*shard, run, 1, readers);
  }
  Chances second;
  for (size_t i = 0; i < jobs.size(); ++i) Read(jobs[i]->Reply(), 10 * i, second);

  size_t in_both = 0;
  for (const auto& [hit, code] : second) {
    if (!first.contains(hit)) continue;
    ASSERT_EQ(first.at(hit), code);
    ++in_both;
  }
  EXPECT_GT(in_both, 29 * kUsers);
}

TEST_F(DealtTest, EachReaderHasItsOwnEligibility) {
  const std::string request = Request(Caution::kAnyLook, 30);
  ScanStats ignored;
  const Chances all = Scan(request, ignored);
  const std::array jobs{ScanJob::Parse(request, Index().dim()), ScanJob::Parse(request, Index().dim())};
  const std::unique_ptr<ScanWorker> worker = CpuBackEnd().NewWorker();
  for (const auto& shard : Index().search.shards) {
    const Eligibility odd = shard->Hide([](int64_t id) { return id % 2 == 0; });
    const Eligibility more = shard->Show(odd, [](int64_t id) { return id % 4 == 0; });
    worker->Scan(*shard, 0, shard->runs(),
                 std::array{ScanReader{jobs[0].get(), &odd}, ScanReader{jobs[1].get(), &more}});
  }
  for (size_t i = 0; i < jobs.size(); ++i) {
    Chances expected = all;
    std::erase_if(expected, [&](const auto& hit) {
      return hit.first.second % 2 == 0 && (i == 0 || hit.first.second % 4 != 0);
    });
    Chances found;
    Read(jobs[i]->Reply(), 0, found);
    EXPECT_EQ(found, expected);
  }
}

}  // namespace
}  // namespace genpin
