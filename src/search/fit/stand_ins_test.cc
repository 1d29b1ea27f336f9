// Requests for the latest uploads, of which the sample has none.
#include <gtest/gtest.h>

#include "search/filter/test_attributes.h"
#include "search/fit/test_index.h"
#include "search/fresh/parts.h"

namespace genpin {
namespace {

// An item's time is its row, and the uploads follow the catalog.
constexpr Value kItems = 60'000;
constexpr Value kUploads = 20'000;
constexpr size_t kDim = 32;
constexpr size_t kUsers = 16;
constexpr uint32_t kShards = 4;

Attributes TimesOf(Value first, Value end) {
  std::vector<std::vector<Value>> times;
  for (Value item = first; item < end; ++item) times.push_back({item});
  Attributes attributes;
  AddColumn(attributes, "uploaded", pb::Attribute::INT64, times);
  return attributes;
}

class Uploads : public testing::TestWithParam<Dealing> {
 protected:
  void Upload(float length) {
    uploads_ = length * Gaussians(kUploads, kDim, 3);
    AddedRows rows{.vectors = {Flat(uploads_).begin(), Flat(uploads_).end()}, .columns = {{}}};
    for (Value item = kItems; item < kItems + kUploads; ++item) {
      rows.ids.push_back(TestIndex::IdOf(item));
      rows.columns[0].Add({&item, 1});
    }
    const auto codebook = Codebook::Guaranteed(kDim, TestIndex::Options().seed, index_.settings).value();
    index_.search.shards.push_back(BuildPart(rows, TimesOf(0, 0).schema, codebook).value());
  }

  // As two replicas would.
  void Report(Instant now = BootClock::now()) {
    std::vector<TopCounts::Entry> entries;
    TopCounts::Pick(TimesOf(kItems, kItems + kUploads), 512, [](size_t) { return 1.F / kShards; }, entries);
    const std::string bytes = TopCounts(std::move(entries)).Bytes();
    stand_ins().NoteAdded(std::array<std::string_view, 2>{bytes, bytes}, kShards, now);
  }

  SearchCost ExpectRightAnswers(Value since) {
    const Selection selection{.filter = {{.min = since}}};
    std::vector<Query> queries = QueriesOf(users_);
    for (Query& query : queries) query.selection = &selection;
    Matrix all(kItems + kUploads, kDim);
    all << index_.items(), uploads_;
    index_.cost = {};
    for (Eigen::Index user = 0; const TestIndex::Result& result : index_.Search(queries)) {
      const Eigen::VectorXf scores = all * users_.row(user++).transpose();
      std::vector<float> best(scores.begin() + since, scores.end());
      std::ranges::sort(best, std::greater());
      best.resize(std::min<size_t>(best.size(), 200));
      EXPECT_EQ(result.ids.size(), best.size());
      const auto is_right = [&](int64_t id) {
        return TestIndex::RowOfId(id) >= since && scores[TestIndex::RowOfId(id)] >= best.back();
      };
      EXPECT_GE(std::ranges::count_if(result.ids, is_right) + 3, best.size());
    }
    return index_.cost;
  }

  UploadStandIns& stand_ins() const { return index_.search.searcher->stand_ins(); }

  const Matrix users_ = Gaussians(kUsers, kDim, 2);
  Matrix uploads_;
  TestIndex index_{Gaussians(kItems, kDim, 1),
                   {.shards = kShards, .attributes = TimesOf(0, kItems), .dealing = GetParam()}};
};

TEST_P(Uploads, GetAThresholdOnceTheyAreCounted) {
  Upload(1);
  const SearchCost without = ExpectRightAnswers(kItems + (kUploads / 2));
  Report();
  const SearchCost with = ExpectRightAnswers(kItems + (kUploads / 2));
  EXPECT_LT(2 * with.scanned.exact, without.scanned.exact);
  EXPECT_LE(with.queries, kUsers + 2);
  ExpectRightAnswers(kItems - 1000);
  ExpectRightAnswers(kItems + kUploads - 150);
}

TEST_P(Uploads, ThatAreFarWorseThanTheirStandInsTakeThreeRounds) {
  Upload(0.01F);
  Report();
  EXPECT_EQ(ExpectRightAnswers(kItems).queries, 3 * kUsers);
}

TEST_P(Uploads, WidenOneConditionByTheirNumberInItsRange) {
  EXPECT_EQ(stand_ins().For({{.min = kItems}}), std::nullopt);
  Report();
  const Filter wider =
      stand_ins().For({{.min = kItems / 2}, {.min = kItems + 5000, .max = kItems + 15'000}}).value();
  EXPECT_EQ(wider[0].min, kItems / 2);
  EXPECT_NEAR(kItems - wider[1].min, 10'000, 1500);
  EXPECT_EQ(stand_ins().For({{.min = 100, .max = kItems - 1}}), std::nullopt);
  EXPECT_EQ(stand_ins().For({{.min = kItems + kUploads}}), std::nullopt);
}

TEST_P(Uploads, AreAskedForSoonUntilAReplicaAnswersAndThenSeldom) {
  const Instant now = BootClock::now();
  EXPECT_TRUE(stand_ins().ClaimAsking(now));
  EXPECT_FALSE(stand_ins().ClaimAsking(now));
  EXPECT_TRUE(stand_ins().ClaimAsking(now + std::chrono::milliseconds(200)));
  Report(now);
  EXPECT_FALSE(stand_ins().ClaimAsking(now + std::chrono::seconds(1)));
  EXPECT_TRUE(stand_ins().ClaimAsking(now + std::chrono::seconds(3)));
}

INSTANTIATE_TEST_SUITE_P(Dealt, Uploads, testing::Values(Dealing::kByRuns, Dealing::kAtRandom));

}  // namespace
}  // namespace genpin
