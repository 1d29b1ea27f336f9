// An index of a matrix, built and searched in this process, beside brute force.
#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <functional>
#include <numeric>
#include <set>

#include "absl/log/check.h"
#include "search/build/build.h"
#include "search/fit/fit.h"
#include "search/fit/local_search.h"

namespace genpin {

// Row i has the id IdOf(i).
class TestIndex final : public ItemSource {
 public:
  struct Options {
    uint32_t shards = 4;
    uint64_t seed = 1;
    uint64_t sample_seed = ~seed;
    double miss_chance = kGuaranteedMissChance;
    Matrix users;        // to fit the search to, if there are any
    size_t vectors = 1;  // rows for each of them
    float mean_recall = 0;
    float scanned_share = 0;  // in place of the fitted one
    Attributes attributes;
    Dealing dealing = Dealing::kByRuns;
    PartitionRules partition;
    size_t list_items = kListItems;
  };
  struct Result {
    std::vector<int64_t> ids;
    std::vector<float> scores;
    std::vector<uint32_t> missing_shards;
    std::vector<uint8_t> vector_index;
    std::vector<float> item_vectors;
  };

  static int64_t IdOf(int64_t row) { return 3 * (row - 100); }
  static int64_t RowOfId(int64_t id) { return (id / 3) + 100; }

  TestIndex(Matrix items, const Options& options) : items_(std::move(items)), ids_(items_.rows()) {
    for (int64_t row = 0; row < items_.rows(); ++row) ids_[row] = IdOf(row);
    const Path directory = Path(testing::TempDir()) / absl::StrCat("index-", getpid());
    std::filesystem::create_directories(directory);
    const Progress quiet = [](auto...) {};
    shard_of = BuildIndex(*this,
                          {.shards = options.shards,
                           .attributes = options.attributes,
                           .seed = options.seed,
                           .sample_seed = options.sample_seed,
                           .dealing = options.dealing,
                           .partition = options.partition,
                           .list_items = options.list_items},
                          directory, quiet)
                   .value();
    if (options.users.rows() > 0)
      settings = FitSearch(directory, Flat(options.users),
                           {.mean_recall = options.mean_recall, .vectors = options.vectors}, quiet)
                     .value()
                     .settings();
    if (options.scanned_share > 0) settings.set_scanned_share(options.scanned_share);
    search = LocalSearch::Open(directory, settings, SIZE_MAX, options.miss_chance).value();
    description = ReadIndexDescription(directory).value();
    std::filesystem::remove_all(directory);
  }

  size_t dim() const override { return items_.cols(); }
  std::span<const int64_t> ids() const override { return ids_; }
  absl::Status Read(size_t first, size_t count, float* out) const override {
    std::copy_n(RowOf(items_, first).data(), count * dim(), out);
    return absl::OkStatus();
  }
  const Matrix& items() const { return items_; }

  std::vector<Result> Search(std::span<const Query> queries,
                             std::shared_ptr<const IdSet> taken_down = nullptr,
                             SearchBatch::Mode mode = SearchBatch::Mode::kAsPublished) {
    std::vector<Result> results(queries.size());
    for (SearchBatch batch(*search.searcher, queries, std::move(taken_down), mode); !batch.finished();) {
      const auto keep = [&](size_t query, const Answer& answer) {
        results[query] = {{answer.item_ids.begin(), answer.item_ids.end()},
                          {answer.scores.begin(), answer.scores.end()},
                          {answer.missing_shards.begin(), answer.missing_shards.end()},
                          {answer.vector_index.begin(), answer.vector_index.end()},
                          {answer.item_vectors.begin(), answer.item_vectors.end()}};
      };
      search.RunRound(batch, keep, cost);
    }
    return results;
  }

  // A lone query takes looks where a batch would sweep the tile, and so lose nothing.
  std::vector<Result> SearchSingly(std::span<const Query> queries) {
    std::vector<Result> results;
    for (const Query& query : queries) results.push_back(Search({&query, 1}).front());
    return results;
  }

  Eigen::VectorXd Scores(std::span<const float> query) const {
    return items_.cast<double>() * ViewOf(query, 1).cast<double>().col(0);
  }

  // Fails unless `result` has the right length and scores, and returns how many of the best items it lacks.
  size_t Missed(const Query& query, const Result& result, const IdSet& taken_down = IdSet()) const {
    const Eigen::VectorXd scores = Scores(query.vector);
    const IdSet excluded(query.excluded);
    const auto eligible = [&](int64_t row) {
      return !excluded.contains(IdOf(row)) && !taken_down.contains(IdOf(row)) &&
             !std::ranges::binary_search(result.missing_shards, shard_of[row]);
    };
    std::vector<double> best;
    for (int64_t row = 0; row < scores.size(); ++row) {
      if (eligible(row)) best.push_back(scores[row]);
    }
    std::ranges::sort(best, std::greater());
    best.resize(std::min<size_t>(best.size(), query.count));
    EXPECT_EQ(std::set(result.ids.begin(), result.ids.end()).size(), best.size());
    EXPECT_EQ(result.ids.size(), best.size());
    EXPECT_TRUE(std::ranges::is_sorted(result.scores, std::greater()));

    const double length = ViewOf(query.vector, 1).cast<double>().norm();
    size_t missed = 0;
    for (size_t i = 0; i < std::min(result.ids.size(), best.size()); ++i) {
      const int64_t row = RowOfId(result.ids[i]);
      EXPECT_TRUE(eligible(row));
      EXPECT_NEAR(result.scores[i], scores[row], 1e-5 * length * items_.row(row).cast<double>().norm());
      missed += scores[row] < best.back() - (1e-5 * std::abs(best.back())) ? 1 : 0;
    }
    return missed;
  }

  std::vector<uint16_t> shard_of;
  pb::IndexDescription description;
  pb::SearchSettings settings;
  LocalSearch search;
  SearchCost cost;

 private:
  Matrix items_;
  std::vector<int64_t> ids_;
};

inline std::vector<Query> QueriesOf(const Matrix& vectors, uint32_t count = 200) {
  std::vector<Query> queries(vectors.rows());
  for (size_t i = 0; i < queries.size(); ++i) queries[i] = {RowOf(vectors, i), count};
  return queries;
}

}  // namespace genpin
