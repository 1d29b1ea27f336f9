// Measures search settings against exact search, in one process and on all cores.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/index/local_index.h"

namespace genpin {

inline constexpr uint32_t kTrialCount = 200;

struct TrialResult {
  // The share of queries that miss at least `misses` of their kTrialCount.
  double ShareMissing(int misses) const;
  double MeanMisses() const;

  std::vector<int> misses;   // for each query, ascending
  double head_recall = 1;    // the lowest mean recall among the answers' first 1, 10 and 50
  double second_rounds = 0;  // the share of queries that took more than one
  std::array<double, kShortfalls> shortfalls{};  // that share by cause
  double scanned_share = 0;
  // For a mean query.
  double gateway_us = 0;
  double replica_us = 0;
  double bytes = 0;
  double visits = 0;
  double candidates = 0;
  double rows_read = 0;
};

// A set of queries, with their exact answers.
class Trial {
 public:
  // `vectors` is [queries, dim]. `index` must outlive the trial.
  Trial(const LocalIndex& index, std::vector<float> vectors, std::vector<uint32_t> missing_shards = {});

  TrialResult Run(const pb::SearchSettings& settings) const;

  size_t size() const { return truths_.size(); }
  std::span<const int64_t> best_ids(size_t query) const { return truths_[query].ids; }

 private:
  // The exact answer, and some items beyond it that may tie with its last.
  struct Truth {
    // How many of the first `count` of `answer` are not among the best `count`.
    int Misses(const Answer& answer, size_t count) const;

    std::vector<int64_t> ids;
    std::vector<float> scores;
  };

  TrialResult Search(const pb::SearchSettings& settings, uint32_t count,
                     absl::FunctionRef<void(size_t query, const Answer&)> on_answer) const;

  const LocalIndex& index_;
  std::vector<float> vectors_;
  std::vector<uint32_t> missing_shards_;
  std::vector<Truth> truths_;
};

}  // namespace genpin
