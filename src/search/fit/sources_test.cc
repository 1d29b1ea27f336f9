// Queries with sources from plan to merge, beside brute force.
#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <random>

#include "absl/base/no_destructor.h"
#include "search/filter/test_attributes.h"
#include "search/fit/test_index.h"

namespace genpin {
namespace {

constexpr Eigen::Index kItems = 30'000;
constexpr Eigen::Index kDim = 64;
constexpr Eigen::Index kTopics = 40;
constexpr Eigen::Index kUsers = 8;
constexpr uint32_t kShards = 4;

enum Attribute : uint8_t { kAge, kCreator, kLanguage };

// A topic has 40 creators, of whom one has half of its items.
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
    std::array<std::vector<std::vector<Value>>, 3> columns;
    for (Eigen::Index item = 0; item < kItems; ++item) {
      const Value topic = below(kTopics);
      items.row(item) += topics.row(topic);
      columns[kAge].push_back({below(100)});
      columns[kCreator].emplace_back(below(50) == 0 ? 0 : 1, (100 * topic) + (below(2) * below(40)));
      columns[kLanguage].push_back({below(1 + below(12))});
    }
    AddColumn(attributes, "age", pb::Attribute::INT64, columns[kAge]);
    AddColumn(attributes, "creator", pb::Attribute::INT64, columns[kCreator]);
    AddColumn(attributes, "language", pb::Attribute::INT64, columns[kLanguage]);
    index.emplace(
        std::move(items),
        TestIndex::Options{.shards = kShards, .users = users, .attributes = attributes, .dealing = dealing});
  }

  Matrix users;
  Attributes attributes;
  std::optional<TestIndex> index;
};

struct Wanted {
  Eigen::Index user;
  uint32_t count;
  Value oldest = 100;
};

class Sources : public testing::TestWithParam<Dealing> {
 protected:
  Catalog& catalog() const {
    static absl::NoDestructor<std::map<Dealing, Catalog>> catalogs;
    return catalogs->try_emplace(GetParam(), GetParam()).first->second;
  }
  TestIndex& index() const { return *catalog().index; }

  void Ask(std::initializer_list<Wanted> all, std::optional<Cap> cap = {},
           std::vector<int64_t> excluded = {}) {
    std::vector<Source>& sources = sources_.emplace_back();
    for (const Wanted& wanted : all) {
      Selection& selection = selections_.emplace_back(Selection{.cap = cap});
      if (wanted.oldest < 100) selection.filter.push_back({.attribute = kAge, .max = wanted.oldest});
      sources.push_back({RowOf(catalog().users, wanted.user), wanted.count, &selection,
                         static_cast<uint8_t>(sources.size())});
    }
    queries_.push_back({.excluded = exclusions_.emplace_back(std::move(excluded)), .sources = sources});
  }

  // All rows, best first.
  const std::vector<int64_t>& Ranking(std::span<const float> vector) const {
    std::vector<int64_t>& rows = rankings_[vector.data()];
    if (!rows.empty()) return rows;
    const Eigen::VectorXd scores = index().Scores(vector);
    rows.resize(kItems);
    std::iota(rows.begin(), rows.end(), 0);
    std::ranges::sort(rows, std::greater(), [&](int64_t row) { return scores[row]; });
    return rows;
  }

  // Of one source, given what the answer's earlier ones have. It passes over the `lost` items.
  std::vector<int64_t> Truth(const Query& query, const Source& source, const Answer& answer,
                             const IdSet& lost) const {
    const Selection& selection = *source.selection;
    std::map<Value, uint32_t> counts;
    const auto has_room = [&](int64_t id) {
      if (!selection.cap) return true;
      const std::span value = catalog().attributes.columns[selection.cap->attribute][TestIndex::RowOfId(id)];
      return value.empty() || ++counts[value[0]] <= selection.cap->most;
    };
    const std::span earlier(answer.item_ids.begin(), PartOf(answer, source).item_ids.begin());
    EXPECT_TRUE(std::ranges::all_of(earlier, has_room));
    const IdSet barred = IdSet(query.excluded).With({.added = {earlier.begin(), earlier.end()}});
    std::vector<int64_t> ids;
    for (const int64_t row : Ranking(source.vector)) {
      const int64_t id = TestIndex::IdOf(row);
      if (ids.size() < source.count && !barred.contains(id) && !lost.contains(id) &&
          !std::ranges::binary_search(answer.missing_shards, index().shard_of[row]) &&
          Admits(selection.filter, catalog().attributes, row) && has_room(id))
        ids.push_back(id);
    }
    return ids;
  }

  // Each source is the truth, but for a few items that a loose round may lose.
  void Judge(const Query& query, const Answer& answer) const {
    for (const Source& source : query.sources) {
      const Answer part = PartOf(answer, source);
      std::vector<int64_t> lost = Truth(query, source, answer, IdSet());
      std::erase_if(lost, [got = IdSet(part.item_ids)](int64_t id) { return got.contains(id); });
      EXPECT_LE(lost.size(), GetParam() == Dealing::kAtRandom ? 3 : 0);
      EXPECT_THAT(part.item_ids,
                  testing::UnorderedElementsAreArray(Truth(query, source, answer, IdSet(lost))));
      EXPECT_TRUE(std::ranges::is_sorted(part.scores, std::greater()));
    }
  }

  // Scans the first so many shards, and returns how many answers that gave. `spoil` may change the request.
  size_t Round(SearchBatch& batch, uint32_t shards = kShards,
               const std::function<void(std::string&)>& spoil = {}) {
    std::string request = batch.Plan();
    if (spoil) spoil(request);
    std::vector<uint32_t> covered(shards);
    std::iota(covered.begin(), covered.end(), 0);
    auto& loaded = index().search.shards;
    std::vector out_of_reach(std::make_move_iterator(loaded.begin() + shards),
                             std::make_move_iterator(loaded.end()));
    loaded.resize(shards);
    ScanStats stats;
    const std::string reply = index().search.Scan(request, stats, batch.sections());
    std::ranges::move(out_of_reach, std::back_inserter(loaded));
    last_hits_.clear();
    for (std::string_view rest = reply; !rest.empty();) ConsumeHits(rest, last_hits_);
    size_t answers = 0;
    const auto judge = [&](size_t query, const Answer& answer) {
      EXPECT_EQ(answer.missing_shards.size(), kShards - shards);
      if (!queries_[query].sources.empty()) Judge(queries_[query], answer);
      ++answers;
    };
    too_deep_ += batch.Merge({{ScanReply{covered, reply}}}, judge)[static_cast<size_t>(Setback::kDepth)];
    return answers;
  }

  size_t Finish(SearchBatch& batch, uint32_t shards = kShards) {
    size_t answers = 0;
    while (!batch.finished()) answers += Round(batch, shards);
    return answers;
  }

  // So that this vector of the request finds too little.
  static std::function<void(std::string&)> Starving(size_t vector) {
    return [at = vector * (sizeof(QueryHeader) + (kDim * sizeof(float)))](std::string& request) {
      QueryHeader header;
      std::memcpy(&header, &request[at], sizeof header);
      header.limit = 1;
      std::memcpy(&request[at], &header, sizeof header);
    };
  }

  mutable std::map<const float*, std::vector<int64_t>> rankings_;
  std::vector<Hit> last_hits_;  // of a round
  size_t too_deep_ = 0;         // setbacks
  std::vector<Query> queries_;
  std::deque<std::vector<Source>> sources_;
  std::deque<Selection> selections_;
  std::deque<std::vector<int64_t>> exclusions_;
};

TEST_P(Sources, EachTakesTheBestThatTheEarlierOnesLeave) {
  for (Eigen::Index user = 0; user < kUsers; ++user) {
    std::vector<int64_t> seen;
    for (const int64_t row : Ranking(RowOf(catalog().users, user))) {
      if (row % 2 == 0 && seen.size() < 100 * static_cast<size_t>(user)) seen.push_back(TestIndex::IdOf(row));
    }
    for (const std::optional<Cap> cap :
         {std::optional<Cap>(), {Cap{kCreator, 1}}, {Cap{kCreator, 3}}, {Cap{kLanguage, 50}}}) {
      Ask({{user, 300}, {user, 200}, {user, 20, 4}}, cap, seen);
      Ask({{user, 50, 10}, {(user + 1) % kUsers, 200}, {user, 400}}, cap, seen);
    }
    queries_.push_back({.vector = RowOf(catalog().users, user)});
  }
  SearchBatch batch(*index().search.searcher, queries_, nullptr);
  EXPECT_EQ(Finish(batch), queries_.size());
}

TEST_P(Sources, SeldomTakeASecondRoundForWantingTheSameItems) {
  for (Eigen::Index user = 0; user < kUsers; ++user) Ask({{user, 400}, {user, 200, 50}, {user, 200}});
  SearchBatch batch(*index().search.searcher, queries_, nullptr);
  EXPECT_GE(Round(batch), kUsers - 1);
}

TEST_P(Sources, AFurtherRoundBringsNoHitsOfValuesThatEarlierOnesHaveFilled) {
  // The first takes 40 of the commonest language, which has a quarter of the items.
  Ask({{0, 300}, {1, 200}, {2, 200}}, Cap{kLanguage, 40});
  SearchBatch batch(*index().search.searcher, queries_, nullptr);
  EXPECT_EQ(Round(batch), 0);
  while (!batch.finished()) {
    Round(batch);
    EXPECT_THAT(last_hits_, testing::Each(testing::Field(&Hit::value, testing::Ne(0))));
  }
}

TEST_P(Sources, OnlyTheOneThatFellShortIsScannedAgain) {
  Ask({{0, 200}, {1, 200}, {2, 200}});
  SearchBatch batch(*index().search.searcher, queries_, nullptr);
  EXPECT_EQ(Round(batch, kShards, Starving(1)), 0);
  EXPECT_EQ(batch.planned(), 3);
  EXPECT_EQ(Round(batch), 1);
  EXPECT_EQ(batch.planned(), 1);
}

TEST_P(Sources, AllAreScannedAgainIfAShardIsLostBetweenRounds) {
  Ask({{0, 200}, {1, 200}, {2, 200}}, Cap{kCreator, 20});
  SearchBatch batch(*index().search.searcher, queries_, nullptr);
  EXPECT_EQ(Round(batch, kShards, Starving(1)), 0);
  EXPECT_EQ(Finish(batch, kShards - 1), 1);
}

TEST_P(Sources, RoundsThatASourceSatOutCountAgainstItsLaterOnes) {
  Ask({{0, 200}, {1, 200}});
  SearchBatch batch(*index().search.searcher, queries_, nullptr);
  for (int round = 0; round < 10; ++round) EXPECT_EQ(Round(batch, kShards, Starving(0)), 0);
  EXPECT_EQ(Finish(batch, kShards - 1), 1);
  // So late, no strict round may reach as deep as an answer does.
  EXPECT_EQ(too_deep_, 2);
}

INSTANTIATE_TEST_SUITE_P(Dealings, Sources, testing::Values(Dealing::kByRuns, Dealing::kAtRandom));

}  // namespace
}  // namespace genpin
